package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file handles, on the ground, the streams whose client has gone.

const (
	// maxStoppedReplyBytes is how much of a reply is collected after the RST of a client that was reading it.
	maxStoppedReplyBytes = 1 << 20
	// maxUnreadReplyBytes applies instead if the client had gone before the first byte.
	maxUnreadReplyBytes = 64 << 20

	reasonSenderAborted = "sender_aborted"
	reasonClientGone    = "client_disconnected"
)

// abandonStream reports that saved bytes will be delivered although their sender has gone, and demotes them unless they are few.
func (t *transaction) abandonStream(stream *custody.Stream) {
	out := &stream.Out
	if t.isOnBoard || stream.ID.IsFromSpace() || stream.IsAbandoned || !stream.Out.MaySend() || out.Delivered == out.Saved {
		return
	}
	// A reply proves that the payload has the connection. It can precede the first receipt, which the spacecraft commits lazily.
	isLive := out.Delivered > 0 || stream.In.Saved > 0 || stream.In.End == custody.EndFIN
	// The kernel sends a FIN for a killed process too, so only the FIN of an API upload proves that it is whole.
	isWhole := out.End == custody.EndFIN && stream.Spec.DeviceAddress.Port() == 0
	isOnBoard := out.Saved-out.Durable <= admission.SmallStreamBytes
	// The last bytes of a live session, such as ssh's disconnect message, arrive before anyone could cancel them.
	if t.isInContact && isLive && (isWhole && isOnBoard || out.Saved-out.Delivered <= admission.SmallStreamBytes) {
		return
	}
	if t.reportAbandonment(stream); isWhole || isOnBoard {
		return
	}
	if stream.DemotedFrom = new(stream.Spec.Priority); out.End != custody.EndFIN {
		t.changePriority(stream, fleet.PriorityBulk)
	}
}

// abandonUpload does nothing if another writer has continued beyond writerEnd, which may be nil, or has saved the FIN.
func (t *transaction) abandonUpload(stream *custody.Stream, writerEnd *uint64) {
	if writerEnd == nil || stream.Out.Saved <= *writerEnd && stream.Out.End != custody.EndFIN {
		t.abandonStream(stream)
	}
}

func (t *transaction) resumeIdleUpload(stream *custody.Stream) {
	if stream.Out.End == custody.EndNone && stream.Out.MaySend() {
		t.resumeUpload(stream)
	}
}

// abandonDownlink reports that the connection to a device has ended before a payload's stream did. The rest can only be read by ID.
func (t *transaction) abandonDownlink(stream *custody.Stream) {
	if in := &stream.In; stream.IsEstablished && !stream.State.IsOutcome() && (in.End == custody.EndNone || in.Delivered < in.Saved) {
		t.reportAbandonment(stream)
	}
}

func (t *transaction) reportAbandonment(stream *custody.Stream) {
	stream.IsAbandoned = true
	event := stream.BuildEvent(custody.EventAbandoned)
	event.Reason = reasonClientGone
	t.addEvent(event)
}

// resumeUpload undoes abandonStream.
func (t *transaction) resumeUpload(stream *custody.Stream) {
	if stream.DemotedFrom != nil {
		t.changePriority(stream, *stream.DemotedFrom)
	}
	stream.IsAbandoned, stream.DemotedFrom = false, nil
}

// limitAbandonedReply stops a download that is too long to collect for a client that has reset its connection.
func (t *transaction) limitAbandonedReply(stream *custody.Stream) {
	in, limitBytes := &stream.In, uint64(maxStoppedReplyBytes)
	if in.Delivered == 0 {
		limitBytes = maxUnreadReplyBytes
	}
	if !in.IsAbandoned || in.IsCut || in.Stop != custody.StopNone || max(in.Saved, in.PeerSaved)-in.Delivered <= limitBytes {
		return
	}
	t.cutInbound(stream)
	event := stream.BuildEvent(custody.EventReplyDiscarded)
	event.Reason = reasonClientGone
	t.addEvent(event)
}
