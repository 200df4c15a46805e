// Package credit shares a node's memory and network between customers. See journal/credit.md.
//
// One rule applies to every resource: an account may hold twice as much as its budget has free
// (dynamic thresholds: Choudhury and Hahne, 1998). So a single account gets two thirds of the capacity,
// busy accounts converge on equal shares, and they leave some for a new one.
package credit

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	heldPerFreeByte = 2
	// Delay may have other causes than a budget's own transfers, so it reduces the capacity by no more than this.
	maxReductionFactor = 4
	// An extension that is not renewed within extensionTime yields to a lower one.
	extensionTime = time.Second
)

// Budget is a number of bytes that all loops of a node share. It is safe for concurrent use.
type Budget struct {
	freeBytes atomic.Int64

	mutex sync.Mutex
	// The capacity is baseBytes plus extraBytes, but at most limitBytes.
	baseBytes, extraBytes, limitBytes int64
	extendedAt                        time.Duration
	waiters                           waiterQueue
}

// NewBudget returns a budget of which nothing is used.
func NewBudget(capacityBytes int64) *Budget {
	budget := &Budget{baseBytes: capacityBytes, limitBytes: math.MaxInt64}
	budget.freeBytes.Store(capacityBytes)
	return budget
}

func (b *Budget) getCapacityBytes() int64 { return min(b.baseBytes+b.extraBytes, b.limitBytes) }

func (b *Budget) changeCapacity(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previousBytes := b.getCapacityBytes()
	change()
	b.freeBytes.Add(b.getCapacityBytes() - previousBytes)
}

// CountFreeBytes returns the unused capacity, which is negative while the budget is overdrawn.
func (b *Budget) CountFreeBytes() int64 { return b.freeBytes.Load() }

// ChargeSharedBytes adds byteCount, which belongs to no account, to the used bytes. A negative byteCount returns bytes.
func (b *Budget) ChargeSharedBytes(byteCount int64) { b.freeBytes.Add(-byteCount) }

// CountUsedBytes returns what all accounts hold.
func (b *Budget) CountUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getCapacityBytes() - b.CountFreeBytes()
}

// ExtendCapacity adds the highest recent extraBytes to the capacity, for bytes that a long or fast path holds in transit.
func (b *Budget) ExtendCapacity(extraBytes int64, now time.Duration) {
	b.changeCapacity(func() {
		if extraBytes >= b.extraBytes || now-b.extendedAt >= extensionTime {
			b.extraBytes, b.extendedAt = extraBytes, now
		}
	})
}

// RecordDelay follows a transfer of byteCount that waited in queues for delay. The capacity
// falls while that is above target, and recovers while it is below, by up to half in a round trip.
func (b *Budget) RecordDelay(byteCount int, delay, target time.Duration) {
	b.changeCapacity(func() {
		stepBytes := int64(byteCount) * int64(max(target-delay, -target)) / int64(2*target)
		b.limitBytes = max(b.getCapacityBytes()+stepBytes, b.baseBytes/maxReductionFactor)
	})
}

// Accounts has what each customer holds of a budget. It belongs to one loop.
type Accounts struct {
	*Budget
	heldBytes map[fleet.CustomerID]int64
}

// NewAccounts returns empty accounts.
func NewAccounts(budget *Budget) Accounts {
	return Accounts{budget, map[fleet.CustomerID]int64{}}
}

// ChargeBytes adds byteCount to what customer holds, even beyond its credit. A negative byteCount returns bytes.
func (a Accounts) ChargeBytes(customer fleet.CustomerID, byteCount int64) {
	if byteCount == 0 {
		return
	}
	a.freeBytes.Add(-byteCount)
	if a.heldBytes[customer] += byteCount; a.heldBytes[customer] == 0 {
		delete(a.heldBytes, customer)
	}
}

// CountHeldBytes returns what customer holds.
func (a Accounts) CountHeldBytes(customer fleet.CustomerID) int64 { return a.heldBytes[customer] }

// CountCreditBytes returns how much more customer may hold.
func (a Accounts) CountCreditBytes(customer fleet.CustomerID) int64 {
	return computeCredit(a.CountFreeBytes(), a.heldBytes[customer])
}

func computeCredit(freeBytes, heldBytes int64) int64 {
	return max(heldPerFreeByte*freeBytes-heldBytes, 0) / (heldPerFreeByte + 1)
}

// IsExhausted reports whether customer holds bytes, and has no credit for more.
func (a Accounts) IsExhausted(customer fleet.CustomerID) bool {
	return a.heldBytes[customer] > 0 && a.CountCreditBytes(customer) == 0
}

// ReturnAllBytes empties every account.
func (a Accounts) ReturnAllBytes() {
	for customer, byteCount := range a.heldBytes {
		a.ChargeBytes(customer, -byteCount)
	}
}
