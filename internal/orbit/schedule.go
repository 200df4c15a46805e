package orbit

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// searchMargin exceeds the longest near-Earth visibility window.
	searchMargin = 2 * time.Hour
	// handoverOverlap is the minimum time for which both stations of a handover are booked.
	handoverOverlap = 30 * time.Second
	// gapPenalty makes one gap above MaxGap cost more than any uneven spacing.
	gapPenalty = 100
)

// candidate is a visibility window in which a pass can be booked.
type candidate struct {
	id      fleet.ContactID
	owner   *schedule
	station *station
	window  interval
	// remainingCost is the cost of the best sequence of later passes, ignoring reservations.
	remainingCost float64

	// previous is the contact of Request.Previous that the pass continues, or nil.
	previous *fleet.Contact
	// isFixed says that the station has no site, so the previous contact is kept whatever the limits.
	isFixed      bool
	isBooked     bool
	span         interval
	antennaIndex int
}

// schedule is the booking state of one spacecraft. Both candidate lists are sorted by start.
type schedule struct {
	request            *Request
	name               string
	candidates, booked []*candidate
	passCounts         []int // by day
	// previousEnd is the last LOS of the contacts that start before the request, or 0.
	previousEnd fleet.Time
	// nextStart is the first AOS of the contacts that end after the request, or 0 if a later request can still close the gap to it.
	nextStart fleet.Time
	// cursor is the LOS after which bookNextPass searches.
	cursor     fleet.Time
	shortfalls []Shortfall
}

func newSchedule(request *Request, orbit Orbit, stations []*station) *schedule {
	s := &schedule{request: request, name: orbit.getName(), passCounts: make([]int, request.End.Sub(request.Start)/day+1)}
	s.reportOrbitLimits(orbit)
	samples, err := computeEphemeris(orbit, interval{request.Start.Add(-searchMargin), request.End.Add(searchMargin)})
	if err != nil {
		s.addShortfall(ShortfallDecayed, "%v by %s", err, samples.start.Add(time.Duration(len(samples.positions))*sampleSeconds*time.Second))
	}
	bounds := interval{request.Start, request.End}
	if request.AllowOverrun {
		bounds.end = bounds.end.Add(searchMargin)
	}
	coveredIntervals := orbit.listCoveredIntervals(bounds)
	for _, site := range stations {
		linkHash := sha256.Sum256([]byte(site.name + "\n" + s.name))
		var lastID fleet.ContactID
		for _, window := range samples.findWindows(&site.observer) {
			// New elements move a pass by seconds, which rarely changes the hour of its midpoint.
			hour := window.start.Add(window.getDuration() / 2).ToTime().Format("20060102T15")
			id := fleet.ContactID(fmt.Sprintf("%s-%x", hour, linkHash[:6]))
			for _, covered := range coveredIntervals {
				if part := window.intersect(covered); id != lastID && part.start < request.End && part.getDuration() > 0 {
					s.candidates, lastID = append(s.candidates, &candidate{id: id, owner: s, station: site, window: part}), id
				}
			}
		}
	}
	return s
}

// hashToFraction maps text to [0, 1).
func hashToFraction(text string) float64 {
	return float64(crc32.ChecksumIEEE([]byte(text))) / (1 << 32)
}

func (s *schedule) getTargetGap() time.Duration {
	policy := &s.request.Policy
	return min(2*day/time.Duration(policy.MinPassesPerDay+policy.MaxPassesPerDay), policy.MaxGap)
}

// computeGapCost rates a gap. An open gap is cut off by the end of the request, so it cannot be too short.
func (s *schedule) computeGapCost(gap time.Duration, isOpen bool) float64 {
	deviation := float64(gap)/float64(s.getTargetGap()) - 1
	if isOpen {
		deviation = max(deviation, 0)
	}
	// Gaps are estimated from windows, and a pass can be shorter than its window.
	if gap > s.request.Policy.MaxGap-s.request.Policy.MinPassDuration {
		return gapPenalty * (1 + deviation) * (1 + deviation)
	}
	return deviation * deviation
}

// findBestSuccessor returns the usable pass after LOS with the lowest total cost, or nil if ending is cheaper.
func (s *schedule) findBestSuccessor(los fleet.Time, isUsable func(*candidate) bool) (best *candidate, bestCost float64) {
	bestCost = s.computeGapCost(s.request.End.Sub(los), true)
	first := sort.Search(len(s.candidates), func(i int) bool { return s.candidates[i].window.start >= los })
	for _, next := range s.candidates[first:] {
		gap := next.window.start.Sub(los)
		gapCost := s.computeGapCost(gap, false)
		if gap > s.getTargetGap() && gapCost >= bestCost {
			break
		}
		if cost := gapCost + next.remainingCost; cost < bestCost && isUsable(next) {
			best, bestCost = next, cost
		}
	}
	return best, bestCost
}

