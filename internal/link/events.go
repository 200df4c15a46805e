package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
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

func (e *eventExchange) fillSegment(now time.Duration, current path, builder *chunk.Builder) {
	if now < e.getDeadline(current) {
		return
	}
	if e.confirmation != nil {
		builder.AddEventConfirmation(*e.confirmation)
		e.confirmation = nil
		return
	}
	batch, start := e.store.GetEventBatch(), len(builder.Plaintext)
	for index := range batch {
		builder.AddEvent(&batch[index])
	}
	if last := batch[len(batch)-1].GetID(); last != e.sent {
		e.sent, e.repeatInterval = last, 0
	}
	e.repeatInterval = min(max(2*e.repeatInterval, eventInterval), maxEventInterval)
	e.nextBatchAt = now + max(eventInterval, eventAirtimeDivisor*current.rates.Send.ComputeTime(len(builder.Plaintext)-start))
	e.repeatAt = e.nextBatchAt + e.repeatInterval
}

func (e *eventExchange) receiveContent(received *chunk.Content, onWork func()) {
	if e.store != nil && received.EventConfirmation != nil {
		e.store.ConfirmEvents(*received.EventConfirmation)
	}
	if e.store != nil && len(received.Events) > 0 {
		last := received.Events[len(received.Events)-1].GetID()
		e.store.SaveEvents(received.Events, func() {
			e.confirmation = &last
			onWork()
		})
	}
}
