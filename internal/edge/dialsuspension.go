package edge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file bounds the cost of streams to many closed or silent ports, as after a port scan. Such a dial may be overtaken by those to other
// targets, so it can become an offer again, which has no goroutine. It dials before any later offer of its own target.

const (
	// A refused or silent dial is suspended while its class dials more targets than this.
	maxRedialledTargetCount = 128
	// In each dialStallTimeout, resumedTargetCount targets dial again, none within minSuspension.
	resumedTargetCount = 32
	minSuspension      = 5 * time.Second
)

var errSuspended = errors.New("the dial waits as an offer")

// waitForAnswer is WaitForHandshake, but returns errSuspended if the dial was proven silent and has been suspended.
func (s *stream) waitForAnswer(ctx context.Context) (tcp.Record, error) {
	for {
		attempt, interrupt := context.WithCancel(ctx)
		s.order.setInterrupt(interrupt)
		record, err := s.conn.WaitForHandshake(attempt)
		if interrupt(); !errors.Is(err, context.Canceled) || ctx.Err() != nil {
			return record, err
		}
		if s.suspendDial() {
			return record, errSuspended
		}
	}
}

// suspendDial frees the stream, and reports true, if its refused or silent dial is to be repeated much later.
func (s *stream) suspendDial() bool {
	info := s.attachment.GetInfo()
	return s.peer.offers.suspendDial(time.Now(), info.ID, &info.Spec, s.freeDial)
}

func (s *stream) freeDial() {
	s.ticket.Close()
	s.conn.Drop()
	s.order.leaveQueue()
	s.freeAttachment()
}

// suspendDial accepts only a target's latest dial, so that its dials keep their order. No offer starts until freeDial has returned.
func (q *offerQueue) suspendDial(now time.Time, id fleet.StreamID, spec *custody.Spec, freeDial func()) (isSuspended bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting, target := q.findTarget(spec)
	if waiting.activeTargetCount.Load() <= maxRedialledTargetCount {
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

func (t *targetCounts) removeEndedDials() {
	t.dials = slices.DeleteFunc(t.dials, func(dial *startedDial) bool { return dial.hasEnded.Load() })
}

// resumeOldestTargets reports whether suspended targets remain.
func (q *offerQueue) resumeOldestTargets(now time.Time, class orderClass, start dialStarter) (hasMore bool) {
	waiting := q.classes[class]
	if now.Sub(waiting.resumedAt) >= dialStallTimeout && waiting.activeTargetCount.Load() < minTargetLimit {
		waiting.resumedAt = now
		for count := 0; count < resumedTargetCount && len(waiting.suspended) > 0 && now.Sub(waiting.suspended[0].suspendedAt) >= minSuspension; count++ {
			target := waiting.suspended[0]
			waiting.suspended, target.suspendedAt = waiting.suspended[1:], time.Time{}
			q.resumeTarget(class, target, start)
		}
	}
	return len(waiting.suspended) > 0
}

func (q *offerQueue) resumeTarget(class orderClass, target *targetCounts, start dialStarter) {
	for _, suspended := range target.suspended {
		q.startOffer(class, suspended, start)
	}
	target.suspended = nil
}
