package pacer

import "time"

const (
	minBacklogTime = 60 * time.Millisecond
	maxBacklogTime = 300 * time.Millisecond
	// interactiveBacklogTime replaces minBacklogTime while the link carries keystrokes.
	interactiveBacklogTime = 42 * time.Millisecond
	// From minFastRate on, the threads that write a batch after the pacer can be late too, which it does not observe.
	minFastRate     = 1e9
	fastBacklogTime = 120 * time.Millisecond
	// The depth grows by this much for each batchTime, so that the round trip never jumps into a timeout.
	depthGrowthStep = 4 * time.Millisecond
	// An overloaded node sends fewer batches, and a late one takes up to this many steps.
	maxGrowthStepCount = 8
	// A delay is forgotten at 1/depthDecayDivisor of real time: the longest in two minutes.
	depthDecayDivisor = 500
)

// queueDepth chooses how much airtime waits in the radio's queue. The queue
// covers that much delay of the sender or the backhaul, and delays a keystroke
// by as much, so it is deep only after such delays were seen.
type queueDepth struct {
	current, needed, updatedAt time.Duration
	isInteractive, isFast      bool
}

// observeDelay records that a batch was late.
func (d *queueDepth) observeDelay(delay time.Duration) {
	d.needed = min(max(d.needed, batchTime+2*delay), maxBacklogTime)
}

// advanceDepth returns the depth for the batch that is sent now.
func (d *queueDepth) advanceDepth(now time.Duration) time.Duration {
	growth := depthGrowthStep * min(max((now-d.updatedAt)/batchTime, 1), maxGrowthStepCount)
	d.needed, d.updatedAt = max(d.needed-(now-d.updatedAt)/depthDecayDivisor, 0), now
	minDepth := minBacklogTime
	if d.isInteractive {
		minDepth = interactiveBacklogTime
	} else if d.isFast {
		minDepth = fastBacklogTime
	}
	d.current = max(min(d.current+growth, d.needed), minDepth)
	return d.current
}
