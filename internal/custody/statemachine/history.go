package statemachine

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Events and finished streams stay in memory only until the leader archives them: it logs a batch of them as an
// entry's body, which is then replicated, repaired and moved like stream bytes. Package history indexes the batches.

// One tombstoneWord covers the odd numbers among 1<<tombstoneWordShift.
const tombstoneWordShift = 7

// history is the replicated state of a shard's history. Snapshots and views share its slices, so an element is never modified.
type history struct {
	// Events has the events that are not archived, by Sequence.
	Events       []custody.Event `cbor:",omitempty"`
	LastSequence uint64          `cbor:",omitempty"`
	Repeats      repeatWindow
	Batches      []custody.HistoryBatch `cbor:",omitempty"`
	// EventCounts has the periods within Retention, oldest first.
	EventCounts map[quotaKey][]periodCount
	// Tombstones has the archived streams that payloads opened, which a spacecraft with an old disk must not open again.
	Tombstones map[fleet.StreamID]tombstoneWord
	// RestoredKeyCount counts the records that RestoreKeys commands have applied.
	RestoredKeyCount int            `cbor:",omitempty"`
	Override         overrideRecord `cbor:",omitzero"`
	// RestartCount is the highest RecordRestarts.Count since the last override.
	RestartCount uint64 `cbor:",omitempty"`
	// LatestTime is, on board, the last Command.Now other than 0, plus the uptime saved since.
	LatestTime fleet.Time `cbor:",omitempty"`
}

type quotaKey struct {
	_          struct{} `cbor:",toarray"`
	Spacecraft fleet.SpacecraftID
	Customer   fleet.CustomerID
}

type periodCount struct {
	_     struct{} `cbor:",toarray"`
	End   fleet.Time
	Count uint64
}

type tombstoneWord struct {
	_          struct{} `cbor:",toarray"`
	Bits       uint64
	ArchivedAt fleet.Time
}

// RecentHistory is an immutable view of the history that is not archived. Any one goroutine may use it.
type RecentHistory struct {
	Events       []custody.Event
	LastSequence uint64
	streams      *btree.BTreeG[*custody.Stream]
}

// IterateStreams yields the finished streams by FinishedAt.
func (r RecentHistory) IterateStreams(yield func(*custody.Stream) bool) { r.streams.Ascend(yield) }

// CountRecords returns the number of events and streams.
func (r RecentHistory) CountRecords() int { return len(r.Events) + r.streams.Len() }

// GetOldestTime returns the time of the oldest record, or 0.
func (r RecentHistory) GetOldestTime() (oldest fleet.Time) {
	if len(r.Events) > 0 {
		oldest = r.Events[0].Time
	}
	if stream, exists := r.streams.Min(); exists {
		oldest = custody.PickEarlier(oldest, stream.FinishedAt)
	}
	return oldest
}

// GetRecentHistory takes constant time.
func (m *Machine) GetRecentHistory() RecentHistory {
	return RecentHistory{slices.Clip(m.history.Events), m.history.LastSequence, m.finished.Clone()}
}

// ListHistoryBatches returns the retained batches, oldest first and read-only.
func (m *Machine) ListHistoryBatches() []custody.HistoryBatch { return m.history.Batches }

// CountEvents returns the events that count against a customer's quota on a spacecraft.
func (m *Machine) CountEvents(spacecraft fleet.SpacecraftID, customer fleet.CustomerID, now fleet.Time) (count uint64, decreasesAt fleet.Time) {
	for _, period := range m.history.EventCounts[quotaKey{Spacecraft: spacecraft, Customer: customer}] {
		if expiry := period.End.Add(custody.Retention); expiry > now {
			count, decreasesAt = count+period.Count, cmp.Or(decreasesAt, expiry)
		}
	}
	return count, decreasesAt
}

func (h *history) chargeQuota(spacecraft fleet.SpacecraftID, customer fleet.CustomerID, now fleet.Time) {
	key := quotaKey{Spacecraft: spacecraft, Customer: customer}
	periods := slices.DeleteFunc(slices.Clone(h.EventCounts[key]), func(period periodCount) bool { return period.End.Add(custody.Retention) <= now })
	if len(periods) == 0 || periods[len(periods)-1].End <= now {
		periods = append(periods, periodCount{End: now - now%fleet.Time(custody.QuotaPeriod) + fleet.Time(custody.QuotaPeriod)})
	}
	periods[len(periods)-1].Count++
	h.EventCounts[key] = periods
}

func newHistory() history {
	return history{EventCounts: map[quotaKey][]periodCount{}, Tombstones: map[fleet.StreamID]tombstoneWord{}}
}

// clone returns a copy that later commands do not modify.
func (h history) clone() history {
	eventCounts, tombstones := h.EventCounts, h.Tombstones
	h.EventCounts, h.Tombstones = map[quotaKey][]periodCount{}, map[fleet.StreamID]tombstoneWord{}
	maps.Copy(h.EventCounts, eventCounts)
	maps.Copy(h.Tombstones, tombstones)
	h.Repeats.Events, h.Repeats.indexes = slices.Clone(h.Repeats.Events), map[custody.RepeatKey]int{}
	for index := range h.Repeats.Events {
		h.Repeats.indexes[h.Repeats.Events[index].BuildRepeatKey()] = index
	}
	return h
}

