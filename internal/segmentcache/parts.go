package segmentcache

import "slices"

// CountMemoryBytes returns roughly the memory of an entry and its parts.
func (e *Entry) CountMemoryBytes() int { return countMemoryBytes(e.Segment, e.Parts) }

func countMemoryBytes(segment []byte, parts []Part) int {
	byteCount := len(segment) + entryOverheadBytes
	for _, part := range parts {
		byteCount += countMemoryBytes(part.Segment, part.Parts)
	}
	return byteCount
}

// ListSegments returns what to transmit of an entry, if the radio has remainingBytes before LOS.
// That is its parts where LOS could cut it, or where the spacecraft has some of them.
func (s *Spool) ListSegments(entry *Stored, remainingBytes int) (segments [][]byte, byteCount int) {
	return s.selectSegments(entry.Segment, entry.Parts, remainingBytes)
}

func (s *Spool) selectSegments(whole []byte, parts []Part, remainingBytes int) (segments [][]byte, byteCount int) {
	for _, part := range parts {
		if slices.ContainsFunc(part.Ends, s.isUnconfirmed) {
			added, addedBytes := s.selectSegments(part.Segment, part.Parts, remainingBytes-byteCount)
			segments, byteCount = append(segments, added...), byteCount+addedBytes
		}
	}
	// Repairs, acknowledgements and other lanes can take some of the remaining airtime.
	const marginDivisor = 8
	mayBeCut := remainingBytes > 0 && remainingBytes < len(whole)+len(whole)/marginDivisor
	if len(parts) == 0 || !mayBeCut && len(whole) <= byteCount {
		return [][]byte{whole}, len(whole)
	}
	return segments, byteCount
}

// isUnconfirmed is false for a stream without a queue, which is Finished.
func (s *Spool) isUnconfirmed(end Progress) bool {
	q := s.queues[end.Stream]
	return q != nil && q.confirmed < end.Position
}
