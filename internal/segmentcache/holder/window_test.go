package holder

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// sharedBackhaul is one bottleneck without loss, whose paths each know only a small part of its rate.
type sharedBackhaul struct {
	siteWindow
	now, roundTrip time.Duration
	// arrivals has the time at which each segment in flight is acknowledged.
	arrivals  []time.Duration
	idleAt    time.Duration
	sentBytes uint64
}

// runFor returns the share of rate that was used, and the longest wait in the bottleneck's queue.
func (b *sharedBackhaul) runFor(duration time.Duration, rate float64) (utilization float64, maxWait time.Duration) {
	startBytes := b.sentBytes
	for end := b.now + duration; b.now < end; b.now += sendInterval {
		for len(b.arrivals) > 0 && b.arrivals[0] <= b.now {
			b.arrivals = b.arrivals[1:]
		}
		path := transport.Path{MinRoundTrip: b.roundTrip, RateBytesPerSecond: 1000}
		paths := []transport.Path{path, path, path}
		paths[0].InFlightBytes = len(b.arrivals) * segmentBytes
		for b.updateRoom(b.now, paths, b.sentBytes); b.roomBytes > 0; b.roomBytes -= segmentBytes {
			maxWait = max(maxWait, b.idleAt-b.now)
			b.idleAt = max(b.idleAt, b.now) + time.Duration(segmentBytes/rate*float64(time.Second))
			b.arrivals, b.sentBytes = append(b.arrivals, b.idleAt+b.roundTrip), b.sentBytes+segmentBytes
		}
	}
	return float64(b.sentBytes-startBytes) / rate / duration.Seconds(), maxWait
}

func TestWindowFollowsTheSharedRateWithAShortQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 220 * time.Millisecond} {
		backhaul := &sharedBackhaul{roundTrip: roundTrip}
		for _, rate := range []float64{5e6, 60e6, 2e6} {
			backhaul.runFor(15*time.Second, rate)
			if utilization, maxWait := backhaul.runFor(10*time.Second, rate); utilization < 0.98 || maxWait > 140*time.Millisecond {
				t.Errorf("at %g bytes a second and a round trip of %s, the utilization is %.3f with a queue of %s, expected at least 0.98 and at most 140ms",
					rate, roundTrip, utilization, maxWait)
			}
		}
	}
}
