package replication

import "time"

// minSpaceWaitTime exceeds the time of a write that does not repeat.
const minSpaceWaitTime = time.Second

// IsWaitingForSpace reports whether commits wait for space on the disk of the log or of a counter.
func (h *Host) IsWaitingForSpace() bool {
	for _, g := range h.groups {
		if g.counter != nil && g.counter.IsDiskFull() {
			return true
		}
	}
	return h.log.GetStallTime() >= minSpaceWaitTime && h.sampleFreeBytes() < h.countSegmentBytes(minFreeSegmentCount)
}
