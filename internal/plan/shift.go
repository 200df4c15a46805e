package plan

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Shifter moves the successive versions of a plan in time, and copies only the timelines that have changed.
// Its zero value is ready for use, by one goroutine.
type Shifter struct {
	source, shifted *Plan
	offset          time.Duration
}

// ShiftPlan returns source with offset added to each of its times. The version and the IDs stay.
func (s *Shifter) ShiftPlan(source *Plan, offset time.Duration) *Plan {
	if offset == 0 {
		return source
	}
	if offset != s.offset {
		*s = Shifter{source: &Plan{}, shifted: &Plan{}, offset: offset}
	}
	if source != s.source {
		next := *source
		next.horizon, next.latestEnd = source.horizon.AddUnlessZero(offset), source.latestEnd.AddUnlessZero(offset)
		next.bySpacecraft = s.shiftIndex(source.bySpacecraft, s.source.bySpacecraft, s.shifted.bySpacecraft)
		next.byStation = s.shiftIndex(source.byStation, s.source.byStation, s.shifted.byStation)
		s.source, s.shifted = source, &next
	}
	return s.shifted
}

func (s *Shifter) shiftIndex(source, previous, previousShifted map[string]*timeline) map[string]*timeline {
	shifted := make(map[string]*timeline, len(source))
	for name, line := range source {
		if shifted[name] = previousShifted[name]; line == previous[name] {
			continue
		}
		shifted[name] = &timeline{contacts: make([]*fleet.Contact, len(line.contacts)), maxDuration: line.maxDuration, idHashes: line.idHashes}
		for index, contact := range line.contacts {
			shifted[name].contacts[index] = s.shiftContact(*contact)
		}
	}
	return shifted
}

func (s *Shifter) shiftContact(contact fleet.Contact) *fleet.Contact {
	contact.Start, contact.End, contact.Rates = contact.Start.AddUnlessZero(s.offset), contact.End.AddUnlessZero(s.offset), slices.Clone(contact.Rates)
	for index, period := range contact.Rates {
		contact.Rates[index].Start = period.Start.AddUnlessZero(s.offset)
	}
	return &contact
}
