package connect

import (
	"crypto/ecdh"
	"crypto/rand"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const testTimeout = time.Minute

var loopback = netip.MustParseAddr("127.0.0.1")

// fixture is a session whose three WireGuard servers all lead to one payload host.
type fixture struct {
	t       *testing.T
	cluster *apitest.Cluster
	session *Session
	servers []*tunnel.Server
	// activeIndex is the server that last received a packet.
	activeIndex atomic.Int32
	// isUplinkDown drops the packets from the session to the payload.
	isUplinkDown atomic.Bool
	// dropsResets keeps the session's RSTs from the payload, which would discard unread bytes that a gateway keeps.
	dropsResets atomic.Bool
	payload     *tunnel.Host
	// listener is the payload's port 80, to which the session has a forward.
	listener net.Listener
	notices  chan string
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func generateKeyPair() (private, public fleet.Key) {
	key := requireValue(ecdh.X25519().GenerateKey(rand.Reader))
	return fleet.Key(key.Bytes()), fleet.Key(key.PublicKey().Bytes())
}

func isReset(packet header.IPv4) bool {
	return packet.TransportProtocol() == header.TCPProtocolNumber && header.TCP(packet.Payload()).Flags().Contains(header.TCPFlagRst)
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t, cluster: apitest.Start(t), notices: make(chan string, 1000)}
	devicePrivate, devicePublic := generateKeyPair()
	gatewayPrivate, gatewayPublic := apitest.WireGuardPrivateKey, pki.DerivePublicKey(apitest.WireGuardPrivateKey)
	records, profile := shardtest.NewRecords(), f.cluster.NewProfile(apitest.Engineer)
	records.Devices[0].PublicKey = devicePublic
	registry := fleet.NewRegistry(records)
	profile.DevicePrivateKey, profile.GatewayPublicKey, profile.DeviceAddress = devicePrivate.String(), gatewayPublic.String(), records.Devices[0].Address

	gatewaySide, payloadSide := tunnel.NewPipe(tunnel.MTU)
	f.payload = requireValue(tunnel.NewHost(payloadSide, records.Payloads[0].Address))
	t.Cleanup(func() { _, _ = f.payload.Close(), gatewaySide.Close() })
	f.listener = requireValue(f.payload.ListenTCP(80))
	for index := range profile.Gateways {
		server := requireValue(tunnel.NewServer(tunnel.ServerConfig{
			PrivateKey: gatewayPrivate, ListenAddress: netip.AddrPortFrom(loopback, 0), Registry: func() *fleet.Registry { return registry },
		}))
		t.Cleanup(func() { _ = server.Close() })
		server.SetReceiver(func(packets [][]byte) {
			if f.activeIndex.Store(int32(index)); f.isUplinkDown.Load() {
				return
			}
			for _, packet := range packets {
				if !f.dropsResets.Load() || !isReset(packet) {
					gatewaySide.Send([][]byte{append([]byte{}, packet...)})
				}
			}
		})
		f.servers = append(f.servers, server)
		profile.Gateways[index].WireGuardEndpoint = netip.AddrPortFrom(loopback, server.GetPort()).String()
	}
	gatewaySide.SetReceiver(func(packets [][]byte) {
		for _, packet := range packets {
			f.servers[f.activeIndex.Load()].Send([][]byte{append([]byte{}, packet...)})
		}
	})
	f.session = requireValue(Start(Config{
		Profile: profile, SOCKSAddress: "127.0.0.1:0", HTTPAddress: "127.0.0.1:0", Forwards: []Forward{{"127.0.0.1:0", "sat-001:80"}},
		Notify: func(line string) { f.notices <- line },
	}))
	t.Cleanup(func() {
		f.session.drainTimeout = 0
		_ = f.session.Close()
	})
	return f
}

// openConnection returns both ends of a connection through the forward.
func (f *fixture) openConnection() (*net.TCPConn, *tunnel.TCPConn) {
	local := f.dialListener(f.session.GetListeners().Forwards[0].ListenAddress)
	remote := requireValue(f.listener.Accept())
	_ = remote.SetDeadline(time.Now().Add(testTimeout))
	return local, remote.(*tunnel.TCPConn)
}

func (f *fixture) dialListener(address string) *net.TCPConn {
	socket := requireValue(net.Dial("tcp", address))
	f.t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	return socket.(*net.TCPConn)
}

func (f *fixture) waitForNotice(expected string) {
	f.t.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case line := <-f.notices:
			if strings.Contains(line, expected) {
				return
			}
		case <-timeout:
			f.t.Fatalf("no notice contains %q", expected)
		}
	}
}
