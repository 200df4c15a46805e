package check

import (
	"slices"
	"sort"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	uplink   = history.Uplink
	downlink = history.Downlink
)

var directions = [...]history.Direction{uplink, downlink}

// link is one (station, spacecraft) pair.
type link struct {
	station    string
	contacts   []history.Contact
	conditions []history.Radio
	// lockChanges has the value 1 while the radio reported lock.
	lockChanges series

	planned intervalSet
	// carrier is the planned time without loss of carrier.
	carrier intervalSet
	// available is the time with carrier in which both nodes were up and reachable.
	available intervalSet
	// staged is the further time with carrier in which only the backhaul was missing.
	staged []stagedInterval
}

// period is an interval in which a spacecraft's rates are constant. Rates are in bytes a second.
type period struct {
	interval
	// bestRate is, for each direction, the largest rate x (1 - loss) of any available link.
	// The backhaul limits that of the downlink.
	bestRate [2]float64
	// stagedRate is the same for the uplink of the stations without a backhaul.
	stagedRate float64
	// radioDownlinkRate is the largest rate x (1 - loss) of any link with carrier.
	radioDownlinkRate float64
	// plannedUplinkRate is the largest uplink rate in the plan.
	plannedUplinkRate float64
}

// spacecraft holds the rows and links of one spacecraft. Arrays are indexed by direction.
type spacecraft struct {
	name        string
	rows, files []*row
	pacedRows   []*row
	links       []*link
	uplinkIdle  []interval

	// passes is the union of the planned contacts.
	passes  intervalSet
	periods []period
	// usable is the time with a positive best rate; twoWay is the time in which both directions have one.
	usable [2]intervalSet
	twoWay intervalSet
	staged []stagedInterval
	// reportable is the two-way time in which the ground can also commit a report of delivery.
	reportable intervalSet

	// backlog is the time with offered bytes that are not delivered, expired or rightly refused.
	// It includes only time in which a link could carry them. unpacedBacklog leaves out paced pushes.
	backlog, unpacedBacklog [2]intervalSet
	// unsent is the uplink backlog, less the time in which its last bytes may be in flight.
	unsent intervalSet
	// replyBacklog is the downlink backlog without files, whose progress is sampled too coarsely to show a stall.
	replyBacklog intervalSet
	// delivered counts the scored bytes; progress has a sample for each delivery that is not a keep-alive.
	delivered, progress [2]series

	accounting *queueAccounting
}

func (s *spacecraft) getLink(station string) *link {
	for _, existing := range s.links {
		if existing.station == station {
			return existing
		}
	}
	s.links = append(s.links, &link{station: station})
	return s.links[len(s.links)-1]
}

// buildTimeline derives what the links could carry from the workload and the applied faults.
func (s *spacecraft) buildTimeline(faults *faultSchedule, network *groundNetwork) {
	var planned []interval
	var boundaries []float64
	for _, link := range s.links {
		boundaries = append(boundaries, link.buildTimeline(s.name, faults, network)...)
		planned = append(planned, link.planned...)
	}
	s.passes = newIntervalSet(planned...)

	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for i := 1; i < len(boundaries); i++ {
		s.periods = append(s.periods, period{interval: interval{boundaries[i-1], boundaries[i]}})
	}
	for _, link := range s.links {
		s.addRates(link, network)
		for _, part := range link.staged {
			part.passEnd = s.passes.selectEndingAfter(part.start)[0].end
			s.staged = append(s.staged, part)
		}
	}
	for _, direction := range directions {
		var usable []interval
		for _, period := range s.periods {
			if period.bestRate[direction] > 0 {
				usable = append(usable, period.interval)
			}
		}
		s.usable[direction] = newIntervalSet(usable...)
	}
	s.twoWay = s.usable[uplink].intersectSet(s.usable[downlink])
	s.reportable = s.twoWay.subtractSet(faults.majorityLost)
}

