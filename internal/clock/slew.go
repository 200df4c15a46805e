package clock

import (
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// slewedTime is monotonic time plus an offset that moves linearly toward a target.
type slewedTime struct {
	loop loop.Loop

	mutex          sync.Mutex
	isSet          bool
	updatedAt      time.Duration
	offset, target time.Duration
	rate           float64
}

// computeOffset requires the mutex.
func (s *slewedTime) computeOffset(now time.Duration) time.Duration {
	limit := time.Duration(float64(now-s.updatedAt) * s.rate)
	return s.offset + min(max(s.target-s.offset, -limit), limit)
}

func (s *slewedTime) readTime() fleet.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isSet {
		return 0
	}
	now := s.loop.Now()
	return fleet.Time(now + s.computeOffset(now))
}

func (s *slewedTime) readOffset() (offset time.Duration, isSet bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeOffset(s.loop.Now()), s.isSet
}

// stepForward sets the offset, unless that would decrease the time.
func (s *slewedTime) stepForward(offset time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.loop.Now(); !s.isSet || offset > s.computeOffset(now) {
		s.isSet, s.updatedAt, s.offset, s.target = true, now, offset, offset
	}
}

// stepBack sets the offset to measured if it exceeds measured by more than maxError and maxSlewedError, and reports whether it did.
func (s *slewedTime) stepBack(measured, maxError time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.loop.Now()
	isAhead := s.isSet && s.computeOffset(now) > measured+maxError+maxSlewedError
	if isAhead {
		s.updatedAt, s.offset, s.target = now, measured, measured
	}
	return isAhead
}

// slewToward moves the offset by at most rate seconds a second. rate must be below 1.
func (s *slewedTime) slewToward(target time.Duration, rate float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.loop.Now()
	s.offset = s.computeOffset(now)
	s.updatedAt, s.target, s.rate = now, target, rate
}

// followOffset tracks a measurement of cluster time. It steps over a lag that
// maxError cannot explain, because a late clock would extend a pass.
func (s *slewedTime) followOffset(measured, maxError time.Duration) {
	if _, isSet := s.readOffset(); !isSet {
		maxError = 0
	}
	s.stepForward(measured - maxError)
	s.slewToward(measured, followerSlewRate)
}
