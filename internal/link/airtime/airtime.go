// Package airtime converts between bytes and time on a radio.
package airtime

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Never is the deadline of something that has nothing to wait for.
const Never = time.Duration(1<<63 - 1)

// Rate is in bit/s. It is 0 without a carrier.
type Rate uint64

// MinParallelRate is the rate from which one core no longer suffices for an end of a link, so that it encrypts on several.
const MinParallelRate = 2_000_000_000

// CountBytes returns how much is sent in duration.
func (r Rate) CountBytes(duration time.Duration) int {
	return int(min(float64(r)/8*duration.Seconds(), 1<<30))
}

// ComputeTime returns how long byteCount bytes take, or 0 at rate 0.
func (r Rate) ComputeTime(byteCount int) time.Duration {
	if r == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) * 8 / float64(r) * float64(time.Second))
}

// Rates describes both directions of a carrier, as one end sees them.
type Rates struct{ Send, Receive Rate }

// IsTwoWay reports whether both directions have a carrier.
func (r Rates) IsTwoWay() bool { return r.Send > 0 && r.Receive > 0 }

// ComputeFrameQueueing returns the share of a round trip that whole frames take, which dominates on a slow link.
func (r Rates) ComputeFrameQueueing() time.Duration {
	const queuedBytes = 3 * fleet.MaxFrameBytes
	return r.Send.ComputeTime(queuedBytes) + r.Receive.ComputeTime(queuedBytes)
}
