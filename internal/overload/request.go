package overload

import (
	"container/list"
	"context"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// ErrRefused is the result of a request that the Limiter has refused.
var ErrRefused = errors.New("the gateways are overloaded")

// Kind says what happens to a request that has waited for MaxWait.
type Kind uint8

const (
	// KindRefusable ends as Refused: a SYN, a datagram or an API request.
	KindRefusable Kind = iota
	// KindPausable becomes Refused, but keeps its position, and is Admitted later: the bytes of a TCP connection.
	KindPausable
	// KindDeferrable follows the customer's other requests, and is never refused, because no byte of it waits
	// for an answer: the reopening of a TCP window, the next chunk of a blob, or the next attempt of a job.
	KindDeferrable
	// kindListing is never refused. Its Customer is the complement of the customer's ID.
	kindListing
)

// Verdict is the state of a Request.
type Verdict uint8

// The verdicts. A request is Idle before Submit and after Finish.
const (
	Idle Verdict = iota
	Queued
	Refused
	Admitted
)

// Request asks to start some work. It may be reused after Limiter.Finish.
type Request struct {
	Customer fleet.CustomerID
	Kind     Kind
	// Notify is called after each change of the verdict that Submit has not returned.
	// It runs inside any method of the Limiter, so that requests start in their order. It must not block, or call the Limiter.
	Notify func(Verdict)

	// The Limiter's mutex guards these.
	verdict  Verdict
	charge   charge
	queuedAt time.Duration
	queue    *list.List
	element  *list.Element
}

// charge is the part of the window that an admitted request holds.
type charge struct {
	owner *customer
	cost  int
	epoch int64
}

// Submit submits an idle request, and returns its verdict. For a request that is in a queue, it updates the cost, which is at least 1.
func (l *Limiter) Submit(request *Request, cost int) Verdict {
	if l == nil {
		return Admitted
	}
	now := l.readTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.submitRequest(request, cost, now)
}

func (l *Limiter) submitRequest(request *Request, cost int, now time.Duration) Verdict {
	if request.queue != nil {
		request.addToBacklog(-1)
		request.charge.cost = cost
		request.addToBacklog(1)
	}
	if request.verdict != Idle {
		return request.verdict
	}
	c := l.getCustomer(request.Customer)
	c.isListing, request.charge = request.Kind == kindListing, charge{owner: c, cost: cost}
	switch {
	case c.queuedCost == 0 && l.hasRoom(c, now):
		l.admitRequest(request, now)
	case request.Kind == KindRefusable && l.isQueueFull(c, now) && l.isAboveShare(c, now):
		l.refuseRequest(request, now)
	case c.isListing:
		l.queueRequest(request, listingQueue, now)
	case request.Kind == KindDeferrable:
		l.queueRequest(request, deferredQueue, now)
	default:
		l.queueRequest(request, waitingQueue, now)
	}
	return request.verdict
}

// Finish makes a request idle. It follows the commit or failure of admitted work, and withdraws a queued request.
func (l *Limiter) Finish(request *Request) {
	if l == nil {
		return
	}
	now := l.readTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasAdmitted := request.verdict == Admitted
	request.leaveQueue()
	if request.verdict = Idle; wasAdmitted {
		l.releaseCharge(request.charge, now)
	}
}

// Wait blocks until a request that is not pausable is admitted. The caller then calls finish. It returns ErrRefused, or the cause of ctx.
func (l *Limiter) Wait(ctx context.Context, id fleet.CustomerID, kind Kind, cost int) (finish func(), err error) {
	decided := make(chan Verdict, 1)
	request := &Request{Customer: id, Kind: kind, Notify: func(verdict Verdict) { decided <- verdict }}
	verdict := l.Submit(request, cost)
	if verdict == Queued {
		select {
		case verdict = <-decided:
		case <-ctx.Done():
			l.Finish(request)
			return nil, context.Cause(ctx)
		}
	}
	if verdict == Refused {
		return nil, ErrRefused
	}
	return func() { l.Finish(request) }, nil
}

// WaitForListing is Wait for a query of the shards for up to limit items. It is never refused.
// A customer's listings have a share of their own, because they are how it learns that its traffic is refused.
func (l *Limiter) WaitForListing(ctx context.Context, id fleet.CustomerID, limit int) (finish func(), err error) {
	return l.Wait(ctx, ^id, kindListing, OpenCost+min(limit/listedItemsPerCost, maxWindowCost))
}

func (r *Request) enterQueue(index int) {
	r.queue = &r.charge.owner.queues[index]
	r.element = r.queue.PushBack(r)
	r.addToBacklog(1)
}

// addToBacklog takes a sign of -1 for a request that leaves its queue.
func (r *Request) addToBacklog(sign int) {
	r.charge.owner.queuedCost += sign * r.charge.cost
	r.charge.owner.queuedOperations += sign * r.countOperations()
}

func (r *Request) leaveQueue() {
	if r.queue != nil {
		r.queue.Remove(r.element)
		r.addToBacklog(-1)
		r.queue, r.element = nil, nil
	}
}

func (l *Limiter) queueRequest(request *Request, index int, now time.Duration) {
	request.verdict, request.queuedAt = Queued, now
	request.enterQueue(index)
	l.counters.DelayedRequests++
}

func (l *Limiter) refuseRequest(request *Request, now time.Duration) {
	if request.leaveQueue(); request.Kind == KindPausable {
		request.enterQueue(pausedQueue)
	}
	request.verdict = Refused
	l.throttleCustomer(request.charge.owner, now)
	l.counters.RefusedRequests++
}

func (l *Limiter) admitRequest(request *Request, now time.Duration) {
	request.leaveQueue()
	l.expireCharges(now)
	request.verdict, request.charge.epoch = Admitted, l.epoch
	l.addInFlightCost(request.charge.owner, l.epoch, request.charge.cost, now)
	request.charge.owner.recentCost += float64(request.charge.cost)
	request.charge.owner.recentOperations += float64(request.countOperations())
	l.counters.AdmittedRequests++
}

func (l *Limiter) addInFlightCost(c *customer, epoch int64, cost int, now time.Duration) {
	c.inFlightCosts[epoch%2] += cost
	if !c.isListing {
		l.window.addInFlightCost(now, cost)
	}
}

// releaseCharge admits the customer's next requests, so that commits clock the admissions.
func (l *Limiter) releaseCharge(held charge, now time.Duration) {
	l.removeCharge(held, now)
	l.admitQueued(held.owner, now, maxBatchLength)
}

func (l *Limiter) removeCharge(held charge, now time.Duration) {
	if held.epoch >= l.epoch-1 {
		l.addInFlightCost(held.owner, held.epoch, -held.cost, now)
	}
}

// expireCharges forgets the charges from before the previous epoch.
func (l *Limiter) expireCharges(now time.Duration) {
	current := int64(now / chargeEpoch)
	for l.epoch = max(l.epoch, current-2); l.epoch < current; {
		l.epoch++
		for _, c := range l.customers {
			l.addInFlightCost(c, l.epoch, -c.inFlightCosts[l.epoch%2], now)
		}
	}
}
