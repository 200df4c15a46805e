package tcp

import "testing"

func TestResetAcknowledgesOnlyAFINThatFollowsAcknowledgedBytes(t *testing.T) {
	for _, test := range []struct {
		earlierACK, resetACK int64
		isFINAcked           bool
	}{{4, 5, true}, {4, 4, false}, {2, 5, false}} {
		s := newScript(t, Config{})
		conn := s.openConn(Progress{})
		_, err := conn.Write(t.Context(), []byte("data"))
		requireNoError(t, err)
		requireNoError(t, conn.CloseWrite(t.Context()))
		s.sendSegments(s.buildSegment(flagACK, 0, test.earlierACK, ""), s.buildSegment(flagRST|flagACK, 0, test.resetACK, ""))
		expectEqual(t, "state", getState(conn), State{Acked: uint64(test.earlierACK), Sent: 4, IsFINAcked: test.isFINAcked, Err: ErrReset})
	}
}
