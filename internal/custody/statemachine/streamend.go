package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file decides when a FIN counts as delivered: once the receiver has acknowledged it, or has closed its own socket after the last byte.

// interpretStop decides, on the ground, whether the Stop of report fails the stream.
func interpretStop(o *custody.Outbound, report *custody.Report) {
	switch {
	case mayResetFollowFIN(o, report):
		o.Stop = custody.StopComplete
	case isClosedByReceiver(o, report):
		o.Stop, o.DeferredStop = custody.StopNone, report.Stop
	}
}

// mayResetFollowFIN reports whether the RST of report can be the payload's only ACK of the FIN, which an edge without StopDetail ignores.
func mayResetFollowFIN(o *custody.Outbound, report *custody.Report) bool {
	return report.Stop == custody.StopReset && !report.StopDetail.IsFINUnacked && o.End == custody.EndFIN && o.Delivered == o.Saved && (o.Saved > 0 || report.Saved > 0)
}

// isClosedByReceiver reports whether report's Stop follows the payload's FIN and its ACK of every saved byte.
// Linux deletes a closed socket after 60 s in FIN-WAIT-2, and then answers a probe or a FIN with a RST.
func isClosedByReceiver(o *custody.Outbound, report *custody.Report) bool {
	return (report.Stop == custody.StopReset || report.Stop == custody.StopUnreachable) && report.End == custody.EndFIN && !report.StopDetail.IsAborted && o.Delivered == o.Saved
}

// resolveDeferredStop sets Stop once the sender has ended the direction, or it is cut.
func resolveDeferredStop(o *custody.Outbound) {
	switch {
	case o.DeferredStop == custody.StopNone || o.Stop != custody.StopNone:
	case o.End == custody.EndFIN:
		o.Stop = custody.StopComplete
	case o.End == custody.EndReset || o.Cut != "":
		o.Stop = o.DeferredStop
	}
}

func (t *transaction) setDelivered(stream *custody.Stream, isFINUnconfirmed bool) {
	reason := ""
	if isFINUnconfirmed {
		reason = custody.ReasonFINUnconfirmed
	}
	t.setState(stream, custody.StateDelivered, reason)
}

// mayHaveSentFIN reports, on the ground, whether the payload can have been given every byte and the FIN.
func mayHaveSentFIN(s *custody.Stream) bool {
	return s.IsReleased && s.Out.End == custody.EndFIN && s.Out.SendLimit == s.Out.Saved
}

// awaitsFINDelivery reports whether the receiver of a payload's stream, which has every byte, has yet to get the FIN.
// A reader of the API gets the FIN with the last byte.
func awaitsFINDelivery(s *custody.Stream) bool {
	return s.In.Stop != custody.StopComplete && !s.IsDetached && (s.IsEstablished || s.In.Saved == 0 && !s.IsForInbox())
}
