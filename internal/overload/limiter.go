// Package overload bounds, in time, the customers' work that a gateway has accepted but not yet committed.
//
// A Limiter admits work while the cost in flight fits a window, which follows the commit delay (window.go).
// Other work waits in its customer's queue. What would take longer than MaxWait on saturated gateways is refused.
// Customers share the window max-min, so only those who offer more than their share wait.
//
// The package has no goroutine, timer or I/O. See journal/overload.md.
package overload

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxWait is the longest time for which a request waits for a verdict.
	MaxWait = time.Second
	// TickInterval is the interval between the calls of Limiter.Tick.
	TickInterval = 100 * time.Millisecond

	// maxBatchLength bounds the requests that one call decides.
	maxBatchLength = 256
	// minCustomerCost may be in flight for each customer, however full the window is.
	minCustomerCost = 2 * OpenCost
	// A customer's recentCost and recentOperations forget a part of 1/recentCostTicks in each tick.
	recentCostTicks = 20
	// A customer whose recentCost is below half of the largest, or below alwaysLightCost, sees a window that is lightWindowFactor times as large.
	// Its requests then pass while a failover holds up the commits of the heavy ones.
	lightWindowFactor = 3
	alwaysLightCost   = 2 * minWindowCost
	// A backlog is small up to maxSmallBacklogCost, if it also fits an equal part of smallBacklogsCost.
	maxSmallBacklogCost, smallBacklogsCost = 640, 2 * restingWindowCost
	// chargeEpoch is half of the longest time for which a charge counts, so that a shard without a leader does not fill the window.
	chargeEpoch = 1500 * time.Millisecond
	// throttleDuration is how long after a refusal a customer's windows close with their ACKs.
	throttleDuration = 3 * time.Second
	// reportDuration is how long Status names a customer after a refusal.
	reportDuration = 10 * time.Second
)

// Costs are in units of the CPU time of one small write.
const (
	// OpenCost covers a stream's open, its confirmation and its end.
	OpenCost = 8
	// RebuildCost covers the attachment to an existing stream.
	RebuildCost  = 4
	bytesPerCost = 8 << 10
	// listedItemsPerCost is high, because a listing is charged for its limit, and most have far fewer items.
	listedItemsPerCost = 16
)

// ComputeWriteCost returns the cost of saving byteCount bytes of a stream, or a datagram.
func ComputeWriteCost(byteCount uint64) int {
	return 1 + int(min(byteCount/bytesPerCost, maxWindowCost))
}

// Limiter is safe for concurrent use. A nil Limiter admits everything.
type Limiter struct {
	readTime func() time.Duration
	// mayThrottle is false only if no customer's throttledUntil lies ahead. An ACK then needs no lock.
	mayThrottle atomic.Bool

	mutex  sync.Mutex
	window window
	// customers has the values of customersByID, in the order of their next turn.
	customers     []*customer
	customersByID map[fleet.CustomerID]*customer
	// maxRecentCost, share and backloggedCount, the number of customers with a queue, are those of the last tick.
	maxRecentCost, share float64
	backloggedCount      int
	epoch                int64
	counters             Counters
}

type customer struct {
	id fleet.CustomerID
	// isListing marks the share of a customer's listings. On saturated gateways they use the room that commits leave, and their time is no commit delay.
	isListing bool
	// queues are served in the order of their indexes.
	queues                       [queueCount]list.List
	queuedCost, queuedOperations int
	// inFlightCosts is indexed by the parity of a charge's epoch.
	inFlightCosts                [2]int
	recentCost, recentOperations float64
	// throttledUntil is throttleDuration after the latest refusal, or 0.
	throttledUntil time.Duration
}

const (
	listingQueue = iota
	pausedQueue
	waitingQueue
	deferredQueue
	queueCount
)

// Counters counts requests since the start.
type Counters struct {
	// DelayedRequests have entered a queue. RefusedRequests include the writes that were paused.
	AdmittedRequests, DelayedRequests, RefusedRequests uint64
}

