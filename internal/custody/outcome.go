package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

const reasonLifetime = "lifetime_exceeded"

// ReasonNotInContact is the reason of a refusal by a live-only port rule.
const ReasonNotInContact = "not_in_contact"

var stopReasons = [StopCount]string{
	StopCut:         reasonLifetime,
	StopRefused:     "connection_refused",
	StopReset:       "connection_reset",
	StopUnreachable: "payload_unreachable",
	StopStateLost:   "spacecraft_state_lost",
	StopForbidden:   "forbidden",
}

// cutOutbound stops sending, and asks the peer how far it got.
func (t *transaction) cutOutbound(stream *Stream, outcome State, reason string) {
	maySend := stream.Out.MaySend()
	if stream.Out.ExpiredEnd = 0; !maySend {
		return
	}
	stream.Out.Cut = outcome
	if !stream.State.IsOutcome() {
		stream.Reason = reason
	}
}

// cutInbound stops delivering, unless delivery has ended.
func (t *transaction) cutInbound(stream *Stream) {
	if stream.In.Stop == StopNone {
		stream.In.IsCut = true
	}
}

func (t *transaction) cutStream(stream *Stream, outcome State, reason string) {
	t.cutOutbound(stream, outcome, reason)
	if outcome == StateCancelled && reason != "" { // The sender did not ask for it.
		t.reportDiscardedReply(stream, reason)
	}
	t.cutInbound(stream)
	stream.Out.freeAllBytes(t.result)
	if stream.ID.IsFromSpace() {
		t.setState(stream, outcome, reason)
	}
}

// settleStream recomputes the state of a modified stream, and frees the bytes that it no longer needs.
func (t *transaction) settleStream(stream *Stream) {
	in, out := &stream.In, &stream.Out
	if in.IsReceiving() && in.Saved >= in.PeerSaved {
		in.End = in.PeerEnd
	}
	if out.resolveConditionalCut(); t.isOnBoard {
		t.settleOnBoard(stream)
	} else {
		t.settleOnGround(stream)
	}
	in.freeBytesBelow(in.Delivered, t.result)
	if in.IsCut || in.Stop != StopNone {
		in.freeAllBytes(t.result)
	}
	in.dropPeerDeadlines()
	if stream.IsRetained && stream.State != StateExpired {
		return
	}
	out.freeBytesBelow(out.Delivered, t.result)
	// Nobody reads or retries the inbox's answer, so it is kept only while it can be delivered.
	if out.Stop == StopComplete || stream.State == StateExpired || stream.isForInbox() && !out.MaySend() {
		out.freeAllBytes(t.result)
	}
	if len(out.Extents) == 0 {
		out.Source = nil
	}
}

func (t *transaction) settleOnBoard(stream *Stream) {
	// With an established connection, only the edge knows how far delivery got.
	if stream.In.IsCut && !stream.IsEstablished {
		t.detachEdge(stream, Detach{Stop: StopCut})
	}
	if stream.IsDetached && stream.In.Stop == StopNone && !stream.outlivesConnection() {
		stream.In.Stop = StopCut
	}
	stream.Out.recordLastDeadline(t.latestStart)
	stream.Out.freeBytesBelow(stream.Out.Durable, t.result)
	if !stream.Out.MaySend() {
		stream.Out.freeAllBytes(t.result)
	}
}

func (t *transaction) settleOnGround(stream *Stream) {
	in, out := &stream.In, &stream.Out
	t.limitAbandonedReply(stream)
	if stream.isForInbox() {
		t.settleInbox(stream)
	}
	out.resolveDeferredStop()
	if in.IsCut {
		in.Stop, in.End = StopCut, EndReset
	}
	// No edge is offered a cut stream, so none would end a dial that an earlier edge began.
	if in.IsCut && stream.hasConnection() && !stream.IsEstablished {
		t.detachEdge(stream, Detach{Stop: StopCut})
	}
	if stream.ID.IsFromSpace() {
		t.settleDownlinkState(stream)
		return
	}
	if out.End == EndReset && out.Saved == 0 && !stream.IsPeerKnown {
		t.cutOutbound(stream, StateCancelled, "")
	}
	if out.Cut != "" && !stream.IsReleased {
		stream.IsLinkDone = true
		in.endEarly()
	}
	t.settleUplinkState(stream)
}

