package tcp

import (
	"context"
	"strings"
	"testing"
	"time"
)

// startReset returns a channel that gets the result of Stack.Reset.
func (s *script) startReset(ctx context.Context, progress Progress, isRefusal bool) <-chan error {
	result := make(chan error, 1)
	go func() { result <- s.stack.Reset(ctx, s.record, progress, isRefusal) }()
	return result
}

func TestResetIsRepeatedUntilThePeersOwnResetEvenIfTimeWaitIsFull(t *testing.T) {
	s := newScript(t, Config{})
	s.stack.stack.timeWaitCount = maxTimeWaitConnections
	result := s.startReset(t.Context(), Progress{Saved: 7}, false)
	s.waitForFlags(flagACK)
	s.sendSegments(s.buildSegment(flagRST, 8, 0, ""), s.buildSegment(flagACK, 7, 3, ""))
	s.discardOutput()
	s.waitForFlags(flagRST)
	expectEqual(t, "result count before the confirmation", len(result), 0)
	s.sendSegments(s.buildSegment(flagRST, 7, 0, ""))
	requireNoError(t, <-result)
}

func TestUnconfirmedResetEndsAtThePeerTimeoutOrWithItsContext(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for timeout, ctx := range map[time.Duration]context.Context{2 * minProbeDelay: t.Context(), time.Hour: cancelled} {
		s := newScript(t, Config{PeerTimeout: timeout})
		requireNoError(t, <-s.startReset(ctx, Progress{Saved: 7}, false))
		expectEqual(t, "counters", s.stack.GetCounters(), Counters{})
	}
}

func TestResetAcknowledgesASYNThatMayBeUnanswered(t *testing.T) {
	for _, isRefusal := range []bool{false, true} {
		s := newScript(t, Config{})
		s.startReset(t.Context(), Progress{}, isRefusal)
		first := s.waitForSegment()
		expectEqual(t, "ACK number", first.ack, toSequence(s.record.PeerISN, 0))
		expectEqual(t, "RST flag", first.hasFlag(flagRST), isRefusal)
		expectEqual(t, "SYN flag", first.hasFlag(flagSYN), !isRefusal)
		s.waitForFlags(flagRST)
	}
}

func TestImportedSYNKeepsItsOptions(t *testing.T) {
	first, second := newScript(t, Config{}), newScript(t, Config{})
	syn := first.buildSegment(flagSYN, -1, 0, "")
	syn.mss, syn.isSACKPermitted, syn.hasWindowScale, syn.windowScale, syn.hasTimestamp, syn.timestamp = 1200, true, true, 5, true, 77
	first.sendSegments(syn)
	original, ack := (<-first.requests).request, first.buildSegment(flagACK, 0, 0, "")
	expectEqual(t, "request for another peer", second.stack.stack.ImportSYN(testFlow.Local.Addr(), original.EncodeSYN()), nil)
	expectEqual(t, "request for an ACK", second.stack.stack.ImportSYN(testFlow.Peer.Addr(), ack.encodePacket()), nil)
	record := second.stack.stack.ImportSYN(testFlow.Peer.Addr(), original.EncodeSYN()).Record
	record.LocalISN, record.LocalTimestamp = original.Record.LocalISN, original.Record.LocalTimestamp
	expectEqual(t, "record", record, original.Record)
}

// checkResetConfirmation resets a real TCP that has not yet got its SYN-ACK.
func checkResetConfirmation(t *testing.T, startPeer peerFactory) {
	for _, isRefusal := range []bool{false, true} {
		var peer tcpPeer
		s := newScript(t, Config{Output: startPath(t, pathConditions{}, 1, func(packets [][]byte) { peer.injectPackets(packets) })})
		peer = startPeer(t, tunnelMTU, startPath(t, pathConditions{}, 2, s.stack.Input))
		ctx, result := newTestContext(t), make(chan error)
		go func() {
			conn, err := peer.dialLocal(ctx)
			if err == nil {
				closeWithContext(ctx, conn)
				_, err = conn.Read(make([]byte, 1))
			}
			result <- err
		}()
		requireNoError(t, s.stack.Reset(ctx, (<-s.requests).request.Record, Progress{}, isRefusal))
		err := <-result
		if ctx.Err() != nil || err == nil || strings.Contains(err.Error(), "refused") != isRefusal {
			t.Errorf("with isRefusal %t, the peer got %v, and the context's error is %v", isRefusal, err, ctx.Err())
		}
	}
}

func TestNetstackPeerConfirmsAReset(t *testing.T) { checkResetConfirmation(t, startNetstackPeer) }
