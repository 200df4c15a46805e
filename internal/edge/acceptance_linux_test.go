package edge

import (
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// runInNamespace runs a shell command in the network namespace of startLinuxPayload.
func (f *fixture) runInNamespace(command string) {
	if output, err := exec.Command("sh", "-ec", command).CombinedOutput(); err != nil {
		f.t.Fatalf("%s: %v: %s", command, err, output)
	}
}

// dropAllButSYNs makes payloadService answer SYNs and accept nothing.
func (f *fixture) dropAllButSYNs() {
	f.runInNamespace(`nft 'table ip loss { chain input { type filter hook input priority 0; tcp dport 80 tcp flags & syn == 0 drop; }; }'`)
}

func (f *fixture) waitForCommittedHandshakes(expectedCount int) {
	f.waitUntil("the handshakes are committed", func() bool {
		count := 0
		for _, info := range requireValue(f.Space[1].ListConnections(f.ctx, 0, 0)) {
			if info.IsEstablished {
				count++
			}
		}
		return count >= expectedCount
	})
}

func TestRestartFailsNoHandshakeThatALinuxServerHasNotAccepted(t *testing.T) {
	for name, change := range map[string]string{"valid cookies": "true", "lost cookies": "echo 0 >/proc/sys/net/ipv4/tcp_syncookies"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startLinuxPayload(t)
			f.runInNamespace("echo 2 >/proc/sys/net/ipv4/tcp_syncookies")
			listener := f.listenWithBacklog(5)
			f.dropAllButSYNs()
			f.queueCommands(5)
			f.SetContact(true)
			f.waitForCommittedHandshakes(1)
			f.restartSpacecraftOnTUN(f.newSpaceService())
			f.runInNamespace(change + "; nft delete table ip loss")
			f.serveCommands(listener, 0, 5, 0)
			f.expectAllDelivered()
		})
	}
}

// Linux also forgets a handshake once its accept queue has been full for a minute.
func TestHandshakeThatALinuxServerForgetsIsDialledAgain(t *testing.T) {
	t.Parallel()
	f := startLinuxPayload(t)
	f.runInNamespace("echo 2 >/proc/sys/net/ipv4/tcp_syncookies")
	listener := f.listenWithBacklog(1)
	f.dropAllButSYNs()
	f.queueCommands(3)
	f.SetContact(true)
	f.waitForCommittedHandshakes(1)
	f.runInNamespace("echo 0 >/proc/sys/net/ipv4/tcp_syncookies; nft delete table ip loss")
	f.serveCommands(listener, 0, 3, 0)
	f.expectAllDelivered()
}

func TestRecoveredHandshakeOvertakesALinuxPortThatAcceptsNothing(t *testing.T) {
	checkRecoveredHandshakeOvertakes(t, func(*fixture) {})
}

// After a crash without a counter, any committed handshake may have carried bytes.
func TestHandshakeThatCannotBeRetractedOvertakesALinuxPortThatAcceptsNothing(t *testing.T) {
	checkRecoveredHandshakeOvertakes(t, func(f *fixture) {
		_ = f.onBoard.Close()
		for _, info := range requireValue(f.Space[1].ListConnections(f.ctx, 0, 0)) {
			attachment := requireValue(f.Space[1].Attach(f.ctx, info.ID, 0))
			if err := attachment.SaveConnection(f.ctx, custody.Attach{Connection: info.Connection, IsEstablished: info.IsEstablished}); err != nil {
				t.Fatal(err)
			}
			attachment.Close()
		}
	})
}

func checkRecoveredHandshakeOvertakes(t *testing.T, beforeRestart func(*fixture)) {
	t.Parallel()
	f := startLinuxPayload(t)
	f.listenWithBacklog(5)
	healthy := requireValue(net.ListenTCP("tcp4", &net.TCPAddr{Port: 81}))
	f.closeAtEnd(healthy)
	f.dropAllButSYNs()
	f.queueCommands(1)
	f.openThroughAPI(81, []byte("behind"))
	f.SetContact(true)
	f.waitForCommittedHandshakes(1)
	time.Sleep(timing.MaxCommittedDuration / 3)
	beforeRestart(f)
	f.restartSpacecraftOnTUN(f.newSpaceService())
	_ = healthy.SetDeadline(time.Now().Add(testTimeout))
	conn := requireValue(healthy.Accept())
	f.closeAtEnd(conn)
	f.expectBytes(conn, []byte("behind"))
	f.expectEnd(conn, io.EOF)
}

func TestStoppingEdgeLeavesLinuxConnectionsToItsSuccessor(t *testing.T) {
	t.Parallel()
	f := startLinuxPayload(t)
	listener := f.listenWithBacklog(5).(*net.TCPListener)
	f.onBoard.StopDialling(f.ctx)
	f.queueCommands(3)
	f.SetContact(true)
	_ = listener.SetDeadline(time.Now().Add(time.Second))
	if _, err := listener.Accept(); !os.IsTimeout(err) {
		t.Fatalf("Accept returned error %v, expected no connection", err)
	}
	_ = listener.SetDeadline(time.Now().Add(testTimeout))
	f.restartSpacecraftOnTUN(f.newSpaceService())
	f.serveCommands(listener, 0, 3, 0)
	f.expectAllDelivered()
}
