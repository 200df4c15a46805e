// Package linkdriver runs link endpoints on a node's loop: on a gateway over the
// plan and the stations' routes, and on a spacecraft over its modem.
// All methods run on the loop.
package linkdriver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	// DefaultStagingLead is how long before AOS a station's spool is filled.
	DefaultStagingLead = 2 * time.Minute
	// Cluster time can step, so a far contact is compared with it again this often.
	maxIdleInterval = time.Minute
)

// GroundConfig configures a gateway's links.
type GroundConfig struct {
	Loop     loop.Loop
	Clock    fleet.Clock
	Control  route.View
	Backhaul *backhaul.Backhaul
	// Keys has no PeerPublic, which comes from each spacecraft's record.
	Keys session.Keys
	// StagingLead is 0 if all traffic goes live.
	StagingLead time.Duration
}

// Ground runs the links of the spacecraft whose shards this gateway leads.
type Ground struct {
	Counters link.Counters

	config GroundConfig
	links  map[fleet.SpacecraftID]*groundLink
	// lastOrders outlives the links.
	lastOrders map[fleet.SpacecraftID]*uint64
}

type groundLink struct {
	*link.Ground
	config     *GroundConfig
	spacecraft *fleet.Spacecraft
	store      link.Store
	timer      loop.Timer
	isStopped  bool
	// dataKey is that whose broadcast key the stations get.
	dataKey  session.DataKey
	reserves reserves
	// preloaded is the last contact whose station was given an initiation before AOS.
	preloaded fleet.ContactID
}

// NewGround returns a driver without links. The caller passes it the backhaul's callbacks, and the changes of the plan, on its loop.
func NewGround(config GroundConfig) *Ground {
	return &Ground{config: config, links: map[fleet.SpacecraftID]*groundLink{}, lastOrders: map[fleet.SpacecraftID]*uint64{}}
}

// ObserveRoutes is the callback of Backhaul.OnRouteChange and Backhaul.OnHolderChange.
func (g *Ground) ObserveRoutes(id fleet.SpacecraftID) { g.updateLink(id, func(*groundLink) {}) }

// ReceiveDownlink is the callback of Backhaul.OnDownlink.
func (g *Ground) ReceiveDownlink(id fleet.SpacecraftID, downlink *backhaul.Downlink) {
	g.updateLink(id, func(served *groundLink) { served.receiveDownlink(downlink) })
}

// ReceiveDelivery is the callback of Backhaul.OnDelivery, for a leader's subscription.
func (g *Ground) ReceiveDelivery(holder string, delivery *segment.Delivery) {
	g.updateLink(delivery.Spacecraft, func(served *groundLink) { served.ReceiveDelivery(g.config.Loop.Now(), holder, delivery) })
}

// ReceiveInventory is the callback of Backhaul.OnInventory.
func (g *Ground) ReceiveInventory(holder string, inventory *segment.Inventory) {
	g.updateLink(inventory.Spacecraft, func(served *groundLink) { served.ReceiveInventory(holder, inventory) })
}

// ReceiveSpoolStatus is the callback of Backhaul.OnSpoolStatus.
func (g *Ground) ReceiveSpoolStatus(id fleet.SpacecraftID, station string, status *segmentcache.Status) {
	g.updateLink(id, func(served *groundLink) { served.ReceiveStatus(g.config.Loop.Now(), station, status) })
}

// ObservePlan must follow each change of the plan.
func (g *Ground) ObservePlan() {
	for _, id := range slices.Sorted(maps.Keys(g.links)) {
		g.links[id].scheduleRun()
	}
}

func (g *Ground) updateLink(id fleet.SpacecraftID, update func(*groundLink)) {
	if served := g.links[id]; served != nil {
		update(served)
		served.scheduleRun()
	}
}

// Start begins to serve a spacecraft.
func (g *Ground) Start(spacecraft *fleet.Spacecraft, fence fleet.Fence, store link.Store) {
	keys := g.config.Keys
	keys.PeerPublic = spacecraft.LinkPublicKey
	served := &groundLink{config: &g.config, spacecraft: spacecraft, store: store}
	served.timer, g.lastOrders[spacecraft.ID] = g.config.Loop.NewTimer(served.runLink), cmp.Or(g.lastOrders[spacecraft.ID], new(uint64))
	served.Ground = link.NewGround(link.GroundConfig{
		Config: link.Config{Keys: keys, Store: store, Counters: &g.Counters, OnWork: served.scheduleRun},
		Fence:  fence, Clock: g.config.Clock, LastOrder: g.lastOrders[spacecraft.ID], IsStagingEnabled: g.config.StagingLead > 0,
		Spacecraft: spacecraft.ID, Holders: g.config.Backhaul, SendUpdate: g.config.Backhaul.SendSpoolUpdate, FindStation: served.findStation,
	})
	g.links[spacecraft.ID] = served
	g.config.Backhaul.Subscribe(spacecraft.ID, fence)
	served.scheduleRun()
}

