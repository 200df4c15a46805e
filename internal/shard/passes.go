package shard

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// Routes describes routes and links for reports. It is used on the loop.
type Routes interface {
	// ListLocks returns the contacts that have carrier lock, preferred route first.
	ListLocks(spacecraft fleet.SpacecraftID) []Lock
	IsStationReachable(station string) bool
	// IsLinkConfirmed reports whether the spacecraft acknowledges frames on the current route, and is not in rescue mode.
	IsLinkConfirmed(spacecraft fleet.SpacecraftID) bool
	// ListSpools describes what each station holds of a stream, or of the whole queue if its number is 0.
	ListSpools(stream fleet.StreamID) []custody.SpoolInfo
}

// Lock is a contact with carrier lock, and the radio's uplink rate.
type Lock struct {
	Contact   fleet.ContactID
	UplinkBPS uint64
}

// SummarizePath returns what reports keep of the path from a gateway to a station.
func SummarizePath(path transport.Path) passlog.Backhaul {
	if !path.IsConnected {
		return passlog.Backhaul{}
	}
	summarizeDirection := func(direction transport.Direction) passlog.BackhaulDirection {
		return passlog.BackhaulDirection{LossPPM: uint64(direction.Loss * 1e6), RateBPS: uint64(direction.RateBytesPerSecond * 8), IsSaturated: direction.IsSaturated}
	}
	return passlog.Backhaul{
		Transport: string(path.Kind), Relay: path.Relay, RoundTrip: path.RoundTrip.Round(10 * time.Microsecond),
		Uplink: summarizeDirection(path.GetOutbound()), Downlink: summarizeDirection(path.Inbound),
	}
}

// AcquisitionTimeout is how long a contact has after AOS to get carrier lock and an acknowledgement.
const AcquisitionTimeout = 3 * time.Second