func (s *schedule) initializeSearch() {
	// Only a previous contact may use a shorter window. One that could not be restored stays dropped.
	s.candidates = slices.DeleteFunc(s.candidates, func(c *candidate) bool {
		return !c.isBooked && (c.previous != nil || c.window.getDuration() < s.request.Policy.MinPassDuration)
	})
	slices.SortStableFunc(s.candidates, func(a, b *candidate) int { return cmp.Compare(a.window.start, b.window.start) })
	for _, pass := range slices.Backward(s.candidates) {
		_, pass.remainingCost = s.findBestSuccessor(pass.window.end, func(*candidate) bool { return true })
	}
	// Without history, an assumed last LOS spreads the fleet's first passes over one gap.
	s.cursor = s.request.Start.Add(-time.Duration(hashToFraction(s.name) * float64(s.getTargetGap())))
	if s.previousEnd > s.request.Start.Add(-s.request.Policy.MaxGap) {
		s.cursor = s.previousEnd
	}
}

func (s *schedule) bookNextPass() {
	index := sort.Search(len(s.booked), func(i int) bool { return s.booked[i].span.end > s.cursor })
	gapStart := s.cursor
	if index == 0 {
		gapStart = cmp.Or(s.previousEnd, s.request.Start)
	}
	if index < len(s.booked) && s.booked[index].span.start.Sub(gapStart) <= s.request.Policy.MaxGap {
		s.cursor = s.booked[index].span.end // A restored pass is early enough.
		return
	}
	next, _ := s.findBestSuccessor(s.cursor, func(pass *candidate) bool {
		_, _, isFree := s.findSlot(pass, pass.window)
		return pass.isBooked || isFree
	})
	if s.cursor = s.request.End; next != nil {
		s.reserveWithin(next, next.window)
		s.cursor = next.span.end
	}
}

// findSlot returns a free interval of MinPassDuration within both bounds and the pass's window.
func (s *schedule) findSlot(pass *candidate, bounds interval) (slot interval, antennaIndex int, isFree bool) {
	free, antennaIndex := pass.station.findFreeInterval(bounds.intersect(pass.window))
	excess := free.getDuration() - s.request.Policy.MinPassDuration
	start := free.start.Add((excess / 2).Truncate(time.Second))
	// A slot adjacent to another reservation leaves no unusable fragment between them.
	if free.start > max(bounds.start, pass.window.start) {
		start = free.start
	} else if free.end < min(bounds.end, pass.window.end) {
		start = free.start.Add(excess)
	}
	return interval{start, start.Add(s.request.Policy.MinPassDuration)}, antennaIndex, excess >= 0 && start < s.request.End
}

// reserveWithin books pass for MinPassDuration, and reports whether it did.
func (s *schedule) reserveWithin(pass *candidate, bounds interval) bool {
	slot, antennaIndex, isFree := s.findSlot(pass, bounds)
	if pass.isBooked || !isFree {
		return false
	}
	s.reserveSlot(pass, slot, antennaIndex)
	return true
}

func (s *schedule) reserveSlot(pass *candidate, slot interval, antennaIndex int) {
	pass.isBooked, pass.span, pass.antennaIndex = true, slot, antennaIndex
	pass.station.antennas[antennaIndex].addReservation(slot, pass)
	s.booked = slices.Insert(s.booked, sort.Search(len(s.booked), func(i int) bool { return s.booked[i].span.start > slot.start }), pass)
	s.passCounts[s.getDayIndex(slot.start)]++
}

func (s *schedule) freePass(pass *candidate) {
	pass.isBooked = false
	pass.station.antennas[pass.antennaIndex].removeReservation(pass.span)
	s.booked = slices.DeleteFunc(s.booked, func(other *candidate) bool { return other == pass })
	s.passCounts[s.getDayIndex(pass.span.start)]--
}

// reserveUpToCount is reserveWithin, unless the day would then exceed maxPassCount.
func (s *schedule) reserveUpToCount(pass *candidate, bounds interval, maxPassCount int) bool {
	if pass.window.end <= bounds.start || pass.window.start >= bounds.end {
		return false
	}
	slot, _, isFree := s.findSlot(pass, bounds)
	return isFree && s.passCounts[s.getDayIndex(slot.start)] < maxPassCount && s.reserveWithin(pass, bounds)
}

func (s *schedule) getDayIndex(at fleet.Time) int { return int(at.Sub(s.request.Start) / day) }

func (s *schedule) getDay(dayIndex int) interval {
	start := s.request.Start.Add(time.Duration(dayIndex) * day)
	return interval{start, start.Add(day)}
}

