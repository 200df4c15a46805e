package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// A lifetime starts when a byte is saved, so a stream's first byte raises its ConnectDeadline, also after its release.
// A spacecraft cannot tell whether the ground has saved one. At the deadline of an empty, open stream it therefore
// only postpones the connection. The ground then either cuts the stream, or reports the later deadline.

// raiseConnectDeadline follows the save of a stream's first byte.
func (t *transaction) raiseConnectDeadline(stream *custody.Stream) {
	if deadline := stream.Out.GetDeadline(); !t.isDialledHere(stream) && hasFixedPosition(stream) && deadline > stream.Spec.ConnectDeadline {
		stream.Spec.ConnectDeadline, stream.IsConnectDeadlineRaised = deadline, true
	}
}

// postponeOverdueConnection precedes, on board, the expiry of the inbound direction.
func (t *transaction) postponeOverdueConnection(stream *custody.Stream) {
	if t.isOnBoard && isEmptyAndOpen(&stream.In) && custody.IsDue(t.getConnectDeadline(stream), t.now) {
		stream.IsConnectOverdue = true
	}
}

// expireOverdueArrival follows a report on the ground. The leader's expiry timer would fire only after the device has been dialled.
func (t *transaction) expireOverdueArrival(stream *custody.Stream) {
	if !t.isOnBoard && t.isDialledHere(stream) && !stream.IsForInbox() && custody.IsDue(t.getConnectDeadline(stream), t.now) {
		t.updateStream(stream, func() { t.expireInbound(stream) })
	}
}

func isEmptyAndOpen(i *custody.Inbound) bool { return i.PeerSaved == 0 && i.PeerEnd == custody.EndNone }

func addConnectDeadline(s *custody.Stream, report *custody.Report) {
	if report.IsConnectOverdue = s.IsConnectOverdue; s.IsConnectDeadlineRaised && !isConnected(s) {
		report.ConnectDeadline = s.Spec.ConnectDeadline
	}
}

// applyConnectDeadline requires that PeerSaved and PeerEnd are those of report.
func (t *transaction) applyConnectDeadline(stream *custody.Stream, report *custody.Report) {
	if t.isOnBoard {
		stream.Spec.ConnectDeadline = max(stream.Spec.ConnectDeadline, report.ConnectDeadline)
		stream.IsConnectOverdue = stream.IsConnectOverdue && isEmptyAndOpen(&stream.In)
	} else if report.IsConnectOverdue && stream.Out.Saved == 0 {
		t.cutOutbound(stream, custody.StateExpired, custody.ReasonLifetime)
	}
}
