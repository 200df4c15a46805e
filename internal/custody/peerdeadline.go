package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file carries the deadlines of bytes across the link, so that their lifetime does not start again on the other side.

const (
	// Reports round deadlines up to DeadlineResolution, so that they change rarely.
	DeadlineResolution = time.Second
	// The ground keeps about maxDeadlineMarkCount marks for a stream, by dropping those that are close to the next one.
	maxDeadlineMarkCount = 100
)

// DeadlineMark says that every byte below End expires at Deadline or earlier. The zero value says nothing.
type DeadlineMark struct {
	_        struct{} `cbor:",toarray"`
	End      uint64
	Deadline fleet.Time
}

// roundDeadline returns 0 for a deadline that awaits the spacecraft's clock.
func roundDeadline(deadline fleet.Time) fleet.Time {
	if isRelativeDeadline(deadline) {
		return 0
	}
	const resolution = fleet.Time(DeadlineResolution)
	return (deadline + resolution - 1) / resolution * resolution
}

// recordLastDeadline must precede the freeing of bytes, whose report may still be lost.
func (o *Outbound) recordLastDeadline(latestStart fleet.Time) {
	if o.anchorDeadlinesIfRelative(len(o.Extents)-1, latestStart); len(o.Extents) > 0 {
		o.LastDeadline = roundDeadline(o.getLastDeadline())
	}
}

// getLastDeadline requires a byte in custody.
func (b *Buffer) getLastDeadline() fleet.Time { return b.Extents[len(b.Extents)-1].Deadline }

// addUplinkDeadlines leaves out a small, new stream, for which its ConnectDeadline suffices.
func (s *Stream) addUplinkDeadlines(report *Report) {
	if out := &s.Out; out.CountPendingBytes() > 0 && len(out.Extents) > 0 && (s.IsPeerKnown || out.Saved > OpeningBytes) {
		report.LastDeadline = roundDeadline(out.getLastDeadline())
		report.OldestMark = out.findOldestMark(report.LastDeadline)
	}
}

// findOldestMark describes the oldest bytes in custody, if they expire before the newest.
func (o *Outbound) findOldestMark(lastDeadline fleet.Time) (mark DeadlineMark) {
	deadline := roundDeadline(o.getDeadline())
	if deadline == 0 || deadline == lastDeadline {
		return mark
	}
	for _, extent := range o.Extents {
		if roundDeadline(extent.Deadline) != deadline {
			break
		}
		mark = DeadlineMark{End: extent.End, Deadline: deadline}
	}
	return mark
}

// addPeerDeadline keeps PeerDeadlines ascending in both fields. It never drops the first mark for being close to the next.
func (i *Inbound) addPeerDeadline(added DeadlineMark, lifetime time.Duration) {
	if added.Deadline == 0 || added.End <= i.Delivered || slices.ContainsFunc(i.PeerDeadlines, added.isImpliedBy) {
		return
	}
	marks := slices.DeleteFunc(slices.Clone(i.PeerDeadlines), func(mark DeadlineMark) bool { return mark.isImpliedBy(added) })
	index, _ := slices.BinarySearchFunc(marks, added, func(a, b DeadlineMark) int { return cmp.Compare(a.End, b.End) })
	if index > 1 && added.Deadline.Sub(marks[index-2].Deadline) <= lifetime/maxDeadlineMarkCount {
		marks[index-1] = added
	} else {
		marks = slices.Insert(marks, index, added)
	}
	i.PeerDeadlines = marks
}

func (m DeadlineMark) isImpliedBy(other DeadlineMark) bool {
	return other.End >= m.End && other.Deadline <= m.Deadline
}

// dropPeerDeadlines removes the marks of bytes that are delivered, or never will be.
func (i *Inbound) dropPeerDeadlines() {
	for len(i.PeerDeadlines) > 0 && i.PeerDeadlines[0].End <= i.Delivered {
		i.PeerDeadlines = i.PeerDeadlines[1:]
	}
	if len(i.PeerDeadlines) == 0 || !i.IsReceiving() && i.CountHeldBytes() == 0 {
		i.PeerDeadlines = nil
	}
}

// getDeadline returns when the oldest byte in custody expires, or 0 without one.
func (i *Inbound) getDeadline() fleet.Time {
	if len(i.PeerDeadlines) == 0 {
		return i.Buffer.getDeadline()
	}
	return min(i.Buffer.getDeadline(), i.PeerDeadlines[0].Deadline)
}
