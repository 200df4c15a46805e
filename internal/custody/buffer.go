package custody

import (
	"slices"
	"sort"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Extent maps the stream bytes from Offset to End to the payload of the command that was applied with Index.
type Extent struct {
	_           struct{} `cbor:",toarray"`
	Index       uint64
	Offset, End uint64
	Deadline    fleet.Time
}

// Buffer indexes the bytes of one direction that are in custody: those from Start to Saved.
type Buffer struct {
	// Extents may overlap, and their ends ascend. Snapshots share the array, so
	// an element is never modified.
	Extents      []Extent `cbor:",omitempty"`
	Start, Saved uint64   `cbor:",omitempty"`
	End          End      `cbor:",omitempty"`
}

// CountHeldBytes returns the number of bytes in custody.
func (b *Buffer) CountHeldBytes() uint64 { return b.Saved - b.Start }

// FindExtents returns the extents from the one that holds offset onward, or
// none if offset is not in custody.
func (b *Buffer) FindExtents(offset uint64) []Extent {
	if offset < b.Start {
		return nil
	}
	return b.Extents[b.countExtentsThrough(offset):]
}

// countExtentsThrough returns the number of extents that end at or below offset.
func (b *Buffer) countExtentsThrough(offset uint64) int {
	return sort.Search(len(b.Extents), func(index int) bool { return b.Extents[index].End > offset })
}

// appendExtent reports whether extent was contiguous and added at least one byte.
func (b *Buffer) appendExtent(extent Extent) bool {
	if extent.Offset > b.Saved || extent.End <= b.Saved {
		return false
	}
	b.Extents, b.Saved = append(b.Extents, extent), extent.End
	return true
}

// freeBytesBelow frees the bytes below offset.
func (b *Buffer) freeBytesBelow(offset uint64, result *Result) {
	b.Start = max(b.Start, min(offset, b.Saved))
	for len(b.Extents) > 0 && b.Extents[0].End <= b.Start {
		if b.Extents[0].Index != SourceIndex {
			result.FreedPayloads = append(result.FreedPayloads, b.Extents[0].Index)
		}
		b.Extents = b.Extents[1:]
	}
	if len(b.Extents) == 0 {
		b.Extents = nil
	}
}

func (b *Buffer) freeAllBytes(result *Result) { b.freeBytesBelow(b.Saved, result) }

// getDeadline returns when the oldest byte expires, or 0 without bytes.
func (b *Buffer) getDeadline() fleet.Time {
	if len(b.Extents) == 0 {
		return 0
	}
	return b.Extents[0].Deadline
}

// IsPastDeadline is hasExpired for a buffer whose deadlines are absolute. It changes nothing.
func (b *Buffer) IsPastDeadline(now fleet.Time) bool { return isDue(b.getDeadline(), now) }

// hasExpired reports whether the oldest byte's deadline has passed.
func (b *Buffer) hasExpired(now, latestStart fleet.Time) bool {
	b.anchorDeadlinesIfRelative(0, latestStart)
	return b.IsPastDeadline(now)
}

// anchorDeadlinesIfRelative makes all deadlines absolute, unless that of the extent at extentIndex is.
func (b *Buffer) anchorDeadlinesIfRelative(extentIndex int, latestStart fleet.Time) {
	if len(b.Extents) > 0 && latestStart != 0 && IsRelativeDeadline(b.Extents[extentIndex].Deadline) {
		b.Extents = slices.Clone(b.Extents)
		for index := range b.Extents {
			b.Extents[index].Deadline = anchorDeadline(b.Extents[index].Deadline, latestStart)
		}
	}
}

// anchorDeadline makes a deadline absolute. A spacecraft that has not yet heard
// the ground logs time 0, so the deadlines of what it saves count from the start of its process. Those of an earlier process only become later.
func anchorDeadline(deadline, latestStart fleet.Time) fleet.Time {
	if IsRelativeDeadline(deadline) {
		return latestStart + deadline
	}
	return deadline
}

// MaxUptime limits Command.Uptime, so that a relative deadline is never taken for a time.
const MaxUptime = fleet.MaxLifetime

// IsRelativeDeadline reports whether deadline counts from the start of a process that had no clock.
func IsRelativeDeadline(deadline fleet.Time) bool {
	return deadline <= fleet.Time(fleet.MaxLifetime+MaxUptime)
}

func isDue(deadline, now fleet.Time) bool { return deadline != 0 && deadline <= now }

// PickEarlier returns the earlier of two times, where 0 means never.
func PickEarlier(a, b fleet.Time) fleet.Time {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// IteratePayloads yields the Index of each extent, datagram and chunk of a blob, in no order.
func (m *Machine) IteratePayloads(yield func(uint64) bool) {
	for _, queue := range m.queues {
		for _, stream := range queue.streams {
			for _, extents := range [...][]Extent{stream.Out.Extents, stream.In.Extents} {
				if slices.ContainsFunc(extents, func(extent Extent) bool { return extent.Index != SourceIndex && !yield(extent.Index) }) {
					return
				}
			}
		}
		for _, datagrams := range queue.datagrams {
			if slices.ContainsFunc(datagrams, func(datagram Datagram) bool { return !yield(datagram.Index) }) {
				return
			}
		}
	}
	m.blobs.IteratePayloads(yield)
}
