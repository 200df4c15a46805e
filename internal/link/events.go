package link

import (
	"math"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file carries a spacecraft's events to the ground. A batch is repeated until the ground confirms its commit.

const (
	eventInterval = time.Second
	// Events take at most 1/eventAirtimeDivisor of the downlink. An unconfirmed batch is repeated at doubling intervals up to maxEventInterval.
	eventAirtimeDivisor = 20
	maxEventInterval    = 16 * time.Second
)

// EventStore is a Store that has events. Its callback for datagrams also announces a new batch.
type EventStore interface {
	// GetEventBatch returns the read-only events to send. It returns none on the ground.
	GetEventBatch() []custody.LocalEvent
	// ConfirmEvents commits, on board, that the ground has the batch that ends with last.
	ConfirmEvents(last custody.EventID)
	// SaveEvents commits a batch on the ground, skipping repeats, and then calls done.
	SaveEvents(events []custody.LocalEvent, done func())
	// ReportUnconfirmedDatagram adds the event of a datagram that was in flight at the end of its session, or else is missing from the peer's receipts.
	// It works even after the link was stopped.
	ReportUnconfirmedDatagram(datagram custody.TakenDatagram, hasSessionEnded bool)
}

// eventExchange is the state of the events in one session.
type eventExchange struct {
	// store is nil unless the Store is an EventStore.
	store EventStore
	// On board, sent ends the latest batch, which may be repeated from repeatAt. Another may be sent from nextBatchAt.
	sent                                  custody.EventID
	nextBatchAt, repeatAt, repeatInterval time.Duration
	// confirmation, on the ground, waits for a segment.
	confirmation *custody.EventID
}

func (e *eventExchange) getDeadline(current path) time.Duration {
	switch {
	case e.store == nil || !current.rates.IsTwoWay():
		return airtime.Never
	case e.confirmation != nil:
		return 0
	}
	switch batch := e.store.GetEventBatch(); {
	case len(batch) == 0:
		return airtime.Never
	case batch[len(batch)-1].GetID() == e.sent:
		return e.repeatAt
	default:
		return e.nextBatchAt
	}
}

func (e *eventExchange) fillSegment(now time.Duration, current path, builder *segmentBuilder) {
	if now < e.getDeadline(current) {
		return
	}
	if e.confirmation != nil {
		builder.addChunk(chunkEventConfirmation, wire.AppendVarints(nil, e.confirmation.Incarnation, e.confirmation.Sequence))
		e.confirmation = nil
		return
	}
	batch, start := e.store.GetEventBatch(), len(builder.plaintext)
	for index := range batch {
		builder.addEvent(&batch[index])
	}
	if last := batch[len(batch)-1].GetID(); last != e.sent {
		e.sent, e.repeatInterval = last, 0
	}
	e.repeatInterval = min(max(2*e.repeatInterval, eventInterval), maxEventInterval)
	e.nextBatchAt = now + max(eventInterval, eventAirtimeDivisor*current.rates.Send.ComputeTime(len(builder.plaintext)-start))
	e.repeatAt = e.nextBatchAt + e.repeatInterval
}

func (e *eventExchange) receiveContent(received *content, onWork func()) {
	if e.store != nil && received.eventConfirmation != nil {
		e.store.ConfirmEvents(*received.eventConfirmation)
	}
	if e.store != nil && len(received.events) > 0 {
		last := received.events[len(received.events)-1].GetID()
		e.store.SaveEvents(received.events, func() {
			e.confirmation = &last
			onWork()
		})
	}
}

func (b *segmentBuilder) addEvent(event *custody.LocalEvent) {
	body := wire.AppendVarints(nil, event.Incarnation, event.Sequence, uint64(event.Customer), event.Stream.Number, event.Count, event.SavedBytes,
		uint64(event.Time)/uint64(time.Millisecond), uint64(event.RetryAt)/uint64(time.Millisecond), wire.PackFlags(&event.IsDatagram))
	body = wire.AppendBytes(wire.AppendBytes(body, string(event.Kind)), event.Reason)
	for _, address := range [...]netip.AddrPort{event.DeviceAddress, event.PayloadAddress} {
		body = wire.AppendVarints(wire.AppendBytes(body, address.Addr().AsSlice()), uint64(address.Port()))
	}
	b.addChunk(chunkEvent, body)
}

func (r *chunkReader) readEventID() custody.EventID {
	return custody.EventID{Incarnation: r.ReadVarint(math.MaxUint64), Sequence: r.ReadVarint(math.MaxUint64)}
}

func (r *chunkReader) readEvent() (event custody.LocalEvent) {
	const maxNameBytes = 64
	id := r.readEventID()
	event.Incarnation, event.Sequence, event.Customer = id.Incarnation, id.Sequence, fleet.CustomerID(r.ReadVarint(math.MaxUint32))
	event.Stream.Number, event.Count, event.SavedBytes = r.ReadVarint(math.MaxUint64), r.ReadVarint(maxOffset), r.ReadVarint(maxOffset)
	event.Time, event.RetryAt = fleet.Time(r.readMilliseconds()), fleet.Time(r.readMilliseconds())
	r.ReadFlags(&event.IsDatagram)
	event.Kind, event.Reason = custody.EventKind(r.ReadBytes()), string(r.ReadBytes())
	r.RejectIf(len(event.Reason) > maxNameBytes || event.Incarnation == 0)
	for _, address := range [...]*netip.AddrPort{&event.DeviceAddress, &event.PayloadAddress} {
		host, _ := netip.AddrFromSlice(r.ReadBytes()) // An event without a device has the zero address.
		*address = netip.AddrPortFrom(host, uint16(r.ReadVarint(math.MaxUint16)))
	}
	return event
}
