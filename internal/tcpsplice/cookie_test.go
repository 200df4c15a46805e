package tcpsplice

import "testing"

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
