package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file synchronizes a stream with the other side of the link.

// mayHaveReachedEarlierGround reports, on board, whether a log that the ground has since lost may have had the stream.
func (s *Stream) mayHaveReachedEarlierGround(peer PeerBoot) bool {
	return s.ReleaseEpoch != 0 && s.ReleaseEpoch != peer.GroundEpoch && !s.IsPeerKnown && (s.Out.SendLimit > 0 || s.Out.Saved == 0 && s.Out.End == EndFIN)
}

// isClosed reports, on the ground, whether the spacecraft has nothing more to say or do.
func (s *Stream) isClosed() bool {
	return (s.Out.Stop != StopNone || s.Out.DeferredStop != StopNone) && !s.In.IsReceiving()
}

// NeedsLink reports whether the link has to serve the stream.
func (s *Stream) NeedsLink() bool { return !s.IsLinkDone && !s.isHeldByDependency() && !s.IsTentative }

// BuildLinkStream returns the link's view of a stream that needs it.
func (m *Machine) BuildLinkStream(stream *Stream, peer PeerBoot) LinkStream {
	in, out := &stream.In, &stream.Out
	view := LinkStream{
		Customer: stream.Spec.Customer, Priority: stream.Spec.Priority, Sequence: stream.GetScheduleSequence(),
		IsForInbox: stream.Spec.DeviceAddress.Addr() == fleet.InboxAddress, IsReleased: stream.IsReleased, HasFixedPosition: stream.hasFixedPosition(), IsPaused: out.IsPaused, IsReceiving: in.IsReceiving(),
		Carrier: in.Carrier, SendStart: out.Durable, SendLimit: out.SendLimit, SendEnd: out.Saved, StageableUntil: stream.getStageableUntil(),
		Report: Report{
			Number: stream.ID.Number, Saved: out.Saved, End: out.End, IsCut: out.Cut != "", ExpiredEnd: out.ExpiredEnd,
			IsConnected: !m.isOnBoard && (out.Delivered > 0 || in.GetReadLimit() > 0 || m.mayHaveReachedOtherBoot(stream, peer)) || stream.mayHaveReachedEarlierGround(peer),
			Durable:     in.Saved, Delivered: in.Delivered, Stop: in.Stop, StopDetail: in.StopDetail, InDoubtBytes: m.countReportedInDoubt(stream),
			IsClosed: !m.isOnBoard && stream.isClosed(),
		},
	}
	if m.isOnBoard {
		view.Priority, view.LastKnownTime = stream.ReplyPriority.getOrDefault(view.Priority), m.history.LatestTime
		view.Report.ShutdownProof = stream.ShutdownProof
		// The ground may have lost the commit of its own stop, and would wait for the discarded bytes.
		view.Report.IsCut = view.Report.IsCut || out.Stop == StopCut && out.Durable < out.Saved
		view.Report.LastDeadline, view.Report.OldestMark = out.LastDeadline, stream.findOldestMark(out.LastDeadline)
	} else {
		// The spacecraft has no use for the client's progress, and uplink bytes are scarce.
		view.Report.Delivered, view.NextWriteBy = in.Saved, stream.predictNextWrite()
		view.MayWithholdLastByte, view.Report.ReplyPriority = stream.mayWithholdLastByte(), stream.ReplyPriority
		stream.addUplinkDeadlines(&view.Report)
	}
	m.addConnectWait(stream, &view.Report)
	stream.addConnectDeadline(&view.Report)
	m.addDialReport(stream, &view.Report)
	if !out.IsSending() {
		view.SendStart, view.SendEnd = out.SendLimit, out.SendLimit
	}
	if m.needsNewRelease(stream, peer) {
		view.IsReleased, view.HasFixedPosition, view.WasReleased, view.SendLimit = false, false, true, 0
	}
	if m.mayOpen(stream, peer) {
		spec := stream.Spec
		spec.Priority = stream.getOrderPriority() // The spacecraft connects in order only within one priority.
		spec.Engineer, view.Report.Spec = stream.Engineer, &spec
	}
	return view
}

func (t *transaction) releaseStream(stream *Stream, command *Release, sliceLength int) {
	predecessors := t.listUnfixedPredecessors(stream, sliceLength)
	for _, earlier := range predecessors {
		t.updateUnexpiredStream(earlier, func() {
			if t.fixPosition(earlier); command.StagedUntil == 0 || earlier.getStageableUntil() > command.StagedUntil {
				t.applyRelease(earlier, OpeningBytes, command)
			}
		})
	}
	if t.result.IsIncomplete = len(predecessors) == sliceLength; !t.result.IsIncomplete {
		t.updateUnexpiredStream(stream, func() { t.applyRelease(stream, command.Limit, command) })
	}
}

// updateUnexpiredStream is updateStream for a stream that still needs the link. The leader's expiry timer may lag, and expired bytes must not be released.
func (t *transaction) updateUnexpiredStream(stream *Stream, modify func()) {
	if t.updateStream(stream, func() { t.expireOutbound(stream) }); stream.NeedsLink() {
		t.updateStream(stream, modify)
	}
}

func (t *transaction) applyRelease(stream *Stream, limit uint64, command *Release) {
	if t.fixPosition(stream); !stream.IsReleased {
		stream.IsReleased = true
		stream.IsUnattended = stream.IsUnattended || t.now.Sub(stream.OpenedAt) > MaxLiveDelay
	}
	if stream.ReleaseProcess = command.Process; stream.Out.SendLimit == 0 {
		stream.ReleasedAt, stream.ReleaseBoot, stream.ReleaseEpoch = t.now, command.BootID, command.GroundEpoch
	}
	if stream.Out.IsSending() {
		stream.Out.SendLimit = max(stream.Out.SendLimit, min(limit, stream.Out.Saved))
	}
}

