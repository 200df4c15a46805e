package fileservice

import "time"

// maxEpochSkew exceeds the difference between the names that gateways which start together give one epoch.
const maxEpochSkew = time.Second

func (s *Service) setDeadline(t *Transfer, lifetime time.Duration) {
	if s.GetClockOrigin != nil {
		t.ClockOrigin = s.GetClockOrigin()
	}
	t.Deadline = s.Clock.Now().Add(lifetime)
}

// getRemainingLifetime excludes the steps of cluster time since setDeadline, if all of them were measured.
func (s *Service) getRemainingLifetime(t *Transfer) time.Duration {
	deadline := t.Deadline
	if s.GetClockOrigin != nil {
		if origin := s.GetClockOrigin(); origin.Epoch.Sub(t.ClockOrigin.Epoch).Abs() <= maxEpochSkew {
			deadline = deadline.Add(origin.Step - t.ClockOrigin.Step)
		}
	}
	return deadline.Sub(s.Clock.Now())
}