// buildTimeline fills the link's time sets, and returns the times at which its rates may change.
func (l *link) buildTimeline(spacecraftName string, faults *faultSchedule, network *groundNetwork) (boundaries []float64) {
	var planned, withUplink, withoutCarrier []interval
	for _, contact := range l.contacts {
		planned = append(planned, interval{contact.Start, contact.End})
		boundaries = append(boundaries, contact.Start, contact.End)
		if contact.UplinkBPS > 0 {
			withUplink = append(withUplink, interval{contact.Start, contact.End})
		}
	}
	for _, condition := range l.conditions {
		boundaries = append(boundaries, condition.Start, condition.End)
		if condition.Loss >= 1 {
			withoutCarrier = append(withoutCarrier, interval{condition.Start, condition.End})
		}
	}
	l.lockChanges.sortByTime()
	l.planned = newIntervalSet(planned...).subtractSet(faults.selectIntervals(spacecraftName, isCancellation))
	l.carrier = l.planned.subtractSet(newIntervalSet(withoutCarrier...))
	// A partition does not cut a spacecraft off from its radio.
	operating := l.carrier.subtractSet(faults.selectIntervals(spacecraftName, preventsCommits)).subtractSet(faults.selectIntervals(l.station, isStop))
	outages := network.listOutages(l.station, network.gateways...).uniteSet(faults.selectIntervals(l.station, isPartition))
	l.available = operating.subtractSet(outages)
	restarts := faults.selectIntervals(l.station, isRestart).uniteSet(faults.selectIntervals(spacecraftName, isRestart))
	l.staged = listStagedIntervals(operating.intersectSet(newIntervalSet(withUplink...)), outages, restarts)
	boundaries = slices.Concat(boundaries, network.listChanges(l.station), network.listChanges(workload.Engineers))
	for _, part := range slices.Concat(l.planned, operating, outages) {
		boundaries = append(boundaries, part.start, part.end)
	}
	return boundaries
}

func (s *spacecraft) addRates(link *link, network *groundNetwork) {
	lossByStart := map[float64]float64{}
	for _, condition := range link.conditions {
		for _, period := range s.findPeriods(interval{condition.Start, condition.End}) {
			lossByStart[period.start] = max(lossByStart[period.start], condition.Loss)
		}
	}
	for _, contact := range link.contacts {
		rates := [2]float64{uplink: float64(contact.UplinkBPS) / 8, downlink: float64(contact.DownlinkBPS) / 8}
		periods := s.findPeriods(interval{contact.Start, contact.End})
		for i := range periods {
			period := &periods[i]
			if link.planned.containsTime(period.start) {
				period.plannedUplinkRate = max(period.plannedUplinkRate, rates[uplink])
			}
			share := 1 - lossByStart[period.start]
			if link.carrier.containsTime(period.start) {
				period.radioDownlinkRate = max(period.radioDownlinkRate, rates[downlink]*share)
			}
			if link.available.containsTime(period.start) {
				period.bestRate[uplink] = max(period.bestRate[uplink], rates[uplink]*share)
				period.bestRate[downlink] = max(period.bestRate[downlink], min(rates[downlink]*share, network.findBestRate(link.station, period.start)))
			} else if slices.ContainsFunc(link.staged, func(part stagedInterval) bool { return part.start <= period.start && period.start < part.end }) {
				period.stagedRate = max(period.stagedRate, rates[uplink]*share)
			}
		}
	}
}

// findPeriods returns the subslice of periods that overlap window.
func (s *spacecraft) findPeriods(window interval) []period {
	rest := s.periods[sort.Search(len(s.periods), func(i int) bool { return s.periods[i].end > window.start }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].start >= window.end })]
}

func (s *spacecraft) integrateRate(windows intervalSet, getRate func(period) float64) float64 {
	total := 0.0
	for _, window := range windows {
		for _, period := range s.findPeriods(window) {
			total += getRate(period) * (min(period.end, window.end) - max(period.start, window.start))
		}
	}
	return total
}

// computeCapacity returns the bytes that the best link could carry in direction during windows.
func (s *spacecraft) computeCapacity(direction history.Direction, windows intervalSet) float64 {
	return s.integrateRate(windows, func(part period) float64 {
		if direction == uplink && part.bestRate[uplink] == 0 {
			return part.stagedRate
		}
		return part.bestRate[direction]
	})
}

// computePlannedVolume returns the uplink bytes that the plan offers during window.
func (s *spacecraft) computePlannedVolume(window interval) float64 {
	return s.integrateRate(newIntervalSet(window), func(part period) float64 { return part.plannedUplinkRate })
}
