package clock

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// Onboard implements fleet.Clock on a spacecraft, which takes its time from the link. Only Now is safe for concurrent use.
type Onboard struct {
	time slewedTime
	// received is the latest time from the ground, and receivedAt the monotonic time of its arrival.
	received   fleet.Time
	receivedAt time.Duration
	// maxOffset is an upper bound on cluster time less monotonic time.
	maxOffset time.Duration
}

// NewOnboard returns a clock that reads zero until the first SetTime.
func NewOnboard(nodeLoop loop.Loop) *Onboard { return &Onboard{time: slewedTime{loop: nodeLoop}} }

// Now implements fleet.Clock.
func (o *Onboard) Now() fleet.Time { return o.time.readTime() }

// SetTime takes the cluster time that the ground read at most maxAge ago. Zero is ignored.
// The clock steps forward to it or slews back. It steps back over a lead that maxAge cannot explain.
func (o *Onboard) SetTime(received fleet.Time, maxAge time.Duration) {
	if received <= 0 {
		return
	}
	now := o.time.loop.Now()
	offset := time.Duration(received) - now
	if o.received == 0 {
		o.maxOffset = offset + maxAge
	}
	drift := time.Duration(float64(now-o.receivedAt) * sourceSlewRate)
	o.received, o.receivedAt, o.maxOffset = received, now, min(max(o.maxOffset+drift, offset), offset+maxAge)
	o.time.stepBack(offset, maxAge)
	o.time.followOffset(offset, 0)
}

// GetMaxLag returns how far Now may be behind cluster time, because frames were delayed.
func (o *Onboard) GetMaxLag() time.Duration {
	offset, _ := o.time.readOffset()
	return max(o.maxOffset-offset, 0)
}

// GetEarliestTime returns a lower bound on cluster time, which may have been slewed since the latest SetTime.
func (o *Onboard) GetEarliestTime() fleet.Time {
	return o.received.Add(time.Duration(float64(o.time.loop.Now()-o.receivedAt) * (1 - sourceSlewRate)))
}

// GetLatestTime returns an upper bound on cluster time.
func (o *Onboard) GetLatestTime() fleet.Time {
	now := o.time.loop.Now()
	return fleet.Time(now + o.maxOffset + time.Duration(float64(now-o.receivedAt)*sourceSlewRate))
}
