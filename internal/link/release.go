package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
)

// This file decides which bytes custody releases. A released byte may have been
// transmitted, so none is released unless the radio is expected to reach it within a horizon.

const (
	// Live traffic is released this far ahead of the radio, which then stays busy through a slow commit.
	liveHorizon = 600 * time.Millisecond
	// On a congested node it runs further ahead, by twice its delay and at most this much.
	maxExtraHorizon = 1400 * time.Millisecond
	// A horizon is released in about this many steps, of at most maxQuantumBytes.
	releaseQuantumCount = 6
	maxQuantumBytes     = 1 << 20
	// maxReleaseCount bounds the work of one call.
	maxReleaseCount = 256
	// Behind a backlog of their own class, new small streams are released together, so that they share segments.
	// They wait for at most maxBatchInterval, or half of the time that the backlog will outlast the horizon.
	maxBatchInterval = 2 * time.Second
)

func computeLiveHorizon(store Store) time.Duration {
	return liveHorizon + min(2*store.GetCongestionDelay(), maxExtraHorizon)
}

// horizon limits releases, in bytes of airtime.
type horizon struct {
	rate                   airtime.Rate
	stagedBytes, liveBytes int
	// unsealedBytes limits what is released but in no segment yet.
	unsealedBytes int
	// leadTime is how long a release may take to reach the radio.
	leadTime time.Duration
}

type classKey struct {
	customer                 fleet.CustomerID
	priority                 fleet.Priority
	isSmall, isShort, isLive bool
}

// class is a set of streams that the scheduler serves oldest first.
type class struct {
	classKey
	// queuedBytes were released, and wait for the radio. unsealedBytes of them are in no segment yet.
	queuedBytes, unsealedBytes int
	waiting                    *btree.BTreeG[*cursor]
	// drainedAt is when a release last left no stream waiting within the horizon.
	drainedAt time.Duration
}

// getBatchTime returns the time before which a class with waiting streams releases none.
func (c *class) getBatchTime(limits horizon) time.Duration {
	first, _ := c.waiting.Min()
	isPredecessor := first.view.HasFixedPosition && !first.isRequested
	if !c.isSmall || c.isLive || first.hasDeparted || first.view.Report.Spec == nil || isPredecessor {
		return 0
	}
	return c.drainedAt + min((limits.rate.ComputeTime(c.queuedBytes)-limits.leadTime)/2, maxBatchInterval)
}

// demand is a cursor's part in the planner.
type demand struct {
	class                      *class
	waitingIn                  *class
	sequence                   uint64
	queuedBytes, unsealedBytes int
}

// planner predicts the scheduler from the released bytes of each class.
type planner struct {
	// classes is sorted by customer.
	classes       []*class
	unsealedBytes int
}

func (p *planner) ensureClass(key classKey) *class {
	if index := slices.IndexFunc(p.classes, func(other *class) bool { return other.classKey == key }); index >= 0 {
		return p.classes[index]
	}
	const treeDegree = 8
	index, _ := slices.BinarySearchFunc(p.classes, key.customer, func(other *class, customer fleet.CustomerID) int {
		return cmp.Or(cmp.Compare(other.customer, customer), -1)
	})
	p.classes = slices.Insert(p.classes, index, &class{classKey: key, waiting: btree.NewG(treeDegree, func(a, b *cursor) bool {
		return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(a.number, b.number)) < 0
	})})
	return p.classes[index]
}

func (p *planner) removeCursor(c *cursor) {
	if c.waitingIn != nil {
		c.waitingIn.waiting.Delete(c)
	}
	if c.class != nil {
		c.class.queuedBytes -= c.queuedBytes
		c.class.unsealedBytes -= c.unsealedBytes
	}
	p.unsealedBytes, c.demand = p.unsealedBytes-c.unsealedBytes, demand{}
}

// suspendCursor removes a cursor's demand until the next updateCursor, and keeps its class and its bytes in the spool.
func (p *planner) suspendCursor(c *cursor) {
	current, spooledBytes := c.class, max(c.queuedBytes-c.unsealedBytes, 0)
	p.removeCursor(c)
	c.class, c.queuedBytes = current, spooledBytes
	current.queuedBytes += spooledBytes
}

