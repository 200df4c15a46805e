package orbit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// roundInterval is the step by which all schedules advance together.
const roundInterval = 10 * time.Minute

// BookPasses computes visibility and reserves antennas. It is a heuristic: a
// shortfall does not prove that no booking meets the target. See journal/booking.md.
func BookPasses(request Request) (Booking, error) {
	if err := request.ValidateLimits(); err != nil {
		return Booking{}, err
	}
	stations, err := buildStations(&request)
	if err != nil {
		return Booking{}, err
	}
	schedulesByName, err := buildSchedules(&request, stations)
	if err != nil {
		return Booking{}, err
	}
	var booking Booking
	covered := booking.applyPreviousPlan(&request, stations, schedulesByName)
	schedules := orderSchedules(schedulesByName)
	// Advancing together keeps the first spacecraft from reserving all contended antennas.
	for limit := request.Start; limit < request.End; limit = limit.Add(roundInterval) {
		for _, s := range schedules {
			for s.cursor < min(limit.Add(roundInterval), request.End) {
				s.bookNextPass()
			}
		}
	}
	for _, runPhase := range []func(*schedule){
		(*schedule).removeExcessPasses, (*schedule).fillGaps, (*schedule).repairGaps, (*schedule).bookHandovers, (*schedule).extendPasses,
	} {
		for _, s := range schedules {
			runPhase(s)
		}
	}
	for _, s := range schedules {
		s.reportMissedTargets()
		booking.Shortfalls = append(booking.Shortfalls, s.shortfalls...)
		for index, pass := range s.booked {
			if index > 0 && pass.span.start < s.booked[index-1].span.end {
				booking.HandoverCount++
			}
			booking.Contacts = append(booking.Contacts, fleet.Contact{
				ID: pass.id, Station: pass.station.name, Spacecraft: s.name, Start: pass.span.start, End: pass.span.end, Rates: pass.listRates(),
			})
		}
	}
	booking.reportChangedContacts(covered, schedules)
	booking.Contacts, err = plan.Normalize(booking.Contacts)
	return booking, err
}

func buildStations(request *Request) ([]*station, error) {
	var stations []*station
	stationsByName := map[string]*station{}
	for _, site := range request.Sites {
		if err := site.validateRanges(); err != nil {
			return nil, err
		}
		if stationsByName[site.Name] != nil {
			return nil, fmt.Errorf("two stations are named %q", site.Name)
		}
		rate := fleet.RatePeriod{UplinkBPS: *cmp.Or(site.UplinkBPS, &request.Policy.UplinkBPS), DownlinkBPS: *cmp.Or(site.DownlinkBPS, &request.Policy.DownlinkBPS)}
		stationsByName[site.Name] = &station{site.Name, newObserver(site), make([]antenna, site.AntennaCount), request.Policy.Turnaround, rate}
		stations = append(stations, stationsByName[site.Name])
	}
	slices.SortFunc(stations, func(a, b *station) int { return cmp.Compare(a.name, b.name) })
	return stations, nil
}

func buildSchedules(request *Request, stations []*station) (map[string]*schedule, error) {
	schedules := map[string]*schedule{}
	for _, orbit := range request.Spacecraft {
		if schedules[orbit.getName()] != nil {
			return nil, fmt.Errorf("two spacecraft are named %q", orbit.getName())
		}
		schedules[orbit.getName()] = newSchedule(request, orbit, stations)
	}
	return schedules, nil
}

// orderSchedules prepares each search, and lets the spacecraft with the fewest alternatives choose first in each round.
func orderSchedules(schedules map[string]*schedule) []*schedule {
	for _, s := range schedules {
		s.initializeSearch()
	}
	return slices.SortedFunc(maps.Values(schedules), func(a, b *schedule) int {
		return cmp.Or(len(a.candidates)-len(b.candidates), cmp.Compare(a.name, b.name))
	})
}
