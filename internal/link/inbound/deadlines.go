package inbound

import "github.com/kovarra-orbital/passvpn/internal/custody"

// deadlineMarkBytes is the memory of a custody.DeadlineMark.
const deadlineMarkBytes = 16

func (s *Stream) addDeadlines(marks []custody.DeadlineMark) {
	for _, mark := range marks {
		if mark != s.lastDeadline {
			s.deadlines, s.lastDeadline = append(s.deadlines, mark), mark
		}
	}
}

// saveDeadlines must follow saveReports, which may create the stream.
func (i *Inbox) saveDeadlines(s *Stream) {
	if len(s.deadlines) > 0 {
		i.Store.SaveDeadlines(s.Number, s.deadlines)
		s.deadlines = nil
	}
}

// saveStaleDeadline keeps the mark of a report that a later one has overtaken, because the report's bytes may have come without it.
func (i *Inbox) saveStaleDeadline(s *Stream, report *custody.Report) {
	if report.LastDeadline != 0 && report.Saved < s.peerSaved {
		s.addDeadlines([]custody.DeadlineMark{{End: report.Saved, Deadline: report.LastDeadline}})
		i.saveReports()
		i.saveDeadlines(s)
	}
}
