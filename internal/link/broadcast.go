package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

// This file fills the idle time of a broadcast with repeats, because no receipt says what a fade or a missed pass has lost.

const (
	// A segment is repeated at most this often.
	minRepeatInterval = 5 * time.Second
	// repeatBatchTime of airtime is queued at a time, so new bytes wait no longer than that.
	repeatBatchTime = 100 * time.Millisecond
	// repeatCostBytes is the least that a segment counts toward a batch.
	repeatCostBytes = 200
)

// repeatBroadcast has the oldest unsettled segments sent again if nothing else waits, and returns when to call it again.
func (s *Space) repeatBroadcast(now time.Duration) time.Duration {
	c := s.channel
	if s.broadcast == nil || c.flight.findOldestOneWayLane() == nil {
		return airtime.Never
	}
	if c.outbox.peekCursor() == nil && c.outbox.planner.unsealedBytes == 0 && now >= s.nextRepeatAt {
		batchBytes := 0
		for lane := c.flight.findOldestOneWayLane(); lane != nil && batchBytes <= c.path.rates.Send.CountBytes(repeatBatchTime); lane = c.flight.findOldestOneWayLane() {
			if now < lane.segments[0].sentAt+minRepeatInterval {
				break
			}
			oldest := c.flight.takeFirstSegment(lane)
			for _, sent := range oldest.ranges {
				batchBytes += int(sent.end - sent.start)
			}
			batchBytes += repeatCostBytes
			c.resendSegment(&oldest)
		}
		s.nextRepeatAt = now + c.path.rates.Send.ComputeTime(batchBytes)/2
	}
	return now + repeatBatchTime/2
}

// repeatFadeBroadcast has the unsettled segments of a broadcast in a fade sent again. The faded station supplied their
// carrier, so possibly no station received them, and the ground could save nothing that follows such a gap.
func (s *Space) repeatFadeBroadcast() {
	if s.fadeBroadcastAt == airtime.Never {
		return
	}
	for _, c := range s.channel.outbox.cursors {
		c.repeatEnd = c.next
	}
	s.channel.flight.abandonSegments(func(_ *laneFlight, sent *sentSegment) bool { return sent.sentAt >= s.fadeBroadcastAt }, s.channel.resendSegment)
	s.fadeBroadcastAt = airtime.Never
}
