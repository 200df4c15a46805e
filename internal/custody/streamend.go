package custody

// This file decides when a FIN counts as delivered: once the receiver has acknowledged it, or has closed its own socket after the last byte.

// ReasonFINUnconfirmed is the reason of a delivered stream whose receiver acknowledged every byte and sent its own FIN, but not an ACK of the sender's.
// A socket that was closed and deleted sends the same segments as one whose RST was lost, or whose host has rebooted.
const ReasonFINUnconfirmed = "fin_unconfirmed"

// StopDetail is what the edge adds to a Stop.
type StopDetail struct {
	// IsFINUnacked says that the receiver has not acknowledged the FIN, not even with its RST.
	IsFINUnacked bool `cbor:",omitempty"`
	// IsAborted says that the receiver reset a socket that it had only half-closed.
	IsAborted bool `cbor:",omitempty"`
}

// interpretStop decides, on the ground, whether the Stop of report fails the stream.
func (o *Outbound) interpretStop(report *Report) {
	switch {
	case o.mayResetFollowFIN(report):
		o.Stop = StopComplete
	case o.isClosedByReceiver(report):
		o.Stop, o.DeferredStop = StopNone, report.Stop
	}
}

// mayResetFollowFIN reports whether the RST of report can be the payload's only ACK of the FIN, which an edge without StopDetail ignores.
func (o *Outbound) mayResetFollowFIN(report *Report) bool {
	return report.Stop == StopReset && !report.StopDetail.IsFINUnacked && o.End == EndFIN && o.Delivered == o.Saved && (o.Saved > 0 || report.Saved > 0)
}

// isClosedByReceiver reports whether report's Stop follows the payload's FIN and its ACK of every saved byte.
// Linux deletes a closed socket after 60 s in FIN-WAIT-2, and then answers a probe or a FIN with a RST.
func (o *Outbound) isClosedByReceiver(report *Report) bool {
	return (report.Stop == StopReset || report.Stop == StopUnreachable) && report.End == EndFIN && !report.StopDetail.IsAborted && o.Delivered == o.Saved
}

// resolveDeferredStop sets Stop once the sender has ended the direction, or it is cut.
func (o *Outbound) resolveDeferredStop() {
	switch {
	case o.DeferredStop == StopNone || o.Stop != StopNone:
	case o.End == EndFIN:
		o.Stop = StopComplete
	case o.End == EndReset || o.Cut != "":
		o.Stop = o.DeferredStop
	}
}

func (t *transaction) setDelivered(stream *Stream, isFINUnconfirmed bool) {
	reason := ""
	if isFINUnconfirmed {
		reason = ReasonFINUnconfirmed
	}
	t.setState(stream, StateDelivered, reason)
}

// mayHaveSentFIN reports, on the ground, whether the payload can have been given every byte and the FIN.
func (s *Stream) mayHaveSentFIN() bool {
	return s.IsReleased && s.Out.End == EndFIN && s.Out.SendLimit == s.Out.Saved
}

// awaitsFINDelivery reports whether the receiver of a payload's stream, which has every byte, has yet to get the FIN.
// A reader of the API gets the FIN with the last byte.
func (s *Stream) awaitsFINDelivery() bool {
	return s.In.Stop != StopComplete && !s.IsDetached && (s.IsEstablished || s.In.Saved == 0 && !s.isForInbox())
}
