package store

import (
	"slices"
	"sort"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// This file is the index.

// Stream is the held positions of one stream. Only the store modifies it.
type Stream struct {
	Spacecraft fleet.SpacecraftID
	Key        StreamKey
	Customer   fleet.CustomerID
	// Priority and IsAwaited are those of the latest segment.
	Priority  fleet.Priority
	IsAwaited bool

	// extents is sorted, and without overlaps.
	extents   []extent
	heldBytes uint64
	// The record at readOffset in readFile is the last that was peeked. It was the first to end beyond readPosition.
	readFile     *file
	readOffset   uint32
	readPosition uint64
}

// extent is positions that are in one segment in memory, or in a run of consecutive records of one file.
// The segments can also have positions outside it, which were released or replaced.
type extent struct {
	start, end uint64
	// arrival is the number of its first segment.
	arrival        uint64
	buffered       *bufferedSegment
	file           *file
	offset, length uint32
}

type bufferedSegment struct {
	sealed  []byte
	carrier *Carrier
}

// IsEmpty reports whether the stream has left the store.
func (s *Stream) IsEmpty() bool { return len(s.extents) == 0 }

// CountHeldBytes returns the number of held positions.
func (s *Stream) CountHeldBytes() uint64 { return s.heldBytes }

// GetEnd returns the position after the last held one, or 0.
func (s *Stream) GetEnd() uint64 {
	if s.IsEmpty() {
		return 0
	}
	return s.extents[len(s.extents)-1].end
}

// findExtent returns the index of the first extent that ends beyond position.
func (s *Stream) findExtent(position uint64) int {
	return sort.Search(len(s.extents), func(index int) bool { return s.extents[index].end > position })
}

// FindPosition returns the first held position from position on, and a number that orders it by its arrival in the store.
func (s *Stream) FindPosition(position uint64) (found, arrival uint64, exists bool) {
	if index := s.findExtent(position); index < len(s.extents) {
		return max(position, s.extents[index].start), s.extents[index].arrival, true
	}
	return 0, 0, false
}

// HasGap reports whether a position is missing between two held ones.
func (s *Stream) HasGap() bool { return !s.IsEmpty() && s.GetEnd()-s.extents[0].start > s.heldBytes }

// FindGap returns the first missing position from position on.
func (s *Stream) FindGap(position uint64) uint64 {
	if !s.HasGap() && !s.IsEmpty() && position >= s.extents[0].start {
		return max(position, s.GetEnd())
	}
	for _, held := range s.extents[s.findExtent(position):] {
		if held.start > position {
			break
		}
		position = held.end
	}
	return position
}

// AppendRanges appends the held parts of start to end, and joins adjacent ones.
func (s *Stream) AppendRanges(ranges []segment.Range, start, end uint64) []segment.Range {
	for _, held := range s.extents[s.findExtent(start):] {
		if held.start >= end {
			break
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].Stream == s.Key.Number && ranges[last].End == held.start {
			ranges[last].End = min(held.end, end)
		} else {
			ranges = append(ranges, segment.Range{Stream: s.Key.Number, Start: max(held.start, start), End: min(held.end, end)})
		}
	}
	return ranges
}

// replaceRange makes next the only extent of its positions. If it is neither in memory nor in a file, they become a gap.
func (s *Store) replaceRange(stream *Stream, next extent) {
	first := stream.findExtent(next.start)
	last := first
	for last < len(stream.extents) && stream.extents[last].start < next.end {
		last++
	}
	var storage [3]extent
	replacements := storage[:0]
	if first < last && stream.extents[first].start < next.start {
		replacements = append(replacements, stream.extents[first])
		replacements[0].end = next.start
	}
	if next.buffered != nil || next.file != nil {
		replacements = append(replacements, next)
	}
	if first < last && stream.extents[last-1].end > next.end {
		replacements = append(replacements, stream.extents[last-1])
		replacements[len(replacements)-1].start = next.end
	}
	if first < last || len(replacements) > 0 {
		s.replaceExtents(stream, first, last, replacements...)
		s.publishChange(stream)
	}
}

// replaceExtents is the only function that modifies extents, and so keeps all totals.
func (s *Store) replaceExtents(stream *Stream, first, last int, replacements ...extent) {
	for index := range replacements {
		s.countExtent(stream, &replacements[index], 1)
	}
	for index := first; index < last; index++ {
		s.countExtent(stream, &stream.extents[index], -1)
	}
	if keptStart := last - len(replacements); first == 0 && keptStart > 0 {
		// Positions are released from the front, which must not move the rest.
		clear(stream.extents[:keptStart])
		stream.extents = stream.extents[keptStart:]
		copy(stream.extents, replacements)
	} else {
		stream.extents = slices.Replace(stream.extents, first, last, replacements...)
	}
}

// countExtent adds an extent to the totals if sign is 1, and removes it if sign is -1.
func (s *Store) countExtent(stream *Stream, counted *extent, sign int) {
	change, origin, heldBytes := uint64(sign)*(counted.end-counted.start), Origin{KeyID: stream.Key.KeyID, Customer: stream.Customer}, s.spacecraft[stream.Spacecraft].HeldBytes
	if s.extentCount, stream.heldBytes = s.extentCount+sign, stream.heldBytes+change; counted.buffered != nil {
		s.memoryBytes, origin.Contact = s.memoryBytes+sign*len(counted.buffered.sealed), counted.buffered.carrier.Contact
	} else {
		origin.Contact = counted.file.header.Carrier.Contact
		s.disk.countReference(counted.file, stream, sign)
	}
	if heldBytes[origin] += change; heldBytes[origin] == 0 {
		delete(heldBytes, origin)
	}
}

func (s *Store) publishChange(stream *Stream) {
	if held := s.spacecraft[stream.Spacecraft]; stream.IsEmpty() {
		if delete(held.Streams, stream.Key); len(held.Streams) == 0 {
			delete(s.spacecraft, stream.Spacecraft)
		}
	}
	s.OnChange(stream)
}

// moveToFile replaces what remains of the buffered extent written with its record, and joins that to the run before it.
func (s *Store) moveToFile(stream *Stream, written extent, target *file, offset, length uint32) {
	for index := stream.findExtent(written.start); index < len(stream.extents) && stream.extents[index].start < written.end; index++ {
		moved, first := stream.extents[index], index
		if moved.buffered != written.buffered {
			continue
		}
		moved.buffered, moved.file, moved.offset, moved.length = nil, target, offset, length
		if index > 0 && stream.extents[index-1].precedes(&moved) {
			first, moved = index-1, stream.extents[index-1].join(&moved)
		}
		s.replaceExtents(stream, first, index+1, moved)
		index = first
	}
}

// precedes reports whether e and next can be one run.
func (e *extent) precedes(next *extent) bool {
	return e.file == next.file && e.end == next.start && e.offset+e.length == next.offset && e.length+next.length <= maxRunBytes
}

func (e extent) join(next *extent) extent {
	e.end, e.length = next.end, e.length+next.length
	return e
}

// dropExtents deletes the extents for which isDropped is true, and returns how many positions they had.
func (s *Store) dropExtents(stream *Stream, isDropped func(*extent) bool) (droppedBytes uint64) {
	heldBytes := stream.heldBytes
	if kept := slices.DeleteFunc(slices.Clone(stream.extents), func(held extent) bool { return isDropped(&held) }); len(kept) < len(stream.extents) {
		s.replaceExtents(stream, 0, len(stream.extents), kept...)
		s.publishChange(stream)
	}
	return heldBytes - stream.heldBytes
}
