package statemachine

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// appendExtent reports whether extent was contiguous and added at least one byte.
func appendExtent(b *custody.Buffer, extent custody.Extent) bool {
	if extent.Offset > b.Saved || extent.End <= b.Saved {
		return false
	}
	b.Extents, b.Saved = append(b.Extents, extent), extent.End
	return true
}

// freeBytesBelow frees the bytes below offset.
func freeBytesBelow(b *custody.Buffer, offset uint64, result *custody.Result) {
	b.Start = max(b.Start, min(offset, b.Saved))
	for len(b.Extents) > 0 && b.Extents[0].End <= b.Start {
		if b.Extents[0].Index != custody.SourceIndex {
			result.FreedBodies = append(result.FreedBodies, b.Extents[0].Index)
		}
		b.Extents = b.Extents[1:]
	}
	if len(b.Extents) == 0 {
		b.Extents = nil
	}
}

func freeAllBytes(b *custody.Buffer, result *custody.Result) { freeBytesBelow(b, b.Saved, result) }

// hasExpired reports whether the oldest byte's deadline has passed.
func hasExpired(b *custody.Buffer, now, latestStart fleet.Time) bool {
	anchorDeadlinesIfRelative(b, 0, latestStart)
	return b.IsPastDeadline(now)
}

// anchorDeadlinesIfRelative makes all deadlines absolute, unless that of the extent at extentIndex is.
func anchorDeadlinesIfRelative(b *custody.Buffer, extentIndex int, latestStart fleet.Time) {
	if len(b.Extents) > 0 && latestStart != 0 && custody.IsRelativeDeadline(b.Extents[extentIndex].Deadline) {
		b.Extents = slices.Clone(b.Extents)
		for index := range b.Extents {
			b.Extents[index].Deadline = anchorDeadline(b.Extents[index].Deadline, latestStart)
		}
	}
}

// anchorDeadline makes a deadline absolute. A spacecraft that has not yet heard
// the ground logs time 0, so the deadlines of what it saves count from the start of its process. Those of an earlier process only become later.
func anchorDeadline(deadline, latestStart fleet.Time) fleet.Time {
	if custody.IsRelativeDeadline(deadline) {
		return latestStart + deadline
	}
	return deadline
}

// IterateBodies yields the Index of each extent, datagram and chunk of a blob, in no order.
func (m *Machine) IterateBodies(yield func(uint64) bool) {
	for _, queue := range m.queues.Iterate {
		for _, stream := range queue.streams.Iterate {
			for _, extents := range [...][]custody.Extent{stream.Out.Extents, stream.In.Extents} {
				if slices.ContainsFunc(extents, func(extent custody.Extent) bool { return extent.Index != custody.SourceIndex && !yield(extent.Index) }) {
					return
				}
			}
		}
		for _, datagrams := range queue.datagrams {
			if slices.ContainsFunc(datagrams, func(datagram custody.Datagram) bool { return !yield(datagram.Index) }) {
				return
			}
		}
	}
	m.blobs.IterateBodies(yield)
}
