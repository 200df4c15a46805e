package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file carries the deadlines of bytes across the link, so that their lifetime does not start again on the other side.

const (
	// Reports round deadlines up to DeadlineResolution, so that they change rarely.
	DeadlineResolution = time.Second
	// Above exactDeadlineMarkCount marks, a stream drops
	// marks that cover few bytes, if that makes none later by more than 1/maxDeadlineMarkCount of the lifetime.
	exactDeadlineMarkCount = 192
	maxDeadlineMarkCount   = 100
)

// DeadlineMark says that every byte below End expires at Deadline or earlier. The zero value says nothing.
type DeadlineMark struct {
	_        struct{} `cbor:",toarray"`
	End      uint64
	Deadline fleet.Time
}

// roundDeadline returns 0 for a deadline that awaits the spacecraft's clock.
func roundDeadline(deadline fleet.Time) fleet.Time {
	if IsRelativeDeadline(deadline) {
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
		report.OldestMark = s.findOldestMark(report.LastDeadline)
	}
}

// findOldestMark describes the oldest bytes in custody, if they expire before the newest.
func (s *Stream) findOldestMark(lastDeadline fleet.Time) (mark DeadlineMark) {
	deadline := roundDeadline(s.Out.getDeadline())
	if deadline == 0 || deadline == lastDeadline {
		return mark
	}
	for _, extent := range s.Out.Extents {
		if roundDeadline(extent.Deadline) != deadline {
			break
		}
		mark = DeadlineMark{End: extent.End, Deadline: deadline}
	}
	return mark
}

// ListOutboundDeadlines returns the marks of the outbound bytes from start to end. The last mark can reach beyond end.
func (s *Stream) ListOutboundDeadlines(start, end uint64) (marks []DeadlineMark) {
	var previous DeadlineMark
	for _, extent := range s.Out.FindExtents(start) {
		deadline := roundDeadline(extent.Deadline)
		if previous.End >= end && deadline != previous.Deadline {
			break
		}
		if previous = (DeadlineMark{End: extent.End, Deadline: deadline}); deadline != 0 {
			marks = insertDeadlineMark(marks, previous, s.Spec.Lifetime)
		}
	}
	return marks
}

func (t *transaction) addPeerDeadlines(stream *Stream, marks ...DeadlineMark) {
	if !stream.isForInbox() { // The inbox is the receiver, and has a retention of its own.
		stream.In.addPeerDeadlines(marks, stream.Spec.Lifetime)
	}
}

func (i *Inbound) addPeerDeadlines(marks []DeadlineMark, lifetime time.Duration) {
	isShared := true
	for _, added := range marks {
		if !i.LacksPeerDeadline(added) {
			continue
		}
		if isShared {
			i.PeerDeadlines, isShared = slices.Clone(i.PeerDeadlines), false
		}
		i.PeerDeadlines = insertDeadlineMark(i.PeerDeadlines, added, lifetime)
	}
}

// LacksPeerDeadline reports whether mark makes the deadline of an undelivered byte earlier.
func (i *Inbound) LacksPeerDeadline(mark DeadlineMark) bool {
	index := findDeadlineMark(i.PeerDeadlines, mark.End)
	return mark.Deadline != 0 && mark.End > i.Delivered && (index == len(i.PeerDeadlines) || !mark.isImpliedBy(i.PeerDeadlines[index]))
}

// findDeadlineMark returns the index of the first mark whose End is at least end.
func findDeadlineMark(marks []DeadlineMark, end uint64) int {
	index, _ := slices.BinarySearchFunc(marks, end, func(mark DeadlineMark, target uint64) int { return cmp.Compare(mark.End, target) })
	return index
}

// insertDeadlineMark modifies marks, none of which may imply added, and keeps them ascending in both fields.
func insertDeadlineMark(marks []DeadlineMark, added DeadlineMark, lifetime time.Duration) []DeadlineMark {
	end := findDeadlineMark(marks, added.End+1)
	start := end
	for start > 0 && marks[start-1].isImpliedBy(added) {
		start--
	}
	return dropClosestDeadlineMark(slices.Replace(marks, start, end, added), lifetime)
}

// dropClosestDeadlineMark removes, above exactDeadlineMarkCount, the mark of few bytes whose neighbours' deadlines differ least.
// The error so grows with the duration of the writes, and not with their lifetime.
func dropClosestDeadlineMark(marks []DeadlineMark, lifetime time.Duration) []DeadlineMark {
	if len(marks) <= exactDeadlineMarkCount {
		return marks
	}
	closestIndex, minInterval := 0, lifetime/maxDeadlineMarkCount
	for index := 1; index < len(marks)-1; index++ {
		if interval := marks[index+1].Deadline.Sub(marks[index-1].Deadline); interval <= minInterval && marks[index].End-marks[index-1].End < admission.LargeExtentBytes {
			closestIndex, minInterval = index, interval
		}
	}
	if closestIndex == 0 {
		return marks
	}
	return slices.Delete(marks, closestIndex, closestIndex+1)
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

// IsOverdue reports whether the oldest byte in custody has reached its own deadline, or the peer's.
func (i *Inbound) IsOverdue(now fleet.Time) bool { return isDue(i.getDeadline(), now) }