// Stop ends a spacecraft's session.
func (g *Ground) Stop(spacecraft fleet.SpacecraftID) {
	served := g.links[spacecraft]
	served.isStopped = true
	served.Stop()
	served.timer.Stop()
	delete(g.links, spacecraft)
	g.config.Backhaul.Unsubscribe(spacecraft)
}

// LinkStatus describes the link to one spacecraft.
type LinkStatus struct {
	link.Status
	Spacecraft fleet.SpacecraftID
	// UnreadableStreams is the result of link.Ground.ListUnreadableStreams.
	UnreadableStreams []uint64
}

// ListLinks returns the links that this gateway serves, by spacecraft ID.
func (g *Ground) ListLinks() []LinkStatus {
	statuses := make([]LinkStatus, 0, len(g.links))
	for _, id := range slices.Sorted(maps.Keys(g.links)) {
		statuses = append(statuses, LinkStatus{g.links[id].GetStatus(), id, g.links[id].ListUnreadableStreams()})
	}
	return statuses
}

// IsLinkConfirmed reports whether this gateway serves the spacecraft, and that answers on the current path.
func (g *Ground) IsLinkConfirmed(spacecraft fleet.SpacecraftID) bool {
	return g.links[spacecraft] != nil && g.links[spacecraft].GetStatus().IsConfirmed
}

// IsInRescueMode reports whether this gateway serves the spacecraft, and that took only updates at its last handshake.
func (g *Ground) IsInRescueMode(spacecraft fleet.SpacecraftID) bool {
	return g.links[spacecraft] != nil && g.links[spacecraft].GetStatus().IsInRescueMode
}

// ListSpools describes what each station holds of a stream, or of all of the spacecraft's if its number is 0.
func (g *Ground) ListSpools(stream fleet.StreamID) (spools []custody.SpoolInfo) {
	if served := g.links[stream.Spacecraft]; served != nil {
		spools = served.ListSpools(stream.Number)
	}
	for index, listed := range spools {
		spools[index].IsCutOff = listed.IsCutOff || !g.config.Backhaul.IsStationReachable(listed.Station)
	}
	return spools
}

func (l *groundLink) findStation(id fleet.ContactID) string {
	now, contact := l.config.Clock.Now(), l.config.Control.GetPlan().GetContact(l.spacecraft.Name, id)
	if contact == nil || contact.End <= now || contact.Start >= now.Add(backhaul.MaxStagingLead) {
		return ""
	}
	return contact.Station
}

func (l *groundLink) scheduleRun() {
	if !l.isStopped {
		l.timer.Reset(0)
	}
}

func (l *groundLink) receiveDownlink(downlink *backhaul.Downlink) {
	now := l.config.Loop.Now()
	for _, item := range downlink.Items {
		if downlink.IsHandshake {
			l.ReceiveFrame(now, item)
		} else if l.ReceiveSegment(now, item) {
			l.store.SetDownlinkSource(downlink.Contact)
		}
	}
}

func (l *groundLink) runLink() {
	now := l.config.Loop.Now()
	contacts, idleTime := l.listContacts()
	deadline := min(l.Advance(now, contacts), l.sendInitiations(now, contacts), l.sendReserves(now))
	if key := l.GetDataKey(); key != l.dataKey {
		l.dataKey = key
		l.config.Backhaul.SetBroadcastKey(l.spacecraft.ID, key.DeriveBroadcastKey())
	}
	l.timer.Reset(max(min(deadline-now, idleTime), time.Millisecond))
}

// listContacts returns the contacts that have a route, preferred first, and then the others within the staging lead. It also returns when that may next change.
func (l *groundLink) listContacts() (contacts []link.Contact, idleTime time.Duration) {
	now, schedule, lead := l.config.Clock.Now(), l.config.Control.GetPlan(), max(l.config.StagingLead, route.PrepareTime)
	routes, idleTime := l.config.Backhaul.ListRoutes(l.spacecraft.ID), maxIdleInterval
	findRoute := func(id fleet.ContactID) uint {
		return uint(slices.IndexFunc(routes, func(candidate route.Route) bool { return candidate.Contact == id }))
	}
	for _, planned := range schedule.ListSpacecraftContacts(l.spacecraft.Name, now, now.Add(lead+maxIdleInterval)) {
		if wait := planned.Start.Sub(now) - lead; wait > 0 {
			idleTime = min(idleTime, wait)
			continue
		}
		contact := l.describeContact(now, planned, routes)
		if index := findRoute(planned.ID); index < uint(len(routes)) {
			// The radio's rate can differ from the plan's.
			contact.IsLocked, contact.Rates = true, airtime.Rates{Send: airtime.Rate(routes[index].UplinkBPS), Receive: airtime.Rate(routes[index].DownlinkBPS)}
			contact.PassBytes = max(contact.Rates.Send.CountBytes(planned.End.Sub(planned.Start)), min(contact.PassBytes, 1))
			contact.VolumeBytes = max(contact.VolumeBytes, contact.Rates.Send.CountBytes(planned.End.Sub(now)))
		}
		if contact.IsLocked {
			contact.UplinkChangeAt = findUplinkChange(now, planned, contact.Rates)
		}
		contacts, idleTime = append(contacts, contact), min(idleTime, planned.End.Sub(now))
	}
	slices.SortStableFunc(contacts, func(a, b link.Contact) int { return cmp.Compare(findRoute(a.ID), findRoute(b.ID)) })
	waitingCount := 0
	for index, contact := range contacts {
		if !contact.IsLocked && contact.PassBytes > 0 { // A contact without an uplink gets no spool.
			if waitingCount++; waitingCount > maxWaitingContacts {
				return contacts[:index], idleTime
			}
		}
	}
	return contacts, idleTime
}

