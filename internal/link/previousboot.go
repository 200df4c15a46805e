package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file tells a spacecraft which boot the ground heard before this one. Its sealed datagrams wait for that (custody/datagramseal.go).

const minBootRequestInterval = time.Second

// BootStore is a Store that knows the order of boots.
type BootStore interface {
	// NeedsPreviousBoot is false on the ground.
	NeedsPreviousBoot() bool
	// GetPreviousBoot returns false unless the ground has committed the boot of the current session. id is 0 if it knows no earlier one.
	GetPreviousBoot() (id uint64, isCommitted bool)
	// SavePreviousBoot commits, on board, the answer of the current session.
	SavePreviousBoot(id uint64)
}

// bootExchange is the state of that request in one session.
type bootExchange struct {
	// store is nil unless the Store is a BootStore.
	store     BootStore
	requestAt time.Duration
	// answer, on the ground, waits for a segment.
	answer *uint64
}

func (e *bootExchange) getDeadline(current path) time.Duration {
	switch {
	case e.store == nil || !current.rates.IsTwoWay():
		return airtime.Never
	case e.answer != nil:
		return 0
	case e.store.NeedsPreviousBoot():
		return e.requestAt
	default:
		return airtime.Never
	}
}

func (e *bootExchange) fillSegment(now time.Duration, current path, builder *segmentBuilder) {
	switch {
	case now < e.getDeadline(current):
	case e.answer != nil:
		builder.addChunk(chunkPreviousBoot, wire.AppendVarints(nil, *e.answer))
		e.answer = nil
	default:
		builder.addChunk(chunkPreviousBootRequest, nil)
		e.requestAt = now + max(minBootRequestInterval, computeReceiptInterval(min(current.rates.Send, current.rates.Receive)))
	}
}

func (e *bootExchange) receiveContent(received *content) {
	if e.store == nil {
		return
	}
	if received.previousBoot != nil && e.store.NeedsPreviousBoot() {
		e.store.SavePreviousBoot(*received.previousBoot)
	}
	if received.requestsPreviousBoot {
		if id, isCommitted := e.store.GetPreviousBoot(); isCommitted {
			e.answer = &id
		}
	}
}
