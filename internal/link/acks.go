package link

import (
	"slices"
	"time"
)

const (
	minAckInterval = 40 * time.Millisecond
	maxAckInterval = 2 * time.Second
	// On a slow link, acknowledgements are this many bytes of airtime apart.
	ackSpacingBytes = 3000
	// Each frame is acknowledged this many times. Should all be lost, it is merely sent again.
	ackRepeatCount = 3
	maxAckRanges   = 256
	maxAckBytes    = 1200
)

func computeAckInterval(rateBPS uint64) time.Duration {
	return min(max(ComputeAirtime(ackSpacingBytes, rateBPS), minAckInterval), maxAckInterval)
}

// ackState holds the numbers of the frames received since the last few acknowledgements.
type ackState struct {
	ranges []numberRange // ascending
	// coveredEnds has the highest end of each of the latest acknowledgements, oldest first.
	coveredEnds          [ackRepeatCount]uint64
	dueCount             int
	highestAt, lastAckAt time.Duration
}

func (a *ackState) addFrame(now time.Duration, number uint64, needsAck bool) {
	if needsAck {
		a.dueCount = ackRepeatCount
	}
	index := len(a.ranges)
	for index > 0 && a.ranges[index-1].start > number {
		index--
	}
	if index == len(a.ranges) {
		a.highestAt = now
	}
	if index > 0 && a.ranges[index-1].end == number {
		index--
		a.ranges[index].end++
	} else {
		a.ranges = slices.Insert(a.ranges, index, numberRange{number, number + 1})
	}
	if next := index + 1; next < len(a.ranges) && a.ranges[next].start == number+1 {
		a.ranges[index].end = a.ranges[next].end
		a.ranges = slices.Delete(a.ranges, next, next+1)
	}
	a.ranges = a.ranges[max(0, len(a.ranges)-maxAckRanges):]
}

func (t *transfer) getAckDeadline() time.Duration {
	if t.receiver.acks.dueCount == 0 || len(t.receiver.acks.ranges) == 0 {
		return Never
	}
	return t.receiver.acks.lastAckAt + computeAckInterval(t.carrier.SendBPS)
}

func (t *transfer) appendDueAck(now time.Duration, plaintext []byte) []byte {
	if now < t.getAckDeadline() {
		return plaintext
	}
	a := &t.receiver.acks
	ack := acknowledgement{delay: now - a.highestAt, ranges: slices.Clone(a.ranges)}
	slices.Reverse(ack.ranges)
	extended := appendAck(plaintext, &ack)
	for len(extended) > maxAckBytes {
		ack.ranges = ack.ranges[:len(ack.ranges)/2]
		extended = appendAck(plaintext, &ack)
	}
	a.dueCount, a.lastAckAt = a.dueCount-1, now
	copy(a.coveredEnds[:], a.coveredEnds[1:])
	a.coveredEnds[ackRepeatCount-1] = ack.ranges[0].end
	for len(a.ranges) > 1 && a.ranges[0].end <= a.coveredEnds[0] {
		a.ranges = a.ranges[1:]
	}
	return extended
}