func (t *transaction) receiveBytes(stream *Stream, command *Receive) {
	if stream.In.IsReceiving() {
		t.savePayload(stream, &stream.In.Buffer, command.Offset)
	}
}

func (t *transaction) applyReport(report *PeerReport, peer PeerBoot) {
	stream := t.loadStream(report.Number)
	isOpenedByPeer := fleet.StreamID{Number: report.Number}.IsFromSpace() != t.isOnBoard
	if stream == nil && report.Spec != nil && report.Number != 0 && isOpenedByPeer && !t.hasTombstone(report.Number) {
		stream = t.createStream(report.Number, &Open{Spec: *report.Spec, Engineer: report.Engineer, Device: report.Device, RegistryVersion: report.RegistryVersion})
		// Lost commits may have delivered the stream, so no other outcome may come first. The inbox's collector and its agent recognize a repeat.
		if report.IsConnected && !t.isOnBoard {
			t.updateStream(stream, func() {
				if stream.isForInbox() {
					stream.MayHaveDeliveredMore = true
					return
				}
				stream.In.PeerSaved = report.Saved
				t.withholdFromDevice(stream, reasonRestored)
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
		stream.In.freeAllBytes(t.result)
		stream.Out.freeAllBytes(t.result)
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
	case !t.isOnBoard && !stream.IsPeerKnown && stream.isProvenUnconnected(&report.Report):
		t.updateStream(stream, func() { stream.moveToBoot(peer.ID) })
	case !t.isOnBoard && !t.mayOpen(stream, peer):
		t.updateStream(stream, func() {
			t.failLostStream(stream)
			stream.IsLinkDone = true
		})
	}
}

// mergePartialReport ignores a length that an earlier report has exceeded. Only a whole one can show a rollback.
func (s *Stream) mergePartialReport(report *Report) {
	if in := &s.In; in.IsReceiving() && report.Saved >= in.PeerSaved && in.PeerEnd == EndNone {
		in.PeerSaved, in.PeerEnd = report.Saved, min(report.End, EndReset)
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

func (t *transaction) mergeReport(stream *Stream, report *Report, peer PeerBoot) {
	in, out := &stream.In, &stream.Out
	if report.IsPartial {
		stream.mergePartialReport(report)
		return
	}
	stream.IsPeerKnown, stream.IsReleased = true, true
	if t.isOnBoard {
		t.applyConnectWait(stream, report)
		stream.ReplyPriority = report.ReplyPriority
	}
	if report.Stop == StopStateLost && !t.isOnBoard {
		in.PeerSaved = max(in.PeerSaved, report.Saved) // The event counts the bytes that were lost on board.
	}
	// Reports show committed state, so a contradiction means that the spacecraft runs from an old disk.
	if report.Durable < out.Durable || report.Durable > out.SendLimit || report.Saved < in.PeerSaved || report.Stop >= StopCount ||
		report.Stop == StopStateLost || !t.applyBootReport(stream, report, peer) {
		t.failLostStream(stream)
		return
	}
	if out.Stop == StopNone {
		out.Durable, out.IsPaused, out.Stop = report.Durable, report.IsPaused, report.Stop
		out.Delivered = max(out.Delivered, min(report.Delivered, report.Durable))
		out.InDoubtBytes = min(report.InDoubtBytes, out.SendLimit-out.Delivered)
		if out.Stop != StopNone && t.mayHaveReachedOtherBoot(stream, peer) {
			// On an old disk, this boot does not know how much the earlier one delivered.
			out.InDoubtBytes = out.SendLimit - out.Delivered
		} else if out.Stop != StopNone && report.InDoubtBytes != unknownInDoubtBytes {
			stream.MayHaveSentMore = false
		}
		if out.resolveConditionalCut(); !t.isOnBoard {
			out.interpretStop(report)
		}
	}
	in.PeerSaved, in.PeerEnd = max(in.PeerSaved, report.Saved), min(report.End, EndReset)
	t.applyDialReport(stream, report)
	t.applyConnectDeadline(stream, report)
	t.addPeerDeadlines(stream, DeadlineMark{End: report.Saved, Deadline: report.LastDeadline}, report.OldestMark)
	switch {
	case t.isOnBoard && report.requiresCut(in.Delivered):
		t.cutInbound(stream)
	case t.isOnBoard || !report.requiresCut(in.Saved):
	case in.IsReceiving() && (in.Saved < in.PeerSaved || in.PeerEnd != EndFIN):
		in.endEarly()
		t.reportDownlinkExpiry(stream)
		if stream.ID.IsFromSpace() && !stream.IsEstablished && in.CountHeldBytes() == 0 {
			t.cutInbound(stream) // Otherwise the device would be dialled after the deadline, only to get a RST.
		}
	}
}

// failLostStream ends a stream whose record on board is missing or out of date.
func (t *transaction) failLostStream(stream *Stream) {
	if out := &stream.Out; out.Stop == StopNone && out.DeferredStop == StopNone {
		out.Stop, out.InDoubtBytes = StopStateLost, out.SendLimit-out.Delivered
	}
	if t.isOnBoard {
		stream.In.IsCut, stream.In.Stop = true, StopStateLost
	} else if stream.State == StateDelivered && stream.In.IsReceiving() {
		// The outcome is final, so only this event reports the loss of the reply.
		event := stream.BuildEvent(EventReplyExpired)
		event.Reason = t.getLossReason(stream)
		t.addEvent(event)
	}
	stream.In.endEarly()
}
