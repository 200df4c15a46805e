package orbit

import (
	"slices"
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// antenna holds sorted, disjoint reservations.
type antenna []reservation

// reservation is an antenna's time for pass, which is nil for a retained contact.
type reservation struct {
	interval
	pass *candidate
}

// station is a site with its reservations.
type station struct {
	name       string
	observer   observer
	antennas   []antenna
	turnaround time.Duration
	// rate applies to new contacts.
	rate fleet.RatePeriod
}

// findEarliestAntenna returns the index of the antenna whose reservations end first.
func findEarliestAntenna(antennas []antenna) (earliest int) {
	for index := range antennas {
		if antennas[index].getLastEnd() < antennas[earliest].getLastEnd() {
			earliest = index
		}
	}
	return earliest
}

// appendFixedReservation reserves span, which must not start before any reservation. If the antenna is still reserved, its last reservation is extended.
func (a *antenna) appendFixedReservation(span interval) {
	if lastEnd := a.getLastEnd(); lastEnd > span.start {
		(*a)[len(*a)-1].end = max(lastEnd, span.end)
	} else {
		a.addReservation(span, nil)
	}
}

func (a *antenna) getLastEnd() fleet.Time {
	if len(*a) == 0 {
		return 0
	}
	return (*a)[len(*a)-1].end
}

// findFreeInterval returns the longest part of window in which one antenna is free.
func (s *station) findFreeInterval(window interval) (longest interval, antennaIndex int) {
	return s.findFreeIntervalFrom(window, 0)
}

// findFreeIntervalFrom is findFreeInterval with a preference for the antenna at firstIndex.
func (s *station) findFreeIntervalFrom(window interval, firstIndex int) (longest interval, antennaIndex int) {
	for offset := range s.antennas {
		index := (firstIndex + offset) % len(s.antennas)
		reservations := s.antennas[index]
		next := sort.Search(len(reservations), func(i int) bool { return reservations[i].end.Add(s.turnaround) > window.start })
		for start := window.start; start < window.end; next++ {
			free := interval{start, window.end}
			if start = window.end; next < len(reservations) {
				free.end = min(free.end, reservations[next].start.Add(-s.turnaround))
				start = reservations[next].end.Add(s.turnaround)
			}
			if free.getDuration() > longest.getDuration() {
				longest, antennaIndex = free, index
			}
		}
		if longest == window {
			break
		}
	}
	return longest, antennaIndex
}

func (a *antenna) addReservation(span interval, pass *candidate) {
	*a = slices.Insert(*a, sort.Search(len(*a), func(i int) bool { return (*a)[i].start > span.start }), reservation{span, pass})
}

func (a *antenna) removeReservation(span interval) {
	*a = slices.DeleteFunc(*a, func(other reservation) bool { return other.interval == span })
}

func (s *station) listBookedPasses(window interval) []*candidate {
	var passes []*candidate
	for _, reservations := range s.antennas {
		index := sort.Search(len(reservations), func(i int) bool { return reservations[i].end > window.start })
		for ; index < len(reservations) && reservations[index].start < window.end; index++ {
			if pass := reservations[index].pass; pass != nil {
				passes = append(passes, pass)
			}
		}
	}
	return passes
}
