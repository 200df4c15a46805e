package tcpsplice

import (
	"sync/atomic"
	"testing"
)

func TestExpiredBytesAreReplacedByProbes(t *testing.T) {
	for _, wasTransmitted := range []bool{false, true} {
		s := newScript(t, Config{})
		conn := s.openConn(Progress{Credit: 4096})
		var isExpired atomic.Bool
		isExpired.Store(!wasTransmitted)
		conn.SetSendExpiry(4, isExpired.Load)
		_, err := conn.Write(t.Context(), []byte("late"))
		requireNoError(t, err)
		if wasTransmitted {
			conn.runStep(func(*machine) {
				isExpired.Store(true)
				s.discardOutput()
			})
		}
		for range 2 {
			expectEqual(t, "payload after the expiry", string(s.waitForSegment().payload), "\x00")
		}
		// An ACK shows that the bytes arrived in time, so the stream continues.
		s.sendSegments(s.buildSegment(flagACK, 0, 4, ""))
		if wasTransmitted {
			s.discardOutput()
			_, err = conn.Write(t.Context(), []byte("next"))
			requireNoError(t, err)
			expectEqual(t, "payload after the ACK", string(s.waitForSegment().payload), "next")
		}
	}
}