// Status describes a Limiter.
type Status struct {
	Counters
	IsSaturated                          bool
	WindowCost, InFlightCost, QueuedCost int
	CommitDelay                          time.Duration
	// RefusedCustomers lists, sorted, the customers that are being refused, or were in the last 10 s.
	RefusedCustomers []fleet.CustomerID
}

// NewLimiter returns an idle limiter. readTime returns monotonic time, on any goroutine.
func NewLimiter(readTime func() time.Duration) *Limiter {
	return &Limiter{readTime: readTime, window: window{cost: restingWindowCost}, customersByID: map[fleet.CustomerID]*customer{}}
}

func (l *Limiter) getCustomer(id fleet.CustomerID) *customer {
	c := l.customersByID[id]
	if c == nil {
		c = &customer{id: id}
		l.customersByID[id], l.customers = c, append(l.customers, c)
	}
	return c
}

func (c *customer) getInFlightCost() int { return c.inFlightCosts[0] + c.inFlightCosts[1] }

func (c *customer) isReported(now time.Duration) bool {
	return c.throttledUntil != 0 && now < c.throttledUntil-throttleDuration+reportDuration
}

func (c *customer) getNextRequest() *Request {
	for index := range c.queues {
		if front := c.queues[index].Front(); front != nil {
			return front.Value.(*Request)
		}
	}
	return nil
}

// hasRoom applies a dynamic threshold (Choudhury and Hahne, 1998): a customer may have as much in flight as the window has free.
// All backlogged customers therefore get the same share, and the others all that they offer.
func (l *Limiter) hasRoom(c *customer, now time.Duration) bool {
	if c.isListing && !l.window.isSaturated(now) { // Commits can fill the window without using the CPU time.
		return c.getInFlightCost() < restingWindowCost
	}
	return c.getInFlightCost() < max(max(l.getWindowCost(c), l.window.probeCost)-l.window.inFlightCost, minCustomerCost)
}

func (l *Limiter) getWindowCost(c *customer) int {
	if c.recentCost < max(l.maxRecentCost/2, alwaysLightCost) {
		return lightWindowFactor * max(l.window.getCost(), minWindowCost)
	}
	return l.window.getCost()
}

// admitQueued admits up to maxCount requests of c that have room.
func (l *Limiter) admitQueued(c *customer, now time.Duration, maxCount int) (count int) {
	for ; c.queuedCost > 0 && count < maxCount && l.hasRoom(c, now); count++ {
		request := c.getNextRequest()
		l.admitRequest(request, now)
		request.Notify(Admitted)
	}
	return count
}

// decideOverdue decides up to maxCount requests of c that have waited for too long. It refuses them only if c is above its share.
func (l *Limiter) decideOverdue(c *customer, queue *list.List, now time.Duration, maxCount int) (count int) {
	maxWait := l.window.computeMaxWait()
	for ; queue.Len() > 0 && count < maxCount; count++ {
		request := queue.Front().Value.(*Request)
		switch {
		case now-request.queuedAt < maxWait:
			return count
		case !l.isAboveShare(c, now):
			l.admitRequest(request, now)
		case request.Kind == KindDeferrable:
			return count
		default:
			l.refuseRequest(request, now)
		}
		request.Notify(request.verdict)
	}
	return count
}

// isQueueFull is true while packets wait in the socket too, because even queueing a request costs the reader time.
// It is true behind an overdue deferrable request, which a new one would overtake. A queue of one window takes
// well under MaxWait, so new work is refused before the writes of all established connections are paused.
func (l *Limiter) isQueueFull(c *customer, now time.Duration) bool {
	return l.hasOverdueDeferral(c, now) || c.queuedCost >= l.getWindowCost(c) || l.window.inputDelay >= saturatedInputDelay
}

// hasOverdueDeferral reports whether a deferrable request of c has waited too long.
func (l *Limiter) hasOverdueDeferral(c *customer, now time.Duration) bool {
	oldest := c.queues[deferredQueue].Front()
	return oldest != nil && now-oldest.Value.(*Request).queuedAt >= l.window.computeMaxWait()
}

func (l *Limiter) throttleCustomer(c *customer, now time.Duration) {
	c.throttledUntil = now + throttleDuration
	l.mayThrottle.Store(true)
}

