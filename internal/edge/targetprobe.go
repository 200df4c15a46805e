package edge

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file keeps a class live while unanswered dials fill its limit. The targets that wait get probes: SYNs that belong to no stream.
// An answer shows that the host is on, so the dials can be proven silent and suspended. Time alone suspends none, since the host may only be off.

const (
	// A class sends at most maxProbeCount probes in each probeTimeout.
	maxProbeCount = 1024
	probeTimeout  = time.Second
	// maxProofDuration is how long one answering target may postpone the probes of the others.
	maxProofDuration = 10 * time.Second
)

// probeCount numbers the reservations of the probes' flows.
var probeCount atomic.Uint64

// probe is a handshake from an unused port. Its answer is reset, so that no program sees a connection.
type probe struct {
	peer *peer
	id   fleet.StreamID
	// conn is nil if no SYN was sent.
	conn *tcp.Conn
}

// startProbe must be followed by waitForAnswer.
func (p *peer) startProbe(target dialorder.Target) probe {
	started := probe{peer: p, id: fleet.StreamID{Number: probeCount.Add(1)}} // No stream has spacecraft 0.
	flow := tcp.Flow{Local: chooseEphemeralPort(target.Source), Peer: netip.AddrPortFrom(p.address, target.Port)}
	if _, isDeferred := p.deferredFlows.Load(flow); !isDeferred && p.edge.policy.isAllowed(p.address, target.Source) && p.reserveFlow(started.id, flow) {
		started.conn, _ = p.network.stack.Dial(p.network.stack.NewDialRecord(flow), 0) // A failure counts as no answer.
	}
	return started
}

// waitForAnswer frees the probe. isOpen says that the answer was a SYN-ACK, and no RST.
func (p probe) waitForAnswer(ctx context.Context) (isAnswered, isOpen bool) {
	defer p.peer.freeStream(p.id)
	if p.conn == nil {
		return false, false
	}
	defer p.conn.Drop()
	_, err := p.conn.WaitForHandshake(ctx)
	p.conn.ResetHalfOpen()
	return err == nil || errors.Is(err, tcp.ErrRefused), err == nil
}

// needsProbes reports whether the class's dials keep an offer from starting, or a suspended dial from resuming.
func (c *classOffers) needsProbes(now time.Time) bool {
	activeCount := c.activeTargetCount.Load()
	isStalled := max(now.Sub(c.startedAt), now.Sub(c.blockedAt)) >= dialStallTimeout
	return activeCount >= maxTargetLimit && len(c.offers) > 0 || c.isBlocked && isStalled ||
		activeCount >= minTargetLimit && len(c.suspended) > 0 && now.Sub(c.suspended[0].suspendedAt) >= minSuspension
}

// startProbing returns the classes for which the caller must start probeTargets.
func (q *offerQueue) startProbing(now time.Time) (classes []orderClass) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for class, waiting := range q.classes {
		if !waiting.isProbing && waiting.needsProbes(now) {
			waiting.isProbing, classes = true, append(classes, class)
		}
	}
	return classes
}

// selectProbeTargets returns the waiting targets whose last probe is oldest. Among equals, later offers come first.
func (q *offerQueue) selectProbeTargets(now time.Time, class orderClass) (targets []*targetCounts, isProbing bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.classes[class]
	if waiting.isProbing = waiting.needsProbes(now); !waiting.isProbing {
		return nil, false
	}
	for _, target := range waiting.targets {
		if len(target.suspended) > 0 || target.offerCount > 0 && target.dialCount.Load() == 0 {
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
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.classes[class]
	if isOpen && waiting.activeTargetCount.Load() < maxTargetLimit+minTargetLimit {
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

// probeTargets runs while the class needs probes.
func (p *peer) probeTargets(class orderClass) {
	for p.ctx.Err() == nil {
		targets, isProbing := p.offers.selectProbeTargets(time.Now(), class)
		if !isProbing {
			return
		}
		if answering := p.findAnsweringTarget(class, targets); answering != nil {
			p.suspendSilentDials(class, answering)
		}
	}
}

// findAnsweringTarget takes probeTimeout. It returns one of targets that has answered and has offers, or nil.
func (p *peer) findAnsweringTarget(class orderClass, targets []*targetCounts) (answering *targetCounts) {
	probes := make([]probe, len(targets))
	for index, target := range targets {
		probes[index] = p.startProbe(target.key)
	}
	ctx, cancel := context.WithTimeout(p.ctx, probeTimeout)
	defer cancel()
	<-ctx.Done()
	for index, target := range targets {
		if isAnswered, isOpen := probes[index].waitForAnswer(ctx); isAnswered && p.offers.recordProbeAnswer(class, target, isOpen, p.startDial) {
			answering = cmp.Or(answering, target)
		}
	}
	return answering
}

// suspendSilentDials probes the class's dials between the answers of a target, until that one's offers have started.
func (p *peer) suspendSilentDials(class orderClass, answering *targetCounts) {
	hostProbe := p.getDialQueue(class).newDial(fleet.StreamID{})
	for startedAt := time.Now(); time.Since(startedAt) < maxProofDuration; {
		sentAt := time.Now()
		ctx, cancel := context.WithTimeout(p.ctx, probeTimeout)
		isAnswered, isOpen := p.startProbe(answering.key).waitForAnswer(ctx)
		if cancel(); !isAnswered || !p.offers.recordProbeAnswer(class, answering, isOpen, p.startDial) {
			return
		}
		hostProbe.recordHostAnswer(sentAt)
		if hostProbe.interruptSilentDials(); sleep.For(p.ctx, dialorder.ProbeInterval) != nil {
			return
		}
	}
}
