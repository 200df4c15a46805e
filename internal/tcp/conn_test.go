package tcp

import (
	"net/netip"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestSYNIsAnsweredOnlyByItsRequest(t *testing.T) {
	s := newScript(t, Config{})
	syn := s.buildSegment(flagSYN, -1, 0, "data in a SYN is not acknowledged")
	s.sendSegments(syn, syn)
	expectEqual(t, "request count", len(s.requests), 1)
	s.expectNoOutput()
	(<-s.requests).Reset()
	expectEqual(t, "ACK number", s.waitForFlags(flagRST|flagACK).ack, syn.sequence+1)

	s.sendSegments(syn)
	request := <-s.requests
	conn, err := request.Accept(1000)
	requireNoError(t, err)
	synACK := s.waitForFlags(flagSYN | flagACK)
	expectEqual(t, "ISN", synACK.sequence, request.request.Record.LocalISN)
	expectEqual(t, "ACK number", synACK.ack, syn.sequence+1)
	expectEqual(t, "window", synACK.window, 1000)

	// Credit that arrives during the handshake is advertised at its end.
	s.record = request.request.Record
	conn.Commit(0, false, 5000)
	s.sendData(0, "")
	expectEqual(t, "window", s.waitForFlags(flagACK).window, 5000)
}

func TestRebuildSendsTheSYNACKThatACrashPrevented(t *testing.T) {
	s := newScript(t, Config{})
	_, err := s.stack.Rebuild(s.record, Progress{})
	requireNoError(t, err)
	expectEqual(t, "ISN", s.waitForFlags(flagSYN|flagACK).sequence, s.record.LocalISN)
	_, err = s.stack.Rebuild(s.record, Progress{})
	expectEqual(t, "error of a second Rebuild", err, ErrFlowInUse)
}

func TestDroppedFlowIsResetOnlyByItsRequest(t *testing.T) {
	s := newScript(t, Config{})
	s.openConn(Progress{}).Drop()
	s.sendData(0, "abcd")
	s.expectNoOutput()
	resolved := <-s.requests
	s.openConn(Progress{}).Drop()
	resolved.Reset()
	s.expectNoOutput()

	s.sendData(0, "abcd")
	(<-s.requests).Reset()
	expectEqual(t, "sequence number", s.waitForFlags(flagRST).sequence, toSequence(s.record.LocalISN, 0))
}

func TestRequestsAreBoundedForEachPeer(t *testing.T) {
	s := newScript(t, Config{})
	syn := s.buildSegment(flagSYN, -1, 0, "")
	for port := range uint16(maxRequestsPerPeer + 5) {
		syn.source = netip.AddrPortFrom(peerAddress.Addr(), port+1)
		s.sendSegments(syn)
	}
	syn.source = netip.MustParseAddrPort("198.51.100.9:1")
	s.sendSegments(syn)
	expectEqual(t, "request count", len(s.requests), maxRequestsPerPeer+1)
	expectEqual(t, "RequestDrops", s.stack.GetCounters().RequestDrops, 5)
}

func TestDialRepeatsItsSYNUntilRefused(t *testing.T) {
	s := newScript(t, Config{PeerTimeout: time.Millisecond})
	s.record = s.stack.NewDialRecord(testFlow)
	conn, err := s.stack.Dial(s.record, 1000)
	requireNoError(t, err)
	for range 3 {
		expectEqual(t, "ISN", s.waitForFlags(flagSYN).sequence, s.record.LocalISN)
	}
	// An ACK from an earlier connection of the flow is reset.
	s.sendSegments(s.buildSegment(flagACK, 0, 777, ""))
	expectEqual(t, "sequence number", s.waitForFlags(flagRST).sequence, toSequence(s.record.LocalISN, 777))

	s.sendSegments(s.buildSegment(flagRST|flagACK, 0, 0, ""))
	_, err = conn.WaitForHandshake(t.Context())
	expectEqual(t, "error", err, ErrRefused)
}

func TestRebuildContinuesFromThePeersACKAndTimestamp(t *testing.T) {
	const echo = 9_000_000
	s := newScript(t, Config{})
	conn, err := s.stack.Rebuild(s.record, Progress{Saved: 50, Credit: 4096, Delivered: 2, Sent: 10})
	requireNoError(t, err)
	probe := s.waitForSegment()
	expectEqual(t, "probe sequence number", probe.sequence, toSequence(s.record.LocalISN, 1))
	expectEqual(t, "probe length", len(probe.data), 1)
	expectEqual(t, "probe timestamp echo", probe.timestampEcho, 0)

	answer := s.buildSegment(flagACK, 50, 7, "")
	answer.hasTimestamp, answer.timestampEcho = true, echo
	s.sendSegments(answer)
	expectEqual(t, "state", getState(conn), State{Acked: 7, Sent: 10})
	_, err = conn.Write(t.Context(), []byte("23456789"))
	requireNoError(t, err)
	data := s.waitForFlags(flagACK | flagPSH)
	expectEqual(t, "data", string(data.data), "789")
	expectEqual(t, "sequence number", data.sequence, toSequence(s.record.LocalISN, 7))
	if data.timestamp < echo {
		t.Fatalf("timestamp %d is below the peer's echo %d", data.timestamp, echo)
	}

	expectEqual(t, "ICMP count", len(s.icmp), backoffUndoCount)
	icmp := header.ICMPv4(header.IPv4(<-s.icmp).Payload())
	expectEqual(t, "ICMP checksum", checksum.Checksum(icmp, 0), 0xffff)
	quoted := header.TCP(header.IPv4(icmp.Payload()).Payload())
	expectEqual(t, "quoted sequence number", quoted.SequenceNumber(), toSequence(s.record.PeerISN, 50))
}

func TestRebuildWithoutSavedBytesRevertsBackoffOnlyIfThePeerHasSent(t *testing.T) {
	for offset, expectedCount := range map[int64]int{0: 0, 300: backoffUndoCount} {
		s := newScript(t, Config{})
		_, err := s.stack.Rebuild(s.record, Progress{Credit: 4096})
		requireNoError(t, err)
		s.sendSegments(s.buildSegment(flagACK, offset, 0, ""))
		expectEqual(t, "ICMP count", len(s.icmp), expectedCount)
	}
}

func TestRebuildEchoesNoTimestampToAPeerInItsHandshake(t *testing.T) {
	s := newScript(t, Config{})
	s.record.IsActive = true
	conn, err := s.stack.Rebuild(s.record, Progress{Credit: 4096})
	requireNoError(t, err)
	answer := s.buildSegment(flagACK, 0, 0, "")
	answer.hasTimestamp, answer.timestamp = true, s.record.PeerTimestamp+6
	s.sendSegments(answer)
	_, err = conn.Write(t.Context(), []byte("abcd"))
	requireNoError(t, err)
	expectEqual(t, "timestamp echo", s.waitForFlags(flagACK|flagPSH).timestampEcho, 0)
}

func TestRebuildFromAnOldDiskResetsAPeerThatCannotRetransmit(t *testing.T) {
	const gapTimeout = 200 * time.Millisecond
	for retransmittedOffset, expected := range map[int64]error{50: nil, 80: ErrReset} {
		s := newScript(t, Config{GapTimeout: gapTimeout})
		conn, err := s.stack.Rebuild(s.record, Progress{Saved: 50, Credit: 4096})
		requireNoError(t, err)
		s.sendData(100, "")
		time.Sleep(2 * gapTimeout)
		s.sendData(retransmittedOffset, "data")
		s.sendData(100, "")
		expectEqual(t, "error", getState(conn).Err, expected)
	}
}

func TestRebuildFromAnOldDiskResetsAPeerThatIsFarAhead(t *testing.T) {
	const gapTimeout = 50 * time.Millisecond
	s := newScript(t, Config{GapTimeout: gapTimeout})
	conn, err := s.stack.Rebuild(s.record, Progress{Saved: 50, Credit: 4096})
	requireNoError(t, err)
	s.sendData(2*maxSequenceDistance, "")
	expectEqual(t, "error", getState(conn).Err, nil)
	time.Sleep(2 * gapTimeout)
	s.sendData(2*maxSequenceDistance, "")
	expectEqual(t, "error", getState(conn).Err, ErrReset)
}

func TestGapTimeoutFollowsTheAgeOfTheConnection(t *testing.T) {
	for ageMilliseconds, expected := range map[uint32]error{1500: ErrReset, 2000: nil} {
		s := newScript(t, Config{GapTimeout: time.Hour})
		conn, err := s.stack.Rebuild(s.record, Progress{Saved: 50, Credit: 4096})
		requireNoError(t, err)
		answer := s.buildSegment(flagACK, 100, 0, "")
		answer.hasTimestamp, answer.timestamp = true, s.record.PeerTimestamp+ageMilliseconds
		s.sendSegments(answer)
		conn.stack.mutex.Lock()
		conn.conn.machine.gap.seenAt, answer.timestamp = conn.conn.machine.gap.seenAt-5*time.Second, answer.timestamp+5000
		conn.stack.mutex.Unlock()
		s.sendSegments(answer)
		expectEqual(t, "error", getState(conn).Err, expected)
	}
}

func TestRebuildAfterBothFINsCompletes(t *testing.T) {
	s := newScript(t, Config{})
	conn, err := s.stack.Rebuild(s.record, Progress{IsFINSaved: true, Sent: 4})
	requireNoError(t, err)
	s.sendSegments(s.buildSegment(flagACK, 1, 5, ""))
	_, err = conn.Write(t.Context(), []byte("abcd"))
	requireNoError(t, err)
	requireNoError(t, conn.CloseWrite(t.Context()))
	expectEqual(t, "state", getState(conn), State{Acked: 4, Sent: 4, IsFINAcked: true, IsComplete: true})
}

func TestACKOfUnsentBytesIsRejected(t *testing.T) {
	s := newScript(t, Config{})
	s.sendSegments(s.buildSegment(flagSYN, -1, 0, ""))
	request := <-s.requests
	s.record = request.request.Record
	conn, err := request.Accept(1000)
	requireNoError(t, err)
	s.sendSegments(s.buildSegment(flagACK, 0, 0, ""), s.buildSegment(flagACK, 0, 1, "abcd"))
	expectEqual(t, "state", getState(conn), State{})
	expectEqual(t, "counters", s.stack.GetCounters(), Counters{OpenConnections: 1, RejectedSegments: 1})
}

func TestAbortResetsAtThePeersSequenceNumber(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{})
	_, err := conn.Write(t.Context(), []byte("abcdef"))
	requireNoError(t, err)
	conn.Abort()
	s.sendSegments(s.buildSegment(flagACK, 0, 3, ""))
	for _, offset := range []int64{6, 0, 3} {
		expectEqual(t, "sequence number", s.waitForFlags(flagRST).sequence, toSequence(s.record.LocalISN, offset))
	}
	expectEqual(t, "state", getState(conn), State{Sent: 6, Err: ErrClosed})
	expectEqual(t, "request count", len(s.requests), 0)
}

