package link

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file sends the deadlines of stream bytes in the same segment as the bytes. A report has only those of the oldest and the newest.

const (
	// A new stream of up to maxUnmarkedBytes fits the first TCP segment of its connection, so its connect deadline suffices.
	maxUnmarkedBytes = 512
	// deadlineMarkBytes is the memory of a custody.DeadlineMark.
	deadlineMarkBytes = 16
	// maxPieceDeadlineCount exceeds what custody lists for the bytes of one segment.
	maxPieceDeadlineCount = 512
)

// listUnreportedDeadlines returns the marks of added, unless a report that went with the cursor's bytes has them.
func (o *outbox) listUnreportedDeadlines(c *cursor, added byteRange) []custody.DeadlineMark {
	report := &c.view.Report
	if added.start == added.end || report.LastDeadline == 0 && report.Saved <= maxUnmarkedBytes {
		return nil
	}
	marks := o.store.ListDeadlines(c.number, added.start, added.end)
	if len(marks) == 1 && c.reportedSaved == report.Saved && marks[0] == (custody.DeadlineMark{End: report.Saved, Deadline: report.LastDeadline}) {
		return nil
	}
	return marks
}

// encodeDeadlines omits the marks that only other bytes than those of added need.
func encodeDeadlines(added byteRange, marks []custody.DeadlineMark) (body []byte) {
	previous := custody.DeadlineMark{End: added.start}
	for _, mark := range marks[:min(len(marks), maxPieceDeadlineCount)] {
		if mark.End > previous.End && previous.End < added.end {
			body, previous = wire.AppendVarints(body, mark.End-previous.End, uint64(mark.Deadline-previous.Deadline)/deadlineUnit), mark
		}
	}
	return body
}

// addDeadlines must follow the chunk with the bytes of added.
func (b *segmentBuilder) addDeadlines(added byteRange, marks []custody.DeadlineMark) {
	if body := encodeDeadlines(added, marks); len(body) > 0 {
		b.addChunk(chunkDeadlines, body)
	}
}

// readDeadlines returns the marks of the bytes from offset on.
func (r *chunkReader) readDeadlines(offset uint64) (marks []custody.DeadlineMark) {
	for mark := (custody.DeadlineMark{End: offset}); r.CountUnreadBytes() > 0 && !r.HasFailed(); {
		mark.End += r.ReadVarint(maxOffset - min(mark.End, maxOffset))
		mark.Deadline += fleet.Time(r.ReadVarint((2*maxOffset-uint64(mark.Deadline))/deadlineUnit) * deadlineUnit)
		marks = append(marks, mark)
		r.RejectIf(len(marks) > maxPieceDeadlineCount)
	}
	return marks
}

func (s *inboundStream) addDeadlines(marks []custody.DeadlineMark) {
	for _, mark := range marks {
		if mark != s.lastDeadline {
			s.deadlines, s.lastDeadline = append(s.deadlines, mark), mark
		}
	}
}

// saveDeadlines must follow saveReports, which may create the stream.
func (i *inbox) saveDeadlines(s *inboundStream) {
	if len(s.deadlines) > 0 {
		i.store.SaveDeadlines(s.number, s.deadlines)
		s.deadlines = nil
	}
}

// saveStaleDeadline keeps the mark of a report that a later one has overtaken, because the report's bytes may have come without it.
func (i *inbox) saveStaleDeadline(s *inboundStream, report *custody.Report) {
	if report.LastDeadline != 0 && report.Saved < s.peerSaved {
		s.addDeadlines([]custody.DeadlineMark{{End: report.Saved, Deadline: report.LastDeadline}})
		i.saveReports()
		i.saveDeadlines(s)
	}
}
