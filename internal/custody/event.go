package custody

import (
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// RepeatWindow is how long repeats are counted before the next command publishes them.
const RepeatWindow = time.Second

// RepeatKey is what the repeats of an event have in common.
type RepeatKey struct {
	kind         EventKind
	customer     fleet.CustomerID
	engineer     fleet.EngineerID
	stream       fleet.StreamID
	payload      netip.AddrPort
	reason, path string
	isDatagram   bool
}

// LocalEvent is an event that a gateway recorded without a quorum. Its Sequence rises within the gateway process Incarnation, unless that is 0.
type LocalEvent struct {
	Event
	Incarnation uint64
}

// BuildEvent returns an event about the stream, with the offsets of the direction that kind concerns.
func (s *Stream) BuildEvent(kind EventKind) Event {
	event := Event{
		Kind: kind, Customer: s.Spec.Customer, Engineer: s.Engineer, Stream: s.ID, Reason: s.Reason,
		DeviceAddress: s.Spec.DeviceAddress, PayloadAddress: s.Spec.PayloadAddress,
		SavedBytes: s.Out.Saved, DeliveredBytes: s.Out.Delivered, InDoubtBytes: s.BuildInfo().InDoubtBytes,
	}
	if isOfReply := kind == EventReplyExpired || kind == EventReplyDiscarded; kind != EventRefused && s.ID.IsFromSpace() != isOfReply {
		event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes = max(s.In.Saved, s.In.PeerSaved), s.In.Delivered, s.countInboundInDoubt()
	}
	return event
}

// BuildRepeatKey returns the key that the event shares with its repeats.
func (e *Event) BuildRepeatKey() RepeatKey {
	return RepeatKey{e.Kind, e.Customer, e.Engineer, e.Stream, e.PayloadAddress, e.Reason, e.Path, e.IsDatagram}
}

// CountRepeat adds event to e, and reports true, if it is a repeat of e. No reader may have seen e.
func (e *Event) CountRepeat(event *Event) bool {
	if e.BuildRepeatKey() != event.BuildRepeatKey() {
		return false
	}
	if e.Count == 0 {
		e.Time, e.DeviceAddress = event.Time, event.DeviceAddress
	}
	e.Count += event.Count
	e.SavedBytes, e.DeliveredBytes, e.InDoubtBytes, e.RetryAt = event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes, event.RetryAt
	return true
}

// RemovePort makes the event a repeat of those for the payload's other ports, which bounds the events of a port scan.
func (e *Event) RemovePort() { e.PayloadAddress = netip.AddrPortFrom(e.PayloadAddress.Addr(), 0) }

// MaxEventBatchLength is the number of events in one batch.
const MaxEventBatchLength = 32

// EventID identifies an event of a spacecraft.
type EventID struct{ Incarnation, Sequence uint64 }

// GetID returns the event's ID.
func (e *LocalEvent) GetID() EventID { return EventID{e.Incarnation, e.Sequence} }

// MayAddOnboardEvent reports whether the command needs ProcessID on board.
func (c *Command) MayAddOnboardEvent() bool {
	switch operation := c.Operation.(type) {
	case *Expire, *AddEvent, *AddLocalEvents, *TakeDatagrams, *ResumeDatagrams:
		return true
	case *SaveDatagram:
		return operation.Refusal != nil
	default:
		return false
	}
}
