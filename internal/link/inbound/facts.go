package inbound

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file reconciles, on the ground, what data segments say about a stream with its reports.

// ReceiveFacts tells custody of a stream's opening and end, and of its length once the bytes up to offset exceed the last one.
func (i *Inbox) ReceiveFacts(s *Stream, facts *custody.Report, offset uint64) {
	if facts.Spec != nil && s.IsOpening || offset > s.KnownSaved || facts.End != custody.EndNone && s.KnownEnd == custody.EndNone {
		s.KnownSaved, s.KnownEnd, s.peerSaved = max(s.KnownSaved, facts.Saved), cmp.Or(s.KnownEnd, facts.End), max(s.peerSaved, facts.Saved)
		i.Reports = append(i.Reports, *facts)
	}
}

// completeReport adds what a data segment has said that overtook the report. Custody would take a lower length for a rollback on board.
func (s *Stream) completeReport(report *custody.Report) {
	if report.Saved < s.KnownSaved {
		if report.LastDeadline != 0 {
			s.addDeadlines([]custody.DeadlineMark{{End: report.Saved, Deadline: report.LastDeadline}})
		}
		report.Saved, report.LastDeadline = s.KnownSaved, 0
	}
	report.End = cmp.Or(report.End, s.KnownEnd)
	s.KnownSaved, s.KnownEnd = report.Saved, report.End
}
