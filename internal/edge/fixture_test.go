package edge

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const testTimeout = time.Minute

var (
	loopback       = netip.MustParseAddrPort("127.0.0.1:0")
	deviceAddress  = netip.MustParseAddr("10.144.0.1")
	payloadService = netip.MustParseAddrPort("10.128.1.2:80")
	otherService   = netip.MustParseAddrPort("10.128.1.3:80")
)

// fixture is real custody with both edges, a payload on a Unix socket, and an engineer behind wireguard-go.
type fixture struct {
	*shardtest.Cluster
	t                 testing.TB
	ctx               context.Context
	socketPath        string
	gateway, onBoard  testEdge
	endpoint          netip.AddrPort
	client            *tunnel.Client
	engineer, payload *tunnel.Host
	firstServer       *tunnel.Server
	listener          net.Listener
	offerLog          offerLog
	timing            *timeouts.Timing
	limiter           *overload.Limiter
	// If floatingAddress is valid, the gateways listen on all addresses, and floatingHolder names one of them.
	floatingAddress netip.Addr
	floatingHolder  atomic.Value
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// deriveKeys returns the keys of a device, or for id 0 those of the gateways.
func deriveKeys(id fleet.DeviceID) (private, public fleet.Key) {
	private = sha256.Sum256(fmt.Append(nil, id))
	return private, fleet.Key(requireValue(ecdh.X25519().NewPrivateKey(private[:])).PublicKey().Bytes())
}

func generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// startSpaceSegment starts everything but the gateway and the engineer.
func startSpaceSegment(t testing.TB, records fleet.Records) *fixture {
	for index := range records.Devices {
		_, records.Devices[index].PublicKey = deriveKeys(records.Devices[index].ID)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	directory := requireValue(os.MkdirTemp("", "edge")) // t.TempDir can exceed the length limit of a socket path.
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	f := &fixture{Cluster: shardtest.Start(t, records), t: t, ctx: ctx, socketPath: filepath.Join(directory, "socket")}
	f.startSpacecraft()
	return f
}

func startFixture(t testing.TB, records fleet.Records) *fixture {
	f := startSpaceSegment(t, records)
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	return f
}

func (f *fixture) closeAtEnd(closer io.Closer) { f.t.Cleanup(func() { _ = closer.Close() }) }

func (f *fixture) startSpacecraft() { f.resumeSpacecraft(f.newSpaceService(), f.listenOnSocket()) }

func (f *fixture) startPayload() {
	// The listener must exist before the socket connects, or a waiting SYN would be refused.
	hostEnd, socketEnd := tunnel.NewPipe(tunnel.SocketMTU)
	f.payload = requireValue(tunnel.NewHost(hostEnd, payloadService.Addr()))
	f.listener = requireValue(f.payload.ListenTCP(payloadService.Port()))
	socket := tunnel.DialSocket(f.socketPath)
	tunnel.Bridge(socketEnd, socket)
	for _, closer := range []io.Closer{socket, socketEnd, f.payload} {
		f.closeAtEnd(closer)
	}
}

func (f *fixture) startGateway(name string, service testService) (testEdge, netip.AddrPort) {
	private, _ := deriveKeys(0)
	config := tunnel.ServerConfig{PrivateKey: private, ListenAddress: loopback, Registry: f.Registry.Load, FloatingAddress: f.floatingAddress}
	if f.floatingAddress.IsValid() {
		config.ListenAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	}
	server := requireValue(tunnel.NewServer(config))
	if f.firstServer == nil {
		f.firstServer = server
	}
	holder := holdingTunnel{server, func() bool { return f.floatingHolder.Load() == name }}
	edge := testEdge{requireValue(ServeGateway(testCustody{service}, server, GatewayConfig{
		Config: Config{Timing: f.timing}, Name: name, Registry: f.Registry.Load, Tunnel: holder, Limiter: f.limiter,
	})).Workers[0]}
	f.closeAtEnd(edge)
	return edge, netip.AddrPortFrom(loopback.Addr(), server.GetPort())
}

// holdingTunnel holds the floating address while isHolder returns true.
type holdingTunnel struct {
	*tunnel.Server
	isHolder func() bool
}

func (t holdingTunnel) HoldsFloatingAddress() bool { return t.isHolder() }

func (f *fixture) buildClientConfig(id fleet.DeviceID) tunnel.ClientConfig {
	config := tunnel.ClientConfig{Endpoint: f.endpoint, ListenAddress: loopback}
	config.PrivateKey, _ = deriveKeys(id)
	_, config.ServerPublicKey = deriveKeys(0)
	return config
}

func (f *fixture) startEngineer() {
	f.client = requireValue(tunnel.NewClient(f.buildClientConfig(1)))
	f.engineer = requireValue(tunnel.NewHost(f.client, deviceAddress))
	f.closeAtEnd(f.engineer)
}

func (f *fixture) dialFrom(host *tunnel.Host, remote netip.AddrPort) *tunnel.TCPConn {
	f.t.Helper()
	conn, err := host.DialTCP(f.ctx, remote)
	if err != nil {
		f.t.Fatal(err)
	}
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn
}

func (f *fixture) acceptFrom(listener net.Listener) *tunnel.TCPConn {
	f.t.Helper()
	defer context.AfterFunc(f.ctx, func() { _ = listener.Close() })()
	conn, err := listener.Accept()
	if err != nil {
		f.t.Fatal(err)
	}
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn.(*tunnel.TCPConn)
}

func (f *fixture) connectPair() (client, server *tunnel.TCPConn) {
	f.SetContact(true)
	return f.dialFrom(f.engineer, payloadService), f.acceptFrom(f.listener)
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.t.Helper()
	for !isDone() {
		if sleep.For(f.ctx, 2*time.Millisecond) != nil {
			f.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// saveBytes opens a connection to the payload, and returns once data is acknowledged.
func (f *fixture) saveBytes(data []byte) *tunnel.TCPConn {
	conn := f.dialFrom(f.engineer, payloadService)
	requireValue(conn.Write(data))
	f.waitUntil("the bytes are acknowledged", func() bool {
		acked, _ := conn.GetAckedBytes()
		return acked == uint64(len(data))
	})
	return conn
}

func sendAndClose(conn *tunnel.TCPConn, data []byte) {
	_, _ = conn.Write(data)
	_ = conn.CloseWrite()
}

func (f *fixture) expectBytes(conn io.Reader, expected []byte) {
	f.t.Helper()
	actual := make([]byte, len(expected))
	if count, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
		f.t.Fatalf("read %d bytes with error %v, expected %d matching bytes", count, err, len(expected))
	}
}

func (f *fixture) expectEnd(conn io.Reader, expected error) {
	f.t.Helper()
	if count, err := conn.Read(make([]byte, 1)); !errors.Is(err, expected) {
		f.t.Fatalf("read %d bytes with error %v, expected %v", count, err, expected)
	}
}

func (f *fixture) getNewestStream() custody.StreamInfo {
	return requireValue(f.Ground.ListStreams(f.ctx, shard.StreamFilter{IncludesUnused: true}))[0]
}

func (f *fixture) expectOutcome(state custody.State, deliveredBytes int) {
	f.t.Helper()
	info, err := f.Ground.WaitForOutcome(f.ctx, f.getNewestStream().ID)
	if err != nil || info.State != state || info.DeliveredBytes != uint64(deliveredBytes) || info.InDoubtBytes != 0 {
		f.t.Fatalf("stream is %+v with error %v, expected %s after %d bytes", info, err, state, deliveredBytes)
	}
}

func (f *fixture) waitForDetachment() {
	f.t.Helper()
	f.waitUntil("all connections are detached", func() bool {
		return len(requireValue(f.Ground.ListConnections(f.ctx, 0, 1)))+len(requireValue(f.Space[1].ListConnections(f.ctx, 0, 0))) == 0
	})
}
