package tcp

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func expectRead(t *testing.T, conn *BlockingConn, expectedOffset uint64, expectedData string, expectedErr error) {
	t.Helper()
	offset, data, err := conn.Read(newTestContext(t))
	if offset != expectedOffset || string(data) != expectedData || !errors.Is(err, expectedErr) {
		t.Fatalf("Read returned (%d, %q, %v), expected (%d, %q, %v)", offset, data, err, expectedOffset, expectedData, expectedErr)
	}
}

func TestACKsAreReleasedInOrderByCommits(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Credit: 4096})
	s.sendData(0, "abcd")
	s.sendSegments(s.buildSegment(flagACK|flagFIN, 8, 0, "ijkl"))
	s.sendData(4, "efgh")
	expectRead(t, conn, 0, "abcdefghijkl", nil)
	expectRead(t, conn, 12, "", io.EOF)
	s.expectNoOutput()

	conn.Commit(4, false, 4096)
	s.expectACK(4)
	s.expectACK(4, 8, 12)
	conn.Commit(8, false, 4096)
	conn.Commit(12, false, 4096)
	s.expectNoOutput()
	conn.Commit(12, true, 4096)
	s.expectACK(13)
}

func TestDataIsSentAtOnceWithTheCommittedACK(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Credit: 4096})
	s.sendData(0, "uncommitted")
	_, err := conn.Write(t.Context(), []byte("reply"))
	requireNoError(t, err)
	outbound := s.waitForSegment()
	expectEqual(t, "data", string(outbound.data), "reply")
	expectEqual(t, "ACK number", outbound.ack, toSequence(s.record.PeerISN, 0))
}

func TestWindowFollowsCredit(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Credit: 300})
	s.sendData(-1, "")
	expectEqual(t, "window", s.expectACK(0).window, 300>>7)

	s.sendSegments(s.buildSegment(flagACK|flagFIN, 0, 0, strings.Repeat("x", 400)))
	expectRead(t, conn, 0, strings.Repeat("x", 300), nil)
	conn.Commit(300, false, 300)
	expectEqual(t, "window", s.expectACK(300).window, 0)
	// Linux probes a zero window with an old sequence number, and BSD with one new byte.
	s.sendData(299, "")
	s.expectACK(300)
	s.sendData(300, "x")
	s.expectACK(300)

	conn.Commit(300, false, 300+1024)
	expectEqual(t, "window", s.expectACK(300).window, 1024>>7)
}

func TestOffsetsBeyond32Bits(t *testing.T) {
	const saved = 9 << 30
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Saved: saved, Credit: saved + 4096})
	s.sendData(saved-3, "oldnew")
	expectRead(t, conn, saved, "new", nil)
}

func TestResetFollowsQueuedBytes(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Credit: 4096})
	s.sendData(0, "abcd")
	s.sendSegments(s.buildSegment(flagRST, 1<<30, 0, ""))
	s.expectNoOutput()
	s.sendSegments(s.buildSegment(flagRST, 100, 0, ""))
	s.expectACK(0)
	requireNoError(t, getState(conn).Err)

	s.sendSegments(s.buildSegment(flagRST, 4, 0, ""))
	expectRead(t, conn, 0, "abcd", nil)
	expectRead(t, conn, 4, "", ErrReset)
}

func TestMemoryBudgetBoundsOutOfOrderBytes(t *testing.T) {
	const budgetBytes, connCount = 1 << 20, 40
	s := newScript(t, Config{MemoryBudgetBytes: budgetBytes})
	selectFlow := func(index uint16) { s.record.Flow.Peer = netip.AddrPortFrom(peerAddress.Addr(), 1000+index) }
	var last *BlockingConn
	for index := range uint16(connCount) {
		selectFlow(index)
		last = s.openConn(Progress{Credit: 1 << 30})
	}
	expectEqual(t, "BufferedBytes of idle connections", s.stack.GetCounters().BufferedBytes, 0)
	for index := range uint16(connCount) {
		selectFlow(index)
		for offset := int64(1000); offset < 200_000; offset += 1000 {
			s.sendData(offset, strings.Repeat("x", 1000))
		}
	}
	if counters := s.stack.GetCounters(); counters.BufferedBytes > budgetBytes+connCount*minBufferBytes || counters.BufferDrops == 0 {
		t.Fatalf("counters %+v with a budget of %d bytes", counters, budgetBytes)
	}
	s.sendData(0, "in order")
	expectRead(t, last, 0, "in order", nil)
}

