package tcp

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// Slow commits raise a sender's timeout as rto_min does here.
func TestLinuxSenderWithALongTimeoutRepeatsItsFlightToARebuiltConnection(t *testing.T) {
	t.Parallel()
	const credit = 1 << 20
	f, ctx := newKernelFixture(t, Config{}, map[string]string{"tcp_early_retrans": "0"}), newTestContext(t)
	f.runShell(fmt.Sprintf("ip route add %v dev splice0 rto_min 120s", localAddress.Addr()))
	first, record := f.startHandshake(1)
	first.Establish()
	expected, sender := generateBytes(1, 10_000), f.acceptConnection()
	_, err := sender.Write(expected)
	requireNoError(t, err)
	for receivedCount := 0; receivedCount < len(expected); {
		_, data, err := first.Read(ctx)
		requireNoError(t, err)
		receivedCount += len(data)
	}
	first.Drop()

	rebuilt, err := f.stack.Rebuild(record, Progress{Credit: credit})
	requireNoError(t, err)
	var actual []byte
	for len(actual) < len(expected) {
		_, data, err := rebuilt.Read(ctx)
		requireNoError(t, err)
		actual = append(actual, data...)
		rebuilt.Commit(uint64(len(actual)), false, credit)
	}
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the rebuilt connection read %d bytes that differ from the %d sent", len(actual), len(expected))
	}
}

func TestLinuxSenderWithALongTimeoutRepeatsWhatTheMemoryBudgetDropped(t *testing.T) {
	t.Parallel()
	const credit = 1 << 20
	f, ctx := newKernelFixture(t, Config{MemoryBudgetBytes: 1 << 20}, map[string]string{"tcp_early_retrans": "0"}), newTestContext(t)
	f.runShell(fmt.Sprintf("ip route add %v dev splice0 rto_min 120s initcwnd 100", localAddress.Addr()))
	conn, _ := f.startHandshake(1)
	conn.Establish()
	conn.Commit(0, false, credit)
	expected, sender := generateBytes(1, 50_000), f.acceptConnection()
	f.stack.runLocked(func() { f.stack.stack.budget.limitBytes = 0 })
	_, err := sender.Write(expected)
	requireNoError(t, err)
	var actual []byte
	for len(actual) < len(expected) {
		_, data, err := conn.Read(ctx)
		requireNoError(t, err)
		if actual = append(actual, data...); len(actual) >= minBufferBytes {
			conn.Commit(uint64(len(actual)), false, credit)
		}
	}
	if !bytes.Equal(actual, expected) || f.stack.GetCounters().BufferDrops == 0 {
		t.Fatalf("read %d bytes with the counters %+v, expected the %d sent, after a drop", len(actual), f.stack.GetCounters(), len(expected))
	}
}

func TestLinuxSenderWithALongTimeoutRepeatsALostLastSegment(t *testing.T) {
	t.Parallel()
	const answerTimeout = 8 * time.Second
	f := newKernelFixture(t, Config{}, map[string]string{"tcp_early_retrans": "0"})
	f.runShell(fmt.Sprintf("ip route add %v dev splice0 rto_min 120s", localAddress.Addr()))
	conn, _ := f.startHandshake(1)
	conn.Establish()
	sender := f.acceptConnection()
	f.dropsNextData.Store(true)
	_, err := sender.Write(generateBytes(1, 1000))
	requireNoError(t, err)
	skiptest.ExpectFailure(t, "B1", func() error {
		ctx, cancel := context.WithTimeoutCause(t.Context(), answerTimeout, fmt.Errorf("the segment was not repeated within %v", answerTimeout))
		defer cancel()
		_, _, err := conn.Read(ctx)
		return err
	})
}
