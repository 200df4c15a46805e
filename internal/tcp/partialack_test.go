package tcp

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// One held ACK covers a whole run, or everything behind a filled hole. An overloaded shard commits that in small pieces.
func TestCommittedBytesAreAcknowledgedWhileTheirHeldACKWaits(t *testing.T) {
	const pieceBytes, pieceCount, credit = 1000, 16, 1 << 16
	const interval, epsilon = 5 * time.Second, time.Millisecond
	for _, hasHole := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t, Config{})
			conn := s.openConn(Progress{Credit: credit})
			var run []segment
			for index := range int64(pieceCount) {
				inbound := s.buildSegment(flagACK, index*pieceBytes, 0, strings.Repeat("x", pieceBytes))
				inbound.hasTimestamp, inbound.timestamp = true, s.record.PeerTimestamp+1
				run = append(run, inbound)
			}
			time.Sleep(interval) // Idle time does not count as a wait.
			if hasHole {
				s.sendSegments(run[1:]...)
				s.expectACK(0, pieceBytes, pieceCount*pieceBytes)
				run = run[:1]
			}
			s.sendSegments(run...)
			sleepAndSettle := func(duration time.Duration) {
				time.Sleep(duration)
				synctest.Wait()
			}

			for saved := int64(pieceBytes); saved <= 4*pieceBytes; saved += pieceBytes {
				conn.Commit(uint64(saved), false, credit)
				sleepAndSettle(interval - epsilon)
				s.expectNoOutput()
				sleepAndSettle(epsilon)
				expectEqual(t, "segment count after the interval", len(s.output), 1)
				expectEqual(t, "timestamp echo", s.expectACK(saved).timestampEcho, 0)
			}

			sleepAndSettle(2 * interval)
			s.expectNoOutput() // Every committed byte is acknowledged.
			conn.Commit(5*pieceBytes, false, credit)
			expectEqual(t, "segment count after a late commit", len(s.output), 1)
			s.expectACK(5 * pieceBytes)

			conn.Commit(pieceCount*pieceBytes, false, credit)
			s.expectACK(pieceCount * pieceBytes)
			sleepAndSettle(2 * interval)
			s.expectNoOutput()
		})
	}
}

func TestLostACKIsRepeatedWhileLaterOnesAreHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const credit = 1 << 16
		s := newScript(t, Config{})
		conn := s.openConn(Progress{Credit: credit})
		s.sendData(0, "saved")
		s.sendData(5, "unsaved")
		conn.Commit(5, false, credit)
		s.discardOutput()
		s.sendData(0, "saved")
		synctest.Wait()
		expectEqual(t, "segment count after the retransmission", len(s.output), 1)
		s.expectACK(5)
	})
}
