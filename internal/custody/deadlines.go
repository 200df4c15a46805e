package custody

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// Reports round deadlines up to DeadlineResolution, so that they change rarely.
	DeadlineResolution = time.Second
	// Above exactDeadlineMarkCount marks, a stream drops
	// marks that cover few bytes, if that makes none later by more than 1/MaxDeadlineMarkCount of the lifetime.
	exactDeadlineMarkCount = 192
	MaxDeadlineMarkCount   = 100
)

// DeadlineMark says that every byte below End expires at Deadline or earlier. The zero value says nothing.
type DeadlineMark struct {
	_        struct{} `cbor:",toarray"`
	End      uint64
	Deadline fleet.Time
}

// RoundDeadline returns 0 for a deadline that awaits the spacecraft's clock.
func RoundDeadline(deadline fleet.Time) fleet.Time {
	if IsRelativeDeadline(deadline) {
		return 0
	}
	const resolution = fleet.Time(DeadlineResolution)
	return (deadline + resolution - 1) / resolution * resolution
}

// ListOutboundDeadlines returns the marks of the outbound bytes from start to end. The last mark can reach beyond end.
func (s *Stream) ListOutboundDeadlines(start, end uint64) (marks []DeadlineMark) {
	var previous DeadlineMark
	for _, extent := range s.Out.FindExtents(start) {
		deadline := RoundDeadline(extent.Deadline)
		if previous.End >= end && deadline != previous.Deadline {
			break
		}
		if previous = (DeadlineMark{End: extent.End, Deadline: deadline}); deadline != 0 {
			marks = InsertDeadlineMark(marks, previous, s.Spec.Lifetime)
		}
	}
	return marks
}

// LacksPeerDeadline reports whether mark makes the deadline of an undelivered byte earlier.
func (i *Inbound) LacksPeerDeadline(mark DeadlineMark) bool {
	index := FindDeadlineMark(i.PeerDeadlines, mark.End)
	return mark.Deadline != 0 && mark.End > i.Delivered && (index == len(i.PeerDeadlines) || !mark.isImpliedBy(i.PeerDeadlines[index]))
}

// FindDeadlineMark returns the index of the first mark whose End is at least end.
func FindDeadlineMark(marks []DeadlineMark, end uint64) int {
	index, _ := slices.BinarySearchFunc(marks, end, func(mark DeadlineMark, target uint64) int { return cmp.Compare(mark.End, target) })
	return index
}

// InsertDeadlineMark modifies marks, none of which may imply added, and keeps them ascending in both fields.
func InsertDeadlineMark(marks []DeadlineMark, added DeadlineMark, lifetime time.Duration) []DeadlineMark {
	end := FindDeadlineMark(marks, added.End+1)
	start := end
	for start > 0 && marks[start-1].isImpliedBy(added) {
		start--
	}
	return dropClosestDeadlineMark(slices.Replace(marks, start, end, added), lifetime)
}

// dropClosestDeadlineMark removes, above exactDeadlineMarkCount, the mark of few bytes whose neighbours' deadlines differ least.
// The error so grows with the duration of the writes, and not with their lifetime.
func dropClosestDeadlineMark(marks []DeadlineMark, lifetime time.Duration) []DeadlineMark {
	if len(marks) <= exactDeadlineMarkCount {
		return marks
	}
	closestIndex, minInterval := 0, lifetime/MaxDeadlineMarkCount
	for index := 1; index < len(marks)-1; index++ {
		if interval := marks[index+1].Deadline.Sub(marks[index-1].Deadline); interval <= minInterval && marks[index].End-marks[index-1].End < admission.LargeExtentBytes {
			closestIndex, minInterval = index, interval
		}
	}
	if closestIndex == 0 {
		return marks
	}
	return slices.Delete(marks, closestIndex, closestIndex+1)
}

func (m DeadlineMark) isImpliedBy(other DeadlineMark) bool {
	return other.End >= m.End && other.Deadline <= m.Deadline
}

// GetDeadline returns when the oldest byte in custody expires, or 0 without one.
func (i *Inbound) GetDeadline() fleet.Time {
	if len(i.PeerDeadlines) == 0 {
		return i.Buffer.GetDeadline()
	}
	return min(i.Buffer.GetDeadline(), i.PeerDeadlines[0].Deadline)
}

// IsOverdue reports whether the oldest byte in custody has reached its own deadline, or the peer's.
func (i *Inbound) IsOverdue(now fleet.Time) bool { return IsDue(i.GetDeadline(), now) }

// ReadDeadlines has the marks of a stream's oldest undelivered bytes, followed by zero values. The last mark covers
// all later bytes, none of which expires earlier. Its fixed length keeps a status small and comparable.
type ReadDeadlines [8]DeadlineMark

// FindDeadline returns when the byte at offset expires, or 0 if that is unknown.
func (d *ReadDeadlines) FindDeadline(offset uint64) fleet.Time {
	for _, mark := range d {
		if offset < mark.End {
			return mark.Deadline
		}
	}
	return 0
}

// ListReadDeadlines returns the marks of the undelivered bytes that an edge can have read, also if they are not in custody here.
func (i *Inbound) ListReadDeadlines() (marks ReadDeadlines) {
	count := 0
	for offset := i.Delivered; offset < i.GetReadLimit() && count < len(marks); count++ {
		if marks[count] = i.FindReadDeadline(offset); marks[count].Deadline == 0 {
			break
		}
		offset = marks[count].End
	}
	if count > 0 {
		marks[count-1].End = math.MaxUint64
	}
	return marks
}

// FindReadDeadline returns the earlier of the own and the peer's mark of the byte at offset, or the zero value.
func (i *Inbound) FindReadDeadline(offset uint64) (mark DeadlineMark) {
	if extents := i.FindExtents(offset); len(extents) > 0 && !IsRelativeDeadline(extents[0].Deadline) {
		mark = DeadlineMark{End: extents[0].End, Deadline: extents[0].Deadline}
	}
	if peer := i.PeerDeadlines[FindDeadlineMark(i.PeerDeadlines, offset+1):]; len(peer) > 0 && (mark.Deadline == 0 || peer[0].Deadline <= mark.Deadline) {
		return peer[0]
	}
	return mark
}
