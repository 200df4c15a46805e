package tcp

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestACKIsNotMovedBeyondAnAcknowledgedFIN(t *testing.T) {
	s := newScript(t, Config{})
	s.record.IsActive = true
	conn := s.openConn(Progress{Saved: 100, Delivered: 100, Sent: 100, Credit: 4096})
	requireNoError(t, conn.CloseWrite(t.Context()))
	s.sendSegments(s.buildSegment(flagACK, 100, 101, "x"))
	s.discardOutput()
	conn.Commit(101, false, 4096)
	expectEqual(t, "sequence", s.expectACK(101).sequence, toSequence(s.record.LocalISN, 101))
}

func TestACKStaysNearTheNextOffsetWhileAReplyArrivesInSmallSegments(t *testing.T) {
	s := newScript(t, Config{})
	s.record.IsActive = true
	conn := s.openConn(Progress{Saved: 1, Delivered: 10, Sent: 10, Credit: 1 << 20})
	for offset := int64(1); offset < 100; offset++ {
		s.sendSegments(s.buildSegment(flagACK, offset, 10, "x"))
		conn.Commit(uint64(offset+1), false, 1<<20)
		actual := toOffset(s.record.LocalISN, s.expectACK(offset+1).sequence, 10)
		if distance := actual - (offset + 1); actual > 10+maxACKDistance || max(distance, -distance) < cookieOffsetRange {
			t.Fatalf("ACK %d is at offset %d, expected at most %d and no match of a cookie", offset+1, actual, 10+maxACKDistance)
		}
	}
}

func TestListenersResetThatItsSocketHasOvertakenEndsNothing(t *testing.T) {
	for _, isSocketGone := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t, Config{})
			s.record.IsActive = true
			conn, err := s.stack.Rebuild(s.record, Progress{Credit: 4096})
			requireNoError(t, err)
			s.sendSegments(s.buildSegment(flagSYN|flagACK, -1, 0, ""))
			acceptance, reset := s.buildSegment(flagACK, 0, 0, ""), s.buildSegment(flagRST, 0, 0, "")
			acceptance.sack.addBlock(sackBlock{s.record.LocalISN, s.record.LocalISN + 1})
			s.sendSegments(acceptance, reset)
			expectEqual(t, "state after the late RST", getState(conn), State{IsAccepted: true})
			s.discardOutput()
			time.Sleep(maxProbeDelay + time.Millisecond)
			expectEqual(t, "bytes of the probe", len(s.waitForSegment().data), 1)
			if isSocketGone {
				s.sendSegments(reset)
			} else {
				s.sendSegments(acceptance)
			}
			expectEqual(t, "reset", errors.Is(getState(conn).Err, ErrReset), isSocketGone)
		})
	}
}
