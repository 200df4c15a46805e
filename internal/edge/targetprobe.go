package edge

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file keeps a class live while unanswered dials fill its limit. The targets that wait get probes: SYNs that belong to no stream.
// An answer shows that the host is on, so the dials can be proven silent and suspended. Time alone suspends none, since the host may only be off.

// A class sends at most maxProbeCount probes in each Timing.ProbeTimeout.
const maxProbeCount = 1024

// needsProbes reports whether the class's dials keep an offer from starting, or a suspended dial from resuming.
func (c *classOffers) needsProbes(now time.Time, timing *Timing) bool {
	activeCount := c.activeTargetCount
	isStalled := max(now.Sub(c.startedAt), now.Sub(c.blockedAt)) >= timing.DialStallTimeout
	return activeCount >= maxTargetLimit && len(c.offers) > 0 || c.isBlocked && isStalled ||
		activeCount >= minTargetLimit && len(c.suspended) > 0 && now.Sub(c.suspended[0].suspendedAt) >= timing.MinSuspension
}

// startProbing returns the classes for which the caller must start probeTargets.
func (q *offerQueue) startProbing(now time.Time) (classes []orderClass) {
	for _, class := range q.classOrder {
		if waiting := q.classes[class]; !waiting.isProbing && waiting.needsProbes(now, q.timing) {
			waiting.isProbing, classes = true, append(classes, class)
		}
	}
	return classes
}

// selectProbeTargets returns the waiting targets whose last probe is oldest. Among equals, later offers come first.
func (q *offerQueue) selectProbeTargets(now time.Time, class orderClass) (targets []*targetCounts, isProbing bool) {
	waiting := q.classes[class]
	if waiting.isProbing = waiting.needsProbes(now, q.timing); !waiting.isProbing {
		return nil, false
	}
	for _, target := range waiting.targets {
		if len(target.suspended) > 0 || target.offerCount > 0 && target.dialCount == 0 {
			targets = append(targets, target)
		}
	}
	slices.SortFunc(targets, func(a, b *targetCounts) int { return cmp.Compare(a.probeRank, b.probeRank) })
	targets = targets[:min(len(targets), maxProbeCount)]
	for _, target := range targets {
		waiting.lastProbeRank++
		target.probeRank = waiting.lastProbeRank
	}
	return targets, true
}

// recordProbeAnswer resumes the suspended dials of an open target, and reports whether offers wait for the target.
func (q *offerQueue) recordProbeAnswer(class orderClass, target *targetCounts, isOpen bool, start dialStarter) (hasOffers bool) {
	waiting := q.classes[class]
	if isOpen && waiting.activeTargetCount < maxTargetLimit+minTargetLimit {
		q.resumeTarget(class, target, start)
	}
	if target.offerCount > 0 {
		waiting.prioritizeProbe(target)
	}
	return target.offerCount > 0
}

func (c *classOffers) prioritizeProbe(target *targetCounts) {
	c.lastProbeRank++
	target.probeRank = -c.lastProbeRank
}

// startProbe sends a SYN from an unused port. finishProbe must follow. A SYN that cannot be sent has no connection, and counts as unanswered.
func (p *peer) startProbe(target dialorder.Target) tcp.Flow {
	flow := tcp.Flow{Local: p.edge.chooseEphemeralPort(target.Source), Peer: netip.AddrPortFrom(p.address, target.Port)}
	if p.isDeferred(flow) || p.isReserved(flow) || !p.edge.side.isAllowed(p.address, target.Source) {
		return tcp.Flow{}
	}
	conn, err := p.network.stack.Dial(p.network.stack.NewDialRecord(flow), 0)
	if err != nil {
		return tcp.Flow{}
	}
	p.probes[flow] = conn
	return flow
}

// finishProbe resets the answer, so that no program sees a connection. isOpen says that the answer was a SYN-ACK, and no RST.
func (p *peer) finishProbe(flow tcp.Flow) (isAnswered, isOpen bool) {
	conn := p.probes[flow]
	if conn == nil {
		return false, false
	}
	_, isFinished, err := conn.GetHandshake()
	delete(p.probes, flow)
	conn.SetObserver(nil)
	conn.ResetHalfOpen()
	conn.Drop()
	return isFinished && (err == nil || errors.Is(err, tcp.ErrRefused)), isFinished && err == nil
}

// runProbe passes done the result of finishProbe at the answer, or after Timing.ProbeTimeout, unless the peer ends first.
func (p *peer) runProbe(target dialorder.Target, done func(isAnswered, isOpen bool)) {
	flow := p.startProbe(target)
	timer := p.loop.NewTimer(func() {
		if !p.isEnded {
			done(p.finishProbe(flow))
		}
	})
	conn := p.probes[flow]
	if conn == nil {
		timer.Reset(0)
		return
	}
	timer.Reset(p.timing.ProbeTimeout)
	conn.SetObserver(func(tcp.Events) {
		if _, isFinished, _ := conn.GetHandshake(); isFinished {
			timer.Reset(0)
		}
	})
}

// probeTargets continues while the class needs probes. Each round takes Timing.ProbeTimeout, and looks for a target that answers and has offers.
func (p *peer) probeTargets(class orderClass) {
	targets, isProbing := p.offers.selectProbeTargets(p.edge.getTime(), class)
	if !isProbing {
		return
	}
	flows := make([]tcp.Flow, len(targets))
	for index, target := range targets {
		flows[index] = p.startProbe(target.key)
	}
	p.runAfter(p.timing.ProbeTimeout, func() {
		var answering *targetCounts
		for index, target := range targets {
			if isAnswered, isOpen := p.finishProbe(flows[index]); isAnswered && p.offers.recordProbeAnswer(class, target, isOpen, p.startDial) {
				answering = cmp.Or(answering, target)
			}
		}
		if answering == nil {
			p.probeTargets(class)
		} else {
			p.proveSilence(class, answering, &dialorder.Dial{}, p.edge.getTime().Add(p.timing.MaxProofDuration))
		}
	})
}

// proveSilence probes the class's dials between the answers of a target, until that one's offers have started. It then continues probeTargets.
func (p *peer) proveSilence(class orderClass, answering *targetCounts, hostProbe *dialorder.Dial, deadline time.Time) {
	sentAt, queue := p.edge.getTime(), p.getDialQueue(class)
	if !sentAt.Before(deadline) {
		p.probeTargets(class)
		return
	}
	p.runProbe(answering.key, func(isAnswered, isOpen bool) {
		if !isAnswered || !p.offers.recordProbeAnswer(class, answering, isOpen, p.startDial) {
			p.probeTargets(class)
			return
		}
		queue.recordHostAnswer(hostProbe, sentAt, p.edge.getTime())
		queue.suspendSilentDials()
		p.runAfter(dialorder.ProbeInterval, func() { p.proveSilence(class, answering, hostProbe, deadline) })
	})
}
