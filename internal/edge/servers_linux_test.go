package edge

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// startLinuxPayload moves the test's goroutine to a new network namespace, whose kernel TCP is the payload.
func startLinuxPayload(t testing.TB) *fixture {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	runtime.LockOSThread() // never unlocked, so the thread and its namespace end with the goroutine
	if err := unix.Unshare(unix.CLONE_NEWNET); errors.Is(err, os.ErrPermission) && os.Getenv("CI") != "true" {
		t.Skip("creating a network namespace requires root")
	} else if err != nil {
		t.Fatal(err)
	}
	f.restartSpacecraftOnTUN(f.newSpaceService())
	return f
}

func (f *fixture) restartSpacecraftOnTUN(service testService) {
	_ = f.onBoard.Close()
	// Until its exec, a child process of a parallel test keeps the closed interface open.
	f.waitUntil("the previous interface is removed", func() bool {
		_, err := net.InterfaceByName("payload0")
		return err != nil
	})
	device := requireValue(tunnel.OpenTUN("payload0"))
	if err := device.Configure(payloadService.Addr(), []netip.Prefix{netip.PrefixFrom(deviceAddress, 32)}); err != nil {
		f.t.Fatal(err)
	}
	f.resumeSpacecraft(service, device)
}

func (f *fixture) listenWithBacklog(backlog int) net.Listener {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener := requireValue(config.Listen(f.ctx, "tcp4", payloadService.String())).(*net.TCPListener)
	f.closeAtEnd(listener)
	var listenErr error
	err := requireValue(listener.SyscallConn()).Control(func(descriptor uintptr) { listenErr = unix.Listen(int(descriptor), backlog) })
	if err := errors.Join(err, listenErr, listener.SetDeadline(time.Now().Add(testTimeout))); err != nil {
		f.t.Fatal(err)
	}
	return listener
}

func (f *fixture) queueCommands(count int) {
	for index := range count {
		f.openThroughAPI(payloadService.Port(), fmt.Append(nil, "command ", index))
	}
}

// serveCommands serves one connection at a time, and expects the commands of queueCommands in order.
func (f *fixture) serveCommands(listener net.Listener, startIndex, endIndex int, serviceTime time.Duration) {
	for index := startIndex; index < endIndex; index++ {
		conn := requireValue(listener.Accept())
		_ = conn.SetDeadline(time.Now().Add(testTimeout))
		if actual, err := io.ReadAll(conn); string(actual) != fmt.Sprint("command ", index) || err != nil {
			f.t.Fatalf("connection %d carried %q with error %v", index, actual, err)
		}
		time.Sleep(serviceTime)
		_ = conn.Close()
	}
}

func (f *fixture) expectAllDelivered() {
	for _, stream := range requireValue(f.Ground.ListStreams(f.ctx, shard.StreamFilter{})) {
		if info, err := f.Ground.WaitForOutcome(f.ctx, stream.ID); info.State != custody.StateDelivered {
			f.t.Fatalf("stream %s is %s with error %v, expected delivered", stream.ID, info.State, err)
		}
	}
}

func TestSlowLinuxServerGetsEveryQueuedCommandInOrder(t *testing.T) {
	for _, test := range []struct {
		backlog, commandCount int
		serviceTime           time.Duration
	}{{1, 10, 50 * time.Millisecond}, {5, 20, 100 * time.Millisecond}, {128, 300, 5 * time.Millisecond}} {
		t.Run("backlog "+strconv.Itoa(test.backlog), func(t *testing.T) {
			t.Parallel()
			f := startLinuxPayload(t)
			listener := f.listenWithBacklog(test.backlog)
			f.queueCommands(test.commandCount)
			f.SetContact(true)
			f.serveCommands(listener, 0, test.commandCount, test.serviceTime)
			f.expectAllDelivered()
		})
	}
}

func TestLinuxServerThatStartsDuringThePassGetsQueuedCommands(t *testing.T) {
	t.Parallel()
	const commandCount = 20
	f := startLinuxPayload(t)
	f.queueCommands(commandCount)
	f.SetContact(true)
	f.waitForEvent(custody.EventDelayed, "connection_refused")
	f.serveCommands(f.listenWithBacklog(5), 0, commandCount, 0)
	f.expectAllDelivered()
}

// Like sshd, the server sends its banner at once, and authenticates after several round trips.
func TestLinuxSSHServerGetsFewerLoginsThanMaxStartups(t *testing.T) {
	t.Parallel()
	const sessionCount, maxStartups, roundTripCount = 25, 10, 5
	f, banner := startLinuxPayload(t), []byte("SSH-2.0-test\r\n")
	listener := f.listenWithBacklog(128)
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for range sessionCount {
		client := f.saveBytes(banner)
		sessions.Go(func() { _, _ = io.Copy(client, client); _ = client.Close() })
	}
	f.SetContact(true)
	var loginCount atomic.Int32
	for range sessionCount {
		conn := requireValue(listener.Accept())
		if count := loginCount.Add(1); count > maxStartups {
			t.Errorf("loginCount is %d, expected at most %d", count, maxStartups)
		}
		sessions.Go(func() {
			defer conn.Close()
			defer loginCount.Add(-1)
			for range roundTripCount {
				time.Sleep(20 * time.Millisecond)
				_, _ = conn.Write(banner)
				if actual, err := io.ReadAll(io.LimitReader(conn, int64(len(banner)))); !bytes.Equal(actual, banner) {
					t.Errorf("read %q with error %v, expected %q", actual, err, banner)
				}
			}
		})
	}
}

// The later handshakes wait for the first logins, for longer than Linux keeps so many half-open connections.
func TestLinuxServerThatPrunesHalfOpenConnectionsGetsEveryStream(t *testing.T) {
	t.Parallel()
	const backlog, slowLoginCount, loginDuration = 16, 8, 9 * time.Second
	f := startLinuxPayload(t)
	listener := f.listenWithBacklog(backlog)
	for range slowLoginCount + backlog {
		f.openThroughAPI(payloadService.Port(), []byte("SSH-2.0-test\r\n"))
	}
	f.SetContact(true)
	go func() {
		for closeTime := time.Now().Add(loginDuration); ; {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			time.AfterFunc(time.Until(closeTime), func() { _, _ = io.Copy(io.Discard, conn); _ = conn.Close() })
		}
	}()
	f.expectAllDelivered()
}

func BenchmarkQueuedCommandsToLinuxServer(b *testing.B) {
	f := startLinuxPayload(b)
	listener := f.listenWithBacklog(128)
	f.queueCommands(b.N)
	b.ResetTimer()
	f.SetContact(true)
	f.serveCommands(listener, 0, b.N, 0)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "connections/s")
	b.StopTimer()
}
