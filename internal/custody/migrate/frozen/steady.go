package frozen

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
)

const (
	// An open upload is steady if it has averaged minSteadyBytesPerSecond for over steadyInterval. Its next write is then expected within that interval.
	minSteadyBytesPerSecond = 4 << 10
	steadyInterval          = 2 * time.Second
	// With less than minSteadyLifetime, bytes that are held back for a gap could expire.
	minSteadyLifetime = 3 * time.Hour
)

// predictNextWrite returns LinkStream.NextWriteBy.
func (s *Stream) predictNextWrite() fleet.Time {
	if s.Out.End != EndNone || len(s.Out.Extents) == 0 || s.Spec.Lifetime < minSteadyLifetime {
		return 0
	}
	savedAt := s.Out.getLastDeadline().Add(-s.Spec.Lifetime)
	if age := savedAt.Sub(s.OpenedAt); age <= steadyInterval || s.Out.Saved < minSteadyBytesPerSecond*uint64(age/time.Second) {
		return 0
	}
	return savedAt.Add(steadyInterval)
}

// mayWithholdLastByte returns LinkStream.MayWithholdLastByte.
func (s *Stream) mayWithholdLastByte() bool {
	return s.Out.End == EndNone && s.Out.Saved > OpeningBytes && s.Spec.Lifetime >= minSteadyLifetime
}
