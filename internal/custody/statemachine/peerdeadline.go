package statemachine

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file carries the deadlines of bytes across the link, so that their lifetime does not start again on the other side.

// recordLastDeadline must precede the freeing of bytes, whose report may still be lost.
func recordLastDeadline(o *custody.Outbound, latestStart fleet.Time) {
	if anchorDeadlinesIfRelative(&o.Buffer, len(o.Extents)-1, latestStart); len(o.Extents) > 0 {
		o.LastDeadline = custody.RoundDeadline(getLastDeadline(&o.Buffer))
	}
}

// getLastDeadline requires a byte in custody.
func getLastDeadline(b *custody.Buffer) fleet.Time { return b.Extents[len(b.Extents)-1].Deadline }

// addUplinkDeadlines covers a new stream too. Its ConnectDeadline limits no byte once the payload has accepted it.
func addUplinkDeadlines(s *custody.Stream, report *custody.Report) {
	if out := &s.Out; out.CountPendingBytes() > 0 && len(out.Extents) > 0 {
		report.LastDeadline = custody.RoundDeadline(getLastDeadline(&out.Buffer))
		report.OldestMark = findOldestMark(s, report.LastDeadline)
	}
}

// findOldestMark describes the oldest bytes in custody, if they expire before the newest.
func findOldestMark(s *custody.Stream, lastDeadline fleet.Time) (mark custody.DeadlineMark) {
	deadline := custody.RoundDeadline(s.Out.GetDeadline())
	if deadline == 0 || deadline == lastDeadline {
		return mark
	}
	for _, extent := range s.Out.Extents {
		if custody.RoundDeadline(extent.Deadline) != deadline {
			break
		}
		mark = custody.DeadlineMark{End: extent.End, Deadline: deadline}
	}
	return mark
}

func (t *transaction) addPeerDeadlines(stream *custody.Stream, marks ...custody.DeadlineMark) {
	if !stream.IsForInbox() { // The inbox is the receiver, and has a retention of its own.
		addPeerDeadlines(&stream.In, marks, stream.Spec.Lifetime)
	}
}

func addPeerDeadlines(i *custody.Inbound, marks []custody.DeadlineMark, lifetime time.Duration) {
	isShared := true
	for _, added := range marks {
		if !i.LacksPeerDeadline(added) {
			continue
		}
		if isShared {
			i.PeerDeadlines, isShared = slices.Clone(i.PeerDeadlines), false
		}
		i.PeerDeadlines = custody.InsertDeadlineMark(i.PeerDeadlines, added, lifetime)
	}
}

// dropPeerDeadlines removes the marks of bytes that are delivered, or never will be.
func dropPeerDeadlines(i *custody.Inbound) {
	for len(i.PeerDeadlines) > 0 && i.PeerDeadlines[0].End <= i.Delivered {
		i.PeerDeadlines = i.PeerDeadlines[1:]
	}
	if len(i.PeerDeadlines) == 0 || !i.IsReceiving() && i.CountHeldBytes() == 0 {
		i.PeerDeadlines = nil
	}
}
