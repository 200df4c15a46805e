package tcp

import "testing"

func TestPausedSenderGetsAZeroWindowUntilItsCommit(t *testing.T) {
	s := newScript(t, Config{})
	conn, inbound := s.openConn(Progress{Credit: 4096}), s.buildSegment(flagACK, 0, 0, "abcd")
	expectEqual(t, "paused flow count", len(s.stack.PauseSenders([][]byte{inbound.encodePacket()})), 1)
	expectEqual(t, "paused window", s.expectACK(0).window, 0)
	s.sendSegments(inbound)
	expectRead(t, conn, 0, "abcd", nil)
	if conn.Commit(4, false, 4096); s.expectACK(4).window == 0 {
		t.Error("the window is still closed after the commit")
	}
}
