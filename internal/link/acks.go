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
	// Each frame is acknowledged this many times, unless that would displace uplink data.
	ackRepeatCount = 3
	maxAckRanges   = 256
	maxAckBytes    = 1200
	// After a lost acknowledgement, this many are repeated, because waiting for a loss slows the peer's retransmissions.
	lossyAckCount = 16
	maxLostAcks   = 32
	// A new path repeats this many ranges, if LOS may have cut off their acknowledgements unnoticed.
	pathRepeatRanges = 32
)

func computeAckInterval(rateBPS uint64) time.Duration {
	return min(max(ComputeAirtime(ackSpacingBytes, rateBPS), minAckInterval), maxAckInterval)
}

// ackState holds the numbers of the recently received frames. An acknowledgement says
// nothing about frames below its lowest range, so it overlaps the previous one by a range.
type ackState struct {
	ranges []numberRange // ascending
	// Each of the next acknowledgements lists the ranges that end at or above its element of floors.
	floors               [ackRepeatCount]uint64
	dueCount             int
	highestAt, lastAckAt time.Duration
	// isLastTracked says that the latest acknowledgement is in a frame whose loss will be detected.
	isLastTracked bool
	// lost holds encoded acknowledgements, which follow the next new one.
	lost [][]byte
	// The next lossyCount acknowledgements are repeated even on a busy uplink.
	lossyCount int
}

func (a *ackState) addFrame(now time.Duration, number uint64, needsAck bool) {
	if needsAck {
		a.dueCount = ackRepeatCount
	}
	if len(a.ranges) == 0 {
		a.ranges = []numberRange{{}} // an empty range, so that a loss of the first frames is a gap
	}
	index := len(a.ranges)
	for index > 0 && a.ranges[index-1].start > number {
		index--
	}
	if index == len(a.ranges) {
		a.highestAt = now
	} else {
		a.lowerFloors(a.ranges[max(index-1, 0)].start)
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

// lowerFloors has the ranges that end at or above floor acknowledged again.
func (a *ackState) lowerFloors(floor uint64) {
	for index := range a.floors {
		a.floors[index] = min(a.floors[index], floor)
	}
}

func (a *ackState) queueLostAck(encoded []byte) {
	a.lost = append(a.lost[max(len(a.lost)+1-maxLostAcks, 0):], encoded)
	a.dueCount, a.lossyCount = max(a.dueCount, 1), lossyAckCount
}

// startPath covers the acknowledgements that were in transit when the previous path ended.
func (a *ackState) startPath() {
	if len(a.ranges) > 0 && !a.isLastTracked {
		a.lowerFloors(a.ranges[max(len(a.ranges)-pathRepeatRanges, 0)].end)
	}
}

// cancelRepeats leaves the latest acknowledgement to be repeated only if its frame is lost.
func (a *ackState) cancelRepeats() {
	a.dueCount = 0
	for index := range a.floors {
		a.floors[index] = a.floors[ackRepeatCount-1]
	}
}

func (t *transfer) getAckDeadline() time.Duration {
	if t.receiver.acks.dueCount == 0 {
		return Never
	}
	return t.receiver.acks.lastAckAt + computeAckInterval(t.carrier.SendBPS)
}

func (t *transfer) appendDueAck(now time.Duration, plaintext []byte, record *sentFrame) []byte {
	if now < t.getAckDeadline() {
		return plaintext
	}
	a := &t.receiver.acks
	ack := acknowledgement{delay: now - a.highestAt}
	for index := len(a.ranges) - 1; index >= 0 && a.ranges[index].end >= a.floors[0]; index-- {
		ack.ranges = append(ack.ranges, a.ranges[index])
	}
	extended := appendAck(plaintext, &ack)
	for len(extended) > maxAckBytes {
		ack.ranges = ack.ranges[:len(ack.ranges)/2]
		extended = appendAck(plaintext, &ack)
	}
	a.dueCount, a.lastAckAt = a.dueCount-1, now
	copy(a.floors[:], a.floors[1:])
	a.floors[ackRepeatCount-1] = ack.ranges[0].end
	a.lossyCount = max(a.lossyCount-1, 0)
	record.acks = [][]byte{slices.Clone(extended[len(plaintext):])}
	for ; len(a.lost) > 0 && len(extended)+len(a.lost[0]) <= maxAckBytes; a.lost = a.lost[1:] {
		extended, record.acks = append(extended, a.lost[0]...), append(record.acks, a.lost[0])
	}
	return extended
}
