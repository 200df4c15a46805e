package edge

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// maxActiveDialCount limits the dials of one orderClass to one target, each of which holds goroutines and a half-open connection.
	maxActiveDialCount = 128
	// While a class has maxClassDialCount dials, only a target without any gets one.
	maxClassDialCount = 16 * maxActiveDialCount
	// dialStallTimeout is how long a class's dials may all wait before probes of another offer's target test whether their port is silent.
	dialStallTimeout = time.Second
	// minTargetLimit bounds the targets that one orderClass dials. The limit doubles in each dialStallTimeout in which all of them are silent,
	// up to maxTargetLimit. Further targets then get probes (targetprobe.go).
	minTargetLimit = 2 * maxRedialledTargetCount
	maxTargetLimit = 8 * minTargetLimit
)

type offer struct {
	stream fleet.StreamID
	target *targetCounts
	// sequence orders the offers of a class.
	sequence     uint64
	wasSuspended bool
}

type targetCounts struct {
	key        dialorder.Target
	offerCount int
	dialCount  atomic.Int64
	// dials has the target's dials in order, and some that have ended. The streams in suspended follow them.
	dials     []*startedDial
	suspended []offer
	// suspendedAt is zero unless the target is in classOffers.suspended.
	suspendedAt time.Time
	// probeRank orders the targets for their next probe, lowest first.
	probeRank int64
}

type startedDial struct {
	offer
	// startSequence orders the dials of a class.
	startSequence uint64
	// isInOrder says that requeueDial has let the dial commit.
	isInOrder bool
	hasEnded  atomic.Bool
}

// dialStarter starts a dial, which calls onLeave when it has ended.
type dialStarter = func(id fleet.StreamID, class orderClass, onLeave func())

// offerQueue holds one peer's offers until they may dial. It drops none, since a repeated
// offer would follow later ones. It has each stream once, so custody's stream limit bounds it.
type offerQueue struct {
	// isOfDevice lifts maxActiveDialCount, which would limit the rate of connections over a long path.
	isOfDevice bool
	// findSilentTargets returns the targets of a class that later streams to other targets may overtake.
	findSilentTargets func(orderClass) map[dialorder.Target]bool

	mutex    sync.Mutex
	classes  map[orderClass]*classOffers
	isQueued map[fleet.StreamID]bool
	changed  chan struct{}
}

type classOffers struct {
	offers  []offer
	targets map[dialorder.Target]*targetCounts
	// startedAt is the start of the latest dial.
	startedAt time.Time
	// activeTargetCount counts the targets that have a dial.
	activeTargetCount atomic.Int64
	dialCount         atomic.Int64
	targetLimit       int64
	// isBlocked says that an offer waits behind one for another target, which is full but not proven silent.
	isBlocked bool
	// blockedAt is the time since which isBlocked has held without a commit. A dial that expires is no progress, although it renews startedAt.
	blockedAt time.Time
	// hasNewCommit says that a dial has had its turn to commit since the last startDials.
	hasNewCommit bool
	// hasSkippedOffers says that the dials may not be in the order of their offers.
	hasSkippedOffers bool
	lastSequence     uint64
	// suspended has the targets with suspended dials, oldest first.
	suspended []*targetCounts
	resumedAt time.Time
	// isProbing says that probeTargets runs for the class.
	isProbing     bool
	lastProbeRank int64
}

func newOfferQueue() *offerQueue {
	return &offerQueue{
		classes: map[orderClass]*classOffers{}, isQueued: map[fleet.StreamID]bool{}, changed: make(chan struct{}, 1),
		findSilentTargets: func(orderClass) map[dialorder.Target]bool { return nil },
	}
}

func (q *offerQueue) addOffer(id fleet.StreamID, spec *custody.Spec) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isQueued[id] {
		return
	}
	waiting, target := q.findTarget(spec)
	waiting.lastSequence++
	q.isQueued[id], waiting.offers = true, append(waiting.offers, offer{stream: id, target: target, sequence: waiting.lastSequence})
	target.offerCount++
	waiting.prioritizeProbe(target)
	sendSignal(q.changed)
}

// findTarget adds the class and the target of a stream if they are new.
func (q *offerQueue) findTarget(spec *custody.Spec) (*classOffers, *targetCounts) {
	class, target := buildOrderClass(spec), dialorder.Target{Source: spec.DeviceAddress.Addr(), Port: spec.PayloadAddress.Port()}
	if q.isOfDevice {
		class, target = orderClass{}, dialorder.Target{Source: spec.PayloadAddress.Addr(), Port: spec.DeviceAddress.Port()}
	}
	if q.classes[class] == nil {
		q.classes[class] = &classOffers{targets: map[dialorder.Target]*targetCounts{}, targetLimit: minTargetLimit}
	}
	waiting := q.classes[class]
	if waiting.targets[target] == nil {
		waiting.targets[target] = &targetCounts{key: target}
	}
	return waiting, waiting.targets[target]
}

