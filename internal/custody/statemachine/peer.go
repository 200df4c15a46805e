package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file synchronizes a stream with the other side of the link.

// mayHaveReachedEarlierGround reports, on board, whether a log that the ground has since lost may have had the stream.
func mayHaveReachedEarlierGround(s *custody.Stream, peer custody.PeerBoot) bool {
	return s.ReleaseEpoch != 0 && s.ReleaseEpoch != peer.GroundEpoch && !s.IsPeerKnown && (s.Out.SendLimit > 0 || s.Out.Saved == 0 && s.Out.End == custody.EndFIN)
}

// isClosed reports, on the ground, whether the spacecraft has nothing more to say or do.
func isClosed(s *custody.Stream) bool {
	return (s.Out.Stop != custody.StopNone || s.Out.DeferredStop != custody.StopNone) && !s.In.IsReceiving()
}

// BuildLinkStream returns the link's view of a stream that needs it.
func (m *Machine) BuildLinkStream(stream *custody.Stream, peer custody.PeerBoot) custody.LinkStream {
	in, out := &stream.In, &stream.Out
	view := custody.LinkStream{
		Customer: stream.Spec.Customer, Priority: stream.Spec.Priority, Sequence: stream.GetScheduleSequence(),
		IsForInbox: stream.Spec.DeviceAddress.Addr() == fleet.InboxAddress, IsReleased: stream.IsReleased, HasFixedPosition: hasFixedPosition(stream), IsPaused: out.IsPaused, IsReceiving: in.IsReceiving(),
		Carrier: in.Carrier, SendStart: out.Durable, SendLimit: out.SendLimit, SendEnd: out.Saved, StageableUntil: getStageableUntil(stream),
		Report: custody.Report{
			Number: stream.ID.Number, Saved: out.Saved, End: out.End, IsCut: out.Cut != "", ExpiredEnd: out.ExpiredEnd,
			IsConnected: !m.isOnBoard && (out.Delivered > 0 || in.GetReadLimit() > 0 || m.mayHaveReachedOtherBoot(stream, peer)) || mayHaveReachedEarlierGround(stream, peer),
			Durable:     in.Saved, Delivered: in.Delivered, Stop: in.Stop, StopDetail: in.StopDetail, InDoubtBytes: m.countReportedInDoubt(stream),
			IsClosed: !m.isOnBoard && isClosed(stream),
		},
	}
	if m.isOnBoard {
		view.Priority, view.LastKnownTime = getPriorityOrDefault(stream.ReplyPriority, view.Priority), m.history.LatestTime
		view.Report.ShutdownProof = stream.ShutdownProof
		// The ground may have lost the commit of its own stop, and would wait for the discarded bytes.
		view.Report.IsCut = view.Report.IsCut || out.Stop == custody.StopCut && out.Durable < out.Saved
		view.Report.LastDeadline, view.Report.OldestMark = out.LastDeadline, findOldestMark(stream, out.LastDeadline)
	} else {
		// The spacecraft has no use for the client's progress, and uplink bytes are scarce.
		view.Report.Delivered, view.NextWriteBy = in.Saved, predictNextWrite(stream)
		view.MayWithholdLastByte, view.Report.ReplyPriority = mayWithholdLastByte(stream), stream.ReplyPriority
		addUplinkDeadlines(stream, &view.Report)
	}
	m.addConnectWait(stream, &view.Report)
	addConnectDeadline(stream, &view.Report)
	m.addDialReport(stream, &view.Report)
	if !out.IsSending() {
		view.SendStart, view.SendEnd = out.SendLimit, out.SendLimit
	}
	if m.needsNewRelease(stream, peer) {
		view.IsReleased, view.HasFixedPosition, view.WasReleased, view.SendLimit = false, false, true, 0
	}
	if m.mayOpen(stream, peer) {
		spec := stream.Spec
		spec.Priority = getOrderPriority(stream) // The spacecraft connects in order only within one priority.
		spec.Engineer, view.Report.Spec = stream.Engineer, &spec
	}
	return view
}

