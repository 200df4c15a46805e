package tunnel

import (
	"bytes"
	"crypto/ecdh"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

var (
	loopback             = netip.MustParseAddrPort("127.0.0.1:0")
	serverKey, clientKey = fleet.Key{1: 1}, fleet.Key{1: 2}
)

type roamingClient interface {
	Device
	recoveringClient
	SetEndpoint(netip.AddrPort)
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

func (s *testServer) HandleKeepalive(netip.Addr)                  { s.keepaliveCount.Add(1) }
func (s *testServer) HandleMisdirectedMessage(MisdirectedMessage) {}
func (s *testServer) ResendPackets(packets [][]byte)              { go s.Send(packets) }
func (s *testServer) MayTransmit(netip.Addr, bool) bool           { return true }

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
	server.Server = requireValue(NewServer(ServerConfig{PrivateKey: serverKey, ListenAddress: loopback, WorkerCount: maxServerSocketCount, Registry: server.currentRegistry.Load}))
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
	idle := server.getPeer(clientAddress)
	idle.mutex.Lock()
	idle.current.createdAt = idle.current.createdAt.Add(-device.RejectAfterTime)
	idle.mutex.Unlock()
	requireValue(host.Ping(newContext(t), clientAddress))
}

func TestServerDropsForgedSourcesAndReplays(t *testing.T) {
	server := startServer(t)
	client := requireValue(NewLightClient(server.buildClientConfig()))
	requireValue(startHost(t, client, clientAddress).Ping(newContext(t), echoService.Addr()))
	client.gateway.mutex.Lock()
	defer client.gateway.mutex.Unlock()
	for source, expectedCount := range map[netip.Addr]int{clientAddress: 1, clientAddress.Next(): 0} {
		packet := append([]byte{0: 0x45, 3: 20, 11: 0}, append(source.AsSlice(), 10, 128, 1, 2)...)
		message := client.gateway.current.appendMessage(nil, packet)
		var packets [][]byte
		for range 2 {
			packets, _ = server.appendPacket(packets, time.Now(), bytes.Clone(message), udpPath{remote: loopback})
		}
		if len(packets) != expectedCount {
			t.Errorf("two copies of a packet from %s gave %d packets", source, len(packets))
		}
	}
	initiation := buildInitiation(client.gateway)
	source := netip.AddrPortFrom(loopback.Addr(), client.GetPort())
	if first, second := server.acceptInitiation(initiation, udpPath{remote: source}), server.acceptInitiation(initiation, udpPath{remote: source}); first != nil || second == nil {
		t.Errorf("an initiation gave %v, and its replay %v", first, second)
	}
}

func TestInitiationUnderLoadNeedsACookie(t *testing.T) {
	server := startServer(t)
	client := requireValue(NewLightClient(server.buildClientConfig()))
	defer client.Close()
	isAdmitted := func() bool {
		client.gateway.mutex.Lock()
		defer client.gateway.mutex.Unlock()
		return server.admitUnderLoad(buildInitiation(client.gateway), udpPath{remote: netip.AddrPortFrom(loopback.Addr(), client.GetPort())})
	}
	if isAdmitted() {
		t.Fatal("an initiation without a cookie was admitted")
	}
	waitUntil(t, "the client has the cookie", isAdmitted)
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
	f.Add(buildInitiation(client.gateway))
	for kind, size := range []int{0, device.MessageInitiationSize, device.MessageResponseSize, device.MessageCookieReplySize, device.MessageKeepaliveSize} {
		f.Add(append([]byte{byte(kind)}, make([]byte, size)...)[:size])
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		packets, _ := client.appendPacket(nil, time.Now(), message, udpPath{remote: loopback})
		if len(packets) > 0 || client.gateway.current != nil || client.gateway.next != nil {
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

func TestPacketThatWaitsForASessionIsCopied(t *testing.T) {
	waiting, packet := startServer(t).loadPeer(derivePublicKey(clientKey)), []byte("own bytes")
	waiting.writePackets([][]byte{packet})
	copy(packet, "reused")
	if actual := string(waiting.pending[0]); actual != "own bytes" {
		t.Errorf("the pending packet is %q after the caller reused its buffer", actual)
	}
}