// startDials passes start the offers that may dial now, in order, and reports whether others remain.
func (q *offerQueue) startDials(now time.Time, start dialStarter) (hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for class, waiting := range q.classes {
		isStalled := now.Sub(waiting.startedAt) >= dialStallTimeout
		switch activeCount := waiting.activeTargetCount.Load(); {
		case waiting.isProbing && waiting.targetLimit == maxTargetLimit && len(waiting.offers) > 0: // Offers replace the suspended dials at once.
		case activeCount < minTargetLimit:
			waiting.targetLimit = minTargetLimit
		case isStalled && len(waiting.offers) > 0:
			waiting.targetLimit = min(2*activeCount, maxTargetLimit)
		}
		if !waiting.isBlocked || waiting.hasNewCommit {
			waiting.blockedAt, waiting.hasNewCommit = now, false
		}
		q.startOffers(now, class, start)
		hasMore = q.resumeOldestTargets(now, class, start) || len(waiting.offers) > 0 || hasMore
	}
	return hasMore
}

// isFull reports whether a target's next offer must wait for the end of a dial.
func (q *offerQueue) isFull(waiting *classOffers, target *targetCounts) bool {
	dialCount := target.dialCount.Load()
	return !q.isOfDevice && (dialCount >= maxActiveDialCount || dialCount > 0 && waiting.dialCount.Load() >= maxClassDialCount)
}

// startOffers starts a class's offers in order. It skips only those of a target that is both full and silent.
func (q *offerQueue) startOffers(now time.Time, class orderClass, start dialStarter) {
	waiting := q.classes[class]
	findSilentTargets := sync.OnceValue(func() map[dialorder.Target]bool { return q.findSilentTargets(class) })
	// Dials end concurrently, so isSkipped keeps a target's later offers behind a skipped one.
	isSkipped, remainingCount := map[*targetCounts]bool{}, len(waiting.offers)
	waiting.hasSkippedOffers = waiting.hasSkippedOffers && (waiting.dialCount.Load() > 0 || len(waiting.suspended) > 0)
	var index, keptCount int
	for waiting.isBlocked = false; remainingCount > 0; index++ {
		next := waiting.offers[index]
		if !isSkipped[next.target] && q.isFull(waiting, next.target) {
			if hasOthers := next.target.offerCount < remainingCount; !hasOthers || !findSilentTargets()[next.target.key] {
				waiting.isBlocked = hasOthers
				break
			}
			isSkipped[next.target], remainingCount = true, remainingCount-next.target.offerCount
		}
		if isSkipped[next.target] {
			waiting.offers[keptCount], keptCount = next, keptCount+1
			continue
		}
		if next.target.dialCount.Load() == 0 && waiting.activeTargetCount.Load() >= waiting.targetLimit {
			break
		}
		waiting.startedAt, waiting.hasSkippedOffers, remainingCount = now, waiting.hasSkippedOffers || keptCount > 0, remainingCount-1
		next.target.offerCount--
		q.resumeTarget(class, next.target, start)
		q.startOffer(class, next, start)
	}
	if keptCount == 0 {
		waiting.offers = waiting.offers[index:]
	} else {
		waiting.offers = slices.Delete(waiting.offers, keptCount, index)
	}
}

func (q *offerQueue) startOffer(class orderClass, next offer, start dialStarter) {
	waiting, target := q.classes[class], next.target
	waiting.lastSequence++
	dial := &startedDial{offer: next, startSequence: waiting.lastSequence}
	delete(q.isQueued, next.stream)
	dialCount := target.dialCount.Add(1)
	if waiting.dialCount.Add(1); dialCount == 1 {
		waiting.activeTargetCount.Add(1)
	}
	if int64(len(target.dials)) >= 2*dialCount {
		target.removeEndedDials()
	}
	target.dials = append(target.dials, dial)
	start(next.stream, class, sync.OnceFunc(func() {
		waiting.dialCount.Add(-1)
		if dial.hasEnded.Store(true); target.dialCount.Add(-1) == 0 {
			waiting.activeTargetCount.Add(-1)
		}
		sendSignal(q.changed)
	}))
}

// queueOffer has a stream that the far side opened connected in its turn. It does not block.
func (p *peer) queueOffer(id fleet.StreamID, spec *custody.Spec) {
	p.offers.addOffer(id, spec)
	p.startRouting.Do(func() { p.workers.startTask(p.routeOffers) })
}

// routeOffers dials the offered streams once the connections of an earlier process are listed.
func (p *peer) routeOffers() {
	queue := p.offers
	for waitForSignal(p.ctx, p.listed) && p.ctx.Err() == nil {
		var stallCheck <-chan time.Time
		if queue.startDials(time.Now(), p.startDial) {
			stallCheck = time.After(dialStallTimeout)
		}
		for _, class := range queue.startProbing(time.Now()) {
			p.workers.startTask(func() { p.probeTargets(class) })
		}
		select {
		case <-queue.changed:
		case <-stallCheck:
		case <-p.ctx.Done():
		}
	}
}