// listGaps returns the gap before each booked pass, then the gap after the last. Overlaps are negative.
func (s *schedule) listGaps() []interval {
	gaps := make([]interval, 0, len(s.booked)+1)
	los := cmp.Or(s.previousEnd, s.request.Start)
	for _, pass := range s.booked {
		gaps, los = append(gaps, interval{los, pass.span.start}), max(los, pass.span.end)
	}
	return append(gaps, interval{los, cmp.Or(s.nextStart, s.request.End)})
}

// removeExcessPasses enforces MaxPassesPerDay by removing the passes that leave the shortest gaps, new ones first.
func (s *schedule) removeExcessPasses() {
	for {
		var excess *candidate
		gaps, shortest := s.listGaps(), time.Duration(math.MaxInt64)
		for index, pass := range s.booked {
			gap := gaps[index+1].end.Sub(gaps[index].start)
			if pass.previous != nil {
				gap += math.MaxInt64 / 2
			}
			if gap < shortest && !pass.isFixed && s.passCounts[s.getDayIndex(pass.span.start)] > s.request.Policy.MaxPassesPerDay {
				excess, shortest = pass, gap
			}
		}
		if excess == nil {
			return
		}
		s.freePass(excess)
	}
}

// fillGaps adds passes, longest gap first, to gaps above MaxGap and to whole days below MinPassesPerDay.
// A spacecraft with neither a pass nor a history has a gap of unknown length, which counts as above MaxGap.
func (s *schedule) fillGaps() {
	for {
		gaps := s.listGaps()
		slices.SortStableFunc(gaps, func(a, b interval) int { return cmp.Compare(b.getDuration(), a.getDuration()) })
		if !slices.ContainsFunc(gaps, s.fillGap) {
			return
		}
	}
}

func (s *schedule) fillGap(gap interval) bool {
	policy := &s.request.Policy
	maxPassCount := policy.MaxPassesPerDay
	if gap.getDuration() <= policy.MaxGap && (len(s.booked) > 0 || s.previousEnd != 0) {
		maxPassCount = policy.MinPassesPerDay
		gap.end = min(gap.end, s.getDay(len(s.passCounts)-1).start)
	}
	return slices.ContainsFunc(s.listCandidatesInGap(gap), func(pass *candidate) bool { return s.reserveUpToCount(pass, gap, maxPassCount) })
}

// listCandidatesInGap sorts its result by distance from the midpoint of gap.
func (s *schedule) listCandidatesInGap(gap interval) []*candidate {
	var inside []*candidate
	for _, pass := range s.candidates {
		if pass.window.end > gap.start && pass.window.start < gap.end {
			inside = append(inside, pass)
		}
	}
	middle := gap.start.Add(gap.getDuration() / 2)
	slices.SortStableFunc(inside, func(a, b *candidate) int {
		return cmp.Compare(a.window.start.Sub(middle).Abs(), b.window.start.Sub(middle).Abs())
	})
	return inside
}

func (s *schedule) bookHandovers() {
	policy, gaps := &s.request.Policy, s.listGaps()
	for index, pass := range slices.Clone(s.booked) {
		isIsolated := min(gaps[index].getDuration(), gaps[index+1].getDuration()) > policy.MaxPassDuration
		if !isIsolated || hashToFraction(string(pass.id)) >= policy.HandoverShare {
			continue
		}
		s.extendPass(pass)
		start := pass.span.end.Add(-handoverOverlap)
		for _, next := range s.candidates {
			if s.reserveUpToCount(next, interval{start, start.Add(policy.MinPassDuration)}, policy.MaxPassesPerDay) {
				break
			}
		}
	}
}

func (s *schedule) extendPasses() {
	for _, pass := range s.booked {
		s.extendPass(pass)
	}
	slices.SortStableFunc(s.booked, func(a, b *candidate) int { return cmp.Compare(a.span.start, b.span.start) })
}

// extendPass grows a new pass toward MaxPassDuration, within its antenna's free time. It still starts on the same day.
func (s *schedule) extendPass(pass *candidate) {
	if pass.previous != nil {
		return
	}
	reservations, free := pass.station.antennas[pass.antennaIndex], pass.window
	index := sort.Search(len(reservations), func(i int) bool { return reservations[i].start >= pass.span.start })
	free.start = max(free.start, s.getDay(s.getDayIndex(pass.span.start)).start)
	if index > 0 {
		free.start = max(free.start, reservations[index-1].end.Add(pass.station.turnaround))
	}
	if index+1 < len(reservations) {
		free.end = min(free.end, reservations[index+1].start.Add(-pass.station.turnaround))
	}
	duration := min(free.getDuration(), s.request.Policy.MaxPassDuration)
	start := pass.span.start.Add(-((duration - pass.span.getDuration()) / 2).Truncate(time.Second))
	start = min(max(start, free.start), free.end.Add(-duration))
	pass.span = interval{start, start.Add(duration)}
	reservations[index].interval = pass.span
}
