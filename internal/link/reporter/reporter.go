// Package reporter decides which streams' reports a link sends, and when.
package reporter

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
)

type reportState struct {
	// view is nil once the stream is gone.
	view *custody.LinkStream
	// sent is the last report that was sent, or the one with which an outbox may have opened the stream.
	sent custody.Report
	// isSent is false if the peer may have been given an older one instead.
	hasBaseline, isSent bool
	// count identifies the latest transmission, whose loss alone matters.
	count                uint64
	isDue, isProgressDue bool
}

// SentReport is a report in a segment.
type SentReport struct {
	state *reportState
	count uint64
}

// Reporter keeps the peer informed of the streams that it knows, in one session.
type Reporter struct {
	streams       map[uint64]*reportState
	due, progress []*reportState
}

// New returns a Reporter without streams.
func New() *Reporter { return &Reporter{streams: map[uint64]*reportState{}} }

// HasDueReports reports whether FillSegment may add a report.
func (r *Reporter) HasDueReports() bool { return len(r.due) > 0 }

// HasProgress reports whether MarkProgressDue may queue a report.
func (r *Reporter) HasProgress() bool { return len(r.progress) > 0 }

func (r *Reporter) markDue(s *reportState) {
	if !s.isDue {
		s.isDue, r.due = true, append(r.due, s)
	}
}

// MarkStale follows a data segment, which says less than the report that it replaces.
func (r *Reporter) MarkStale(number uint64) {
	if s := r.streams[number]; s != nil {
		if s.isSent = false; isReportable(s.view) {
			r.markDue(s)
		}
	}
}

// ReceiveReports makes the progress of a stream due if the peer has cut it conditionally, because the peer sends no more of it until then.
func (r *Reporter) ReceiveReports(reports []custody.Report) {
	for index := range reports {
		if s := r.streams[reports[index].Number]; s != nil && s.isProgressDue && reports[index].ExpiredEnd != 0 {
			r.markDue(s)
		}
	}
}

// isReportable leaves the opening of a stream to an outbox, so that its first bytes arrive with it.
func isReportable(view *custody.LinkStream) bool {
	return view != nil && view.IsReleased && (view.Report.Spec == nil || !view.HasOutput())
}

func (r *Reporter) ensureState(number uint64, view *custody.LinkStream) *reportState {
	if r.streams[number] == nil {
		// Unless the stream is new, an earlier leader may have staged an older report.
		r.streams[number] = &reportState{isSent: !view.IsReleased && !view.WasReleased}
	}
	return r.streams[number]
}

// UpdateStream queues a stream's report: at once if its state changed, and later if only offsets did.
func (r *Reporter) UpdateStream(number uint64, view *custody.LinkStream) {
	if view == nil {
		if s := r.streams[number]; s != nil {
			s.view = nil
		}
		delete(r.streams, number)
		return
	}
	s := r.ensureState(number, view)
	s.view = view
	current, sent := view.Report, s.sent
	hasProgress := !s.isSent || current.Durable != sent.Durable || current.Delivered != sent.Delivered
	// A receiver that has every reported byte must learn of a new backlog, even while the stream waits for its turn.
	hasProgress = hasProgress || sent.Saved <= view.SendStart && current.Saved > view.SendStart+custody.OpeningBytes
	if current.After == 0 && sent.After != 0 {
		hasProgress, sent.After = true, 0 // the peer has normally connected the predecessor, and no longer waits
	}
	if current.After == sent.After && (current.Wait.Expiries != sent.Wait.Expiries || current.Wait.Dependency != sent.Wait.Dependency) &&
		(current.Wait.IsDependencyDelivered == sent.Wait.IsDependencyDelivered || current.Wait.Dependency == 0) {
		hasProgress, sent.Wait = true, current.Wait // the earlier expiries stay true, and a connected stream has no use for its dependency
	}
	if current.IsClosed && !sent.IsClosed && current.Stop == custody.StopComplete {
		hasProgress, sent = true, current // both directions have ended, so the close only frees storage
	}
	// The peer keeps a deadline that a report no longer has.
	if current.LastDeadline == 0 {
		sent.LastDeadline, sent.OldestMark = 0, current.OldestMark
	}
	if current.ConnectDeadline == 0 {
		sent.ConnectDeadline = 0
	}
	// A peer that did not know the stream has ignored a report without the Spec, and one that got IsConnected waits for its withdrawal.
	isReopened := current.Spec != nil && sent.Spec == nil || sent.IsConnected && !current.IsConnected
	sent.Saved, sent.Durable, sent.Delivered, sent.IsConnected, sent.Spec = current.Saved, current.Durable, current.Delivered, current.IsConnected, current.Spec
	switch {
	case !view.IsReleased:
	case !isReportable(view):
		if s.isSent = s.isSent && (!s.hasBaseline || current == sent); !s.isSent || !s.hasBaseline {
			s.sent, s.hasBaseline = current, true
		}
	case !s.hasBaseline || current != sent || isReopened:
		r.markDue(s)
	case hasProgress && !s.isProgressDue:
		s.isProgressDue, r.progress = true, append(r.progress, s)
	}
}

// MarkProgressDue returns the number of streams that had progress to report.
func (r *Reporter) MarkProgressDue() (count int) {
	for _, s := range r.progress {
		if s.isProgressDue {
			r.markDue(s)
			count++
		}
	}
	r.progress = nil
	return count
}

// FillSegment adds due reports until the segment reaches maxBytes.
func (r *Reporter) FillSegment(builder *chunk.Builder, maxBytes int) (sent []SentReport) {
	for len(r.due) > 0 && len(builder.Plaintext) < maxBytes && len(sent) < chunk.MaxSegmentReports {
		s := r.due[0]
		if s.isDue, s.isProgressDue, r.due[0], r.due = false, false, nil, r.due[1:]; isReportable(s.view) {
			builder.AddReport(s.view.Report)
			s.sent, s.hasBaseline, s.isSent, s.count = s.view.Report, true, true, s.count+1
			sent = append(sent, SentReport{s, s.count})
		}
	}
	return sent
}

// MarkLost queues a report again, unless a later one was sent.
func (r *Reporter) MarkLost(lost SentReport) {
	if lost.count == lost.state.count {
		r.markDue(lost.state)
	}
}