func TestAbortRepeatsItsResetToASilentPeer(t *testing.T) {
	s := newScript(t, Config{})
	s.openConn(Progress{}).Abort()
	for range 3 {
		expectEqual(t, "sequence number", s.waitForFlags(flagRST).sequence, toSequence(s.record.LocalISN, 0))
	}
}

func TestTimeWaitAnswersFINAndAllowsPortReuse(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{})
	requireNoError(t, conn.CloseWrite(t.Context()))
	s.waitForFlags(flagFIN | flagPSH | flagACK)
	fin := s.buildSegment(flagFIN|flagACK, 0, 1, "")
	s.sendSegments(fin)
	expectEqual(t, "state", getState(conn), State{IsFINAcked: true})
	conn.Commit(0, true, 0)
	expectEqual(t, "state", getState(conn), State{IsFINAcked: true, IsComplete: true})
	conn.Drop()
	s.discardOutput()

	s.sendSegments(fin, s.buildSegment(flagSYN, -1, 0, ""))
	s.expectACK(1)
	expectEqual(t, "request count after a duplicate SYN", len(s.requests), 0)
	s.sendSegments(s.buildSegment(flagSYN, 5000, 0, ""))
	expectEqual(t, "request count after a new SYN", len(s.requests), 1)
	expectEqual(t, "counters", s.stack.GetCounters(), Counters{})
}

