package clock

import (
	"time"

	"passvpn/internal/fleet"
	"passvpn/internal/loop"
)

// Onboard implements fleet.Clock on a spacecraft, which takes its time from the link. Only Now is safe for concurrent use.
type Onboard struct {
	time slewedTime
	// received is the latest time from the ground, and receivedAt the monotonic time of its arrival.
	received   fleet.Time
	receivedAt time.Duration
}

// NewOnboard returns a clock that reads zero until the first SetTime.
func NewOnboard(nodeLoop loop.Loop) *Onboard { return &Onboard{time: slewedTime{loop: nodeLoop}} }

// Now implements fleet.Clock.
func (o *Onboard) Now() fleet.Time { return o.time.readTime() }

// SetTime takes the ground's cluster time. The clock steps forward to it, or slews back. Zero is ignored.
func (o *Onboard) SetTime(now fleet.Time) {
	if now > 0 {
		o.received, o.receivedAt = now, o.time.loop.Now()
		o.time.followOffset(time.Duration(now)-o.receivedAt, 0)
	}
}

// GetEarliestTime returns a lower bound on cluster time, which may have been slewed since the latest SetTime.
func (o *Onboard) GetEarliestTime() fleet.Time {
	return o.received.Add(time.Duration(float64(o.time.loop.Now()-o.receivedAt) * (1 - sourceSlewRate)))
}
