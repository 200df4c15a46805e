package link

import "time"

// GetTwoWayTime returns the planned remainder of the contact in which the ground answers, or 0 if there is none.
func (s *Space) GetTwoWayTime(now time.Duration) time.Duration {
	if !s.hasTime || !s.hasTwoWayHop(now) || !s.selected.state.HasGateway {
		return 0
	}
	_, latest := s.config.GetTimeBounds()
	return max(s.selected.permits[0].End.Sub(latest)-permitGrace, 0)
}
