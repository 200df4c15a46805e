package custody

// A lifetime starts when a byte is saved, so a stream's first byte raises its ConnectDeadline, also after its release.
// A spacecraft cannot tell whether the ground has saved one. At the deadline of an empty, open stream it therefore
// only postpones the connection. The ground then either cuts the stream, or reports the later deadline.

// raiseConnectDeadline follows the save of a stream's first byte.
func (t *transaction) raiseConnectDeadline(stream *Stream) {
	if deadline := stream.Out.getDeadline(); !t.isDialledHere(stream) && stream.hasFixedPosition() && deadline > stream.Spec.ConnectDeadline {
		stream.Spec.ConnectDeadline, stream.IsConnectDeadlineRaised = deadline, true
	}
}

// postponeOverdueConnection precedes, on board, the expiry of the inbound direction.
func (t *transaction) postponeOverdueConnection(stream *Stream) {
	if t.isOnBoard && stream.In.isEmptyAndOpen() && isDue(t.getConnectDeadline(stream), t.now) {
		stream.IsConnectOverdue = true
	}
}

// expireOverdueArrival follows a report on the ground. The leader's expiry timer would fire only after the device has been dialled.
func (t *transaction) expireOverdueArrival(stream *Stream) {
	if !t.isOnBoard && t.isDialledHere(stream) && !stream.isForInbox() && isDue(t.getConnectDeadline(stream), t.now) {
		t.updateStream(stream, func() { t.expireInbound(stream) })
	}
}

func (i *Inbound) isEmptyAndOpen() bool { return i.PeerSaved == 0 && i.PeerEnd == EndNone }

func (s *Stream) addConnectDeadline(report *Report) {
	if report.IsConnectOverdue = s.IsConnectOverdue; s.IsConnectDeadlineRaised && !s.isConnected() {
		report.ConnectDeadline = s.Spec.ConnectDeadline
	}
}

// applyConnectDeadline requires that PeerSaved and PeerEnd are those of report.
func (t *transaction) applyConnectDeadline(stream *Stream, report *Report) {
	if t.isOnBoard {
		stream.Spec.ConnectDeadline = max(stream.Spec.ConnectDeadline, report.ConnectDeadline)
		stream.IsConnectOverdue = stream.IsConnectOverdue && stream.In.isEmptyAndOpen()
	} else if report.IsConnectOverdue && stream.Out.Saved == 0 {
		t.cutOutbound(stream, StateExpired, reasonLifetime)
	}
}
