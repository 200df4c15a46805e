// Package backhaul is a gateway's side of its sessions with stations: the route
// table, subscriptions, and segments in both directions. It also defines the
// messages, which docs/internals/routing.md describes.
//
// Stations are not trusted: a route or a downlink frame is accepted only within
// a planned contact of the station that sent it.
//
// Messages are handled, and callbacks run, on the node's main loop. The methods for one spacecraft or station may be called on any loop.
package backhaul

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// Control gives the plan and the registry, and reports their changes on the loop.
type Control interface {
	route.View
	OnChange(callback func())
}

// Config describes a gateway's backhaul.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Clock   fleet.Clock
	Control Control
	// IsSaturated, unless nil, implements that method of segment.Network.
	IsSaturated func() bool
}

// RouteStatus is a route with the result of route selection.
type RouteStatus struct {
	route.Route
	IsSelected bool
	Reason     string
}

// Counters are totals since the process started.
type Counters struct {
	// DroppedMessageCount counts malformed and unauthorized messages, and those before the clock was set.
	DroppedMessageCount       uint64
	RejectedAnnouncementCount uint64
	// LateFrameCount counts downlink frames past their deadline or outside a planned contact.
	LateFrameCount uint64
	// UnroutableFrameCount counts frames without a subscription, a route or a connection.
	UnroutableFrameCount uint64
}

// Backhaul connects a gateway to all stations.
type Backhaul struct {
	config Config
	// mutex is held to change table or sessions, and to read them off the main loop.
	mutex    sync.Mutex
	table    *route.Table
	sessions map[string]*session

	fences          map[fleet.SpacecraftID]fleet.Fence
	broadcastKeys   map[fleet.SpacecraftID]fleet.Key
	changeCallbacks []func(fleet.SpacecraftID)
	handleDownlink  func(fleet.SpacecraftID, *Downlink)
	handleStatus    func(fleet.SpacecraftID, string, *segmentcache.Status)
	holders         holders
	counters        Counters
}

// New returns a backhaul without sessions. It handles transport.ProtocolBackhaul.
func New(config Config) *Backhaul {
	b := &Backhaul{
		config: config, table: route.NewTable(config.Control), sessions: map[string]*session{},
		fences:         map[fleet.SpacecraftID]fleet.Fence{},
		broadcastKeys:  map[fleet.SpacecraftID]fleet.Key{},
		handleDownlink: func(fleet.SpacecraftID, *Downlink) {}, handleStatus: func(fleet.SpacecraftID, string, *segmentcache.Status) {},
	}
	b.startHolders()
	config.Network.SetHandler(transport.ProtocolBackhaul, func(from transport.Peer, message []byte) {
		isStation := from.Role == fleet.RoleStation && config.Control.GetRegistry().GetStation(from.Name) != nil
		if !isStation || config.Clock.Now() == 0 || !b.handleMessage(from.Name, message) {
			b.counters.DroppedMessageCount++
		}
	})
	config.Network.OnDisconnect(func(peer transport.Peer) { b.closeSession(peer.Name) })
	config.Control.OnChange(func() {
		for _, station := range slices.Sorted(maps.Keys(b.sessions)) {
			b.revalidateSession(b.sessions[station])
		}
	})
	return b
}

// OnRouteChange adds a callback for any change of a spacecraft's routes, prepared ones included, except of the round trips.
func (b *Backhaul) OnRouteChange(callback func(fleet.SpacecraftID)) {
	b.changeCallbacks = append(b.changeCallbacks, callback)
}

// OnDownlink sets the receiver of the subscribed spacecraft's downlink. It owns the items.
func (b *Backhaul) OnDownlink(callback func(fleet.SpacecraftID, *Downlink)) {
	b.handleDownlink = callback
}

// OnSpoolStatus sets the receiver of spool statuses. The spacecraft is 0 unless the contact is the sender's, or the status IsEnded.
func (b *Backhaul) OnSpoolStatus(callback func(spacecraft fleet.SpacecraftID, station string, status *segmentcache.Status)) {
	b.handleStatus = callback
}

