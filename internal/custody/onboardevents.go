package custody

import (
	"net/netip"
	"slices"
)

// A spacecraft keeps its refusals and datagram expiries until the ground has committed them. It sends one batch at a time,
// which no longer changes. The ground skips a repeat by its Incarnation and Sequence, which an old disk has too.

const (
	// MaxEventBatchLength is the number of events in one batch.
	MaxEventBatchLength = 32
	// From this many waiting events of a customer, further ones are counted without their port and stream. From twice as many, without their device.
	maxDetailedEventCount = 128
)

// EventID identifies an event of a spacecraft.
type EventID struct{ Incarnation, Sequence uint64 }

// GetID returns the event's ID.
func (e *LocalEvent) GetID() EventID { return EventID{e.Incarnation, e.Sequence} }

// eventOutbox has the events that wait on board. The first BatchLength are the current batch.
type eventOutbox struct {
	Events       []LocalEvent `cbor:",omitempty"`
	BatchLength  int          `cbor:",omitempty"`
	LastSequence uint64       `cbor:",omitempty"`
}

func (o eventOutbox) clone() eventOutbox {
	o.Events = slices.Clone(o.Events)
	return o
}

// GetEventBatch returns, on board, the read-only events to send to the ground.
func (m *Machine) GetEventBatch() []LocalEvent { return m.outbox.Events[:m.outbox.BatchLength] }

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

// addOnboardEvent ignores the outcomes of streams, which the ground derives from their reports.
func (t *transaction) addOnboardEvent(event Event) {
	if t.processID == 0 || event.Kind != EventRefused && !event.IsDatagram {
		return
	}
	o, customerCount := &t.outbox, 0
	event.Count = max(event.Count, 1)
	if event.Time == 0 {
		event.Time = t.now
	}
	for index := range o.Events {
		if o.Events[index].Customer == event.Customer {
			customerCount++
		}
	}
	if customerCount >= maxDetailedEventCount {
		event.RemovePort()
		event.Stream.Number = 0
	}
	if customerCount >= 2*maxDetailedEventCount {
		event.DeviceAddress = netip.AddrPort{}
	}
	for index := len(o.Events) - 1; index >= o.BatchLength; index-- {
		if other := &o.Events[index]; other.Incarnation == t.processID && other.DeviceAddress.Addr() == event.DeviceAddress.Addr() && other.CountRepeat(&event) {
			return
		}
	}
	o.LastSequence++
	event.Sequence = o.LastSequence
	if o.Events = append(o.Events, LocalEvent{event, t.processID}); o.BatchLength == 0 {
		o.BatchLength, t.result.HasNewEventBatch = 1, true
	}
}

// confirmEvents starts the next batch if last ends the current one.
func (t *transaction) confirmEvents(last EventID) {
	if o := &t.outbox; o.BatchLength > 0 && o.Events[o.BatchLength-1].GetID() == last {
		o.Events = slices.Clone(o.Events[o.BatchLength:])
		o.BatchLength = min(len(o.Events), MaxEventBatchLength)
		t.result.HasNewEventBatch = o.BatchLength > 0
	}
}
