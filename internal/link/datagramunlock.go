package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file has the ground commit the unlocks of a spacecraft without a counter (custody/datagramseal.go).
// The spacecraft sends an unlock ID in a chunkPreviousBoot, because the next boot will get it in that chunk. The ground echoes it once it is committed.
// A boot requests no unlock while it needs the previous boot, so the two uses cannot be confused.

// maxOptionalUnlockRequests, in one session, ends the requests to a ground that does not implement unlocks.
const maxOptionalUnlockRequests = 5

// UnlockStore is a Store that commits the unlocks of datagrams.
type UnlockStore interface {
	// GetUnlockRequest returns, on board, the unlock ID to request, or 0. Datagrams wait for it only if isRequired.
	GetUnlockRequest() (unlockID uint64, isRequired bool)
	// ReceiveUnlock handles an echo on board. On the ground it starts the commit, and reports true.
	ReceiveUnlock(unlockID uint64) (needsEcho bool)
	// IsUnlockCommitted is used on the ground.
	IsUnlockCommitted(unlockID uint64) bool
}

// unlockExchange is the state of those requests in one session.
type unlockExchange struct {
	// store is nil unless the Store is an UnlockStore.
	store UnlockStore
	// requestAt is when requestID is repeated.
	requestID    uint64
	requestAt    time.Duration
	requestCount int
	// echoID, on the ground, waits for its commit and for a segment.
	echoID uint64
}

func (e *unlockExchange) getDeadline(current path) time.Duration {
	if e.store == nil || !current.rates.IsTwoWay() {
		return airtime.Never
	}
	if e.echoID != 0 && e.store.IsUnlockCommitted(e.echoID) {
		return 0
	}
	switch unlockID, isRequired := e.store.GetUnlockRequest(); {
	case unlockID == 0 || !isRequired && e.requestCount >= maxOptionalUnlockRequests:
		return airtime.Never
	case unlockID != e.requestID:
		return 0
	default:
		return e.requestAt
	}
}

func (e *unlockExchange) fillSegment(now time.Duration, current path, builder *segmentBuilder) {
	if now < e.getDeadline(current) {
		return
	}
	unlockID := e.echoID
	if e.echoID = 0; unlockID == 0 {
		unlockID, _ = e.store.GetUnlockRequest()
		e.requestID, e.requestAt, e.requestCount = unlockID, now+minBootRequestInterval, e.requestCount+1
	}
	builder.addChunk(chunkPreviousBoot, wire.AppendVarints(nil, unlockID))
}

func (e *unlockExchange) receiveContent(received *content) {
	if e.store != nil && received.previousBoot != nil && e.store.ReceiveUnlock(*received.previousBoot) {
		e.echoID = *received.previousBoot
	}
}
