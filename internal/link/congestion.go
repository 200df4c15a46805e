package link

import (
	"cmp"
	"time"
)

const (
	// A path is congested once its round trip has exceeded its minimum by this
	// much for congestionOnsetTime. The ground tolerates twice as much, because a
	// congested downlink also delays the uplink's acknowledgements.
	maxQueueingDelay    = 400 * time.Millisecond
	congestionOnsetTime = 500 * time.Millisecond
	// The window is removed this long after the last round trip with over half of that delay.
	congestionWindowTimeout = 6 * time.Second
	minWindowFrames         = 4
)

// congestion limits the frames in flight while a backhaul is slower than the
// radio. It responds to delay alone, and sets no limit on a healthy path.
type congestion struct {
	minRoundTrip                time.Duration
	delayedSince, lastDelayedAt time.Duration
	// windowFrames is 0 without a limit.
	windowFrames int
}

// addSample takes the round trip of a frame that was sent with inFlightCount frames in flight.
func (c *congestion) addSample(now, roundTrip, allowedDelay time.Duration, inFlightCount int) {
	c.minRoundTrip = min(cmp.Or(c.minRoundTrip, roundTrip), roundTrip)
	if c.windowFrames > 0 && inFlightCount <= minWindowFrames {
		c.minRoundTrip = roundTrip // this sender does not cause the delay, so the path has become longer
	}
	target := c.minRoundTrip + allowedDelay
	if roundTrip > target {
		c.delayedSince = cmp.Or(c.delayedSince, now)
	} else {
		c.delayedSince = 0
	}
	if roundTrip > target-allowedDelay/2 {
		c.lastDelayedAt = now
	}
	switch {
	case now-c.lastDelayedAt > congestionWindowTimeout:
		c.windowFrames = 0
	case c.windowFrames > 0 || c.delayedSince != 0 && now-c.delayedSince >= congestionOnsetTime:
		c.windowFrames = max(int(time.Duration(inFlightCount)*target/roundTrip), minWindowFrames)
	}
}

func (t *transfer) computeAllowedDelay() time.Duration {
	if t.config.isOnBoard() {
		return maxQueueingDelay + t.carrier.computeFrameQueueing()
	}
	return 2*maxQueueingDelay + t.carrier.computeFrameQueueing()
}

// isWindowFull also holds on a path that has long been silent. Only probes are
// sent then, which lets a queue drain whose frames all arrive too late to be accepted.
func (t *transfer) isWindowFull(now time.Duration) bool {
	f := &t.flight
	return f.congestion.windowFrames > 0 && f.unsettledCount >= f.congestion.windowFrames || t.isPeerSilent(now)
}

func (t *transfer) isPeerSilent(now time.Duration) bool {
	f := &t.flight
	return !f.isPathConfirmed && f.unansweredSince != 0 && now-f.unansweredSince >= busyTimeoutFactor*t.computeTimeout()
}
