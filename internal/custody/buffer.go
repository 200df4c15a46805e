package custody

import (
	"sort"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Extent maps the stream bytes from Offset to End to the body of the command that was applied with Index.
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
	return b.Extents[b.CountExtentsThrough(offset):]
}

// CountExtentsThrough returns the number of extents that end at or below offset.
func (b *Buffer) CountExtentsThrough(offset uint64) int {
	if len(b.Extents) == 0 || b.Extents[0].End > offset { // The later extents of a backlog are in no cache.
		return 0
	}
	return sort.Search(len(b.Extents), func(index int) bool { return b.Extents[index].End > offset })
}

// GetDeadline returns when the oldest byte expires, or 0 without bytes.
func (b *Buffer) GetDeadline() fleet.Time {
	if len(b.Extents) == 0 {
		return 0
	}
	return b.Extents[0].Deadline
}

// IsPastDeadline is hasExpired for a buffer whose deadlines are absolute. It changes nothing.
func (b *Buffer) IsPastDeadline(now fleet.Time) bool { return IsDue(b.GetDeadline(), now) }

// MaxUptime limits Command.Uptime, so that a relative deadline is never taken for a time.
const MaxUptime = fleet.MaxLifetime

// IsRelativeDeadline reports whether deadline counts from the start of a process that had no clock.
func IsRelativeDeadline(deadline fleet.Time) bool {
	return deadline <= fleet.Time(fleet.MaxLifetime+MaxUptime)
}

// IsDue reports whether deadline, where 0 means never, is at or before now.
func IsDue(deadline, now fleet.Time) bool { return deadline != 0 && deadline <= now }

// PickEarlier returns the earlier of two times, where 0 means never.
func PickEarlier(a, b fleet.Time) fleet.Time {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}
