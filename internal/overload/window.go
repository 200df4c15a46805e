package overload

import "time"

// The window follows the update rule of FAST TCP (Wei et al., 2006). On saturated gateways it settles where the
// commit delay is just above targetDelay. Gateways that share a bottleneck see the same delay, and so get the same window.
const (
	// targetDelay keeps the batches of a commit large. A small write may spend almost half of it waiting for its tick, at any window.
	targetDelay = 200 * time.Millisecond
	// Between distant gateways, the target is longer by the commitRoundTrips that any commit may take.
	commitRoundTrips = 4
	// windowGain is below 1, because a change shows in the delay only some ticks later.
	windowGain = 0.25
	// maxWindowGrowth is the factor of one tick.
	maxWindowGrowth = 1.25
	// probeGrowth is the least growth in a tick without saturation, whatever the commit delay.
	probeGrowth = 0.08
	// In such a tick, the work in flight may grow by probeFactor, while its commit delay is below maxProbeDelay.
	probeFactor, maxProbeDelay = 1 + 2*probeGrowth, MaxWait * 3 / 4
	// minWindowCost is the window at an unlimited commit delay, and restingWindowCost the one to which an unused window returns.
	minWindowCost, restingWindowCost, maxWindowCost = 512, 4096, 1 << 20
	// A saturated gateway queues no refusable request once its reader has been behind for saturatedInputDelay, and its window closes at maxInputDelay.
	saturatedInputDelay, maxInputDelay = MaxWait / 5, MaxWait / 2
	// saturationMemory bridges the idle moments of an overloaded gateway, such as a slow fsync.
	saturationMemory = 2 * time.Second
)

// window is the cost that may be in flight.
type window struct {
	cost           float64
	saturatedUntil time.Duration
	inFlightCost   int
	// probeCost is every customer's least window until the next update. Light customers can hold several times cost, which would
	// leave the heavy ones no room for seconds after a burst. It is not kept, because each burst would then multiply cost.
	probeCost int
	// costTime integrates inFlightCost from the last update until integratedAt, and finishedCost has left the window since that update.
	costTime, integratedAt time.Duration
	finishedCost           int
	// commitDelay is their quotient at the last update (Little's law). The mean of the finished commits would miss a slow shard.
	commitDelay time.Duration
	// inputDelay is that of the last update. peakInputDelay falls from its maximum no faster than the requests that it has delayed age.
	inputDelay, peakInputDelay time.Duration
}

func (w *window) isSaturated(now time.Duration) bool { return now < w.saturatedUntil }

// isClosed is true while the reader is far behind, because only closed TCP windows make fewer packets arrive.
func (w *window) isClosed() bool { return w.inputDelay >= maxInputDelay }

// getCost returns the cost that may be in flight now.
func (w *window) getCost() int {
	if w.isClosed() {
		return 0
	}
	return int(w.cost)
}

// computeMaxWait deducts the delays before and after the queue, which the client sees too.
func (w *window) computeMaxWait() time.Duration {
	return max(MaxWait-w.commitDelay, MaxWait/2) - w.peakInputDelay
}

// addInFlightCost takes a negative cost for work that has finished or expired.
func (w *window) addInFlightCost(now time.Duration, cost int) {
	w.costTime += time.Duration(w.inFlightCost) * max(now-w.integratedAt, 0)
	w.integratedAt, w.inFlightCost, w.finishedCost = max(w.integratedAt, now), w.inFlightCost+cost, w.finishedCost+max(-cost, 0)
}

// update shrinks the window only while CPU time is scarce. With a slow disk or a distant replica, a smaller one would only lose throughput.
func (w *window) update(now time.Duration, load Load, hasQueue bool) {
	if load.IsSaturated {
		w.saturatedUntil = now + saturationMemory
	}
	w.inputDelay = min(load.InputDelay, MaxWait)
	w.peakInputDelay = max(w.inputDelay, w.peakInputDelay-TickInterval)
	w.addInFlightCost(now, 0)
	hasSamples := w.finishedCost > 0
	if hasSamples {
		w.commitDelay, w.costTime, w.finishedCost = min(w.costTime/time.Duration(w.finishedCost), MaxWait), 0, 0
	}
	if w.probeCost = 0; !load.IsSaturated && w.isSaturated(now) && w.commitDelay < maxProbeDelay {
		w.probeCost = int(float64(w.inFlightCost) * probeFactor)
	}
	goal := w.cost*float64(targetDelay+commitRoundTrips*load.RoundTrip)/float64(max(w.commitDelay+w.inputDelay, 1)) + minWindowCost
	switch {
	case w.isClosed():
		return
	case !hasSamples && (hasQueue || load.IsSaturated): // Without commits, a larger window would only lengthen the burst that follows.
		return
	case load.IsSaturated && goal < w.cost:
	case !hasQueue:
		goal = restingWindowCost
	case !w.isSaturated(now):
		goal = maxWindowCost
	case !load.IsSaturated: // The window has left CPU time idle.
		goal = max(goal, w.cost*(1+probeGrowth/windowGain))
	default:
		goal = max(goal, w.cost)
	}
	w.cost = min(w.cost+windowGain*(goal-w.cost), w.cost*maxWindowGrowth, maxWindowCost)
}
