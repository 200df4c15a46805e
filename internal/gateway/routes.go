package gateway

import (
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// routeTable implements shard.Routes.
type routeTable struct {
	backhaul *backhaul.Backhaul
	links    *linkdriver.Ground
}

func (t routeTable) IsLinkConfirmed(spacecraft fleet.SpacecraftID) bool {
	return t.links.IsLinkConfirmed(spacecraft) && !t.links.IsInRescueMode(spacecraft)
}

func (t routeTable) ListLocks(spacecraft fleet.SpacecraftID) (locks []shard.Lock) {
	for _, route := range t.backhaul.ListRoutes(spacecraft) {
		locks = append(locks, shard.Lock{Contact: route.Contact, UplinkBPS: route.UplinkBPS})
	}
	return locks
}

func (t routeTable) IsStationReachable(station string) bool {
	return t.backhaul.IsStationReachable(station)
}

func (t routeTable) ListSpools(stream fleet.StreamID) []custody.SpoolInfo {
	return t.links.ListSpools(stream)
}