func hasFinishedEarlier(a, b *custody.Stream) bool {
	return cmp.Or(cmp.Compare(a.FinishedAt, b.FinishedAt), cmp.Compare(a.ID.Spacecraft, b.ID.Spacecraft), cmp.Compare(a.ID.Number, b.ID.Number)) < 0
}

// insertFinished stores a copy of stream, which is never modified.
func (m *Machine) insertFinished(stream custody.Stream, finishedAt fleet.Time) {
	queue := m.GetQueue(stream.ID.Spacecraft)
	stream.FinishedAt, queue.finished[stream.ID.Number] = finishedAt, &stream
	if m.finished.ReplaceOrInsert(&stream); stream.Key != "" {
		queue.streamsByKey[streamKey{stream.Engineer, stream.Key}] = &stream
	}
}

func (m *Machine) deleteFinished(stream *custody.Stream) {
	queue := m.GetQueue(stream.ID.Spacecraft)
	m.finished.Delete(stream)
	delete(queue.finished, stream.ID.Number)
	delete(queue.streamsByKey, streamKey{stream.Engineer, stream.Key})
}

// loadStream returns a stream that the transaction may modify, even a finished one, or nil.
func (t *transaction) loadStream(number uint64) *custody.Stream {
	if stream := t.queue.streams.Get(number); stream != nil {
		t.preserveStream(stream)
		return stream
	}
	if finished := t.queue.finished[number]; finished != nil {
		stream := *finished
		stream.FinishedAt = 0
		t.deleteFinished(finished)
		t.insertStream(&stream)
		t.loadedNumbers = append(t.loadedNumbers, number)
	}
	return t.queue.streams.Get(number)
}

// storeFinishedStreams ends a transaction.
func (t *transaction) storeFinishedStreams() {
	for _, numbers := range [...][]uint64{t.loadedNumbers, t.result.Changed} {
		for _, number := range numbers {
			if stream := t.queue.streams.Get(number); stream != nil && isFinished(stream) {
				t.deleteStream(stream)
				t.insertFinished(*stream, t.now)
			} else if stream != nil {
				t.deleteIfUnconfirmed(stream)
			}
		}
	}
}

// recallStreams returns archived streams to memory. They are archived again, so each counts as an event.
func (t *transaction) recallStreams(streams []custody.Stream) {
	for _, stream := range streams {
		if queue := t.GetQueue(stream.ID.Spacecraft); isFinished(&stream) && queue.GetStream(stream.ID.Number) == nil && queue.GetStreamByKey(stream.Engineer, stream.Key) == nil {
			t.insertFinished(stream, t.now)
			t.history.chargeQuota(stream.ID.Spacecraft, stream.Spec.Customer, t.now)
		}
	}
}

func (t *transaction) archiveHistory(command *custody.Archive) {
	h := &t.history
	if t.isBodyKept = t.bodyBytes > 0; t.isBodyKept {
		h.Batches = append(h.Batches, custody.HistoryBatch{Index: t.index, ArchivedAt: t.now})
		archivedCount := sort.Search(len(h.Events), func(index int) bool { return h.Events[index].Sequence > command.LastSequence })
		if h.Events = h.Events[archivedCount:]; len(h.Events) <= archivedCount {
			h.Events = append([]custody.Event(nil), h.Events...) // frees the array of a burst
		}
		for _, id := range command.Streams {
			if stream := t.GetQueue(id.Spacecraft).finished[id.Number]; stream != nil && stream.FinishedAt <= command.LastFinishedAt {
				t.deleteFinished(stream)
				h.addTombstone(id, t.now)
			}
		}
	}
	if len(h.Batches) > 0 && custody.IsDue(h.Batches[0].GetExpiry(), t.now) {
		t.expireHistory()
	}
}

func (t *transaction) expireHistory() {
	h := &t.history
	for ; len(h.Batches) > 0 && custody.IsDue(h.Batches[0].GetExpiry(), t.now); h.Batches = h.Batches[1:] {
		t.result.FreedBodies = append(t.result.FreedBodies, h.Batches[0].Index)
	}
	maps.DeleteFunc(h.Tombstones, func(_ fleet.StreamID, word tombstoneWord) bool {
		return custody.IsDue(word.ArchivedAt.Add(custody.Retention), t.now)
	})
}

func locateTombstone(id fleet.StreamID) (key fleet.StreamID, bit uint64) {
	return fleet.StreamID{Spacecraft: id.Spacecraft, Number: id.Number >> tombstoneWordShift}, 1 << (id.Number >> 1 % 64)
}

func (h *history) addTombstone(id fleet.StreamID, now fleet.Time) {
	if key, bit := locateTombstone(id); id.IsFromSpace() {
		h.Tombstones[key] = tombstoneWord{Bits: h.Tombstones[key].Bits | bit, ArchivedAt: now}
	}
}

// hasTombstone reports whether a payload opened stream number, and its record is archived.
func (t *transaction) hasTombstone(number uint64) bool {
	key, bit := locateTombstone(fleet.StreamID{Spacecraft: t.queue.spacecraft, Number: number})
	return t.history.Tombstones[key].Bits&bit != 0
}

// ListStreamsWithHistory is ListStreams that includes the finished streams that are not archived.
func (q *Queue) ListStreamsWithHistory(isSelected func(*custody.Stream) bool) []*custody.Stream {
	return append(sortStreams(maps.Values(q.finished), isSelected), q.ListStreams(isSelected)...)
}
