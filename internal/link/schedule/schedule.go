// Package schedule chooses what a link sends next. It has no I/O.
//
// The order is strict priority, then equal bytes for each customer, then, within
// a customer, small items before the oldest. Short items share the customer's
// bytes equally with an older long one. Two rules keep priority from
// starving another customer: expedited bytes above an allowance compete as
// normal, and every waiting customer gets a minimum share.
//
// Equal sequences of calls give equal orders. A Scheduler is not safe for concurrent use.
package schedule

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// A customer's expedited allowance holds this much, and gains 1/allowanceDivisor of all bytes sent.
	maxAllowanceBytes = 256 << 10
	allowanceDivisor  = 8
	// A waiting customer is owed 1/GetMinShareDivisor of all bytes sent, and is served once owed MinShareBytes.
	MinShareDivisor = 20
	MinShareBytes   = 8 << 10

	// MaxShortBytes is the most that a short item has left to send.
	MaxShortBytes = 1 << 20
)

// GetMinShareDivisor returns the inverse of each waiting customer's minimum share.
// Above MinShareDivisor customers, those shares sum to half of the link, and priority decides about the other half.
func GetMinShareDivisor(waitingCount int) int64 {
	if waitingCount <= MinShareDivisor {
		return MinShareDivisor
	}
	return 2 * int64(waitingCount)
}

// CountAllowanceBytes returns how many bytes of one customer are served as expedited while the link sends linkBytes.
func CountAllowanceBytes(linkBytes int64) int64 {
	return maxAllowanceBytes + linkBytes/allowanceDivisor
}

// Item is something that waits to be sent. Change its Rank only through Scheduler.Update.
type Item[T any] struct {
	Value T

	rank     Rank
	position int // 1 + the index in its heap, or 0
}

// Rank decides an item's turn.
type Rank struct {
	Customer         fleet.CustomerID
	Priority         fleet.Priority
	IsSmall, IsShort bool
	Sequence         uint64
}

func (r Rank) isBefore(other Rank) bool {
	switch {
	case r.Priority != other.Priority:
		return r.Priority > other.Priority
	case r.IsSmall != other.IsSmall:
		return r.IsSmall
	default:
		return r.Sequence < other.Sequence
	}
}

// GetRank returns the rank of the last Update.
func (i *Item[T]) GetRank() Rank { return i.rank }

// Scheduler orders items. The zero value is empty. Its cost is logarithmic in
// the items, and linear in the customers of one spacecraft.
type Scheduler[T any] struct {
	// AllowanceBytes, unless 0, replaces the size of each customer's expedited allowance. Set it before the first call.
	AllowanceBytes int64

	customers []*customer[T]
	// virtualBytes is, for each priority, the served bytes of the customer served last.
	virtualBytes [levelCount]int64
}

// The priorities as array indexes.
const (
	levelBulk = iota
	levelNormal
	levelExpedited
	levelCount
)

type customer[T any] struct {
	id fleet.CustomerID
	// shortItems includes the small ones.
	shortItems, longItems itemHeap[T]
	// shortLeadBytes is how many more bytes the short items were served than the long ones.
	shortLeadBytes             int64
	servedBytes                [levelCount]int64
	allowanceBytes, owedShares int64
}

func (s *Scheduler[T]) getAllowanceLimit() int64 { return cmp.Or(s.AllowanceBytes, maxAllowanceBytes) }

func (s *Scheduler[T]) getCustomer(id fleet.CustomerID) *customer[T] {
	for _, known := range s.customers {
		if known.id == id {
			return known
		}
	}
	s.customers = append(s.customers, &customer[T]{id: id, allowanceBytes: s.getAllowanceLimit()})
	return s.customers[len(s.customers)-1]
}

// Update adds, moves or removes an item.
func (s *Scheduler[T]) Update(item *Item[T], rank Rank, isWaiting bool) {
	if isWaiting && item.position != 0 && item.rank == rank {
		return
	}
	if item.position != 0 {
		heap.Remove(s.getCustomer(item.rank.Customer).getHeap(item.rank), item.position-1)
	}
	if item.rank = rank; isWaiting {
		heap.Push(s.getCustomer(rank.Customer).getHeap(rank), item)
	}
}

