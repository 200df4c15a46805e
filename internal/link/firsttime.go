package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

// A boot's first SetTime fixes the deadlines of all that was saved without a clock, and they can be late by its maxAge.
// So an imprecise first time is postponed, and no stream bytes or datagrams are released, until the ground has sent another.

const (
	maxFirstTimeAge     = time.Second
	maxFirstTimeTimeout = 5 * time.Second
)

// postponedTime is the fallback if no precise time has arrived by deadline.
type postponedTime struct {
	received                     fleet.Time
	maxAge, receivedAt, deadline time.Duration
}

func (s *Space) receiveTime(now time.Duration, received fleet.Time, maxAge time.Duration) {
	if s.hasTime || maxAge <= maxFirstTimeAge {
		s.setTime(received, maxAge)
		return
	}
	deadline := now + min(maxAge, maxFirstTimeTimeout) // An exchange that takes longer than maxAge is no more precise.
	if s.postponedTime != nil {
		deadline = s.postponedTime.deadline
	}
	s.postponedTime = &postponedTime{received: received, maxAge: maxAge, receivedAt: now, deadline: deadline}
	s.channel.isConfirmed, s.channel.nextSyncAt = false, 0 // This sends an urgent probe, which the ground answers with its time.
}

func (s *Space) setTime(received fleet.Time, maxAge time.Duration) {
	if s.hasTime {
		s.recordCorrection(received.Add(maxAge))
	}
	s.hasTime, s.postponedTime, s.timeFence = true, nil, s.channel.fence
	if s.config.SetTime(received, maxAge); s.downlink.lacksClock {
		s.downlink.lacksClock, s.unrefreshed = false, s.config.Store.OpenCursor()
	}
}

// advancePostponedTime applies the fallback at its deadline, and returns when to call it again.
func (s *Space) advancePostponedTime(now time.Duration) time.Duration {
	if postponed := s.postponedTime; postponed != nil {
		if now < postponed.deadline {
			return postponed.deadline
		}
		elapsed := now - postponed.receivedAt
		drift := elapsed / uptimeDriftDivisor
		s.setTime(postponed.received.Add(elapsed-drift), postponed.maxAge+2*drift)
		return now // Staged segments can be read now.
	}
	return airtime.Never
}
