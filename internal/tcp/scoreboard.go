package tcp

import (
	"sort"

	"github.com/kovarra-orbital/passvpn/internal/congestion"
)

type rangeState uint8

const (
	rangeLost rangeState = iota // waiting for a transmission
	rangeInFlight
	rangeDelivered
)

// sentRange is the bytes of one original segment, and their latest transmission.
type sentRange struct {
	start, end int64
	packet     congestion.Packet
	// serial is the index of the transmission, and packetBytes the data size of its largest packet.
	serial, packetBytes int64
	// nextIndex, in a delivered range, is an index up to which all ranges are delivered.
	nextIndex int64
	// lossCount counts the transmissions that were lost although the peer had a window for them.
	lossCount                   int32
	state                       rangeState
	isRetransmitted, isMTUProbe bool
}

func (r *sentRange) getLength() int { return int(r.end - r.start) }

// scoreboard tracks the ranges between SND.UNA and SND.NXT. The zero value is empty.
type scoreboard struct {
	ranges ring[sentRange]
	// transmissions has the index of a range for each serial. Entries that are no longer in flight are removed lazily.
	transmissions ring[int64]
	inFlightBytes int
	// No lost range has an index below firstLostIndex.
	lostCount, firstLostIndex int64
}

// addRange returns the index of a new range, for which the caller then records a transmission.
func (b *scoreboard) addRange(start, end int64) int64 {
	b.lostCount++
	return b.ranges.pushItem(sentRange{start: start, end: end, serial: -1})
}

func (b *scoreboard) setState(index int64, state rangeState) {
	sent := b.ranges.getItem(index)
	b.countRange(sent, -1)
	sent.state, sent.nextIndex = state, index+1
	b.countRange(sent, 1)
	if state == rangeLost && (b.lostCount == 1 || index < b.firstLostIndex) {
		b.firstLostIndex = index
	}
}

func (b *scoreboard) countRange(sent *sentRange, sign int) {
	switch sent.state {
	case rangeLost:
		b.lostCount += int64(sign)
	case rangeInFlight:
		b.inFlightBytes += sign * sent.getLength()
	case rangeDelivered:
	}
}

func (b *scoreboard) recordTransmission(index int64, packet congestion.Packet) {
	b.setState(index, rangeInFlight)
	sent := b.ranges.getItem(index)
	sent.isRetransmitted = sent.serial >= 0
	sent.packet, sent.serial = packet, b.transmissions.pushItem(index)
}

// findLostRange returns the first lost range, if that starts below windowEnd.
func (b *scoreboard) findLostRange(windowEnd int64) (index int64, isFound bool) {
	if b.lostCount == 0 {
		return 0, false
	}
	for b.firstLostIndex = max(b.firstLostIndex, b.ranges.first); b.ranges.getItem(b.firstLostIndex).state != rangeLost; {
		b.firstLostIndex++
	}
	return b.firstLostIndex, b.ranges.getItem(b.firstLostIndex).start < windowEnd
}

// findOldestInFlight returns the range in flight that has the lowest serial.
func (b *scoreboard) findOldestInFlight() (index int64, isFound bool) {
	for ; b.transmissions.getCount() > 0; b.transmissions.popItem() {
		if index = *b.transmissions.getItem(b.transmissions.first); index < b.ranges.first {
			continue
		}
		if sent := b.ranges.getItem(index); sent.state == rangeInFlight && sent.serial == b.transmissions.first {
			return index, true
		}
	}
	return 0, false
}

// findRangeFrom returns the index of the first range that starts at or after offset.
func (b *scoreboard) findRangeFrom(offset int64) int64 {
	return b.ranges.first + int64(sort.Search(int(b.ranges.getCount()), func(distance int) bool {
		return b.ranges.getItem(b.ranges.first+int64(distance)).start >= offset
	}))
}

// skipDelivered returns the first index, from start, of a range that is not delivered, or ranges.end.
// It compresses the path, so a SACK block that every ACK repeats is not traversed again.
func (b *scoreboard) skipDelivered(start int64) int64 {
	end := start
	for end < b.ranges.end && b.ranges.getItem(end).state == rangeDelivered {
		end = b.ranges.getItem(end).nextIndex
	}
	for start < end {
		sent := b.ranges.getItem(start)
		start, sent.nextIndex = sent.nextIndex, end
	}
	return end
}
