package orbit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file carries the contacts of Request.Previous into a booking.

// applyPreviousPlan retains the previous contacts that the request does not cover. It restores the others, and returns them.
func (b *Booking) applyPreviousPlan(request *Request, stations []*station, schedules map[string]*schedule) (covered []fleet.Contact) {
	stationsByName, previousAntennas := map[string]*station{}, map[string][]antenna{}
	for _, site := range stations {
		stationsByName[site.name], previousAntennas[site.name] = site, make([]antenna, len(site.antennas))
	}
	var coveredAntennas []int
	// One pass in order of start gives every contact an antenna, if any assignment does.
	for _, contact := range slices.SortedStableFunc(slices.Values(request.Previous), func(a, b fleet.Contact) int { return cmp.Compare(a.Start, b.Start) }) {
		s, site, span := schedules[contact.Spacecraft], stationsByName[contact.Station], interval{contact.Start, contact.End}
		antennaIndex := findEarliestAntenna(previousAntennas[contact.Station])
		if site != nil {
			previousAntennas[contact.Station][antennaIndex].appendFixedReservation(span)
		}
		if s != nil && contact.Start >= request.Start && contact.Start < request.End && (request.AllowOverrun || contact.End <= request.End) {
			covered, coveredAntennas = append(covered, contact), append(coveredAntennas, antennaIndex)
			continue
		}
		if b.Retained = append(b.Retained, contact); s != nil {
			s.excludeContact(&contact)
		}
		if site != nil {
			site.antennas[antennaIndex].appendFixedReservation(span)
		}
	}
	var moved, unmoved []*candidate
	for index, contact := range covered {
		switch pass := schedules[contact.Spacecraft].assignCandidate(&covered[index], coveredAntennas[index], stationsByName[contact.Station] != nil); {
		case pass == nil:
		case pass.window.intersect(interval{contact.Start, contact.End}).getDuration() < pass.getMinRestoredDuration():
			moved = append(moved, pass)
		default:
			unmoved = append(unmoved, pass)
		}
	}
	// A contact that must move goes first, because shortening its neighbour costs less than dropping it.
	for _, pass := range slices.Concat(moved, unmoved) {
		pass.restoreContact()
	}
	return covered
}

func (c *candidate) matchesContact(contact *fleet.Contact) bool {
	return c.window.start < contact.End && contact.Start < c.window.end && c.station.name == contact.Station
}

// excludeContact keeps the pass of a retained contact from being booked again, and counts it. Calls are in order of start.
func (s *schedule) excludeContact(contact *fleet.Contact) {
	if contact.Start < s.request.Start {
		s.previousEnd = max(s.previousEnd, contact.End)
	} else {
		if dayIndex := s.getDayIndex(contact.Start); dayIndex < len(s.passCounts) {
			s.passCounts[dayIndex]++
		}
		if s.nextStart == 0 && contact.Start <= s.request.End.Add(s.request.Policy.MaxGap) {
			s.nextStart = contact.Start
		}
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(c *candidate) bool { return c.id == contact.ID || c.matchesContact(contact) })
}

// assignCandidate returns the window that continues contact, or nil. Without the station's site, it takes the contact as visible.
func (s *schedule) assignCandidate(contact *fleet.Contact, antennaIndex int, hasSite bool) *candidate {
	pass := &candidate{owner: s, station: &station{name: contact.Station, antennas: make([]antenna, 1)}, window: interval{contact.Start, contact.End}}
	if hasSite {
		index := slices.IndexFunc(s.candidates, func(c *candidate) bool { return c.matchesContact(contact) })
		if index < 0 {
			return nil
		}
		if pass = s.candidates[index]; pass.previous != nil {
			pass = &candidate{owner: s, station: pass.station, window: pass.window}
		}
	}
	pass.id, pass.previous, pass.antennaIndex, pass.isFixed = cmp.Or(contact.ID, pass.id), contact, antennaIndex, !hasSite
	return pass
}

func (c *candidate) getMinRestoredDuration() time.Duration {
	return min(c.previous.End.Sub(c.previous.Start), c.owner.request.Policy.MinPassDuration)
}

// restoreContact books the part of the previous contact that is still visible. It moves the contact only if that part is too short.
func (c *candidate) restoreContact() {
	booked, minDuration := interval{c.previous.Start, c.previous.End}, c.getMinRestoredDuration()
	// The smallest shift is the least likely to displace a contact that is restored later.
	shiftedStart := min(max(booked.start, c.window.start), c.window.end.Add(-minDuration))
	for _, bounds := range []interval{booked, {shiftedStart, shiftedStart.Add(minDuration)}} {
		if free, antennaIndex := c.station.findFreeIntervalFrom(bounds.intersect(c.window), c.antennaIndex); free.getDuration() >= minDuration {
			c.owner.reserveSlot(c, free, antennaIndex)
			return
		}
	}
}

// listRates returns the rates of a booked pass: those of its previous contact, or else of its station.
func (c *candidate) listRates() []fleet.RatePeriod {
	rates := []fleet.RatePeriod{c.station.rate}
	if c.previous != nil {
		rates[0] = c.previous.GetRate(c.span.start)
		for _, period := range c.previous.Rates[1:] {
			if period.Start > c.span.start && period.Start < c.span.end {
				rates = append(rates, period)
			}
		}
	}
	rates[0].Start = c.span.start
	return rates
}

// reportChangedContacts compares the booking with the contacts that applyPreviousPlan returned.
func (b *Booking) reportChangedContacts(covered []fleet.Contact, schedules []*schedule) {
	spans := map[*fleet.Contact]interval{}
	for _, s := range schedules {
		for _, pass := range s.booked {
			spans[pass.previous] = pass.span
		}
	}
	for index, contact := range covered {
		if span, isBooked := spans[&covered[index]]; !isBooked {
			b.Shortfalls = append(b.Shortfalls, Shortfall{contact.Spacecraft, ShortfallDropped,
				fmt.Sprintf("the previous contact with %s at %s is dropped: the orbit, the site or the limits exclude it", contact.Station, contact.Start)})
		} else if span != (interval{contact.Start, contact.End}) {
			b.AdjustedCount++
		}
	}
}
