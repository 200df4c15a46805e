package holder

import (
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// Each path to a gateway has its own congestion control. Where several share one backhaul, they overflow its queue
// and take arbitrary shares of it. A window over all of them prevents both, so the scheduler decides the shares. See journal/recorder.md.

const (
	// Beyond the empty path, the window has this much of the backhaul's time: for the send queues until they are next filled, and to find a higher rate.
	windowSlackTime = 72 * time.Millisecond
	minWindowBytes  = 64 << 10
	// A window is spread over a round trip divided by pacingGain. A path would otherwise start far above the rate of a slow backhaul.
	pacingGain = 1.25
	// The backhaul's rate is the highest of the last rateRoundCount rounds, or of any one path.
	rateRoundCount = 8
	minRoundTime   = 100 * time.Millisecond
)

// siteWindow bounds the bytes that are queued or in flight on all paths together.
type siteWindow struct {
	// roomBytes may be sent until the next call of updateRoom. The last segment can make it negative.
	roomBytes int
	rates     [rateRoundCount]float64
	rateIndex int
	// The current round began at startedAt, when deliveredBytes had arrived.
	startedAt      time.Duration
	deliveredBytes int64
}

// updateRoom sets roomBytes for the next sendInterval. paths are those in use, and sentBytes is the total of all paths so far.
func (w *siteWindow) updateRoom(now time.Duration, paths []transport.Path, sentBytes uint64) {
	var outstandingBytes int
	var roundTrip time.Duration
	var rate float64
	for _, path := range paths {
		outstandingBytes += path.QueuedBytes[transport.ClassBulk] + path.InFlightBytes
		roundTrip, rate = max(roundTrip, path.MinRoundTrip), max(rate, path.RateBytesPerSecond)
	}
	if deliveredBytes, elapsed := int64(sentBytes)-int64(outstandingBytes), now-w.startedAt; elapsed >= max(roundTrip, minRoundTime) {
		w.rateIndex = (w.rateIndex + 1) % rateRoundCount
		w.rates[w.rateIndex], w.startedAt, w.deliveredBytes = float64(deliveredBytes-w.deliveredBytes)/elapsed.Seconds(), now, deliveredBytes
	}
	if rate == 0 { // It is not measured.
		w.roomBytes = math.MaxInt
		return
	}
	windowTime := roundTrip + windowSlackTime
	if len(paths) == 1 { // Its own congestion control decides, also beside other flows.
		windowTime += roundTrip
	}
	windowBytes := min(max(max(rate, slices.Max(w.rates[:]))*windowTime.Seconds()+minQueueBytes, minWindowBytes), math.MaxInt32)
	pacedBytes := windowBytes * min(pacingGain*sendInterval.Seconds()/roundTrip.Seconds(), 1)
	w.roomBytes = min(int(windowBytes)-outstandingBytes, min(w.roomBytes, 0)+int(pacedBytes))
}
