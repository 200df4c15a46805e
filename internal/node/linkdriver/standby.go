package linkdriver

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file tells each station of an overlap when the uplink is assigned to another.

// listStandbyWindows returns segmentcache.Update.StandbyWindows for planned. overlapping includes planned.
func (l *groundLink) listStandbyWindows(now fleet.Time, planned *fleet.Contact, overlapping []*fleet.Contact, routes []route.Route) (windows []segmentcache.Window) {
	if len(overlapping) < 2 {
		return nil
	}
	contacts, own := make([]*fleet.Contact, len(overlapping)), planned
	for index, contact := range overlapping {
		if contacts[index] = l.applyObservations(now, contact, routes); contact.ID == planned.ID {
			own = contacts[index]
		}
	}
	slices.SortStableFunc(contacts, func(a, b *fleet.Contact) int { return cmp.Compare(a.Start, b.Start) })
	isDraining := func(name string) bool {
		station := l.config.Control.GetRegistry().GetStation(name)
		return station != nil && station.IsDraining
	}
	for assignment := range plan.AssignUplink(contacts, planned.Start, isDraining) {
		if assignment.End > now && assignment.Start < planned.End && assignment.Excludes(own) {
			windows = append(windows, segmentcache.Window{Start: assignment.Start, End: assignment.End})
		}
	}
	return windows
}

// applyObservations corrects a contact in progress by its station's reports, for route.HoldTime. A station that is cut off is presumed to follow the plan.
func (l *groundLink) applyObservations(now fleet.Time, planned *fleet.Contact, routes []route.Route) *fleet.Contact {
	if !planned.ContainsTime(now) || !l.config.Backhaul.IsStationReachable(planned.Station) {
		return planned
	}
	observed, until := fleet.RatePeriod{Start: planned.Start}, now.Add(route.HoldTime)
	if index := slices.IndexFunc(routes, func(candidate route.Route) bool { return candidate.Contact == planned.ID }); index >= 0 && !l.IsHopSilent(planned.ID) {
		observed.UplinkBPS, observed.DownlinkBPS = routes[index].GetUplink().BPS, routes[index].DownlinkBPS
	}
	corrected, resumed := *planned, planned.GetRate(until)
	resumed.Start = until
	corrected.Rates = append([]fleet.RatePeriod{observed, resumed}, slices.DeleteFunc(slices.Clone(planned.Rates), func(rate fleet.RatePeriod) bool { return rate.Start <= until })...)
	return &corrected
}

// countAssignedBytes returns the planned volume from start to end, apart from standby.
func (l *groundLink) countAssignedBytes(start, end fleet.Time, standby []segmentcache.Window) int {
	var byteCount uint64
	for _, window := range append(slices.Clip(standby), segmentcache.Window{Start: end}) {
		if start < window.Start {
			volumeBytes, _ := l.config.Control.GetPlan().GetUplinkVolume(l.spacecraft.Name, start, window.Start)
			byteCount += volumeBytes
		}
		start = max(start, window.End)
	}
	return int(min(byteCount, 1<<30))
}
