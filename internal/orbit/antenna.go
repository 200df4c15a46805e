package orbit

import (
	"slices"
	"sort"
	"time"
)

// antenna holds sorted, disjoint reservations.
type antenna []reservation

// reservation is an antenna's time for pass, which is nil for a contact that starts before the request.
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
}

// findFreeInterval returns the longest part of window in which one antenna is free.
func (s *station) findFreeInterval(window interval) (longest interval, antennaIndex int) {
	for index, reservations := range s.antennas {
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
