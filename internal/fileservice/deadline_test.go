package fileservice

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

type steppedClock struct{ origin fleet.ClockOrigin }

func (c *steppedClock) Now() fleet.Time { return c.origin.Epoch.Add(c.origin.Step) }

func TestMeasuredStepsKeepTheRemainingLifetimeOfAJob(t *testing.T) {
	clock := &steppedClock{fleet.ClockOrigin{Epoch: fleet.Time(1000 * time.Hour), Step: time.Minute}}
	service, transfer := &Service{Config: Config{Clock: clock, GetClockOrigin: func() fleet.ClockOrigin { return clock.origin }}}, &Transfer{}
	service.setDeadline(transfer, time.Hour)
	for _, step := range []time.Duration{-time.Hour, 3 * time.Hour, -2 * time.Hour} {
		clock.origin.Step += step
		if remaining := service.getRemainingLifetime(transfer); remaining != time.Hour {
			t.Errorf("after a step of %s, the remaining lifetime is %s, expected 1h", step, remaining)
		}
	}
	clock.origin = fleet.ClockOrigin{Epoch: clock.Now().Add(20 * time.Minute)}
	if remaining := service.getRemainingLifetime(transfer); remaining != 40*time.Minute {
		t.Errorf("after a reboot of 20m, the remaining lifetime is %s, expected 40m", remaining)
	}
}
