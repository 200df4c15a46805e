package route

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

const (
	// clockTolerance is how far a station's cluster time may lead the gateway's.
	clockTolerance = 250 * time.Millisecond
	// A link sizes its batches and buffers by the announced rates. So they count only up to
	// maxRateFactor times the contact's highest planned rate, or minRateLimitBPS if that is more.
	maxRateFactor   = 10
	minRateLimitBPS = 20_000_000
)

// View gives the current plan and registry. Neither is nil.
type View interface {
	GetPlan() *plan.Plan
	GetRegistry() *fleet.Registry
}

// Table is a gateway's route table. After each change, call TakeChanges.
type Table struct {
	view          View
	sessions      map[string]*session
	bySpacecraft  map[fleet.SpacecraftID][]*lease
	changed       []fleet.SpacecraftID
	rejectedCount uint64
}

// session holds the leases of a station's latest incarnation.
type session struct {
	incarnation uint64
	lastSentAt  fleet.Time
	// closedAt is lastSentAt at the last disconnection. Only later updates count.
	closedAt fleet.Time
	leases   []*lease
}

// lease stays until holdExpiry even when it is withdrawn. By then every earlier announcement is too old to apply.
type lease struct {
	announcement Announcement
	holdExpiry   fleet.Time
	route        Route
}

func (l *lease) getExpiry() fleet.Time {
	if l.route.State == StateWithdrawn {
		return l.holdExpiry
	}
	return min(l.holdExpiry, l.route.End)
}

// NewTable returns an empty table.
func NewTable(view View) *Table {
	return &Table{view: view, sessions: map[string]*session{}, bySpacecraft: map[fleet.SpacecraftID][]*lease{}}
}

// ApplyUpdate applies an update from an authenticated station. Updates may be lost, repeated, delayed and reordered.
func (t *Table) ApplyUpdate(now fleet.Time, station string, update Update) {
	current, sentAt := t.sessions[station], min(update.SentAt, now)
	if current == nil {
		current = &session{}
		t.sessions[station] = current
	}
	isOtherIncarnation := update.Incarnation != current.incarnation
	if sentAt.Add(HoldTime) <= now || sentAt <= current.closedAt || isOtherIncarnation && sentAt <= current.lastSentAt {
		t.rejectedCount += uint64(len(update.Announcements))
		return
	}
	if isOtherIncarnation {
		t.CloseSession(station)
	}
	current.incarnation, current.lastSentAt = update.Incarnation, max(current.lastSentAt, sentAt)
	for _, announcement := range update.Announcements {
		if !t.applyAnnouncement(now, station, announcement, sentAt.Add(HoldTime)) && announcement.State != StateWithdrawn {
			t.rejectedCount++
		}
	}
}

func (t *Table) applyAnnouncement(now fleet.Time, station string, announcement Announcement, holdExpiry fleet.Time) (isAccepted bool) {
	current := t.sessions[station]
	route, isValid := t.buildRoute(now, station, announcement)
	index := slices.IndexFunc(current.leases, func(old *lease) bool { return old.announcement.Contact == announcement.Contact })
	if index < 0 {
		if !isValid {
			return false
		}
		index, current.leases = len(current.leases), append(current.leases, &lease{route: Route{State: StateWithdrawn}})
	}
	target := current.leases[index]
	if announcement.Sequence < target.announcement.Sequence {
		return false
	}
	target.announcement, target.holdExpiry = announcement, max(target.holdExpiry, holdExpiry)
	t.setRoute(target, route)
	return isValid
}