// settleInbox answers the payload's FIN, which tells it that all its bytes are
// saved. A stream that was cut is discarded, because its sender still has the bytes.
func (t *transaction) settleInbox(stream *Stream) {
	switch in, out := &stream.In, &stream.Out; {
	case out.End != EndNone:
	case in.IsCut || in.End == EndReset:
		t.cutStream(stream, StateFailed, stopReasons[StopReset])
	case in.End == EndFIN && out.IsSending() && t.GetInboxAnswer(stream) == nil:
		out.End = EndFIN
	}
}

// GetInboxAnswer returns the bytes that the leader is to append to stream, with the FIN, or nil if none are due.
func (m *Machine) GetInboxAnswer(stream *Stream) []byte {
	if stream.Device != fleet.InboxDevice || stream.In.End != EndFIN || stream.Out.End != EndNone || !stream.Out.IsSending() {
		return nil
	}
	return fleet.EncodeInboxAnswer(stream.RegistryVersion, m.GetOverrideEpoch())
}

func (t *transaction) settleUplinkState(stream *Stream) {
	out := &stream.Out
	wasConnected := out.Delivered > 0 || stream.In.PeerSaved > 0 || out.Stop == StopComplete
	switch {
	case out.IsRefused && out.Delivered == out.Saved && wasConnected:
		t.setState(stream, StateTruncated, ReasonNotInContact)
	case out.End == EndReset && out.Delivered == out.Saved && wasConnected:
		t.setState(stream, StateTruncated, reasonSenderAborted)
	case out.End != EndNone && out.Delivered == out.Saved && wasConnected && out.Stop == StopComplete:
		t.setDelivered(stream, out.DeferredStop != StopNone)
	case out.Stop == StopStateLost:
		t.setState(stream, StateFailed, t.getLossReason(stream))
	case out.Cut != "" && (out.Stop != StopNone || out.Delivered == out.SendLimit && !stream.mayHaveSentFIN() && (!stream.MayHaveSentMore || stream.IsLinkDone)):
		t.setState(stream, out.Cut, stream.Reason)
	case out.Cut != "":
		t.setState(stream, StateUnconfirmed, stream.Reason)
	case (out.Stop == StopCut || out.Stop == StopReset) && out.End == EndReset && out.Saved == 0:
		t.setState(stream, StateCancelled, "")
	case out.Stop == StopCut:
		t.setState(stream, StateExpired, stopReasons[out.Stop])
	case out.Stop != StopNone:
		t.setState(stream, StateFailed, stopReasons[out.Stop])
	case stream.IsReleased:
		t.setState(stream, StateActive, "")
	}
}

func (t *transaction) settleDownlinkState(stream *Stream) {
	switch in := &stream.In; {
	case in.End == EndNone || in.Delivered < in.Saved, in.End == EndFIN && stream.awaitsFINDelivery():
		t.setState(stream, StateActive, "")
	case in.End == EndFIN && !in.HasMissedFIN:
		t.setDelivered(stream, in.IsFINUnconfirmed)
	case stream.Out.Stop == StopStateLost:
		t.setState(stream, StateFailed, t.getLossReason(stream))
	default:
		t.setState(stream, StateFailed, stopReasons[StopReset])
	}
}

// setState changes the state, unless it is already an outcome, and reports it.
func (t *transaction) setState(stream *Stream, state State, reason string) {
	if stream.State.IsOutcome() || stream.State == state {
		return
	}
	stream.State, stream.Reason = state, reason
	if state.IsOutcome() {
		stream.EndedAt = t.now
	}
	if state == StateExpired && stream.hasCarriedNothing() {
		t.freeKey(stream)
	}
	if state != StateActive && !stream.IsUnused() {
		t.addEvent(stream.BuildEvent(EventKind(state)))
	}
}

// reportDownlinkExpiry tells the engineer that bytes from the payload were discarded.
func (t *transaction) reportDownlinkExpiry(stream *Stream) {
	if stream.ID.IsFromSpace() {
		t.cutOutbound(stream, StateExpired, reasonLifetime)
		t.setState(stream, StateExpired, reasonLifetime)
	} else {
		t.addEvent(stream.BuildEvent(EventReplyExpired))
	}
}
