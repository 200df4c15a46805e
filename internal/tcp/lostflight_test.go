package tcp

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRebuiltConnectionRequestsALostFlightUntilItsFirstBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const saved, sent = 1000, 9000
		s := newScript(t, Config{})
		_, err := s.stack.Rebuild(s.record, Progress{Saved: saved, Credit: 1 << 16})
		requireNoError(t, err)
		s.sendData(sent, "")
		s.discardOutput()
		for _, expectedStart := range []int64{5000, 3000} {
			time.Sleep(maxRetransmissionTimeout - time.Millisecond)
			s.expectNoOutput()
			s.expectACK(saved, expectedStart, sent)
		}
		s.sendData(1<<17+saved-4, "data") // beyond the window
		s.discardOutput()
		s.expectACK(saved, 1<<14+saved, 1<<17+saved)
		s.sendData(saved, "data")
		time.Sleep(maxLostFlightSACKCount * maxRetransmissionTimeout)
		s.expectNoOutput()
	})
}

func TestBytesDroppedForLackOfMemoryAreRequestedOnceThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentBytes, sent = 1 << 10, minBufferBytes + 8<<10
		s := newScript(t, Config{MemoryBudgetBytes: 1 << 20})
		conn := s.openConn(Progress{Credit: 1 << 20})
		s.stack.runLocked(func() { s.stack.stack.budget.limitBytes = 0 })
		for offset := int64(0); offset < sent; offset += segmentBytes {
			s.sendData(offset, strings.Repeat("x", segmentBytes))
		}
		time.Sleep(2 * maxLostFlightSACKCount * maxRetransmissionTimeout)
		s.expectNoOutput() // A retransmission would be dropped again.
		time.Sleep(lostFlightPollInterval / 2)
		conn.Commit(minBufferBytes, false, 1<<20)
		s.discardOutput()
		s.expectACK(minBufferBytes, (minBufferBytes+sent)/2, sent)
	})
}
