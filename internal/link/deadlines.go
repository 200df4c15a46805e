package link

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file sends the deadlines of stream bytes in the same segment as the bytes. A report has only those of the oldest and the newest.

// listUnreportedDeadlines returns the marks of added, unless a report that went with the cursor's bytes has them.
func (o *outbox) listUnreportedDeadlines(c *cursor, added byteRange) []custody.DeadlineMark {
	report := &c.view.Report
	if added.start == added.end {
		return nil
	}
	marks := o.store.ListDeadlines(c.number, added.start, added.end)
	if len(marks) == 1 && c.reportedSaved == report.Saved && marks[0] == (custody.DeadlineMark{End: report.Saved, Deadline: report.LastDeadline}) {
		return nil
	}
	return marks
}
