// Package held has a spacecraft's table of the ranges that it has transmitted and the ground has not committed,
// and the claims with which the ground checks that table. It has no I/O, and is not safe for concurrent use.
package held

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/segment"
)

const (
	// MaxSilence is how long a range stays with a holder of which the ground has no word.
	MaxSilence = 6 * time.Hour
	// maxForwardingTime exceeds that for which the previous station forwards its memory after a handover.
	maxForwardingTime = 5 * time.Second
	// Adjacent ranges share an entry if they were sent in the same joinInterval, or once both are older than CompactionAge.
	joinInterval  = 250 * time.Millisecond
	CompactionAge = 5 * time.Second
)

// Holder is where a range went. The zero value is the memory of a station that answered.
type Holder struct {
	// RecorderTag is 0 unless the station named a recorder.
	RecorderTag uint32
	// IsBroadcast says that any station may have received the range, or none.
	IsBroadcast bool
}

// Site is where the segments of the current pass go.
type Site struct {
	Holder
	// ExpeditedTag, unless 0, is a full recorder that takes the expedited ones instead.
	ExpeditedTag uint32
	// IsShortOfSpace says that Holder cannot keep bytes until another site has handed over the earlier ones.
	IsShortOfSpace bool
	// StartedAt is when the station began to take the downlink.
	StartedAt time.Duration
}

// SelectHolder returns the holder of a new segment.
func (s Site) SelectHolder(isExpedited bool) Holder {
	if isExpedited && s.ExpeditedTag != 0 {
		return Holder{RecorderTag: s.ExpeditedTag}
	}
	return s.Holder
}

// HasEntry reports whether sending the entry again would bring it to the same holder.
func (s Site) HasEntry(entry *Entry) bool {
	return entry.Holder == s.SelectHolder(entry.IsExpedited) && !s.isUnlocated(entry)
}

// isUnlocated reports whether the entry names no recorder, although its pass is over. If it is not lost, any recorder may have it.
func (s Site) isUnlocated(entry *Entry) bool {
	return entry.RecorderTag == 0 && entry.SentAt+maxForwardingTime < s.StartedAt
}

// isElsewhere reports whether the entry may wait at another recorder.
func (s Site) isElsewhere(entry *Entry) bool {
	return entry.RecorderTag != 0 && !s.HasEntry(entry) || s.isUnlocated(entry)
}

// Entry is one range with its holder. Times are monotonic.
type Entry struct {
	segment.Range
	Holder
	// SentAt is that of its latest segment. It is sent again at Deadline, because its lifetime is then at risk.
	SentAt, Deadline time.Duration
	// IsUrgent says that the stream is expedited or has a reader.
	IsUrgent, IsExpedited bool
	// IsRepeat says that all of the range had been sent before.
	IsRepeat bool
}

// Table has a few entries for each stream and holder, however many bytes they cover.
type Table struct {
	// streams has sorted entries that do not overlap.
	streams map[uint64][]Entry
	// heardAt is when a Verdict last named each recorder.
	heardAt map[uint32]time.Duration
	// isSilent has the recorders that the leader did not hear at the last Verdict that named them.
	isSilent map[uint32]bool
	// BuildClaims continues at these streams.
	nextExpeditedStream, nextClaimStream uint64
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{streams: map[uint64][]Entry{}, heardAt: map[uint32]time.Duration{}, isSilent: map[uint32]bool{}}
}

// IsEmpty reports whether the table has no entry.
func (t *Table) IsEmpty() bool { return len(t.streams) == 0 }

func (t *Table) setEntries(stream uint64, entries []Entry) {
	if len(entries) == 0 {
		delete(t.streams, stream)
	} else {
		t.streams[stream] = entries
	}
}

// IsSplit reports whether bytes of a stream that is not urgent would have to wait at current for another recorder.
func (t *Table) IsSplit(stream uint64, current Site) bool {
	return slices.ContainsFunc(t.streams[stream], func(entry Entry) bool { return !entry.IsUrgent && current.isElsewhere(&entry) })
}

