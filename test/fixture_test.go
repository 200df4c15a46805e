package test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	_ "github.com/kovarra-orbital/passvpn/internal/cli" // A change of the command must invalidate cached test results.
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	fastBPS  = 20_000_000
	sinkPort = 9000
)

// fixture is a running cluster as its users see it.
type fixture struct {
	*cluster.Cluster // Nil if `passvpn up` runs the cluster.
	t                *testing.T
	ctx              context.Context
	manifest         cluster.Manifest
	operator         *client.Client
	sink             *sink // The server on sinkPort of sat-001.
}

// startCluster starts the small fleet without contacts or recorders, so sat-001 is in a gap. configure may be nil.
func startCluster(t *testing.T, configure func(*cluster.Options)) *fixture {
	t.Parallel()
	options := cluster.Options{Directory: t.TempDir(), Executable: getExecutable(t), Fleet: cluster.BuildSmallFleet()}
	f := &fixture{t: t, ctx: createContext(t), sink: startSink(t)}
	options.Fleet.Spacecraft, options.Fleet.Stations = options.Fleet.Spacecraft[:1], options.Fleet.Stations[:2]
	options.Fleet.Contacts, options.Fleet.IsPeriodic, options.Fleet.Duration, options.Fleet.RecorderLimitBytes = nil, false, 0, 0
	options.Forwards = []cluster.Forward{{Spacecraft: "sat-001", Port: sinkPort, Destination: f.sink.address}}
	if configure != nil {
		configure(&options)
	}
	var err error
	f.Cluster, err = cluster.Start(f.ctx, options)
	requireSuccess(t, err)
	f.manifest, f.operator = f.BuildManifest(), f.GetOperatorClient()
	t.Cleanup(f.checkNodeLogs)
	t.Cleanup(f.Close)
	return f
}

func (f *fixture) checkNodeLogs() {
	for _, node := range f.manifest.Nodes {
		content := readFile(f.t, node.LogFile)
		for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
			if index := bytes.Index(content, []byte(marker)); index >= 0 {
				f.t.Errorf("%s logged:\n%.6000s", node.Name, content[index:])
			}
		}
		if f.t.Failed() {
			f.t.Logf("end of the log of %s:\n%s", node.Name, content[max(0, len(content)-3000):])
		}
	}
}

// buildContact returns a contact of sat-001 with the same rate in both directions.
func buildContact(station string, start time.Time, duration time.Duration, rateBPS uint64) api.Contact {
	return api.Contact{Station: station, Spacecraft: "sat-001", Start: start, End: start.Add(duration), UplinkBPS: rateBPS, DownlinkBPS: rateBPS}
}

func (f *fixture) replacePlan(contacts ...api.Contact) {
	f.t.Helper()
	_, err := f.operator.ApplyPlan(f.ctx, api.PlanRequest{Contacts: append([]api.Contact{}, contacts...), IsForced: true})
	requireSuccess(f.t, err)
}

// openPass starts a pass that outlasts the test.
func (f *fixture) openPass() {
	f.t.Helper()
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, fastBPS))
	f.waitForRoutes("gs-01")
}

// scheduleHandover starts a slow pass over gs-01, which gs-02 joins. A second
// after gs-01's LOS, which it returns, the link becomes fast.
func (f *fixture) scheduleHandover(slowBPS uint64) time.Time {
	f.t.Helper()
	first := buildContact("gs-01", time.Now().Add(time.Second), 5*time.Second, slowBPS)
	second := buildContact("gs-02", first.Start.Add(2*time.Second), 4*time.Second, slowBPS)
	f.replacePlan(first, second, buildContact("gs-02", second.End, time.Hour, fastBPS))
	return first.End
}

func (f *fixture) waitForRoutes(stations ...string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, "the expected stations have routes", func() bool {
		list, err := f.operator.ListRoutes(f.ctx, "")
		var actual []string
		for _, route := range list.Routes {
			actual = append(actual, route.Station)
		}
		slices.Sort(actual)
		return err == nil && slices.Equal(actual, stations)
	})
}

func (f *fixture) waitForEvent(description string, matches func(api.Event) bool) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, "there is an event for "+description, func() bool {
		page, err := f.operator.ListEvents(f.ctx, client.EventFilter{})
		return err == nil && slices.ContainsFunc(page.Events, matches)
	})
}

func (f *fixture) buildCLICommand(profile string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.ctx, getExecutable(f.t), arguments...)
	command.Env = append(os.Environ(), "PASSVPN_PROFILE="+profile, "GORACE=atexit_sleep_ms=0")
	return command
}

func (f *fixture) runCLI(profile string, expectedExitCode int, stdin []byte, arguments ...string) *child {
	f.t.Helper()
	command := f.buildCLICommand(profile, arguments...)
	command.Stdin = bytes.NewReader(stdin)
	return startChild(f.t, command).requireExitCode(f.t, expectedExitCode)
}

