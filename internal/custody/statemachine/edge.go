package statemachine

import (
	"bytes"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file applies the commands of the local end: the edge and the API.

func (t *transaction) openStream(open *custody.Open, ownerEpoch uint64) {
	if existing := t.queue.GetStreamByKey(open.Engineer, open.Key); existing != nil {
		t.result.Stream = existing
		if existing.Spec.PayloadAddress != open.Spec.PayloadAddress {
			t.result.Failure = custody.FailureConflict
		} else {
			t.repeatOpen(existing, open)
		}
		return
	}
	dependency := t.loadStream(open.Dependency)
	if open.Dependency != 0 && (dependency == nil || dependency.Spec.Customer != open.Spec.Customer) {
		t.result.Failure = custody.FailureNotFound
		return
	}
	number := (t.queue.lastSequence + 1) << 1
	if t.isOnBoard {
		number = open.BootID<<bootNumberShift + number | 1
	} else {
		number += t.computeNumberOffset(open.RegistryVersion)
	}
	stream := t.createStream(number, open)
	t.updateStream(stream, func() {
		stream.OwnerEpoch, stream.ExpectedBytes, stream.Out.IsHashed = ownerEpoch, open.ExpectedBytes, custody.IsDurableKey(open.Key)
		stream.Spec.ConnectDeadline = t.latestNow.Add(open.Spec.Lifetime)
		if dependency != nil {
			dependency.HasDependents = dependency.HasDependents || !dependency.State.IsOutcome()
			dependency.HasEagerDependents = dependency.HasEagerDependents || open.FollowsUnconfirmed && !dependency.State.IsOutcome()
			t.resolveDependency(stream, t.buildDependencyOutcome(dependency))
		}
	})
	t.result.Stream = stream
}

// bootNumberShift leaves 40 bits of the boot ID in the number of a stream opened on board.
const bootNumberShift = 24

func (t *transaction) createStream(number uint64, open *custody.Open) *custody.Stream {
	t.queue.lastSequence++
	stream := &custody.Stream{
		ID: fleet.StreamID{Spacecraft: t.queue.spacecraft, Number: number}, Sequence: t.queue.lastSequence,
		Spec: open.Spec, Engineer: open.Engineer, Device: open.Device, Key: open.Key, Label: open.Label, ReadPaths: open.ReadPaths,
		Dependency: open.Dependency, Connection: open.Connection, IsEstablished: open.Connection != nil,
		State: custody.StateQueued, OpenedAt: t.now, ActiveAt: t.now, RegistryVersion: open.RegistryVersion, IsRetained: open.IsRetained,
	}
	stream.IsTentative, stream.OpenCallID, stream.IsUnattended = open.IsTentative, open.CallID, open.IsUnattended
	stream.IsOrderedByFirstUse = open.IsOrderedByFirstUse
	t.insertStream(stream)
	return stream
}

// IsWriteCut reports whether the local sender's further bytes would be refused.
// On board, a reply that has expired, or output that the ground has stopped, is discarded for as long as the
// payload has input to read, since a payload that cannot write may stop reading.
func (m *Machine) IsWriteCut(stream *custody.Stream) bool {
	if stream.Out.ExpiredEnd != 0 || m.isOnBoard && !stream.ID.IsFromSpace() && stream.In.Stop == custody.StopNone {
		return stream.Out.End == custody.EndReset
	}
	if stream.Out.Cut != "" { // The deadline of a stream can pass between its delivery and the report of that.
		return stream.Out.Cut != custody.StateExpired || stream.State != custody.StateDelivered || stream.Out.End != custody.EndFIN || stream.ID.IsFromSpace()
	}
	isStopped := stream.Out.Stop != custody.StopNone && stream.Out.Stop != custody.StopComplete
	return isStopped && (!m.isOnBoard || stream.In.Stop != custody.StopNone) || stream.Out.End == custody.EndReset
}

func (t *transaction) appendBytes(stream *custody.Stream, command *custody.Append) {
	out := &stream.Out
	if out.IsHashed && !matchesContent(out, command, t.bodyBytes) {
		t.result.Failure = custody.FailureMismatch
		return
	}
	isUnverified := out.IsHashed && command.Offset != out.Saved && command.Offset+t.bodyBytes != out.Saved
	if out.End != custody.EndNone || t.IsWriteCut(stream) || isUnverified {
		return
	}
	if command.IsRefused {
		out.End, out.IsRefused = custody.EndReset, true
		return
	}
	if out.DeferredStop != custody.StopNone && command.Offset+t.bodyBytes > out.Saved {
		out.Stop = out.DeferredStop
		return
	}
	stream.IsTentative = false
	wasEmpty, wasDelivered := out.Saved == 0, out.Saved > 0 && out.Delivered == out.Saved
	if t.saveBody(stream, &out.Buffer, command.Offset); wasEmpty {
		t.raiseConnectDeadline(stream)
	}
	if wasDelivered && t.isBodyKept {
		stream.EstimatedPassEnd = 0 // The estimate was for the delivered bytes, and its pass may have ended early.
	}
	out.Hash = command.EndHash
	t.resumeUpload(stream)
	if command.IsFIN && command.Offset+t.bodyBytes == out.Saved {
		out.End = custody.EndFIN
	}
	t.result.HasAppended = t.isBodyKept || out.End == custody.EndFIN
}

func (t *transaction) saveBody(stream *custody.Stream, buffer *custody.Buffer, offset uint64) {
	stream.ActiveAt = t.now
	t.isBodyKept = appendExtent(buffer, custody.Extent{
		Index: t.index, Offset: offset, End: offset + t.bodyBytes, Deadline: t.latestNow.Add(stream.Spec.Lifetime),
	})
}

func (t *transaction) attachEdge(stream *custody.Stream, command *custody.Attach, ownerEpoch uint64) {
	stream.OwnerEpoch, stream.WasAttached = max(stream.OwnerEpoch, ownerEpoch), true
	// The expiry timer may lag, above all when the clock has just been set or a leader elected.
	if command.IsEstablished || stream.IsEstablished {
		t.expireInbound(stream)
	}
	if t.isOnBoard && command.BootID != 0 && command.BootID != stream.ConnectBoot {
		stream.AwaitsAcceptance = false // The disk may be a copy from before the acceptance.
	}
	wasRetractable := stream.IsRetractable || stream.AwaitsAcceptance
	switch stream.IsRetractable = false; {
	case command.IsRetracted:
		if wasRetractable && bytes.Equal(stream.Connection, command.Connection) {
			retractConnection(stream)
		}
	case command.IsPortClosed:
		t.markPortClosed(stream)
	case command.Connection == nil:
	case stream.IsDetached || stream.In.IsCut || replacesAcceptedConnection(stream, command):
		t.result.Failure = custody.FailureCut
	case command.IsEstablished && stream.IsConnectOverdue:
		t.result.Failure = custody.FailureConnectOverdue
	case command.After != 0 && (t.queue.streams.Get(command.After) == nil || !t.queue.streams.Get(command.After).IsEstablished):
		t.result.Failure = custody.FailureConflict
	case command.IsEstablished || !stream.IsEstablished:
		stream.IsRetractable, stream.AwaitsAcceptance = command.IsEstablished && !stream.IsEstablished, command.AwaitsAcceptance
		stream.Connection, stream.IsEstablished, stream.IsTentative = command.Connection, command.IsEstablished, false
	}
}

func (t *transaction) markDelivered(stream *custody.Stream, command custody.MarkDelivered) {
	in := &stream.In
	if in.Stop != custody.StopNone {
		return
	}
	if offset := min(command.Offset, in.GetReadLimit()); offset > in.Saved && in.IsReceiving() {
		in.Saved, stream.ActiveAt = offset, t.now
	}
	if min(command.Offset, in.Saved) > in.Delivered {
		in.HasMissedFIN, in.IsFINUnconfirmed = false, false
	}
	in.Delivered = max(in.Delivered, min(command.Offset, in.Saved))
	if command.IsComplete && in.End == custody.EndFIN && in.Delivered == in.Saved {
		in.Stop = custody.StopComplete
	}
	if command.OverdueAt != 0 && command.OverdueAt == t.GetProgressRequest(stream) {
		t.cutExpiredInbound(stream)
	}
}

func (t *transaction) detachEdge(stream *custody.Stream, command custody.Detach) {
	if command.IsRefusal && stream.WasAttached {
		return
	}
	in := &stream.In
	t.markDelivered(stream, custody.MarkDelivered{Offset: command.Delivered, IsComplete: command.Stop == custody.StopComplete})
	if stream.IsDetached {
		return
	}
	if command.IsRefusal && hasConnection(stream) && !t.isOnBoard {
		stream.IsRefused = true
	} else {
		stream.IsDetached, stream.Connection = true, nil
	}
	if stream.Out.End == custody.EndNone && (t.isOnBoard || stream.Out.MaySend()) {
		stream.Out.End = custody.EndReset
	}
	if command.Stop != custody.StopComplete || stream.Out.End == custody.EndReset {
		t.abandonStream(stream)
	}
	switch {
	case in.Stop != custody.StopNone:
	case t.isOnBoard && outlivesConnection(stream):
	case t.isOnBoard:
		in.Stop, in.StopDetail = command.Stop, command.StopDetail
		if in.Stop == custody.StopNone || in.Stop == custody.StopComplete {
			in.Stop = custody.StopReset
		} else if in.Stop == custody.StopCut && !in.IsCut { // The edge could not read. The ground would report an expiry.
			in.Stop = custody.StopStateLost
		}
		in.InDoubtBytes = max(min(command.Sent, in.Saved), in.Delivered) - in.Delivered
	case command.Stop == custody.StopRefused && stream.ID.IsFromSpace():
		t.setState(stream, custody.StateFailed, custody.StopReasons[custody.StopRefused])
	case stream.ID.IsFromSpace():
		in.HasMissedFIN = stream.Out.End != custody.EndFIN || command.StopDetail.IsAborted && command.StopDetail.IsFINUnacked
		in.IsFINUnconfirmed = command.StopDetail.IsFINUnacked
		t.abandonDownlink(stream)
	default:
		in.IsAbandoned = command.Stop == custody.StopReset
	}
}
