package dialoffer

import (
	"cmp"
	"slices"
	"time"
)

// This file keeps a class live while unanswered dials fill its limit. The targets that wait get probes: SYNs that belong to no stream.
// An answer shows that the host is on, so the dials can be proven silent and suspended. Time alone suspends none, since the host may only be off.

// A class sends at most maxProbeCount probes in each round.
const maxProbeCount = 1024

// needsProbes reports whether the class's dials keep an offer from starting, or a suspended dial from resuming.
func (c *classOffers) needsProbes(now time.Time, config *Config) bool {
	activeCount := c.activeTargetCount
	isStalled := max(now.Sub(c.startedAt), now.Sub(c.blockedAt)) >= config.StallTimeout
	return activeCount >= MaxTargetLimit && len(c.offers) > 0 || c.isBlocked && isStalled ||
		activeCount >= minTargetLimit && len(c.suspended) > 0 && now.Sub(c.suspended[0].suspendedAt) >= config.MinSuspension
}

// StartProbing returns the classes for which the caller must start rounds of probes.
func (q *Queue) StartProbing(now time.Time) (classes []Class) {
	for _, class := range q.classOrder {
		if waiting := q.classes[class]; !waiting.isProbing && waiting.needsProbes(now, &q.config) {
			waiting.isProbing, classes = true, append(classes, class)
		}
	}
	return classes
}

// SelectProbeTargets returns the waiting targets whose last probe is oldest. Among equals, later offers come first.
func (q *Queue) SelectProbeTargets(now time.Time, class Class) (targets []*Target, isProbing bool) {
	waiting := q.classes[class]
	if waiting.isProbing = waiting.needsProbes(now, &q.config); !waiting.isProbing {
		return nil, false
	}
	for _, target := range waiting.targets {
		if len(target.suspended) > 0 || target.offerCount > 0 && target.dialCount == 0 {
			targets = append(targets, target)
		}
	}
	slices.SortFunc(targets, func(a, b *Target) int { return cmp.Compare(a.probeRank, b.probeRank) })
	targets = targets[:min(len(targets), maxProbeCount)]
	for _, target := range targets {
		waiting.lastProbeRank++
		target.probeRank = waiting.lastProbeRank
	}
	return targets, true
}

// RecordProbeAnswer resumes the suspended dials of an open target, and reports whether offers wait for the target.
func (q *Queue) RecordProbeAnswer(class Class, target *Target, isOpen bool, start Starter) (hasOffers bool) {
	waiting := q.classes[class]
	if isOpen && waiting.activeTargetCount < MaxTargetLimit+minTargetLimit {
		q.resumeTarget(class, target, start)
	}
	if target.offerCount > 0 {
		waiting.prioritizeProbe(target)
	}
	return target.offerCount > 0
}

func (c *classOffers) prioritizeProbe(target *Target) {
	c.lastProbeRank++
	target.probeRank = -c.lastProbeRank
}
