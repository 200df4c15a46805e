package tcp

import (
	"testing"
	"testing/synctest"
	"time"
)

func (s *script) sendSYN() BlockingRequest {
	s.sendSegments(s.buildSegment(flagSYN, -1, 0, ""))
	return <-s.requests
}

func TestRefusalIsRepeatedUntilItsFlowIsUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, Config{})
		s.sendSYN().Refuse()
		time.Sleep(time.Hour)
		expectEqual(t, "RST count", len(s.output), 8)
		expectEqual(t, "flags", s.waitForSegment().flags, flagRST|flagACK)
		s.sendSYN().Refuse()
		s.sendSYN().Ignore()
		s.discardOutput()
		time.Sleep(time.Hour)
		s.expectNoOutput()
	})
}

func TestCopyOfASYNThatWasRefusedOnceGetsOnlyAReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, Config{})
		s.sendSYN().RefuseOnce()
		s.sendSegments(s.buildSegment(flagSYN, -1, 0, ""))
		time.Sleep(time.Hour)
		expectEqual(t, "RST count", len(s.output), 2)
		expectEqual(t, "request count", len(s.requests), 0)
		s.sendSYN().Ignore()
	})
}

func TestHandshakeTimeoutEndsOnlyAnUnansweredHandshake(t *testing.T) {
	for expected, isAnswered := range map[error]bool{ErrTimeout: false, nil: true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t, Config{})
			request := s.sendSYN()
			conn, err := request.Accept(4096)
			requireNoError(t, err)
			conn.stack.runLocked(func() { conn.conn.SetHandshakeTimeout(time.Minute) })
			if s.record = request.request.Record; isAnswered {
				s.sendData(0, "")
			}
			time.Sleep(5 * time.Minute)
			expectEqual(t, "Err", getState(conn).Err, expected)
		})
	}
}

func TestOnlyAPromptSYNACKEchoesTheTimestamp(t *testing.T) {
	for delay, expected := range map[time.Duration]uint32{time.Millisecond: 1000, time.Minute: 0} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t, Config{})
			syn := s.buildSegment(flagSYN, -1, 0, "")
			syn.hasTimestamp, syn.timestamp = true, 1000
			s.sendSegments(syn)
			time.Sleep(delay)
			_, err := (<-s.requests).Accept(4096)
			requireNoError(t, err)
			expectEqual(t, "echo after "+delay.String(), s.waitForSegment().timestampEcho, expected)
			syn.timestamp = 70_000
			s.sendSegments(syn)
			expectEqual(t, "echo of a repeat", s.waitForSegment().timestampEcho, 70_000)
		})
	}
	s := newScript(t, Config{})
	_, err := s.stack.Rebuild(s.record, Progress{})
	requireNoError(t, err)
	expectEqual(t, "echo after a rebuild", s.waitForFlags(flagSYN|flagACK).timestampEcho, 0)
}
