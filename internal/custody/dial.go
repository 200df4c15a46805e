package custody

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file decides whether the far side dials a stream, and whether it dials again after a refused SYN.

// MaxLiveDelay is the longest wait, for the link or for the receiver, after which a stream's client still counts as live.
const MaxLiveDelay = 2 * time.Second

// dialState is part of a Stream.
type dialState struct {
	// IsTentative keeps the stream off the link while its client may have been refused.
	IsTentative bool `cbor:",omitempty"`
	// OpenCallID is the CallID of the Open that created the stream, until it is confirmed or another call repeats the key.
	OpenCallID uint64 `cbor:",omitempty"`
	// OtherDevices have appended to the stream or retried it. Their revocation cancels it, like that of Device.
	OtherDevices []fleet.DeviceID `cbor:",omitempty"`
	// IsUnattended says that the stream has waited or has no client, so that a refused SYN is repeated until the deadline.
	IsUnattended bool `cbor:",omitempty"`
	// IsPortClosed says that the receiver has refused a SYN of an unattended stream.
	IsPortClosed bool `cbor:",omitempty"`
	// IsRetractable says that the latest Attach established the stream, so that no other edge can have used its Connection.
	IsRetractable bool `cbor:",omitempty"`
	// AwaitsAcceptance says that no edge has sent a byte or a FIN on Connection, so that any edge may retract it.
	AwaitsAcceptance bool `cbor:",omitempty"`
	// IsOverridden says that commands which a recovery override lost may have delivered the stream. It is cut, and never opened again.
	IsOverridden bool `cbor:",omitempty"`
	// MayHaveSentMore says that those commands may have delivered bytes beyond Out.Saved, and that no report has excluded it.
	MayHaveSentMore bool `cbor:",omitempty"`
	// MayHaveDeliveredMore says that they, or for the inbox those before a restore, may have delivered bytes beyond In.GetReadLimit.
	MayHaveDeliveredMore bool `cbor:",omitempty"`
}

// HasWaited reports whether the far side opened the stream over MaxLiveDelay before now, which is 0 from a spacecraft's restart until its next pass.
func (s *Stream) HasWaited(now fleet.Time) bool {
	openedAt := s.Spec.ConnectDeadline.Add(-s.Spec.Lifetime)
	return now == 0 || openedAt > 0 && now.Sub(openedAt) > MaxLiveDelay
}

// addDialReport sets the flags of report that matter only until a byte is delivered.
func (m *Machine) addDialReport(stream *Stream, report *Report) {
	if stream.ID.IsFromSpace() != m.isOnBoard {
		report.IsPortClosed = m.isOnBoard && stream.IsPortClosed && stream.In.Delivered == 0
		return
	}
	// A payload gets no events, and after its FIN it may not read a RST.
	hasLeft := stream.IsDetached && stream.IsEstablished || m.isOnBoard && stream.Out.End != EndNone
	report.IsUnattended = (stream.IsUnattended || hasLeft && stream.Out.Saved > 0) && stream.Out.Delivered == 0 && stream.In.PeerSaved == 0
}

func (t *transaction) applyDialReport(stream *Stream, report *Report) {
	stream.IsUnattended = stream.IsUnattended || report.IsUnattended
	if report.IsPortClosed {
		t.markPortClosed(stream)
	}
}

// markPortClosed reports the first refused SYN of a stream that is dialled again.
func (t *transaction) markPortClosed(stream *Stream) {
	if !stream.IsPortClosed && !t.isOnBoard && !stream.State.IsOutcome() {
		event := stream.BuildEvent(EventDelayed)
		event.Reason, event.InDoubtBytes = stopReasons[StopRefused], 0
		t.addEvent(event)
	}
	stream.IsPortClosed, stream.IsUnattended = true, true
}

// replacesAcceptedConnection reports whether command is late: it would undo an acceptance, after which bytes may have been sent.
func (s *Stream) replacesAcceptedConnection(command *Attach) bool {
	return command.AwaitsAcceptance && s.IsEstablished && !s.AwaitsAcceptance
}

func (s *Stream) retractConnection() {
	s.Connection, s.IsEstablished, s.IsRetractable, s.AwaitsAcceptance = nil, false, false, false
}

func (t *transaction) retractConnections(numbers []uint64) {
	for _, number := range numbers {
		if stream := t.queue.streams[number]; stream != nil && (stream.IsRetractable || stream.AwaitsAcceptance) && !stream.IsDetached {
			t.updateStream(stream, stream.retractConnection)
		}
	}
}
