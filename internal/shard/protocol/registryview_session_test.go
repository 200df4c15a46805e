package protocol

import (
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A gateway that has missed the end of a session still names its device, and one that is ahead of the leader names the next.
func TestLeaderJudgesTheHoldersOfAReusedAddressByID(t *testing.T) {
	address := netip.MustParseAddr("10.144.0.2")
	for _, known := range []fleet.Device{{ID: 1, Address: address, IsRevoked: true}, {ID: 2, Address: address}} {
		view := RegistryView{func() *fleet.Registry { return fleet.NewRegistry(fleet.Records{Devices: []fleet.Device{known}}) }}
		if !view.IsStreamRevoked(1, &custody.Spec{}, "") || view.IsStreamRevoked(2, &custody.Spec{}, "") {
			t.Errorf("with only device %d in the registry, expected device 1 to be revoked, and not device 2", known.ID)
		}
	}
}
