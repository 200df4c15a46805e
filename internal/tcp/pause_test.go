package tcp

import "testing"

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
	if conn.Commit(6, false, 4096); s.expectACK(6).window == 0 {
		t.Error("the window is still closed after the commit")
	}
}
