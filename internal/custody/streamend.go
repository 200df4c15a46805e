package custody

// This file decides when a FIN counts as delivered: once the receiver has acknowledged it, or has closed its own socket after the last byte.

// isClosedByReceiver reports whether report's Stop follows the payload's FIN and its ACK of every saved byte.
// Linux deletes a closed socket after 60 s in FIN-WAIT-2, and then answers a probe or a FIN with a RST.
func (o *Outbound) isClosedByReceiver(report *Report) bool {
	return (report.Stop == StopReset || report.Stop == StopUnreachable) && report.End == EndFIN && o.Delivered == o.Saved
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

// mayHaveSentFIN reports, on the ground, whether the payload can have been given every byte and the FIN.
func (t *transaction) mayHaveSentFIN(stream *Stream) bool {
	out := &stream.Out
	return stream.IsReleased && !stream.IsOnlyOrdered && out.End == EndFIN && (out.Saved == 0 && t.revision > 0 || out.SendLimit == out.Saved && t.revision >= 2)
}

// awaitsFINDelivery reports whether the receiver of a payload's stream, which has every byte, has yet to get the FIN.
// A reader of the API gets the FIN with the last byte.
func (s *Stream) awaitsFINDelivery() bool {
	return s.In.Stop != StopComplete && !s.IsDetached && (s.IsEstablished || s.In.Saved == 0 && !s.isForInbox())
}
