package edge

import (
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestDeviceStaysOnTheFloatingAddress(t *testing.T) {
	t.Parallel()
	for name, isOwnerAbsent := range map[string]bool{"takeover": true, "move from a running gateway": false} {
		t.Run(name, func(t *testing.T) {
			f, group := startGatewayGroup(t, shardtest.NewRecords(), func(f *fixture) { f.floatingAddress = netip.MustParseAddr("127.0.0.9") })
			f.floatingHolder.Store(gatewayNames[0])
			f.client.SetEndpoint(netip.AddrPortFrom(f.floatingAddress, group.endpoints[0].Port()))
			client, server := f.connectPair()
			f.waitUntil("the floating address is committed", func() bool { return group.getOwner(1).IsFloating })
			f.floatingHolder.Store(gatewayNames[1])
			group.isFirstAbsent.Store(isOwnerAbsent)
			group.hasStableLeader.Store(true)
			f.waitUntil("the device has moved", func() bool {
				return group.getOwner(1).Gateway != gatewayNames[0] && f.client.GetEndpoint().Port() != group.endpoints[0].Port()
			})
			requireValue(server.Write([]byte("x")))
			requireValue(client.Read(make([]byte, 1)))
			if endpoint := f.client.GetEndpoint(); endpoint.Addr() != f.floatingAddress {
				t.Errorf("the client's endpoint is %s, expected %s", endpoint, f.floatingAddress)
			}
		})
	}
}