func (t *transaction) releaseStream(stream *custody.Stream, command *custody.Release, sliceLength int) {
	predecessors := t.listUnfixedPredecessors(stream, sliceLength)
	for _, earlier := range predecessors {
		t.updateUnexpiredStream(earlier, func() {
			if t.fixPosition(earlier); command.StagedUntil == 0 || getStageableUntil(earlier) > command.StagedUntil {
				t.applyRelease(earlier, custody.OpeningBytes, command)
			}
		})
	}
	if t.result.IsIncomplete = len(predecessors) == sliceLength; !t.result.IsIncomplete {
		t.updateUnexpiredStream(stream, func() { t.applyRelease(stream, command.Limit, command) })
	}
}

// updateUnexpiredStream is updateStream for a stream that still needs the link. The leader's expiry timer may lag, and expired bytes must not be released.
func (t *transaction) updateUnexpiredStream(stream *custody.Stream, modify func()) {
	if t.updateStream(stream, func() { t.expireOutbound(stream) }); stream.NeedsLink() {
		t.updateStream(stream, modify)
	}
}

func (t *transaction) applyRelease(stream *custody.Stream, limit uint64, command *custody.Release) {
	if t.fixPosition(stream); !stream.IsReleased {
		stream.IsReleased = true
		stream.IsUnattended = stream.IsUnattended || t.now.Sub(stream.OpenedAt) > custody.MaxLiveDelay
	}
	if stream.ReleaseProcess = command.Process; stream.Out.SendLimit == 0 {
		stream.ReleasedAt, stream.ReleaseBoot, stream.ReleaseEpoch = t.now, command.BootID, command.GroundEpoch
	}
	if stream.Out.IsSending() {
		stream.Out.SendLimit = max(stream.Out.SendLimit, min(limit, stream.Out.Saved))
	}
}

func (t *transaction) receiveBytes(stream *custody.Stream, command *custody.Receive) {
	if stream.In.IsReceiving() {
		t.saveBody(stream, &stream.In.Buffer, command.Offset)
	}
}

func (t *transaction) applyReport(report *custody.PeerReport, peer custody.PeerBoot) {
	stream := t.loadStream(report.Number)
	isOpenedByPeer := fleet.StreamID{Number: report.Number}.IsFromSpace() != t.isOnBoard
	if stream == nil && report.Spec != nil && report.Number != 0 && isOpenedByPeer && !t.hasTombstone(report.Number) {
		stream = t.createStream(report.Number, &custody.Open{Spec: *report.Spec, Engineer: report.Engineer, Device: report.Device, RegistryVersion: report.RegistryVersion})
		stream.IsAnsweredByLeader = report.IsAnsweredByLeader
		// Lost commits may have delivered the stream, so no other outcome may come first. The inbox's collector and its agent recognize a repeat.
		if report.IsConnected && !t.isOnBoard {
			t.updateStream(stream, func() {
				if stream.IsForInbox() {
					stream.MayHaveDeliveredMore = true
					return
				}
				stream.In.PeerSaved = report.Saved
				t.withholdFromDevice(stream, custody.ReasonRestored)
			})
		}
		if report.IsDeviceForbidden {
			t.updateStream(stream, func() {
				t.mergeReport(stream, &report.Report, peer)
				if t.forbidDevice(stream); report.IsPayloadForbidden {
					t.forbidStream(stream)
				}
			})
			return
		}
	}
	if stream != nil && t.isOnBoard && report.IsClosed {
		t.deleteStream(stream)
		freeAllBytes(&stream.In.Buffer, t.result)
		freeAllBytes(&stream.Out.Buffer, t.result)
		t.result.Changed, stream = append(t.result.Changed, report.Number), nil
	}
	switch {
	case stream == nil || stream.IsLinkDone:
		if !report.IsUnknown {
			t.result.Unknown = append(t.result.Unknown, report.Number)
		}
	case !stream.IsReleased && !isOpenedByPeer && !t.isOnBoard: // On board, an old disk may have lost the release.
	case !report.IsUnknown:
		t.updateStream(stream, func() { t.mergeReport(stream, &report.Report, peer) })
		t.expireOverdueArrival(stream)
	case !t.isOnBoard && !stream.IsPeerKnown && isProvenUnconnected(stream, &report.Report):
		t.updateStream(stream, func() { moveToBoot(stream, peer.ID) })
	case !t.isOnBoard && !t.mayOpen(stream, peer):
		t.updateStream(stream, func() {
			t.failLostStream(stream)
			stream.IsLinkDone = true
		})
	}
}

