package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/route"
)

// GetTwoWayTime returns the planned remainder of the contact in which the ground answers, or 0 if there is none.
func (s *Space) GetTwoWayTime(now time.Duration) time.Duration {
	if !s.hasTime || !s.hasTwoWayHop(now) || !s.selected.state.HasGateway {
		return 0
	}
	return max(s.getPlannedTime(s.selected), 0)
}

// HasContact reports whether the link does all that the ground has planned for it: it answers, or hears a station that expects no answer.
func (s *Space) HasContact(now time.Duration) bool {
	return s.GetTwoWayTime(now) > 0 || slices.ContainsFunc(s.stations, func(from *station) bool { return from.state.IsUplinkOnly })
}

// getPlannedTime returns the least time until the LOS of a station's first permit. It requires hasTime.
func (s *Space) getPlannedTime(from *station) time.Duration {
	_, latest := s.config.GetTimeBounds()
	return from.permits[0].End.Sub(latest) - permitGrace
}

// getRemainingTime returns the time until a station's LOS. The station's notice covers an edit of the plan, but can be seconds late on a slow uplink.
func (s *Space) getRemainingTime(from *station) time.Duration {
	const maxClockError = time.Second
	planned := airtime.Never
	if s.hasTime && s.getPlannedTime(from) >= -maxClockError {
		planned = s.getPlannedTime(from)
	}
	if from.state.IsEnding && planned > route.DrainTime {
		return 0
	}
	return planned
}
