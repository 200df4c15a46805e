package tcp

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
		conn.SetSendExpiry(func(offset uint64) bool { return offset < 4 && isExpired.Load() })
		_, err := conn.Write(t.Context(), []byte("late"))
		requireNoError(t, err)
		if wasTransmitted {
			conn.runStep(func(*machine) {
				isExpired.Store(true)
				s.discardOutput()
			})
		}
		for range 2 {
			expectEqual(t, "data after the expiry", string(s.waitForSegment().data), "\x00")
		}
		// An ACK shows that the bytes arrived in time, so the stream continues.
		s.sendSegments(s.buildSegment(flagACK, 0, 4, ""))
		if wasTransmitted {
			s.discardOutput()
			_, err = conn.Write(t.Context(), []byte("next"))
			requireNoError(t, err)
			expectEqual(t, "data after the ACK", string(s.waitForSegment().data), "next")
		}
	}
}

func TestOnlyPacketsWithUnacknowledgedBytesExpire(t *testing.T) {
	s := newScript(t, Config{})
	conn := s.openConn(Progress{Credit: 4096})
	var isExpired atomic.Bool
	conn.SetSendExpiry(func(offset uint64) bool { return offset < 4 && isExpired.Load() })
	_, err := conn.Write(t.Context(), []byte("late"))
	requireNoError(t, err)
	data := s.waitForSegment()
	expectEqual(t, "expiry of bytes in time", s.stack.IsPacketExpired(data.encodePacket()), false)
	conn.runStep(func(*machine) {
		isExpired.Store(true)
		s.discardOutput()
	})
	probe, ack := s.waitForSegment(), data
	ack.data = nil
	expectEqual(t, "expiry of overdue bytes", s.stack.IsPacketExpired(data.encodePacket()), true)
	expectEqual(t, "expiry of a probe", s.stack.IsPacketExpired(probe.encodePacket()), false)
	conn.Abort()
	expectEqual(t, "expiry of bytes after an abort", s.stack.IsPacketExpired(data.encodePacket()), true)
	expectEqual(t, "expiry of a probe after an abort", s.stack.IsPacketExpired(probe.encodePacket()), false)
	conn.runStep((*machine).endTimeWait)
	expectEqual(t, "expiry of bytes without a connection", s.stack.IsPacketExpired(data.encodePacket()), true)
	expectEqual(t, "expiry of an ACK without a connection", s.stack.IsPacketExpired(ack.encodePacket()), false)
}
