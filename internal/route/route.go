// Package route holds routes as leases: the Announcer of a station, and the
// Table of a gateway. docs/internals/routing.md describes the protocol.
//
// A lease is keyed by contact ID, station and station incarnation. An
// announcement changes only its own lease, and only if its sequence number is
// not lower. A lease ends at LOS, or HoldTime after it was last sent, so no
// withdrawal has to arrive.
//
// The package has no I/O, and its types are not safe for concurrent use.
package route

import (
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// UpdateInterval is how often a station repeats its Update to the gateways that serve its spacecraft.
	UpdateInterval = 250 * time.Millisecond
	// BroadcastInterval is how often it repeats it to the gateways that it follows, which only report its reachability.
	BroadcastInterval = time.Second
	// HoldTime is how long a session, a lease or a subscription lasts without a repeat.
	HoldTime = 1500 * time.Millisecond
	// PrepareTime is how long before the planned AOS a station announces StatePrepared.
	PrepareTime = 2 * time.Second
	// DrainTime is how long before the planned LOS a station announces StateDraining.
	DrainTime = time.Second
)

// State is the phase of a lease.
type State uint8

// The states.
const (
	StatePrepared  State = iota + 1 // The station waits for the first lock, and buffers uplink frames.
	StateActive                     // The contact is planned and locked.
	StateDraining                   // The station still forwards, but another route is preferred.
	StateWithdrawn                  // Lock was lost, or the contact ended.
)

// IsForwarding reports whether a station in this state reaches the spacecraft.
func (s State) IsForwarding() bool { return s == StateActive || s == StateDraining }

// Announcement is the state of one lease. The rates are in bit/s: the radio's, or the planned ones while prepared.
type Announcement struct {
	Contact                fleet.ContactID
	Sequence               uint64
	Prefix                 netip.Prefix
	State                  State
	End                    fleet.Time
	UplinkBPS, DownlinkBPS uint64
}

// Update holds all announcements of a station.
type Update struct {
	// Incarnation is random for each station process.
	Incarnation   uint64
	SentAt        fleet.Time
	Announcements []Announcement
}

// Route is a lease that the plan and the registry permit.
type Route struct {
	Spacecraft fleet.SpacecraftID
	Prefix     netip.Prefix
	Station    string
	// Contact identifies the route: no two current routes have the same.
	Contact fleet.ContactID
	State   State
	// Start is the planned AOS. End is the earlier of the planned and the announced LOS.
	Start, End fleet.Time
	// The rates are in bit/s. An UplinkBPS of 0 is receive-only.
	UplinkBPS, DownlinkBPS uint64

	// rankedBPS is UplinkBPS capped by the plan, so that a false rate attracts no traffic.
	rankedBPS uint64
}

// GetUplink returns what fleet.CompareUplinks needs of a forwarding route.
func (r Route) GetUplink() fleet.Uplink {
	return fleet.Uplink{
		BPS: max(r.rankedBPS, min(r.UplinkBPS, 1)), IsTwoWay: r.UplinkBPS > 0 && r.DownlinkBPS > 0, IsDraining: r.State == StateDraining, Start: r.Start, Station: r.Station,
	}
}