func TestMemoryBudgetBoundsAcknowledgedBytesThatAreNotRead(t *testing.T) {
	const budgetBytes = 100_000
	s := newScript(t, Config{MemoryBudgetBytes: budgetBytes})
	s.openConn(Progress{}).Commit(1<<30, false, 1<<30)
	for offset := int64(0); offset < 10*budgetBytes; offset += 1000 {
		s.sendData(offset, strings.Repeat("x", 1000))
	}
	expectEqual(t, "BufferedBytes", s.stack.GetCounters().BufferedBytes, budgetBytes)
}

func TestOverlappingSegmentsAreReassembled(t *testing.T) {
	const length = 200
	stream, s := generateBytes(3, length), newScript(t, Config{})
	rapid.Check(t, func(property *rapid.T) {
		conn := s.openConn(Progress{Credit: length})
		defer conn.Drop()
		var hasArrived [length + 1]bool
		var received []byte
		for range rapid.IntRange(1, 60).Draw(property, "segmentCount") {
			start := rapid.IntRange(0, length-1).Draw(property, "start")
			end := rapid.IntRange(start+1, min(start+30, length)).Draw(property, "end")
			s.sendData(int64(start), string(stream[start:end]))
			for offset := start; offset < end; offset++ {
				hasArrived[offset] = true
			}
			for hasArrived[len(received)] {
				_, data, err := conn.Read(newTestContext(t))
				requireNoError(t, err)
				received = append(received, data...)
			}
			if !bytes.HasPrefix(stream, received) || conn.conn.machine.receiver.next != int64(len(received)) {
				property.Fatalf("received %x with RCV.NXT %d, expected a prefix of %x", received, conn.conn.machine.receiver.next, stream)
			}
		}
		conn.Commit(uint64(len(received)), false, length)
		for len(s.output) > 0 {
			sack := (<-s.output).sack
			for _, block := range sack.blocks[:sack.count] {
				for sequence := block.start; sequence != block.end; sequence++ {
					if offset := toOffset(s.record.PeerISN, sequence, 0); !hasArrived[offset] {
						property.Fatalf("SACK block covers offset %d, which has not arrived", offset)
					}
				}
			}
		}
	})
}

func TestTinySegmentsOfOneCommitShareAnACK(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Credit: 4096})
	s.sendData(0, "a")
	s.sendData(1, "b")
	s.sendData(2, "c")
	conn.Commit(2, false, 4096)
	s.expectACK(2)
	s.expectNoOutput()
}

// A kernel backs off its retransmissions into a window that has shrunk, and a window update does not end that backoff.
func TestRetransmissionIntoAnEarlierOwnersWindowIsAcknowledgedOnceItReopens(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Saved: 100, Credit: 100})
	s.sendData(100, "abcd")
	expectEqual(t, "window", s.expectACK(100).window, 0)
	conn.Commit(100, false, 100)
	s.expectNoOutput()

	conn.Commit(100, false, 100+1024)
	expectEqual(t, "window", s.expectACK(100).window, 1024>>7)
	expectRead(t, conn, 100, "abcd", nil)
	s.expectNoOutput()
	conn.Commit(104, false, 100+1024)
	s.expectACK(104)
	s.sendData(104, "efgh")
	expectRead(t, conn, 104, "efgh", nil)
}

func TestInheritedFINIsReceivedOnlyAfterAllOfItsBytes(t *testing.T) {
	s := newScript(t, Config{})
	conn, data := s.openConn(Progress{Saved: 100, Credit: 100}), strings.Repeat("x", 200)
	s.sendSegments(s.buildSegment(flagACK|flagFIN, 100, 0, data))
	conn.Commit(100, false, 228)
	expectRead(t, conn, 100, data[:128], nil)
	s.discardOutput()
	conn.Commit(228, true, 228)
	s.expectACK(228)

	s.sendSegments(s.buildSegment(flagACK|flagFIN, 228, 0, data[128:]))
	conn.Commit(228, false, 1024)
	expectRead(t, conn, 228, data[128:], nil)
	expectRead(t, conn, 300, "", io.EOF)
}