// IsSilent reports whether the leader did not hear the entry's recorder at the last Verdict that named it.
func (t *Table) IsSilent(entry *Entry) bool { return t.isSilent[entry.RecorderTag] }

// ListStreams returns the sorted numbers of those with an entry.
func (t *Table) ListStreams() []uint64 { return slices.Sorted(maps.Keys(t.streams)) }

// findEntry returns the index of the first entry that ends beyond position.
func findEntry(entries []Entry, position uint64) int {
	index, _ := slices.BinarySearchFunc(entries, position+1, func(entry Entry, end uint64) int { return cmp.Compare(entry.End, end) })
	return index
}

// joinEntry extends e by next, if that follows it at the same holder.
func (e *Entry) joinEntry(next *Entry) (isJoined bool) {
	if isJoined = e.End == next.Start && e.Holder == next.Holder; isJoined {
		e.End, e.SentAt, e.Deadline = next.End, max(e.SentAt, next.SentAt), min(e.Deadline, next.Deadline)
		e.IsUrgent, e.IsRepeat = e.IsUrgent || next.IsUrgent, e.IsRepeat && next.IsRepeat
	}
	return isJoined
}

// AddEntry replaces what the table had of the entry's range.
func (t *Table) AddEntry(added Entry) {
	t.RemoveRange(added.Range, added.SentAt)
	entries := t.streams[added.Stream]
	index := findEntry(entries, added.Start)
	if index == 0 || entries[index-1].SentAt/joinInterval != added.SentAt/joinInterval || !entries[index-1].joinEntry(&added) {
		t.streams[added.Stream] = slices.Insert(entries, index, added)
	}
}

// RemoveRange removes and returns the parts of target that were last sent at or before sentBy.
func (t *Table) RemoveRange(target segment.Range, sentBy time.Duration) (removed []Entry) {
	entries := t.streams[target.Stream]
	for index := findEntry(entries, target.Start); index < len(entries) && entries[index].Start < target.End; {
		head, tail := entries[index], entries[index]
		if head.SentAt > sentBy {
			index++
			continue
		}
		head.End, tail.Start = max(head.Start, target.Start), min(tail.End, target.End)
		middle := head
		middle.Start, middle.End = head.End, tail.Start
		removed = append(removed, middle)
		kept := slices.DeleteFunc([]Entry{head, tail}, func(part Entry) bool { return part.Start == part.End })
		entries, index = slices.Replace(entries, index, index+1, kept...), index+len(kept)
	}
	if removed != nil {
		t.setEntries(target.Stream, entries)
	}
	return removed
}

// ListRanges returns the ranges of the selected entries, in order.
func (t *Table) ListRanges(isSelected func(*Entry) bool) segment.RangeSet {
	var ranges []segment.Range
	for _, entries := range t.streams {
		for index := range entries {
			if isSelected(&entries[index]) {
				ranges = append(ranges, entries[index].Range)
			}
		}
	}
	return segment.NewRangeSet(ranges)
}

// CompactEntries joins the entries that are older than CompactionAge.
func (t *Table) CompactEntries(now time.Duration) {
	for stream, entries := range t.streams {
		joined := entries[:1]
		for _, next := range entries[1:] {
			if last := &joined[len(joined)-1]; max(last.SentAt, next.SentAt) > now-CompactionAge || !last.joinEntry(&next) {
				joined = append(joined, next)
			}
		}
		t.streams[stream] = joined
	}
}

// IsOverdue reports whether an entry must be sent again, whatever its holder says.
func (t *Table) IsOverdue(now time.Duration, entry *Entry) bool {
	return now >= min(entry.Deadline, max(entry.SentAt, t.heardAt[entry.RecorderTag])+MaxSilence)
}
