package tunnel

import (
	"crypto/ecdh"
	"net/netip"
	"sync/atomic"
	"testing"

	"golang.zx2c4.com/wireguard/device"

	"passvpn/internal/fleet"
)

var (
	loopback             = netip.MustParseAddrPort("127.0.0.1:0")
	serverKey, clientKey = fleet.Key{1: 1}, fleet.Key{1: 2}
)

type roamingClient interface {
	Device
	SetEndpoint(netip.AddrPort)
	GetEndpoint() netip.AddrPort
}

var clientConstructors = map[string]func(ClientConfig) roamingClient{
	"Client":      func(config ClientConfig) roamingClient { return requireValue(NewClient(config)) },
	"LightClient": func(config ClientConfig) roamingClient { return requireValue(NewLightClient(config)) },
}

func derivePublicKey(key fleet.Key) fleet.Key {
	return fleet.Key(requireValue(ecdh.X25519().NewPrivateKey(key[:])).PublicKey().Bytes())
}

type testServer struct {
	*Server
	currentRegistry atomic.Pointer[fleet.Registry]
	keepaliveCount  atomic.Int64
	endpoint        netip.AddrPort
}

func (s *testServer) HandleKeepalive(netip.Addr)          { s.keepaliveCount.Add(1) }
func (s *testServer) HandleUnknownSession(netip.AddrPort) {}
func (s *testServer) MayTransmit(bool) bool               { return true }

func (s *testServer) setRevoked(isRevoked bool) {
	s.currentRegistry.Store(fleet.NewRegistry(fleet.Records{Devices: []fleet.Device{
		{ID: 1, PublicKey: derivePublicKey(clientKey), Address: clientAddress, IsRevoked: isRevoked},
		{ID: 2, PublicKey: derivePublicKey(fleet.Key{1: 3}), Address: clientAddress.Next()},
	}}))
}

func (s *testServer) buildClientConfig() ClientConfig {
	return ClientConfig{PrivateKey: clientKey, ServerPublicKey: derivePublicKey(serverKey), Endpoint: s.endpoint, ListenAddress: loopback}
}

func startServer(t testing.TB) *testServer {
	server := &testServer{}
	server.setRevoked(false)
	server.Server = requireValue(NewServer(ServerConfig{PrivateKey: serverKey, ListenAddress: loopback, Registry: server.currentRegistry.Load}))
	server.SetSessionHandler(server)
	server.endpoint = netip.AddrPortFrom(loopback.Addr(), server.GetPort())
	startEchoHost(t, server)
	return server
}

func TestClientRoamsBetweenServers(t *testing.T) {
	for name, newClient := range clientConstructors {
		t.Run(name, func(t *testing.T) {
			first, second, third := startServer(t), startServer(t), startServer(t)
			client := newClient(first.buildClientConfig())
			host := startHost(t, client, clientAddress)
			checkEcho(t, dialEcho(t, host), 1<<20)
			if count := first.CountSessions(); count != 1 {
				t.Errorf("loaded %d peers, expected only the one that connected", count)
			}
			second.Connect(clientAddress, first.GetEndpoint(clientAddress))
			first.Disconnect(clientAddress)
			waitUntil(t, "the client roams", func() bool {
				if second.keepaliveCount.Load() == 0 {
					return false
				}
				second.Connect(clientAddress, netip.AddrPort{})
				return client.GetEndpoint() == second.endpoint
			})
			checkEcho(t, dialEcho(t, host), 1000)
			second.Disconnect(clientAddress)
			client.SetEndpoint(third.endpoint)
			waitUntil(t, "the keepalive is reported", func() bool { return third.keepaliveCount.Load() > 0 })
			checkEcho(t, dialEcho(t, host), 1000)
		})
	}
}

func TestRevokedDeviceLosesItsSession(t *testing.T) {
	server := startServer(t)
	client := requireValue(NewLightClient(server.buildClientConfig()))
	requireValue(startHost(t, client, clientAddress).Ping(newContext(t), echoService.Addr()))
	server.setRevoked(true)
	waitUntil(t, "the session is removed", func() bool { return server.CountSessions() == 0 })
	client.SetEndpoint(server.endpoint)
	waitUntil(t, "the handshake is dropped", func() bool { return server.CountDrops() > 0 })
	if count := server.CountSessions(); count != 0 {
		t.Errorf("loaded %d peers after the revocation", count)
	}
}

func TestIdleSessionGetsPacketsAfterHandshake(t *testing.T) {
	server := startServer(t)
	host := startHost(t, server, echoService.Addr())
	client := startHost(t, requireValue(NewLightClient(server.buildClientConfig())), clientAddress)
	requireValue(client.Ping(newContext(t), echoService.Addr()))
	idle, _ := server.getSession(clientAddress)
	server.mutex.Lock()
	idle.lastReceive = idle.lastReceive.Add(-sessionIdleTimeout)
	server.mutex.Unlock()
	idle.peer.ExpireCurrentKeypairs()
	requireValue(host.Ping(newContext(t), clientAddress))
}

func TestServerReportsPortInUse(t *testing.T) {
	server := startServer(t)
	if _, err := NewServer(ServerConfig{PrivateKey: serverKey, ListenAddress: server.endpoint, Registry: server.currentRegistry.Load}); err == nil {
		t.Error("two servers listen on one port")
	}
}

func FuzzWireGuardMessages(f *testing.F) {
	client := requireValue(NewLightClient(ClientConfig{PrivateKey: clientKey, ServerPublicKey: derivePublicKey(serverKey), ListenAddress: loopback}))
	f.Cleanup(func() { _ = client.Close() })
	privateKey := requireValue(ecdh.X25519().NewPrivateKey(serverKey[:]))
	f.Add(requireValue(client.handshaker.createInitiation()))
	for kind, size := range []int{0, device.MessageInitiationSize, device.MessageResponseSize, device.MessageCookieReplySize, device.MessageKeepaliveSize} {
		f.Add(append([]byte{byte(kind)}, make([]byte, size)...)[:size])
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		if len(message) == device.MessageInitiationSize {
			if key, err := decryptInitiatorKey(privateKey, message); err == nil && key != derivePublicKey(clientKey) {
				t.Fatalf("decrypted key %s, which no initiation contained", key)
			}
		}
		if _, err := client.handleMessage(message, loopback); err == nil {
			t.Fatal("accepted a message that no server sent")
		}
	})
}

func BenchmarkEcho(b *testing.B) {
	for name, newClient := range clientConstructors {
		b.Run(name, func(b *testing.B) {
			conn := dialEcho(b, startHost(b, newClient(startServer(b).buildClientConfig()), clientAddress))
			b.SetBytes(32 << 20)
			for b.Loop() {
				checkEcho(b, conn, 32<<20)
			}
		})
	}
}
