package custody

import (
	"math"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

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
		if marks[count] = i.findReadDeadline(offset); marks[count].Deadline == 0 {
			break
		}
		offset = marks[count].End
	}
	if count > 0 {
		marks[count-1].End = math.MaxUint64
	}
	return marks
}

// findReadDeadline returns the earlier of the own and the peer's mark of the byte at offset, or the zero value.
func (i *Inbound) findReadDeadline(offset uint64) (mark DeadlineMark) {
	if extents := i.FindExtents(offset); len(extents) > 0 && !IsRelativeDeadline(extents[0].Deadline) {
		mark = DeadlineMark{End: extents[0].End, Deadline: extents[0].Deadline}
	}
	if peer := i.PeerDeadlines[findDeadlineMark(i.PeerDeadlines, offset+1):]; len(peer) > 0 && (mark.Deadline == 0 || peer[0].Deadline <= mark.Deadline) {
		return peer[0]
	}
	return mark
}
