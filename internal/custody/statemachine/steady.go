package statemachine

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// An open upload is steady if it has averaged minSteadyBytesPerSecond for over steadyInterval. Its next write is then expected within that interval.
	minSteadyBytesPerSecond = 4 << 10
	steadyInterval          = 2 * time.Second
	// With less than minSteadyLifetime, bytes that are held back for a gap could expire.
	minSteadyLifetime = 3 * time.Hour
)

// predictNextWrite returns LinkStream.NextWriteBy.
func predictNextWrite(s *custody.Stream) fleet.Time {
	if s.Out.End != custody.EndNone || len(s.Out.Extents) == 0 || s.Spec.Lifetime < minSteadyLifetime {
		return 0
	}
	savedAt := getLastDeadline(&s.Out.Buffer).Add(-s.Spec.Lifetime)
	if age := savedAt.Sub(s.OpenedAt); age <= steadyInterval || s.Out.Saved < minSteadyBytesPerSecond*uint64(age/time.Second) {
		return 0
	}
	return savedAt.Add(steadyInterval)
}

// mayWithholdLastByte returns LinkStream.MayWithholdLastByte.
func mayWithholdLastByte(s *custody.Stream) bool {
	return s.Out.End == custody.EndNone && s.Out.Saved > custody.OpeningBytes && s.Spec.Lifetime >= minSteadyLifetime
}
