package chunk

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// maxPieceDeadlineCount exceeds what custody lists for the bytes of one segment.
const maxPieceDeadlineCount = 512

// encodeDeadlines omits the marks that only other bytes than those from offset start up to end need.
func encodeDeadlines(start, end uint64, marks []custody.DeadlineMark) (body []byte) {
	previous := custody.DeadlineMark{End: start}
	for _, mark := range marks[:min(len(marks), maxPieceDeadlineCount)] {
		if mark.End > previous.End && previous.End < end {
			body, previous = wire.AppendVarints(body, mark.End-previous.End, uint64(mark.Deadline-previous.Deadline)/DeadlineUnit), mark
		}
	}
	return body
}

// AddDeadlines must follow the chunk with the bytes from offset start up to end.
func (b *Builder) AddDeadlines(start, end uint64, marks []custody.DeadlineMark) {
	if body := encodeDeadlines(start, end, marks); len(body) > 0 {
		b.AddChunk(kindDeadlines, body)
	}
}

// readDeadlines returns the marks of the bytes from offset on.
func (r *chunkReader) readDeadlines(offset uint64) (marks []custody.DeadlineMark) {
	for mark := (custody.DeadlineMark{End: offset}); r.CountUnreadBytes() > 0 && !r.HasFailed(); {
		mark.End += r.ReadVarint(MaxOffset - min(mark.End, MaxOffset))
		mark.Deadline += fleet.Time(r.ReadVarint((2*MaxOffset-uint64(mark.Deadline))/DeadlineUnit) * DeadlineUnit)
		marks = append(marks, mark)
		r.RejectIf(len(marks) > maxPieceDeadlineCount)
	}
	return marks
}