// sendStream saves content for a port of sat-001 with `passvpn send`.
func (f *fixture) sendStream(destination string, content []byte) (stream api.Stream) {
	f.t.Helper()
	result := f.runCLI(f.manifest.EngineerProfile, 0, content, "send", destination, "--json")
	requireSuccess(f.t, json.Unmarshal(result.stdout.Bytes(), &stream))
	if stream.SavedBytes != uint64(len(content)) {
		f.t.Fatalf("saved_bytes is %d, expected %d", stream.SavedBytes, len(content))
	}
	return stream
}

// requireEcho needs a pass.
func (f *fixture) requireEcho() {
	f.t.Helper()
	content := generateContent(100_000)
	result := f.runCLI(f.manifest.EngineerProfile, 0, content, "send", "sat-001:7", "--wait")
	requireEqualBytes(f.t, "the echo", result.stdout.Bytes(), content)
}

// connectHost joins the VPN with an account's WireGuard key and a user-space TCP stack.
func (f *fixture) connectHost(account string, gatewayIndex int) *tunnel.Host {
	f.t.Helper()
	return connectProfile(f.ctx, f.t, f.BuildProfile(account), gatewayIndex)
}

func connectProfile(ctx context.Context, t testing.TB, profile *api.Profile, gatewayIndex int) *tunnel.Host {
	t.Helper()
	config := tunnel.ClientConfig{
		Endpoint:      netip.MustParseAddrPort(profile.Gateways[gatewayIndex].WireGuardEndpoint),
		ListenAddress: netip.MustParseAddrPort("127.0.0.1:0"),
	}
	requireSuccess(t, config.PrivateKey.UnmarshalText([]byte(profile.DevicePrivateKey)))
	requireSuccess(t, config.ServerPublicKey.UnmarshalText([]byte(profile.GatewayPublicKey)))
	device, err := tunnel.NewClient(config)
	requireSuccess(t, err)
	host, err := tunnel.NewHost(device, profile.DeviceAddress)
	requireSuccess(t, err)
	context.AfterFunc(ctx, func() { host.Close() })
	return host
}

func (f *fixture) getPayloadAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(f.manifest.Spacecraft[0].PayloadAddress, port)
}

func (f *fixture) dialPayload(host *tunnel.Host, port uint16) *tunnel.TCPConn {
	f.t.Helper()
	connection, err := host.DialTCP(f.ctx, f.getPayloadAddress(port))
	requireSuccess(f.t, err)
	return connection
}

func countAckedBytes(connection *tunnel.TCPConn) int {
	ackedBytes, _ := connection.GetAckedBytes()
	return int(ackedBytes)
}

// writeUntilAcked returns when the TCP ACK of content has arrived.
func (f *fixture) writeUntilAcked(connection *tunnel.TCPConn, content []byte) {
	f.t.Helper()
	expected := countAckedBytes(connection) + len(content)
	_, err := connection.Write(content)
	requireSuccess(f.t, err)
	for ackedBytes, changed := connection.GetAckedBytes(); int(ackedBytes) < expected; ackedBytes, changed = connection.GetAckedBytes() {
		select {
		case <-changed:
		case <-f.ctx.Done():
			f.t.Fatalf("%d bytes are acknowledged, expected %d", ackedBytes, expected)
		}
	}
}

func (f *fixture) applyToNodes(action func(name string) error, names ...string) {
	f.t.Helper()
	for _, name := range names {
		requireSuccess(f.t, action(name))
	}
}

// sink is a TCP server that records what each connection receives.
type sink struct {
	address     string
	mutex       sync.Mutex
	connections []sinkConnection
}

type sinkConnection struct {
	content      []byte
	lastReadTime time.Time
	endCause     error // io.EOF after a FIN.
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startSink(t *testing.T) *sink {
	listener := listenOnLoopback(t)
	s := &sink{address: listener.Addr().String()}
	go func() {
		for index := 0; ; index++ {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			s.mutex.Lock()
			s.connections = append(s.connections, sinkConnection{})
			s.mutex.Unlock()
			go s.recordConnection(index, connection)
		}
	}()
	return s
}

func (s *sink) recordConnection(index int, connection io.ReadCloser) {
	defer connection.Close()
	buffer := make([]byte, 64<<10)
	for err := error(nil); err == nil; {
		var byteCount int
		byteCount, err = connection.Read(buffer)
		s.mutex.Lock()
		record := &s.connections[index]
		if record.endCause = err; byteCount > 0 {
			record.content, record.lastReadTime = append(record.content, buffer[:byteCount]...), time.Now()
		}
		s.mutex.Unlock()
	}
}

func (s *sink) listConnections() []sinkConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.connections)
}

// requireDelivery waits until the sink's only connection has received exactly the expected bytes.
func (f *fixture) requireDelivery(expected []byte) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, "the sink has the saved bytes", func() bool {
		connections := f.sink.listConnections()
		return len(connections) > 0 && (len(connections[0].content) >= len(expected) || connections[0].endCause != nil)
	})
	f.requireEcho() // A duplicate would arrive meanwhile.
	connections := f.sink.listConnections()
	if len(connections) != 1 {
		f.t.Fatalf("the sink has %d connections, expected 1", len(connections))
	}
	requireEqualBytes(f.t, "the delivered stream", connections[0].content, expected)
}
