package clock

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// Onboard implements fleet.Clock on a spacecraft, which takes its time from the link. Only Now is safe for concurrent use.
type Onboard struct {
	// OnSetTime, unless nil, follows each time from the ground.
	OnSetTime func(OnboardState)

	time  slewedTime
	state OnboardState
}

// OnboardState relates the ground's time to monotonic time. It is valid until the machine reboots.
type OnboardState struct {
	// Received is the latest time from the ground, and ReceivedAt the monotonic time of its arrival.
	Received   fleet.Time
	ReceivedAt time.Duration
	// MaxOffset is an upper bound on cluster time less monotonic time.
	MaxOffset time.Duration
}

// GetOffset returns a lower bound on cluster time less monotonic time, as of ReceivedAt.
func (s OnboardState) GetOffset() time.Duration { return time.Duration(s.Received) - s.ReceivedAt }

// NewOnboard returns a clock that reads zero until SetTime or Resume.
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
	if o.state.Received == 0 {
		o.state.MaxOffset = offset + maxAge
	}
	drift := time.Duration(float64(now-o.state.ReceivedAt) * sourceSlewRate)
	o.state.Received, o.state.ReceivedAt, o.state.MaxOffset = received, now, min(max(o.state.MaxOffset+drift, offset), offset+maxAge)
	o.time.stepBack(offset, maxAge)
	if o.time.followOffset(offset, 0); o.OnSetTime != nil {
		o.OnSetTime(o.state)
	}
}

// Resume continues the clock of an earlier process. It must precede SetTime.
func (o *Onboard) Resume(state OnboardState) {
	o.state = state
	o.time.followOffset(state.GetOffset(), 0)
}

// GetMaxLag returns how far Now may be behind cluster time, because frames were delayed.
func (o *Onboard) GetMaxLag() time.Duration {
	offset, _ := o.time.readOffset()
	return max(o.state.MaxOffset-offset, 0)
}

// GetEarliestTime returns a lower bound on cluster time, which may have been slewed since the latest SetTime.
func (o *Onboard) GetEarliestTime() fleet.Time {
	return o.state.Received.Add(time.Duration(float64(o.time.loop.Now()-o.state.ReceivedAt) * (1 - sourceSlewRate)))
}

// GetLatestTime returns an upper bound on cluster time.
func (o *Onboard) GetLatestTime() fleet.Time {
	now := o.time.loop.Now()
	return fleet.Time(now + o.state.MaxOffset + time.Duration(float64(now-o.state.ReceivedAt)*sourceSlewRate))
}