// buildRoute limits an announcement to what the plan and the registry permit. An invalid one gives a withdrawn route.
func (t *Table) buildRoute(now fleet.Time, station string, announcement Announcement) (route Route, isValid bool) {
	withdrawn, registry, leadTime := Route{State: StateWithdrawn}, t.view.GetRegistry(), clockTolerance
	if !announcement.State.IsForwarding() {
		leadTime += PrepareTime
	}
	contacts := t.view.GetPlan().ListStationContacts(station, now, now.Add(leadTime))
	index := slices.IndexFunc(contacts, func(contact *fleet.Contact) bool { return contact.ID == announcement.Contact })
	if index < 0 || registry.GetStation(station) == nil || announcement.State < StatePrepared || announcement.State > StateWithdrawn {
		return withdrawn, false
	}
	contact := contacts[index]
	spacecraft := registry.GetSpacecraftByName(contact.Spacecraft)
	if spacecraft == nil || spacecraft.Prefix != announcement.Prefix {
		return withdrawn, false
	}
	if announcement.State == StateWithdrawn || announcement.End <= now {
		return withdrawn, true
	}
	maxUplinkBPS, maxDownlinkBPS := uint64(minRateLimitBPS), uint64(minRateLimitBPS)
	for _, rate := range contact.Rates {
		maxUplinkBPS, maxDownlinkBPS = max(maxUplinkBPS, maxRateFactor*rate.UplinkBPS), max(maxDownlinkBPS, maxRateFactor*rate.DownlinkBPS)
	}
	return Route{
		Spacecraft: spacecraft.ID, Prefix: spacecraft.Prefix, Station: station, Contact: contact.ID,
		State: announcement.State, Start: contact.Start, End: min(contact.End, announcement.End),
		UplinkBPS: min(announcement.UplinkBPS, maxUplinkBPS), DownlinkBPS: min(announcement.DownlinkBPS, maxDownlinkBPS),
		rankedBPS: min(announcement.UplinkBPS, contact.GetRate(now).UplinkBPS),
	}, true
}

func (t *Table) setRoute(target *lease, route Route) {
	if target.route == route {
		return
	}
	if id := target.route.Spacecraft; id != 0 {
		t.bySpacecraft[id] = slices.DeleteFunc(t.bySpacecraft[id], func(other *lease) bool { return other == target })
		if len(t.bySpacecraft[id]) == 0 {
			delete(t.bySpacecraft, id)
		}
		t.changed = append(t.changed, id)
	}
	target.route = route
	if id := route.Spacecraft; id != 0 {
		t.bySpacecraft[id] = append(t.bySpacecraft[id], target)
		t.changed = append(t.changed, id)
	}
}

// CloseSession ends all leases of a station.
func (t *Table) CloseSession(station string) {
	if current := t.sessions[station]; current != nil {
		for _, closed := range current.leases {
			t.setRoute(closed, Route{State: StateWithdrawn})
		}
		current.leases, current.closedAt = nil, current.lastSentAt
	}
}

// RevalidateLeases applies the time, the plan and the registry to a station's
// leases. It returns when to call it again, or 0 if the station has no lease.
func (t *Table) RevalidateLeases(now fleet.Time, station string) (nextExpiry fleet.Time) {
	current := t.sessions[station]
	if current == nil {
		return 0
	}
	current.leases = slices.DeleteFunc(current.leases, func(checked *lease) bool {
		if checked.holdExpiry <= now {
			t.setRoute(checked, Route{State: StateWithdrawn})
			return true
		}
		route, _ := t.buildRoute(now, station, checked.announcement)
		t.setRoute(checked, route)
		if nextExpiry == 0 || checked.getExpiry() < nextExpiry {
			nextExpiry = checked.getExpiry()
		}
		return false
	})
	return nextExpiry
}

// TakeChanges returns the sorted spacecraft whose routes changed since the last call.
func (t *Table) TakeChanges() []fleet.SpacecraftID {
	changed := t.changed
	t.changed = nil
	slices.Sort(changed)
	return slices.Compact(changed)
}

// ListRoutes returns a spacecraft's unexpired routes whose state matches, preferred first.
func (t *Table) ListRoutes(now fleet.Time, spacecraft fleet.SpacecraftID, matchState func(State) bool) []Route {
	var routes []Route
	for _, candidate := range t.bySpacecraft[spacecraft] {
		if now < candidate.getExpiry() && matchState(candidate.route.State) {
			routes = append(routes, candidate.route)
		}
	}
	slices.SortFunc(routes, func(a, b Route) int {
		order, _ := fleet.CompareUplinks(a.GetUplink(), b.GetUplink())
		return order
	})
	return routes
}

// ListSpacecraft returns the sorted spacecraft that have a lease.
func (t *Table) ListSpacecraft() []fleet.SpacecraftID {
	return slices.Sorted(maps.Keys(t.bySpacecraft))
}

// CountRejectedAnnouncements returns the number of stale announcements, and of those that the plan or the registry does not permit.
func (t *Table) CountRejectedAnnouncements() uint64 { return t.rejectedCount }
