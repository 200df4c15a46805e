package edge

import (
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	// maxActiveDialCount limits the dials of one orderClass to one target, each of which holds an attachment and a half-open connection.
	maxActiveDialCount = 128
	// While a class has maxClassDialCount dials, only a target without any gets one.
	maxClassDialCount = 16 * maxActiveDialCount
	// minTargetLimit bounds the targets that one orderClass dials. The limit doubles in each Timing.DialStallTimeout in which all of them are silent,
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
	dialCount  int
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
	hasEnded  bool
}

// dialStarter starts a dial, which calls onLeave once when it has ended.
type dialStarter = func(id fleet.StreamID, class orderClass, onLeave func())

// offerQueue holds one peer's offers until they may dial. It drops none, since a repeated
// offer would follow later ones. It has each stream once, so custody's stream limit bounds it.
type offerQueue struct {
	timing *Timing
	// onChange says that startDials must be called again. It must not use the queue.
	onChange func()
	// isOfDevice lifts maxActiveDialCount, which would limit the rate of connections over a long path.
	isOfDevice bool
	// findSilentTargets returns the targets of a class that later streams to other targets may overtake.
	findSilentTargets func(orderClass) map[dialorder.Target]bool

	classes  map[orderClass]*classOffers
	isQueued map[fleet.StreamID]bool
	// classOrder has the keys of classes, oldest first.
	classOrder []orderClass
}

type classOffers struct {
	offers  []offer
	targets map[dialorder.Target]*targetCounts
	// startedAt is the start of the latest dial.
	startedAt time.Time
	// activeTargetCount counts the targets that have a dial.
	activeTargetCount int
	dialCount         int
	targetLimit       int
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

func newOfferQueue(timing *Timing, onChange func()) *offerQueue {
	return &offerQueue{
		classes: map[orderClass]*classOffers{}, isQueued: map[fleet.StreamID]bool{}, timing: timing, onChange: onChange,
		findSilentTargets: func(orderClass) map[dialorder.Target]bool { return nil },
	}
}

func (q *offerQueue) addOffer(id fleet.StreamID, spec *custody.Spec) {
	if q.isQueued[id] {
		return
	}
	waiting, target := q.findTarget(spec)
	waiting.lastSequence++
	q.isQueued[id], waiting.offers = true, append(waiting.offers, offer{stream: id, target: target, sequence: waiting.lastSequence})
	target.offerCount++
	waiting.prioritizeProbe(target)
	q.onChange()
}

// findTarget adds the class and the target of a stream if they are new.
func (q *offerQueue) findTarget(spec *custody.Spec) (*classOffers, *targetCounts) {
	class, target := buildOrderClass(spec), dialorder.Target{Source: spec.DeviceAddress.Addr(), Port: spec.PayloadAddress.Port()}
	if q.isOfDevice {
		class, target = orderClass{}, dialorder.Target{Source: spec.PayloadAddress.Addr(), Port: spec.DeviceAddress.Port()}
	}
	if q.classes[class] == nil {
		q.classes[class] = &classOffers{targets: map[dialorder.Target]*targetCounts{}, targetLimit: minTargetLimit}
		q.classOrder = append(q.classOrder, class)
	}
	waiting := q.classes[class]
	if waiting.targets[target] == nil {
		waiting.targets[target] = &targetCounts{key: target}
	}
	return waiting, waiting.targets[target]
}

// startDials passes start the offers that may dial now, in order, and reports whether others remain.
func (q *offerQueue) startDials(now time.Time, start dialStarter) (hasMore bool) {
	for _, class := range q.classOrder {
		waiting := q.classes[class]
		isStalled := now.Sub(waiting.startedAt) >= q.timing.DialStallTimeout
		switch activeCount := waiting.activeTargetCount; {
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
	dialCount := target.dialCount
	return !q.isOfDevice && (dialCount >= maxActiveDialCount || dialCount > 0 && waiting.dialCount >= maxClassDialCount)
}

// startOffers starts a class's offers in order. It skips only those of a target that is both full and silent.
func (q *offerQueue) startOffers(now time.Time, class orderClass, start dialStarter) {
	waiting := q.classes[class]
	findSilentTargets := sync.OnceValue(func() map[dialorder.Target]bool { return q.findSilentTargets(class) })
	// isSkipped keeps a target's later offers behind a skipped one.
	isSkipped, remainingCount := map[*targetCounts]bool{}, len(waiting.offers)
	waiting.hasSkippedOffers = waiting.hasSkippedOffers && (waiting.dialCount > 0 || len(waiting.suspended) > 0)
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
		if next.target.dialCount == 0 && waiting.activeTargetCount >= waiting.targetLimit {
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
	if waiting.dialCount, target.dialCount = waiting.dialCount+1, target.dialCount+1; target.dialCount == 1 {
		waiting.activeTargetCount++
	}
	if len(target.dials) >= 2*target.dialCount {
		target.removeEndedDials()
	}
	target.dials = append(target.dials, dial)
	start(next.stream, class, func() {
		if dial.hasEnded, waiting.dialCount, target.dialCount = true, waiting.dialCount-1, target.dialCount-1; target.dialCount == 0 {
			waiting.activeTargetCount--
		}
		q.onChange()
	})
}

// routeOffers dials the offered streams once the connections of an earlier process are listed.
func (p *peer) routeOffers() {
	if p.isEnded || !p.isListed {
		return
	}
	now := p.edge.getTime()
	if p.offers.startDials(now, p.startDial) {
		loop.ArmTimer(p.routeTimer, p.timing.DialStallTimeout)
	}
	for _, class := range p.offers.startProbing(now) {
		p.probeTargets(class)
	}
}