// Subscribe declares that this gateway serves a spacecraft, in this and all later contacts. At a station, the highest live fence wins.
func (b *Backhaul) Subscribe(spacecraft fleet.SpacecraftID, fence fleet.Fence) {
	b.config.Loop.Post(func() {
		b.fences[spacecraft] = fence
		b.scheduleSubscriptions(spacecraft)
	})
}

// SetBroadcastKey gives the stations the key that authenticates a subscribed spacecraft's broadcasts.
func (b *Backhaul) SetBroadcastKey(spacecraft fleet.SpacecraftID, key fleet.Key) {
	b.config.Loop.Post(func() {
		b.broadcastKeys[spacecraft] = key
		b.scheduleSubscriptions(spacecraft)
	})
}

// Unsubscribe ends a subscription.
func (b *Backhaul) Unsubscribe(spacecraft fleet.SpacecraftID) {
	b.config.Loop.Post(func() {
		delete(b.fences, spacecraft)
		delete(b.broadcastKeys, spacecraft)
		b.scheduleSubscriptions(spacecraft)
	})
}

// ListRoutes returns a spacecraft's active and draining routes, preferred first.
func (b *Backhaul) ListRoutes(spacecraft fleet.SpacecraftID) []route.Route {
	return b.selectRoutes(spacecraft, route.State.IsForwarding)
}

// ListPreparedRoutes returns the routes that wait for their first lock. Their
// stations hold handshake frames, and transmit them at AOS.
func (b *Backhaul) ListPreparedRoutes(spacecraft fleet.SpacecraftID) []route.Route {
	return b.selectRoutes(spacecraft, func(state route.State) bool { return state == route.StatePrepared })
}

// IsInContact reports whether a spacecraft has an active or draining route with an uplink.
func (b *Backhaul) IsInContact(spacecraft fleet.SpacecraftID) bool {
	return slices.ContainsFunc(b.ListRoutes(spacecraft), func(listed route.Route) bool { return listed.UplinkBPS > 0 })
}

// ListAllRoutes returns the active and draining routes, by spacecraft ID and then by preference.
func (b *Backhaul) ListAllRoutes() []RouteStatus {
	var statuses []RouteStatus
	for _, spacecraft := range b.table.ListSpacecraft() {
		routes := b.ListRoutes(spacecraft)
		for index, listed := range routes {
			_, reason := fleet.CompareUplinks(routes[0].GetUplink(), listed.GetUplink())
			statuses = append(statuses, RouteStatus{Route: listed, IsSelected: index == 0, Reason: cmp.Or(reason, "preferred")})
		}
	}
	return statuses
}

// GetCounters returns the drop counters.
func (b *Backhaul) GetCounters() Counters {
	counters := b.counters
	counters.RejectedAnnouncementCount = b.table.CountRejectedAnnouncements()
	return counters
}

func (b *Backhaul) selectRoutes(spacecraft fleet.SpacecraftID, matchState func(route.State) bool) []route.Route {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.table.ListRoutes(b.config.Clock.Now(), spacecraft, matchState)
}

func (b *Backhaul) handleMessage(station string, message []byte) (isValid bool) {
	switch radio.GetKind(message) {
	case KindUpdate:
		if update, err := radio.DecodeValue[Update](message); err == nil {
			b.applyUpdate(station, update)
			return true
		}
	case KindSpoolStatus:
		if status, err := radio.DecodeValue[segmentcache.Status](message); err == nil {
			spacecraft := status.Spacecraft
			if !status.IsEnded {
				spacecraft = b.findSpacecraft(b.config.Clock.Now(), MaxStagingLead, station, status.Contact)
			}
			b.handleStatus(spacecraft, station, &status)
			return true
		}
	case KindDownlink:
		if downlink, err := DecodeDownlink(message); err == nil {
			b.receiveDownlink(station, &downlink)
			return true
		}
	}
	return false
}

func (b *Backhaul) changeRoutes(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

func (b *Backhaul) publishChanges() {
	changed := b.table.TakeChanges()
	for _, spacecraft := range changed {
		for _, callback := range b.changeCallbacks {
			callback(spacecraft)
		}
	}
}
