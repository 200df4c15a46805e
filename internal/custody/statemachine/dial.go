package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file decides whether the far side dials a stream, and whether it dials again after a refused SYN.

// addDialReport sets the flags of report that matter only until a byte is delivered.
func (m *Machine) addDialReport(stream *custody.Stream, report *custody.Report) {
	if stream.ID.IsFromSpace() != m.isOnBoard {
		report.IsPortClosed = m.isOnBoard && stream.IsPortClosed && stream.In.Delivered == 0
		return
	}
	// A payload gets no events, and after its FIN it may not read a RST.
	hasLeft := stream.IsDetached && stream.IsEstablished || m.isOnBoard && stream.Out.End != custody.EndNone
	report.IsUnattended = (stream.IsUnattended || hasLeft && stream.Out.Saved > 0) && stream.Out.Delivered == 0 && stream.In.PeerSaved == 0
}

func (t *transaction) applyDialReport(stream *custody.Stream, report *custody.Report) {
	stream.IsUnattended = stream.IsUnattended || report.IsUnattended
	if report.IsPortClosed {
		t.markPortClosed(stream)
	}
}

// markPortClosed reports the first refused SYN of a stream that is dialled again.
func (t *transaction) markPortClosed(stream *custody.Stream) {
	if !stream.IsPortClosed && !t.isOnBoard && !stream.State.IsOutcome() {
		event := stream.BuildEvent(custody.EventDelayed)
		event.Reason, event.InDoubtBytes = custody.StopReasons[custody.StopRefused], 0
		t.addEvent(event)
	}
	stream.IsPortClosed, stream.IsUnattended = true, true
}

// replacesAcceptedConnection reports whether command is late: it would undo an acceptance, after which bytes may have been sent.
func replacesAcceptedConnection(s *custody.Stream, command *custody.Attach) bool {
	return command.AwaitsAcceptance && s.IsEstablished && !s.AwaitsAcceptance
}

func retractConnection(s *custody.Stream) {
	s.Connection, s.IsEstablished, s.IsRetractable, s.AwaitsAcceptance = nil, false, false, false
}

func (t *transaction) retractConnections(numbers []uint64) {
	for _, number := range numbers {
		if stream := t.queue.streams.Get(number); stream != nil && (stream.IsRetractable || stream.AwaitsAcceptance) && !stream.IsDetached {
			t.updateStream(stream, func() { retractConnection(stream) })
		}
	}
}