func TestOnlyASilentPeerTimesOut(t *testing.T) {
	const keepaliveInterval, peerTimeout = 20 * time.Millisecond, time.Second
	for name, writeBytes := range map[string]int{"idle": 0, "zero window": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, Config{KeepaliveInterval: keepaliveInterval, PeerTimeout: peerTimeout})
			conn := s.openConn(Progress{})
			answer := s.buildSegment(flagACK, 0, 0, "")
			answer.window = 0
			s.sendSegments(answer)
			startGoroutine(t, func() { _, _ = conn.Write(t.Context(), make([]byte, writeBytes)) })
			for startedAt := time.Now(); time.Since(startedAt) < 2*peerTimeout; {
				s.waitForSegment()
				s.sendSegments(answer)
				requireNoError(t, getState(conn).Err)
			}
			if bufferedBytes := s.stack.GetCounters().BufferedBytes; bufferedBytes > minBufferBytes {
				t.Fatalf("%d bytes are buffered for a zero window, expected at most %d", bufferedBytes, minBufferBytes)
			}
			expectRead(t, conn, 0, "", ErrTimeout)
		})
	}
}

func TestRunOfACKsOpensTheCongestionWindow(t *testing.T) {
	const initialSegments, segmentBytes = 10, fullDataBytes
	s := newScript(t, Config{})
	conn := s.openConn(Progress{})
	_, err := conn.Write(t.Context(), make([]byte, 30*segmentBytes))
	requireNoError(t, err)
	// The last ACK is rejected, so it must not supersede its predecessor.
	s.sendSegments(s.buildSegment(flagACK, 0, segmentBytes, ""), s.buildSegment(flagACK, 0, initialSegments*segmentBytes, ""), s.buildSegment(flagACK, 0, 1<<30, ""))
	for count := 0; s.waitForSegment().sequence != toSequence(s.record.LocalISN, initialSegments*segmentBytes); count++ {
		if count > initialSegments+3 {
			t.Fatal("acknowledged segments are retransmitted, expected new ones")
		}
	}
}

func TestOnlyTheSecondResetAfterARestartedHandshakeIsARefusal(t *testing.T) {
	s := newScript(t, Config{})
	conn, err := s.stack.Dial(s.stack.NewDialRecord(testFlow), 4096)
	requireNoError(t, err)
	first := s.waitForFlags(flagSYN)
	conn.RestartHandshake()
	for s.record.LocalISN = first.sequence; s.record.LocalISN == first.sequence; {
		s.record.LocalISN = s.waitForFlags(flagSYN).sequence
	}
	for _, expected := range []error{nil, ErrRefused} {
		s.sendSegments(s.buildSegment(flagRST|flagACK, 0, 0, ""))
		expectEqual(t, "error", getState(conn).Err, expected)
	}
}
