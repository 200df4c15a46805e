package hop

// Position counts the bytes that each lane has been given.
type Position [LaneCount]uint64

// GetPosition returns the end of the messages that were sent so far.
func (c *Connection) GetPosition() (position Position) {
	for lane := range LaneCount {
		position[lane] = c.senders[lane].totalBytes
	}
	return position
}

// GetSettledPosition returns the end of the bytes that no further frame can deliver: those that were acknowledged, or whose one-way parity was sent.
func (c *Connection) GetSettledPosition() (position Position) {
	for lane := range LaneCount {
		s := &c.senders[lane]
		position[lane] = s.totalBytes - uint64(s.queuedBytes)
		for number := max(s.base, s.receivedEnd); number < s.getEnd(); number++ {
			position[lane] -= uint64(len(s.getBlock(number).data))
		}
	}
	if c.oneWay != nil {
		position[LaneBulk] -= c.oneWay.preemptedBytes
	}
	return position
}

// IsAfter reports whether p exceeds other in any lane.
func (p Position) IsAfter(other Position) bool {
	for lane := range p {
		if p[lane] > other[lane] {
			return true
		}
	}
	return false
}