// mergePartialReport ignores a length that an earlier report has exceeded. Only a whole one can show a rollback.
func mergePartialReport(s *custody.Stream, report *custody.Report) {
	if in := &s.In; in.IsReceiving() && report.Saved >= in.PeerSaved && in.PeerEnd == custody.EndNone {
		in.PeerSaved, in.PeerEnd = report.Saved, min(report.End, custody.EndReset)
	}
	if s.ID.IsFromSpace() {
		s.IsPeerKnown, s.IsReleased, s.IsUnattended = true, true, s.IsUnattended || report.IsUnattended
	}
}

// HasStreamEnded reports whether a stream that the link does not serve can no longer be opened by the spacecraft.
func (m *Machine) HasStreamEnded(id fleet.StreamID) bool {
	key, bit := locateTombstone(id)
	return !id.IsFromSpace() || m.GetStream(id) != nil || m.history.Tombstones[key].Bits&bit != 0
}

func (t *transaction) mergeReport(stream *custody.Stream, report *custody.Report, peer custody.PeerBoot) {
	in, out := &stream.In, &stream.Out
	if report.IsPartial {
		mergePartialReport(stream, report)
		return
	}
	stream.IsPeerKnown, stream.IsReleased = true, true
	if t.isOnBoard {
		t.applyConnectWait(stream, report)
		stream.ReplyPriority = report.ReplyPriority
	}
	if report.Stop == custody.StopStateLost && !t.isOnBoard {
		in.PeerSaved = max(in.PeerSaved, report.Saved) // The event counts the bytes that were lost on board.
	}
	// Reports show committed state, so a contradiction means that the spacecraft runs from an old disk.
	if report.Durable < out.Durable || report.Durable > out.SendLimit || report.Saved < in.PeerSaved || report.Stop >= custody.StopCount ||
		report.Stop == custody.StopStateLost || !t.applyBootReport(stream, report, peer) {
		t.failLostStream(stream)
		return
	}
	if out.Stop == custody.StopNone {
		out.Durable, out.IsPaused, out.Stop = report.Durable, report.IsPaused, report.Stop
		out.Delivered = max(out.Delivered, min(report.Delivered, report.Durable))
		out.InDoubtBytes = min(report.InDoubtBytes, out.SendLimit-out.Delivered)
		if out.Stop != custody.StopNone && t.mayHaveReachedOtherBoot(stream, peer) {
			// On an old disk, this boot does not know how much the earlier one delivered.
			out.InDoubtBytes = out.SendLimit - out.Delivered
		} else if out.Stop != custody.StopNone && report.InDoubtBytes != custody.UnknownInDoubtBytes {
			stream.MayHaveSentMore = false
		}
		if resolveConditionalCut(out); !t.isOnBoard {
			interpretStop(out, report)
		}
	}
	in.PeerSaved, in.PeerEnd = max(in.PeerSaved, report.Saved), min(report.End, custody.EndReset)
	t.applyDialReport(stream, report)
	t.applyConnectDeadline(stream, report)
	t.addPeerDeadlines(stream, custody.DeadlineMark{End: report.Saved, Deadline: report.LastDeadline}, report.OldestMark)
	switch {
	case t.isOnBoard && requiresCut(report, in.Delivered):
		t.cutInbound(stream)
	case t.isOnBoard || !requiresCut(report, in.Saved):
	case in.IsReceiving() && (in.Saved < in.PeerSaved || in.PeerEnd != custody.EndFIN):
		endInboundEarly(in)
		t.reportDownlinkExpiry(stream)
		if stream.ID.IsFromSpace() && !stream.IsEstablished && in.CountHeldBytes() == 0 {
			t.cutInbound(stream) // Otherwise the device would be dialled after the deadline, only to get a RST.
		}
	}
}

// failLostStream ends a stream whose record on board is missing or out of date.
func (t *transaction) failLostStream(stream *custody.Stream) {
	if out := &stream.Out; out.Stop == custody.StopNone && out.DeferredStop == custody.StopNone {
		out.Stop, out.InDoubtBytes = custody.StopStateLost, out.SendLimit-out.Delivered
	}
	if t.isOnBoard {
		stream.In.IsCut, stream.In.Stop = true, custody.StopStateLost
	} else if stream.State == custody.StateDelivered && stream.In.IsReceiving() {
		// The outcome is final, so only this event reports the loss of the reply.
		event := stream.BuildEvent(custody.EventReplyExpired)
		event.Reason = t.getLossReason(stream)
		t.addEvent(event)
	}
	endInboundEarly(&stream.In)
}
