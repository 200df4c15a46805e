package connect

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
)

func TestUnansweredHandshakeGoesToTheGatewayThatAdoptsTheDevice(t *testing.T) {
	names := []string{"gateway-1", "gateway-2", "gateway-3", "gateway-4"}
	buildEndpoint := func(name string) netip.AddrPort {
		return netip.AddrPortFrom(loopback, uint16(51820+slices.Index(names, name)))
	}
	var gateways []api.ProfileGateway
	for _, name := range names {
		gateways = append(gateways, api.ProfileGateway{Name: name, WireGuardEndpoint: buildEndpoint(name).String()})
	}
	for index, device := 0, netip.MustParseAddr("10.144.0.1"); index < 20; index, device = index+1, device.Next() {
		failed := names[index%len(names)]
		if actual, expected := selectNextEndpoint(device, gateways, buildEndpoint(failed)), buildEndpoint(handover.SelectSuccessor(device, failed, names)); actual != expected {
			t.Errorf("%s tries %s after %s, expected %s", device, actual, failed, expected)
		}
	}
}
