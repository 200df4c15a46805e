package dialoffer

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file bounds the cost of streams to many closed or silent ports, as after a port scan. Such a dial may be overtaken by those to other
// targets, so it can become an offer again, which has no attachment. It dials before any later offer of its own target.

const (
	// A refused or silent dial is suspended while its class dials more targets than this.
	MaxRedialledTargetCount = 128
	// In each Config.StallTimeout, resumedTargetCount targets dial again.
	resumedTargetCount = 32
)

// SuspendDial calls freeDial, and reports true, if a refused or silent dial is to be repeated much later.
// It accepts only a target's latest dial, so that its dials keep their order.
func (q *Queue) SuspendDial(now time.Time, id fleet.StreamID, spec *custody.Spec, freeDial func()) (isSuspended bool) {
	waiting, target := q.findTarget(spec)
	if waiting.activeTargetCount <= MaxRedialledTargetCount {
		return false
	}
	if target.removeEndedDials(); len(target.dials) == 0 || target.dials[len(target.dials)-1].stream != id {
		return false
	}
	suspended := target.dials[len(target.dials)-1].offer
	suspended.wasSuspended = true
	freeDial()
	if q.isQueued[id], target.suspended = true, slices.Insert(target.suspended, 0, suspended); target.suspendedAt.IsZero() {
		target.suspendedAt, waiting.suspended = now, append(waiting.suspended, target)
	}
	return true
}

func (t *Target) removeEndedDials() {
	t.dials = slices.DeleteFunc(t.dials, func(dial *startedDial) bool { return dial.hasEnded })
}

// resumeOldestTargets reports whether suspended targets remain.
func (q *Queue) resumeOldestTargets(now time.Time, class Class, start Starter) (hasMore bool) {
	waiting := q.classes[class]
	if now.Sub(waiting.resumedAt) >= q.config.StallTimeout && waiting.activeTargetCount < minTargetLimit {
		waiting.resumedAt = now
		for count := 0; count < resumedTargetCount && len(waiting.suspended) > 0 && now.Sub(waiting.suspended[0].suspendedAt) >= q.config.MinSuspension; count++ {
			target := waiting.suspended[0]
			waiting.suspended, target.suspendedAt = waiting.suspended[1:], time.Time{}
			q.resumeTarget(class, target, start)
		}
	}
	return len(waiting.suspended) > 0
}

func (q *Queue) resumeTarget(class Class, target *Target, start Starter) {
	for _, suspended := range target.suspended {
		q.startOffer(class, suspended, start)
	}
	target.suspended = nil
}
