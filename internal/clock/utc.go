package clock

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file finds the corrections of UTC. The registry has the offset of UTC from cluster time, and only a start
// of all control gateways can make their wall clocks replace it.

// UTC returns a clock that reads cluster time plus Config.GetUTCOffset.
func (c *Clock) UTC() fleet.Clock {
	return fleet.ClockFunc(func() fleet.Time { return c.Now().AddUnlessZero(c.config.GetUTCOffset()) })
}

// ReadSettledTime is Now, but 0 while a correction awaits its commit. The API uses it, so that it converts no time with the old offset.
func (c *Clock) ReadSettledTime() fleet.Time {
	if now := c.Now(); !c.isCorrecting.Load() {
		return now
	}
	return 0
}

func (c *Clock) setIntendedUTCOffset(offset time.Duration) {
	c.intendedUTCOffset = offset
	c.isCorrecting.Store((offset - c.config.GetUTCOffset()).Abs() > maxSlewedError)
}

// requestCorrection reports whether measured, the wall clocks' offset from cluster time, awaits its commit.
func (c *Clock) requestCorrection(measured time.Duration) bool {
	if committed := c.config.GetUTCOffset(); (measured - committed).Abs() <= maxSlewedError {
		c.intendedUTCOffset = committed
		return false
	}
	if (measured - c.intendedUTCOffset).Abs() > maxSlewedError {
		return false
	}
	if measured.Abs() <= maxSlewedError {
		measured = 0
	}
	c.config.CorrectUTCOffset(measured.Round(time.Millisecond))
	return true
}
