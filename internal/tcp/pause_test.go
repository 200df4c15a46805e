package tcp

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPausedSenderGetsAZeroWindowUntilItsCommit(t *testing.T) {
	s := newScript(t, Config{})
	conn, inbound := s.openConn(Progress{Credit: 4096}), s.buildSegment(flagACK, 0, 0, "abcd")
	s.sendSegments(inbound)
	s.stack.runLocked(conn.conn.PauseSender)
	expectEqual(t, "paused window", s.expectACK(0).window, 0)
	s.sendSegments(inbound)
	expectEqual(t, "window in answer to a retransmission", s.expectACK(0).window, 0)
	s.sendData(4, "ef") // It was sent within the earlier window.
	expectEqual(t, "PeekReceivedEnd", conn.conn.PeekReceivedEnd(), 6)
	s.stack.runLocked(conn.conn.ResumeSender)
	expectRead(t, conn, 0, "abcdef", nil)
	conn.Commit(6, false, 4096)
	if ack := s.expectACK(6); ack.window == 0 || ack.timestampEcho != 0 {
		t.Errorf("the ACK has window %d and echo %d, expected an open window and no echo", ack.window, ack.timestampEcho)
	}
}

func TestPauseOfThePeerIsNoRoundTripSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, Config{})
		conn, closed := s.openConn(Progress{Credit: 4096}), s.buildSegment(flagACK, 0, 0, "")
		_, err := conn.Write(t.Context(), []byte("abcd"))
		requireNoError(t, err)
		closed.window = 0
		s.sendSegments(closed)
		time.Sleep(minRetransmissionTimeout / 2)
		s.sendSegments(s.buildSegment(flagACK, 0, 4, ""))
		s.stack.runLocked(func() {
			if roundTrip := conn.conn.machine.sender.flight.controller.GetMinRoundTrip(); roundTrip > 0 {
				t.Errorf("the path's round trip is taken to be %s", roundTrip)
			}
		})
	})
}

func TestClosedWindowTravelsWithTheACKAndAnswersToProbesBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, Config{})
		conn, probe := s.openConn(Progress{Credit: 4096}), s.buildSegment(flagACK, 3, 0, "")
		s.sendData(0, "abcd")
		s.stack.runLocked(conn.conn.CloseWindow)
		conn.Commit(4, false, 4096)
		expectEqual(t, "window of the ACK", s.expectACK(4).window, 0)
		s.sendSegments(probe)
		time.Sleep(minZeroWindowInterval)
		s.sendSegments(probe, probe)
		expectEqual(t, "window in answer to a late probe", s.expectACK(4).window, 0)
		s.stack.runLocked(conn.conn.ResumeSender)
		conn.Commit(4, false, 4096)
		if s.expectACK(4).window == 0 {
			t.Error("the next segment has a zero window, expected the window update")
		}
	})
}
