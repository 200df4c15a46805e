package edge

import (
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// countHalfOpenConnections returns how many the thread's network namespace has, and how many a RST has ended.
func countHalfOpenConnections() (openCount, resetCount int) {
	const stateSYNReceived = "03"
	for line := range strings.Lines(string(requireValue(os.ReadFile("/proc/thread-self/net/tcp")))) {
		if strings.Fields(line)[3] == stateSYNReceived {
			openCount++
		}
	}
	lines := strings.Split(string(requireValue(os.ReadFile("/proc/thread-self/net/netstat"))), "\n")
	index := slices.Index(strings.Fields(lines[0]), "EmbryonicRsts")
	return openCount, requireValue(strconv.Atoi(strings.Fields(lines[1])[index]))
}

// The dials wait because the first SSH logins do not finish.
func TestWaitingDialsDoNotFillALinuxSYNQueue(t *testing.T) {
	t.Parallel()
	const streamCount, maxOpenCount = 128, 40
	f := startLinuxPayload(t)
	listener := f.listenWithBacklog(4 * streamCount)
	for range streamCount {
		f.openThroughAPI(payloadService.Port(), []byte("SSH-2.0-test\r\n"))
	}
	f.SetContact(true)
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		if openCount, resetCount := countHalfOpenConnections(); openCount <= maxOpenCount && resetCount >= streamCount-maxOpenCount {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("openCount is %d after %d resets, expected at most %d", openCount, resetCount, maxOpenCount)
		}
	}
	for range streamCount {
		conn := requireValue(listener.Accept())
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
	}
	f.expectAllDelivered()
}

// The server is fast, so that many handshakes are committed ahead. It then stops accepting, and the edge resets the first of them.
func TestRestartWhileALinuxServerIsStalledFailsNoStream(t *testing.T) {
	t.Parallel()
	const servedCount, commandCount = 40, 80
	f := startLinuxPayload(t)
	listener := f.listenWithBacklog(5)
	f.queueCommands(commandCount)
	f.SetContact(true)
	for index := range servedCount {
		f.serveCommands(listener, index, index+1, 0)
		// If the edge saw the FINs late, it would overestimate the backlog, and send bytes that a restart leaves in doubt.
		if _, err := f.Ground.ReadReply(f.ctx, fleet.StreamID{Spacecraft: 1, Number: 2 * uint64(index+1)}, 0); !errors.Is(err, io.EOF) {
			t.Fatalf("the reply to command %d gave %v, expected io.EOF", index, err)
		}
	}
	time.Sleep(10 * timing.MaxAcceptTimeout)
	f.restartSpacecraftOnTUN(f.newSpaceService())
	f.serveCommands(listener, servedCount, commandCount, 0)
	f.expectAllDelivered()
}