// findUplinkChange returns link.Contact.UplinkChangeAt for a contact whose route has the rates observed.
func findUplinkChange(now fleet.Time, planned *fleet.Contact, observed airtime.Rates) fleet.Time {
	for _, rate := range planned.Rates[min(len(planned.Rates), 1):] {
		if rate.Start.Add(route.HoldTime) > now && (airtime.Rate(rate.UplinkBPS) < observed.Send || rate.DownlinkBPS == 0 && observed.Receive > 0) {
			return rate.Start
		}
	}
	return 0
}

// maxWaitingContacts limits the spools that are filled ahead. Each further one would get the same bytes again.
const maxWaitingContacts = 2

func (l *groundLink) describeContact(now fleet.Time, planned *fleet.Contact, routes []route.Route) link.Contact {
	schedule, path := l.config.Control.GetPlan(), l.config.Backhaul.GetPath(planned.Station)
	countVolume := func(from fleet.Time) int {
		return int(min(schedule.GetMaxUplinkVolume(planned.Spacecraft, from, planned.End), 1<<30))
	}
	contact := link.Contact{
		ID: planned.ID, Station: planned.Station, Start: planned.Start, End: planned.End,
		IsConnected: path.IsConnected, RoundTrip: path.RoundTrip, QueuedBytes: path.QueuedBytes[transport.ClassUplink],
	}
	for _, rate := range planned.Rates {
		contact.Rates.Send = max(contact.Rates.Send, airtime.Rate(rate.UplinkBPS))
	}
	if contact.Rates.Send > 0 {
		contact.PassBytes, contact.VolumeBytes = max(countVolume(planned.Start), 1), countVolume(now)
	}
	contact.IsOverlapping = slices.ContainsFunc(schedule.ListSpacecraftContacts(planned.Spacecraft, planned.Start, planned.Start+1), func(other *fleet.Contact) bool {
		return other.ContainsTime(planned.Start) && other.GetRate(planned.Start).UplinkBPS > 0 && (other.Start < planned.Start || other.Station < planned.Station)
	})
	overlapping := schedule.ListSpacecraftContacts(planned.Spacecraft, planned.Start, planned.End)
	contact.StandbyWindows = l.listStandbyWindows(now, planned, overlapping, routes)
	contact.IsUplinkOnly = !slices.ContainsFunc(planned.Rates, func(rate fleet.RatePeriod) bool { return rate.DownlinkBPS > 0 })
	contact.AssignedBytes = l.countAssignedBytes(max(now, planned.Start), planned.End, contact.StandbyWindows)
	for _, other := range overlapping {
		if other.ID != planned.ID && !slices.ContainsFunc(other.Rates, func(rate fleet.RatePeriod) bool { return rate.UplinkBPS > 0 }) {
			contact.Listeners = append(contact.Listeners, segmentcache.Window{Start: other.Start, End: other.End})
		}
	}
	return contact
}

// sendInitiations gives each station with an uplink the initiation that is due, and the next station one to hold until AOS.
func (l *groundLink) sendInitiations(now time.Duration, contacts []link.Contact) time.Duration {
	var rate airtime.Rate
	if len(contacts) > 0 && contacts[0].IsLocked {
		rate = contacts[0].Rates.Send
	} else if prepared := l.config.Backhaul.ListPreparedRoutes(l.spacecraft.ID); len(prepared) > 0 && prepared[0].Contact != l.preloaded {
		if l.preloaded = prepared[0].Contact; l.GetInitiation() != nil {
			l.config.Backhaul.SendFrame(l.spacecraft.ID, prepared[0].Station, l.preloaded, l.GetInitiation())
		}
	}
	frame, deadline := l.RepeatInitiation(now, rate)
	for _, contact := range contacts {
		if frame != nil && contact.IsLocked && contact.Rates.Send > 0 {
			l.config.Backhaul.SendFrame(l.spacecraft.ID, contact.Station, contact.ID, frame)
		}
	}
	return deadline
}
