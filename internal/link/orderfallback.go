package link

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// buildReport returns the report of c. That of a staged stream skips the predecessors that expire before the contact ends.
// They are not in the spool even if they were released for an earlier contact, which custody's own fallback does not cover.
func (o *outbox) buildReport(c *cursor) *custody.Report {
	report := &c.view.Report
	if o.spoolEnd == 0 || o.isLive(c.view) {
		return report
	}
	fallback := cmp.Or(report.Fallback, custody.OrderFallback{After: report.After})
	for range custody.MaxFallbackDistance {
		if fallback.After == 0 {
			break
		}
		// The deadline of a stream without bytes can still rise.
		skipped := readStream(o.store, fallback.After)
		if !hasOutput(skipped) || skipped.Report.Spec == nil || skipped.Report.Saved == 0 {
			break
		}
		deadline := skipped.Report.Spec.ConnectDeadline
		if deadline > o.spoolEnd {
			break
		}
		// A released predecessor may be on board, and then a later deadline than custody's would only delay the stream.
		if report.Fallback.Deadline != 0 && deadline > report.Fallback.Deadline {
			break
		}
		fallback = custody.OrderFallback{Deadline: max(fallback.Deadline, deadline), After: skipped.Report.After}
	}
	if fallback.Deadline == 0 || fallback == report.Fallback {
		return report
	}
	report = new(*report)
	report.Fallback = fallback
	return report
}
