package edge

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestGatewayWithAStaleRegistryRefusesUntilItIsCurrent(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	var current atomic.Pointer[fleet.Registry]
	private, _ := deriveKeys(0)
	server := requireValue(tunnel.NewServer(tunnel.ServerConfig{PrivateKey: private, ListenAddress: loopback, Registry: current.Load, GetStaleRegistry: f.Registry.Load}))
	f.closeAtEnd(requireValue(ServeGateway(f.Ground, server, GatewayConfig{Name: shardtest.GatewayName, Registry: current.Load})))
	f.endpoint = netip.AddrPortFrom(loopback.Addr(), server.GetPort())
	f.startEngineer()
	if _, err := f.engineer.DialTCP(f.ctx, payloadService); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("the dial returned %v, expected a refusal", err)
	}
	current.Store(f.Registry.Load())
	f.waitUntil("the check of the peers", func() bool { return !server.HasUnverifiedPeers() })
	f.saveBytes([]byte("command"))
}
