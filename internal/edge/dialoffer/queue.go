// Package dialoffer decides when the streams that custody offers to one peer may dial. It bounds the dials, and keeps their order.
package dialoffer

import (
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxActiveDialCount limits the dials of one Class to one target, each of which holds an attachment and a half-open connection.
	MaxActiveDialCount = 128
	// While a class has maxClassDialCount dials, only a target without any gets one.
	maxClassDialCount = 16 * MaxActiveDialCount
	// minTargetLimit bounds the targets that one Class dials. The limit doubles in each Config.StallTimeout in which all of them are silent,
	// up to MaxTargetLimit. Further targets then get probes (probe.go).
	minTargetLimit = 2 * MaxRedialledTargetCount
	MaxTargetLimit = 8 * minTargetLimit
)

// Class is a set of one peer's streams that are connected in order. A device has one class.
type Class struct {
	Engineer fleet.EngineerID
	Priority fleet.Priority
}

// BuildClass returns the class of a stream to a payload.
func BuildClass(spec *custody.Spec) Class { return Class{spec.Engineer, spec.Priority} }

// Config configures a Queue.
type Config struct {
	// StallTimeout is the time without a new dial after which a class counts as stalled. A suspension lasts at least MinSuspension.
	StallTimeout, MinSuspension time.Duration
	// OnChange says that StartDials must be called again. It must not use the queue.
	OnChange func()
	// IsOfDevice lifts MaxActiveDialCount, which would limit the rate of connections over a long path.
	IsOfDevice bool
	// FindSilentTargets returns the targets of a class that later streams to other targets may overtake.
	FindSilentTargets func(Class) map[dialorder.Target]bool
}

type offer struct {
	stream fleet.StreamID
	target *Target
	// sequence orders the offers of a class.
	sequence     uint64
	wasSuspended bool
}

// Target has the offers and dials of one class to one target.
type Target struct {
	Key        dialorder.Target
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
	// isInOrder says that RequeueDial has let the dial commit.
	isInOrder bool
	hasEnded  bool
}

// Starter starts a dial, which calls onLeave once when it has ended.
type Starter = func(id fleet.StreamID, class Class, onLeave func())

// Queue holds one peer's offers until they may dial. It drops none, since a repeated
// offer would follow later ones. It has each stream once, so custody's stream limit bounds it.
type Queue struct {
	config   Config
	classes  map[Class]*classOffers
	isQueued map[fleet.StreamID]bool
	// classOrder has the keys of classes, oldest first.
	classOrder []Class
}

type classOffers struct {
	offers  []offer
	targets map[dialorder.Target]*Target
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
	// hasNewCommit says that a dial has had its turn to commit since the last StartDials.
	hasNewCommit bool
	// hasSkippedOffers says that the dials may not be in the order of their offers.
	hasSkippedOffers bool
	lastSequence     uint64
	// suspended has the targets with suspended dials, oldest first.
	suspended []*Target
	resumedAt time.Time
	// isProbing says that the caller probes for the class.
	isProbing     bool
	lastProbeRank int64
}

// NewQueue returns an empty queue.
func NewQueue(config Config) *Queue {
	return &Queue{config: config, classes: map[Class]*classOffers{}, isQueued: map[fleet.StreamID]bool{}}
}

// AddOffer ignores a stream that the queue has.
func (q *Queue) AddOffer(id fleet.StreamID, spec *custody.Spec) {
	if q.isQueued[id] {
		return
	}
	waiting, target := q.findTarget(spec)
	waiting.lastSequence++
	q.isQueued[id], waiting.offers = true, append(waiting.offers, offer{stream: id, target: target, sequence: waiting.lastSequence})
	target.offerCount++
	waiting.prioritizeProbe(target)
	q.config.OnChange()
}

// findTarget adds the class and the target of a stream if they are new.
func (q *Queue) findTarget(spec *custody.Spec) (*classOffers, *Target) {
	class, target := BuildClass(spec), dialorder.Target{Source: spec.DeviceAddress.Addr(), Port: spec.PayloadAddress.Port()}
	if q.config.IsOfDevice {
		class, target = Class{}, dialorder.Target{Source: spec.PayloadAddress.Addr(), Port: spec.DeviceAddress.Port()}
	}
	if q.classes[class] == nil {
		q.classes[class] = &classOffers{targets: map[dialorder.Target]*Target{}, targetLimit: minTargetLimit}
		q.classOrder = append(q.classOrder, class)
	}
	waiting := q.classes[class]
	if waiting.targets[target] == nil {
		waiting.targets[target] = &Target{Key: target}
	}
	return waiting, waiting.targets[target]
}

// StartDials passes start the offers that may dial now, in order, and reports whether others remain.
func (q *Queue) StartDials(now time.Time, start Starter) (hasMore bool) {
	for _, class := range q.classOrder {
		waiting := q.classes[class]
		isStalled := now.Sub(waiting.startedAt) >= q.config.StallTimeout
		switch activeCount := waiting.activeTargetCount; {
		case waiting.isProbing && waiting.targetLimit == MaxTargetLimit && len(waiting.offers) > 0: // Offers replace the suspended dials at once.
		case activeCount < minTargetLimit:
			waiting.targetLimit = minTargetLimit
		case isStalled && len(waiting.offers) > 0:
			waiting.targetLimit = min(2*activeCount, MaxTargetLimit)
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
func (q *Queue) isFull(waiting *classOffers, target *Target) bool {
	dialCount := target.dialCount
	return !q.config.IsOfDevice && (dialCount >= MaxActiveDialCount || dialCount > 0 && waiting.dialCount >= maxClassDialCount)
}

// startOffers starts a class's offers in order. It skips only those of a target that is both full and silent.
func (q *Queue) startOffers(now time.Time, class Class, start Starter) {
	waiting := q.classes[class]
	findSilentTargets := sync.OnceValue(func() map[dialorder.Target]bool { return q.config.FindSilentTargets(class) })
	// isSkipped keeps a target's later offers behind a skipped one.
	isSkipped, remainingCount := map[*Target]bool{}, len(waiting.offers)
	waiting.hasSkippedOffers = waiting.hasSkippedOffers && (waiting.dialCount > 0 || len(waiting.suspended) > 0)
	var index, keptCount int
	for waiting.isBlocked = false; remainingCount > 0; index++ {
		next := waiting.offers[index]
		if !isSkipped[next.target] && q.isFull(waiting, next.target) {
			if hasOthers := next.target.offerCount < remainingCount; !hasOthers || !findSilentTargets()[next.target.Key] {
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

func (q *Queue) startOffer(class Class, next offer, start Starter) {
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
		q.config.OnChange()
	})
}