func (p *planner) updateCursor(c *cursor, rank schedule.Rank, nextPriority fleet.Priority, isLive, isRefill, isDelayed bool) {
	p.removeCursor(c)
	view, key := c.view, classKey{rank.Customer, rank.Priority, rank.IsSmall, rank.IsShort, isLive}
	if c.class, c.sequence = p.ensureClass(key), rank.Sequence; !view.IsPaused {
		c.queuedBytes, c.unsealedBytes = int(c.requested-c.departed), int(c.requested-c.next)
	}
	if c.isRequested && view.Report.Spec != nil && !c.hasDeparted {
		c.queuedBytes += openingCostBytes
	}
	if c.isRequested && c.needsOpening() {
		c.unsealedBytes += openingCostBytes
	}
	c.class.queuedBytes, p.unsealedBytes = c.class.queuedBytes+c.queuedBytes, p.unsealedBytes+c.unsealedBytes
	c.class.unsealedBytes += c.unsealedBytes
	switch {
	case !c.isRequested && (view.HasFixedPosition && c.needsOpening() || nextPriority > rank.Priority), isRefill:
		// A released stream may have to connect after this opening.
		key.isSmall, key.isShort, key.priority = true, true, nextPriority
		c.waitingIn = p.ensureClass(key)
	case !c.isRequested || c.requested < view.SendEnd && !view.IsPaused && !isDelayed:
		c.waitingIn = c.class
	default:
		return
	}
	c.waitingIn.waiting.ReplaceOrInsert(c)
}

// countBytesAhead returns how much the radio transmits until a class has no released byte left.
// Expedited bytes above their allowance compete as normal, so only bulk counts as a lower priority.
func (p *planner) countBytesAhead(own *class) (byteCount int) {
	compareLevel := func(other *class) int {
		if other.isLive != own.isLive {
			return -1
		}
		return cmp.Compare(min(other.priority, fleet.PriorityNormal), min(own.priority, fleet.PriorityNormal))
	}
	customerBytes := 0
	for _, other := range p.classes {
		if other.customer == own.customer && compareLevel(other) == 0 {
			customerBytes += min(other.queuedBytes, own.queuedBytes)
		}
	}
	// Meanwhile each customer transmits as much as this one, however many classes it has.
	shareBytes := 0
	for index, other := range p.classes {
		if index == 0 || other.customer != p.classes[index-1].customer {
			shareBytes = customerBytes
		}
		if order := compareLevel(other); order > 0 {
			byteCount += other.queuedBytes
		} else if order == 0 {
			byteCount, shareBytes = byteCount+min(other.queuedBytes, shareBytes), max(shareBytes-other.queuedBytes, 0)
		}
	}
	return int(min(int64(byteCount), schedule.MinShareDivisor*int64(own.queuedBytes)))
}

// hasBacklog reports whether more than small streams wait for the radio.
func (p *planner) hasBacklog() bool {
	return slices.ContainsFunc(p.classes, func(other *class) bool { return other.queuedBytes > 4*custody.OpeningBytes })
}

// selectClass returns the waiting class that runs out of released bytes first, if that is within its horizon.
// It also returns when the next batch is due.
func (p *planner) selectClass(now time.Duration, limits horizon) (selected *class, horizonBytes int, batchAt time.Duration) {
	minAheadBytes, batchAt := math.MaxInt, airtime.Never
	for _, candidate := range p.classes {
		limitBytes := limits.stagedBytes
		if candidate.isLive {
			limitBytes = limits.liveBytes
		}
		// A class with little in progress does not wait for the others' bytes to be sealed.
		if candidate.waiting.Len() == 0 || p.unsealedBytes >= limits.unsealedBytes && candidate.unsealedBytes >= limits.unsealedBytes/schedule.MinShareDivisor {
			continue
		}
		if dueAt := candidate.getBatchTime(limits); now < dueAt {
			batchAt = min(batchAt, dueAt)
		} else if aheadBytes := p.countBytesAhead(candidate); aheadBytes < min(limitBytes, minAheadBytes) {
			selected, horizonBytes, minAheadBytes = candidate, limitBytes, aheadBytes
		}
	}
	return selected, horizonBytes, batchAt
}

// releaseBytes has custody release up to the horizons, and returns when to call it again.
func (o *outbox) releaseBytes(now time.Duration, limits horizon) (deadline time.Duration) {
	deadline = o.advanceCoalescers(now, limits.rate)
	for range maxReleaseCount {
		selected, horizonBytes, batchAt := o.planner.selectClass(now, limits)
		if selected == nil {
			return min(deadline, batchAt)
		}
		quantumBytes := max(min(horizonBytes, limits.unsealedBytes, maxQuantumBytes*releaseQuantumCount)/releaseQuantumCount/o.segmentBytes, 1) * o.segmentBytes
		c, _ := selected.waiting.Min()
		if o.blockSuccessor(c) {
			continue
		}
		if selected.isSmall {
			quantumBytes = custody.OpeningBytes
		} else if c.needsOpening() && c.requested == 0 && o.segmentBytes > custody.OpeningBytes {
			quantumBytes += custody.OpeningBytes
		}
		c.requested, c.isRequested = min(c.requested+uint64(quantumBytes), c.view.SendEnd), true
		switch {
		case c.view.IsReleased && c.requested <= c.view.SendLimit:
		case selected.isLive:
			o.store.ReleaseStream(c.number, c.requested)
		default:
			o.store.StageStream(c.number, c.requested, o.spoolEnd)
		}
		if o.rankCursor(c); selected.waiting.Len() == 0 || o.planner.countBytesAhead(selected) >= horizonBytes {
			selected.drainedAt = now
		}
	}
	return now
}