func (c *customer[T]) getHeap(rank Rank) *itemHeap[T] {
	if rank.IsSmall || rank.IsShort {
		return &c.shortItems
	}
	return &c.longItems
}

// peekItem returns the customer's next item, or nil.
func (c *customer[T]) peekItem() *Item[T] {
	short, long := c.shortItems.getFirstItem(), c.longItems.getFirstItem()
	if short == nil || long == nil {
		return cmp.Or(short, long)
	}
	if short.rank.isBefore(long.rank) || short.rank.Priority == long.rank.Priority && c.shortLeadBytes <= 0 {
		return short
	}
	return long
}

func (c *customer[T]) getLevel(priority fleet.Priority) int {
	switch {
	case priority < fleet.PriorityNormal:
		return levelBulk
	case priority > fleet.PriorityNormal && c.allowanceBytes > 0:
		return levelExpedited
	default:
		return levelNormal
	}
}

// Peek returns the item whose turn it is, or nil.
func (s *Scheduler[T]) Peek() *Item[T] {
	var best *Item[T]
	bestLevel, bestServed := -1, int64(0)
	for _, candidate := range s.customers {
		first := candidate.peekItem()
		if first == nil {
			continue
		}
		if candidate.owedShares >= MinShareBytes*MinShareDivisor {
			return first
		}
		level := candidate.getLevel(first.rank.Priority)
		if served := candidate.servedBytes[level]; level > bestLevel || level == bestLevel && served < bestServed {
			best, bestLevel, bestServed = first, level, served
		}
	}
	return best
}

// HasExpedited reports whether an expedited item waits, whatever its allowance.
func (s *Scheduler[T]) HasExpedited() bool {
	return slices.ContainsFunc(s.customers, func(waiting *customer[T]) bool {
		first := waiting.peekItem()
		return first != nil && first.rank.Priority == fleet.PriorityExpedited
	})
}

// Charge records that byteCount bytes of the given rank were sent.
func (s *Scheduler[T]) Charge(rank Rank, byteCount int) {
	served, cost := s.getCustomer(rank.Customer), int64(byteCount)
	level := served.getLevel(rank.Priority)
	// A customer that was idle starts level with the others, and has saved nothing up.
	s.virtualBytes[level] = max(s.virtualBytes[level], served.servedBytes[level])
	served.servedBytes[level] = s.virtualBytes[level] + cost
	waitingCount := 0
	for _, other := range s.customers {
		other.allowanceBytes = min(other.allowanceBytes+cost/allowanceDivisor, s.getAllowanceLimit())
		if len(other.shortItems)+len(other.longItems) > 0 {
			other.owedShares += cost
			waitingCount++
		}
	}
	if level == levelExpedited {
		served.allowanceBytes -= cost
	}
	switch {
	case rank.IsSmall:
	case len(served.shortItems) == 0 || len(served.longItems) == 0 || served.shortItems[0].rank.isBefore(served.longItems[0].rank):
		served.shortLeadBytes = 0
	case served.shortItems[0].rank.Priority != rank.Priority:
	case rank.IsShort:
		served.shortLeadBytes += cost
	default:
		served.shortLeadBytes -= cost
	}
	served.owedShares = max(served.owedShares, 0) - cost*GetMinShareDivisor(waitingCount)
}

type itemHeap[T any] []*Item[T]

func (h *itemHeap[T]) Len() int { return len(*h) }

func (h *itemHeap[T]) Less(i, j int) bool { return (*h)[i].rank.isBefore((*h)[j].rank) }

func (h *itemHeap[T]) getFirstItem() *Item[T] {
	if len(*h) == 0 {
		return nil
	}
	return (*h)[0]
}

func (h *itemHeap[T]) Swap(i, j int) {
	items := *h
	items[i], items[j] = items[j], items[i]
	items[i].position, items[j].position = i+1, j+1
}

func (h *itemHeap[T]) Push(value any) {
	*h = append(*h, value.(*Item[T]))
	value.(*Item[T]).position = len(*h)
}

func (h *itemHeap[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], item.position = nil, 0
	*h = (*h)[:last]
	return item
}
