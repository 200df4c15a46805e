package filecmd_test

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/edge"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// transferFixture is an API cluster with the real edge and file agent on sat-001.
// The working directory is temporary, and has the agent's directory, "payload".
type transferFixture struct {
	*apitest.Cluster
	net.Listener
	host *tunnel.Host
	// bytesUntilReset, if positive, counts down the agent's TCP bytes to one RST.
	bytesUntilReset atomic.Int64
	agentBytes      atomic.Int64
	// agentPause blocks the agent's connections while it is locked. With pausesAfterReset, the RST locks it.
	agentPause       sync.RWMutex
	pausesAfterReset atomic.Bool
	// outboxNanosecondsPerByte limits the rate of the outbox.
	outboxNanosecondsPerByte atomic.Int64
	// throttleAgent, unless nil, runs after each of the agent's reads and writes.
	throttleAgent atomic.Pointer[func()]
	// interceptConnection, unless nil, gets the next connection instead of the agent.
	interceptConnection atomic.Pointer[func(net.Conn)]
}

func startTransferFixture(t *testing.T, configure ...func(*agent.Config)) *transferFixture {
	t.Chdir(t.TempDir())
	t.Setenv(session.StateVariable, t.TempDir())
	f := &transferFixture{Cluster: clitest.StartAPICluster(t, apitest.Engineer)}
	address := netip.MustParseAddr("10.128.1.2")
	hostEnd, edgeEnd := tunnel.NewPipe(tunnel.SocketMTU)
	host := clitest.RequireResult(tunnel.NewHost(hostEnd, address))
	f.host, f.Listener = host, clitest.RequireResult(host.ListenTCP(protocol.Port))
	onBoard := clitest.RequireResult(edge.ServeSpacecraft(f.Space[1], map[netip.Addr]tunnel.Device{address: edgeEnd}, edge.SpacecraftConfig{GetClusterTime: f.Space[1].GetClusterTime, Receipts: &f.Space[1].Receipts}))
	stopped := make(chan error)
	go func() {
		config := agent.Config{
			Directory: "payload", Listener: f, OutboxSettleTime: 100 * time.Millisecond, Logger: slog.New(slog.DiscardHandler), DialUDP: host.DialUDP, IsExecutionAllowed: true,
			Dial: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
				connection, err := host.DialTCP(ctx, address)
				return dialledConnection{connection, f}, err
			},
		}
		for _, change := range configure {
			change(&config)
		}
		stopped <- agent.Run(t.Context(), config)
	}()
	t.Cleanup(func() {
		clitest.RequireSuccess(<-stopped)
		_, _ = onBoard.Close(), host.Close()
	})
	return f
}

func (f *transferFixture) Accept() (net.Conn, error) {
	connection, err := f.Listener.Accept()
	if intercept := f.interceptConnection.Swap(nil); intercept != nil && err == nil {
		(*intercept)(connection)
		return f.Accept()
	}
	return countedConnection{connection, f}, err
}

type dialledConnection struct {
	*tunnel.TCPConn
	fixture *transferFixture
}

func (c dialledConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Duration(c.fixture.outboxNanosecondsPerByte.Load()))
	return c.TCPConn.Write(data)
}

type countedConnection struct {
	net.Conn
	fixture *transferFixture
}

func (c countedConnection) Read(data []byte) (int, error)  { return c.countBytes(c.Conn.Read(data)) }
func (c countedConnection) Write(data []byte) (int, error) { return c.countBytes(c.Conn.Write(data)) }

func (c countedConnection) countBytes(byteCount int, err error) (int, error) {
	c.fixture.agentPause.RLock()
	c.fixture.agentBytes.Add(int64(byteCount))
	c.fixture.agentPause.RUnlock()
	if throttleAgent := c.fixture.throttleAgent.Load(); throttleAgent != nil {
		(*throttleAgent)()
	}
	if remaining := &c.fixture.bytesUntilReset; remaining.Load() > 0 && remaining.Add(-int64(byteCount)) <= 0 {
		if c.fixture.pausesAfterReset.Load() {
			c.fixture.agentPause.Lock()
		}
		c.Conn.(*tunnel.TCPConn).Abort()
	}
	return byteCount, err
}

func writeRandomFile(name string, byteCount int, seed byte) []byte {
	content := make([]byte, byteCount)
	clitest.RequireResult(rand.NewChaCha8([32]byte{seed}).Read(content))
	clitest.RequireSuccess(os.MkdirAll(filepath.Dir(name), 0o755))
	clitest.RequireSuccess(os.WriteFile(name, content, 0o755))
	return content
}

func expectFileContent(t *testing.T, name string, expected []byte) {
	t.Helper()
	if actual, err := os.ReadFile(name); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%s has %d bytes with error %v, expected %d matching bytes", name, len(actual), err, len(expected))
	}
}

func runForJob(t *testing.T, line, expectedState string) (job api.Job) {
	t.Helper()
	output := clitest.RunCases(t, clitest.Case{Line: line + " --json", Stdout: `"state": "` + expectedState + `"`})
	clitest.RequireSuccess(json.Unmarshal([]byte(output), &job))
	return job
}

func waitForFileCount(t *testing.T, pattern string, expectedCount int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); len(clitest.RequireResult(filepath.Glob(pattern))) != expectedCount; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %d matches of %s", expectedCount, pattern)
		}
	}
}
