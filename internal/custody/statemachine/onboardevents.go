package statemachine

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// A spacecraft keeps its refusals and datagram expiries until the ground has committed them. It sends one batch at a time,
// which no longer changes. The ground skips a repeat by its Incarnation and Sequence, which an old disk has too.

// From this many waiting events of a customer, further ones are counted without their port and stream. From twice as many, without their device.
const maxDetailedEventCount = 128

// eventOutbox has the events that wait on board. The first BatchLength are the current batch.
type eventOutbox struct {
	Events       []custody.LocalEvent `cbor:",omitempty"`
	BatchLength  int                  `cbor:",omitempty"`
	LastSequence uint64               `cbor:",omitempty"`
}

func (o eventOutbox) clone() eventOutbox {
	o.Events = slices.Clone(o.Events)
	return o
}

// GetEventBatch returns, on board, the read-only events to send to the ground.
func (m *Machine) GetEventBatch() []custody.LocalEvent { return m.outbox.Events[:m.outbox.BatchLength] }

// addOnboardEvent ignores the outcomes of streams, which the ground derives from their reports.
func (t *transaction) addOnboardEvent(event custody.Event) {
	if t.processID == 0 || event.Kind != custody.EventRefused && !event.IsDatagram {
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
	if o.Events = append(o.Events, custody.LocalEvent{Event: event, Incarnation: t.processID}); o.BatchLength == 0 {
		o.BatchLength, t.result.HasNewEventBatch = 1, true
	}
}

// confirmEvents starts the next batch if last ends the current one.
func (t *transaction) confirmEvents(last custody.EventID) {
	if o := &t.outbox; o.BatchLength > 0 && o.Events[o.BatchLength-1].GetID() == last {
		o.Events = slices.Clone(o.Events[o.BatchLength:])
		o.BatchLength = min(len(o.Events), custody.MaxEventBatchLength)
		t.result.HasNewEventBatch = o.BatchLength > 0
	}
}