// isThrottled reports whether the next bytes of c are likely to be refused. A closed window adds half to
// the cost of a write, so closing them for shorter waits would keep the gateways saturated.
func (l *Limiter) isThrottled(c *customer, now time.Duration) bool {
	return now < c.throttledUntil && (c.queues[pausedQueue].Len() > 0 || l.hasOverdueDeferral(c, now)) && l.isAboveShare(c, now)
}

// isAboveShare is false while no gateway is saturated, because commits are then slow for another reason.
// It is false below the max-min share, and for a small backlog, which waits only because a failover has shrunk the window.
func (l *Limiter) isAboveShare(c *customer, now time.Duration) bool {
	backlogCost := c.getInFlightCost() + c.queuedCost
	return l.window.isSaturated(now) && c.getDemand() >= l.share && backlogCost > min(maxSmallBacklogCost, smallBacklogsCost/max(l.backloggedCount, 1))
}

// Load describes the time since the last Tick.
type Load struct {
	// IsSaturated says that some gateway has lacked CPU time.
	IsSaturated bool
	// InputDelay is how long packets have waited to be read, or 0 unless this gateway is saturated.
	// It counts as commit delay, so that commits leave the reader enough CPU time.
	InputDelay time.Duration
	// RoundTrip is the minimum one to the farthest gateway.
	RoundTrip time.Duration
}

// Tick adapts the window. DecideRequests must follow.
func (l *Limiter) Tick(load Load) {
	now := l.readTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expireCharges(now)
	l.maxRecentCost, l.backloggedCount = 0, 0
	l.customers = slices.DeleteFunc(l.customers, func(c *customer) bool {
		c.recentCost -= c.recentCost / recentCostTicks
		c.recentOperations -= c.recentOperations / recentCostTicks
		if !c.isListing {
			l.maxRecentCost = max(l.maxRecentCost, c.recentCost)
			l.backloggedCount += min(c.queuedCost, 1)
		}
		if c.queues[pausedQueue].Len() > 0 {
			c.throttledUntil = now + throttleDuration
		}
		isIdle := c.recentCost < 1 && c.queuedCost == 0 && c.getInFlightCost() == 0 && !c.isReported(now)
		if isIdle {
			delete(l.customersByID, c.id)
		}
		return isIdle
	})
	l.mayThrottle.Store(slices.ContainsFunc(l.customers, func(c *customer) bool { return now < c.throttledUntil }))
	l.share = l.computeShare()
	l.window.update(now, load, l.backloggedCount > 0)
}

func (l *Limiter) countQueuedCost() (cost int) {
	for _, c := range l.customers {
		cost += c.queuedCost
	}
	return cost
}

// DecideRequests admits the queued requests that have room, and refuses the overdue ones.
// It handles a bounded number. If it returns true, the caller calls it again in its next turn.
func (l *Limiter) DecideRequests() (hasMore bool) {
	now, budget := l.readTime(), maxBatchLength
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for remaining := len(l.customers); remaining > 0 && budget > 0; remaining-- {
		c := l.customers[0]
		l.customers = append(l.customers[1:], c)
		budget -= l.admitQueued(c, now, budget)
		if !l.window.isSaturated(now) { // The reason of the pauses has ended, and slow commits may keep the window full.
			budget -= l.decideOverdue(c, &c.queues[pausedQueue], now, budget)
		}
		budget -= l.decideOverdue(c, &c.queues[waitingQueue], now, budget)
		budget -= l.decideOverdue(c, &c.queues[deferredQueue], now, budget)
	}
	return budget == 0
}

// GetStatus returns the current state.
func (l *Limiter) GetStatus() Status {
	now := l.readTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := Status{
		Counters: l.counters, IsSaturated: l.window.isSaturated(now), CommitDelay: l.window.commitDelay,
		WindowCost: l.window.getCost(), InFlightCost: l.window.inFlightCost, QueuedCost: l.countQueuedCost(),
	}
	for _, c := range l.customers {
		if c.isReported(now) {
			status.RefusedCustomers = append(status.RefusedCustomers, c.id)
		}
	}
	slices.Sort(status.RefusedCustomers)
	return status
}
