package dialoffer

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file restores the order of a dial that started ahead of a silent target's offers, if that target answers before the dial's commit.

// RequeueDial calls freeDial, and reports true, if an answered dial must wait for an earlier stream as an offer. It decides once for each dial, so it frees none that was committed.
func (q *Queue) RequeueDial(id fleet.StreamID, spec *custody.Spec, freeDial func()) (isRequeued bool) {
	waiting, target := q.findTarget(spec)
	if waiting.hasNewCommit = true; !waiting.hasSkippedOffers {
		return false
	}
	index := slices.IndexFunc(target.dials, func(dial *startedDial) bool { return dial.stream == id && !dial.hasEnded })
	if index < 0 {
		return false
	}
	dial := target.dials[index]
	if dial.isInOrder = dial.isInOrder || !q.isAheadOfEarlierStream(BuildClass(spec), dial); dial.isInOrder {
		return false
	}
	freeDial()
	index, _ = slices.BinarySearchFunc(waiting.offers, dial.offer, func(a, b offer) int { return cmp.Compare(a.sequence, b.sequence) })
	q.isQueued[id], waiting.offers = true, slices.Insert(waiting.offers, index, offer{stream: id, target: target, sequence: dial.sequence})
	target.offerCount++
	return true
}

// isAheadOfEarlierStream reports whether a stream that dial may not overtake is still an offer, or has started after it.
func (q *Queue) isAheadOfEarlierStream(class Class, dial *startedDial) bool {
	waiting, isSilent := q.classes[class], q.config.FindSilentTargets(class)
	mustPrecede := func(other offer) bool {
		return other.sequence < dial.sequence && (other.target == dial.target || !other.wasSuspended && !isSilent[other.target.Key])
	}
	for _, target := range waiting.targets {
		for _, other := range target.dials {
			if other.startSequence > dial.startSequence && !other.hasEnded && mustPrecede(other.offer) {
				return true
			}
		}
	}
	return slices.ContainsFunc(waiting.offers, mustPrecede)
}
