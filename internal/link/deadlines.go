package link

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file sends the deadlines of stream bytes in the same segment as the bytes. A report has only those of the oldest and the newest.

const (
	// A new stream of up to maxUnmarkedBytes fits the first TCP segment of its connection, so its connect deadline suffices.
	maxUnmarkedBytes = 512
	// deadlineMarkBytes is the memory of a custody.DeadlineMark.
	deadlineMarkBytes = 16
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
