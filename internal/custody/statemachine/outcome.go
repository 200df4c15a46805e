package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// cutOutbound stops sending, and asks the peer how far it got.
func (t *transaction) cutOutbound(stream *custody.Stream, outcome custody.State, reason string) {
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
func (t *transaction) cutInbound(stream *custody.Stream) {
	if stream.In.Stop == custody.StopNone {
		stream.In.IsCut = true
	}
}

func (t *transaction) cutStream(stream *custody.Stream, outcome custody.State, reason string) {
	t.cutOutbound(stream, outcome, reason)
	if outcome == custody.StateCancelled && reason != "" { // The sender did not ask for it.
		t.reportDiscardedReply(stream, reason)
	}
	t.cutInbound(stream)
	freeAllBytes(&stream.Out.Buffer, t.result)
	if stream.ID.IsFromSpace() {
		t.setState(stream, outcome, reason)
	}
}

// settleStream recomputes the state of a modified stream, and frees the bytes that it no longer needs.
func (t *transaction) settleStream(stream *custody.Stream) {
	in, out := &stream.In, &stream.Out
	if in.IsReceiving() && in.Saved >= in.PeerSaved {
		in.End = in.PeerEnd
	}
	if resolveConditionalCut(out); t.isOnBoard {
		t.settleOnBoard(stream)
	} else {
		t.settleOnGround(stream)
	}
	freeBytesBelow(&in.Buffer, in.Delivered, t.result)
	if in.IsCut || in.Stop != custody.StopNone {
		freeAllBytes(&in.Buffer, t.result)
	}
	dropPeerDeadlines(in)
	if stream.IsRetained && stream.State != custody.StateExpired {
		return
	}
	freeBytesBelow(&out.Buffer, out.Delivered, t.result)
	// Nobody reads or retries the inbox's answer, so it is kept only while it can be delivered.
	if out.Stop == custody.StopComplete || stream.State == custody.StateExpired || stream.IsForInbox() && !out.MaySend() {
		freeAllBytes(&out.Buffer, t.result)
	}
	if len(out.Extents) == 0 {
		out.Source = nil
	}
}

func (t *transaction) settleOnBoard(stream *custody.Stream) {
	// With an established connection, only the edge knows how far delivery got.
	if stream.In.IsCut && !stream.IsEstablished {
		t.detachEdge(stream, custody.Detach{Stop: custody.StopCut})
	}
	if stream.IsDetached && stream.In.Stop == custody.StopNone && !outlivesConnection(stream) {
		stream.In.Stop = custody.StopCut
	}
	recordLastDeadline(&stream.Out, t.latestStart)
	freeBytesBelow(&stream.Out.Buffer, stream.Out.Durable, t.result)
	if !stream.Out.MaySend() {
		freeAllBytes(&stream.Out.Buffer, t.result)
	}
}

func (t *transaction) settleOnGround(stream *custody.Stream) {
	in, out := &stream.In, &stream.Out
	t.limitAbandonedReply(stream)
	if stream.IsForInbox() {
		t.settleInbox(stream)
	}
	resolveDeferredStop(out)
	if in.IsCut {
		in.Stop, in.End = custody.StopCut, custody.EndReset
	}
	// No edge is offered a cut stream, so none would end a dial that an earlier edge began.
	if in.IsCut && hasConnection(stream) && !stream.IsEstablished {
		t.detachEdge(stream, custody.Detach{Stop: custody.StopCut})
	}
	if stream.ID.IsFromSpace() {
		t.settleDownlinkState(stream)
		return
	}
	if out.End == custody.EndReset && out.Saved == 0 && !stream.IsPeerKnown {
		t.cutOutbound(stream, custody.StateCancelled, "")
	}
	if out.Cut != "" && !stream.IsReleased {
		stream.IsLinkDone = true
		endInboundEarly(in)
	}
	t.settleUplinkState(stream)
}

// settleInbox answers the payload's FIN, which tells it that all its bytes are
// saved. A stream that was cut is discarded, because its sender still has the bytes.
func (t *transaction) settleInbox(stream *custody.Stream) {
	switch in, out := &stream.In, &stream.Out; {
	case out.End != custody.EndNone:
	case in.IsCut || in.End == custody.EndReset:
		t.cutStream(stream, custody.StateFailed, custody.StopReasons[custody.StopReset])
	case in.End == custody.EndFIN && out.IsSending() && t.GetInboxAnswer(stream) == nil:
		out.End = custody.EndFIN
	}
}

// GetInboxAnswer returns the bytes that the leader is to append to stream, with the FIN, or nil if none are due.
func (m *Machine) GetInboxAnswer(stream *custody.Stream) []byte {
	if stream.Device != fleet.InboxDevice || stream.In.End != custody.EndFIN || stream.Out.End != custody.EndNone || !stream.Out.IsSending() {
		return nil
	}
	answer := fleet.EncodeInboxAnswer(stream.RegistryVersion, m.GetOverrideEpoch())
	if answer == nil && stream.IsAnsweredByLeader {
		return []byte{}
	}
	return answer
}

func (t *transaction) settleUplinkState(stream *custody.Stream) {
	out := &stream.Out
	wasConnected := out.Delivered > 0 || stream.In.PeerSaved > 0 || out.Stop == custody.StopComplete
	switch {
	case out.IsRefused && out.Delivered == out.Saved && wasConnected:
		t.setState(stream, custody.StateTruncated, custody.ReasonNotInContact)
	case out.End == custody.EndReset && out.Delivered == out.Saved && wasConnected:
		t.setState(stream, custody.StateTruncated, reasonSenderAborted)
	case out.End != custody.EndNone && out.Delivered == out.Saved && wasConnected && out.Stop == custody.StopComplete:
		t.setDelivered(stream, out.DeferredStop != custody.StopNone)
	case out.Stop == custody.StopStateLost:
		t.setState(stream, custody.StateFailed, t.getLossReason(stream))
	case out.Cut != "" && (out.Stop != custody.StopNone || out.Delivered == out.SendLimit && !mayHaveSentFIN(stream) && (!stream.MayHaveSentMore || stream.IsLinkDone)):
		t.setState(stream, out.Cut, stream.Reason)
	case out.Cut != "":
		t.setState(stream, custody.StateUnconfirmed, stream.Reason)
	case (out.Stop == custody.StopCut || out.Stop == custody.StopReset) && out.End == custody.EndReset && out.Saved == 0:
		t.setState(stream, custody.StateCancelled, "")
	case out.Stop == custody.StopCut:
		t.setState(stream, custody.StateExpired, custody.StopReasons[out.Stop])
	case out.Stop != custody.StopNone:
		t.setState(stream, custody.StateFailed, custody.StopReasons[out.Stop])
	case stream.IsReleased:
		t.setState(stream, custody.StateActive, "")
	}
}

func (t *transaction) settleDownlinkState(stream *custody.Stream) {
	switch in := &stream.In; {
	case in.End == custody.EndNone || in.Delivered < in.Saved, in.End == custody.EndFIN && awaitsFINDelivery(stream):
		t.setState(stream, custody.StateActive, "")
	case in.End == custody.EndFIN && !in.HasMissedFIN:
		t.setDelivered(stream, in.IsFINUnconfirmed)
	case stream.Out.Stop == custody.StopStateLost:
		t.setState(stream, custody.StateFailed, t.getLossReason(stream))
	default:
		t.setState(stream, custody.StateFailed, custody.StopReasons[custody.StopReset])
	}
}

// setState changes the state, unless it is already an outcome, and reports it.
func (t *transaction) setState(stream *custody.Stream, state custody.State, reason string) {
	if stream.State.IsOutcome() || stream.State == state {
		return
	}
	stream.State, stream.Reason = state, reason
	if state.IsOutcome() {
		stream.EndedAt = t.now
	}
	if state == custody.StateExpired && hasCarriedNothing(stream) {
		t.freeKey(stream)
	}
	if state != custody.StateActive && !stream.IsUnused() && (!stream.IsRefused || !t.omitsRefusedEvent) {
		t.addEvent(stream.BuildEvent(custody.EventKind(state)))
	}
}

// reportDownlinkExpiry tells the engineer that bytes from the payload were discarded.
func (t *transaction) reportDownlinkExpiry(stream *custody.Stream) {
	if stream.ID.IsFromSpace() {
		t.cutOutbound(stream, custody.StateExpired, custody.ReasonLifetime)
		t.setState(stream, custody.StateExpired, custody.ReasonLifetime)
	} else {
		t.addEvent(stream.BuildEvent(custody.EventReplyExpired))
	}
}
