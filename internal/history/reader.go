package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// A scan unlocks the table after this many records, so that it delays no lookup and maps few pages.
	scanPageLength = 256
	// A record costs as much as this many rows that are skipped by their key.
	skippedRowsPerRecord = 32
)

// Reader answers queries about a shard's history at one point of its log. Any one goroutine may use it.
type Reader struct {
	Recent statemachine.RecentHistory
	// Table must have indexed Batches.
	Table   Table
	Batches []custody.HistoryBatch
	// IsCancelled, unless nil, ends a scan early, with an incomplete result.
	IsCancelled func() bool
}

// scanRecords visits the records of the index rows with prefix, as Rows.Scan orders them, until visit returns false.
func (r Reader) scanRecords(prefix, boundary string, isDescending bool, visit func(key string, found record) bool) error {
	return r.scanSelectedRecords(prefix, boundary, isDescending, func(Rows, string) (bool, string) { return true, "" }, visit)
}

// keySelector decides about an index row by its key. Unless nextBoundary is empty, a scan continues there after a row that is not selected.
type keySelector func(rows Rows, key string) (isSelected bool, nextBoundary string)

// scanSelectedRecords is scanRecords for the rows that selectKey accepts.
func (r Reader) scanSelectedRecords(prefix, boundary string, isDescending bool, selectKey keySelector, visit func(key string, found record) bool) (err error) {
	for hasMore := len(r.Batches) > 0; hasMore && err == nil && (r.IsCancelled == nil || !r.IsCancelled()); {
		hasMore = false
		err = r.Table.View(func(rows Rows) error {
			if last := r.Batches[len(r.Batches)-1]; !hasBatch(rows, last) {
				return fmt.Errorf("%w: it lacks the batch of entry %d", ErrDamaged, last.Index)
			}
			for rowCount, isSeeking := 0, true; isSeeking; {
				isSeeking = false
				for row := range rows.Scan(boundary, isDescending) {
					if hasMore = rowCount >= scanPageLength*skippedRowsPerRecord; hasMore || !strings.HasPrefix(row.Key, prefix) {
						break
					}
					isSelected, nextBoundary := selectKey(rows, row.Key)
					if isSelected {
						var found record
						if _, err := found.decode([]byte(getValue(rows, row.Value))); err != nil || !visit(row.Key, found) {
							return err
						}
						rowCount += skippedRowsPerRecord - 1
					} else if isSeeking = nextBoundary != ""; isSeeking {
						boundary, rowCount = nextBoundary, rowCount+skippedRowsPerRecord
						break
					}
					if boundary, rowCount = row.Key, rowCount+1; !isDescending {
						boundary += "\x00"
					}
				}
			}
			return nil
		})
	}
	return err
}

func (s Scope) matchesEvent(event *custody.Event) bool {
	return cmp.Or(s.Customer, event.Customer) == event.Customer && cmp.Or(s.Engineer, event.Engineer) == event.Engineer &&
		cmp.Or(s.Spacecraft, event.Stream.Spacecraft) == event.Stream.Spacecraft &&
		cmp.Or(s.Summary.Payload, event.PayloadAddress.Addr()) == event.PayloadAddress.Addr()
}

// getFirstRecentSequence returns a sequence above those of Batches. The table may have later batches too.
func (r Reader) getFirstRecentSequence() uint64 {
	if len(r.Recent.Events) == 0 {
		return r.Recent.LastSequence + 1
	}
	return r.Recent.Events[0].Sequence
}

// ListEvents returns up to limit events with a sequence above after, in order.
func (r Reader) ListEvents(scope Scope, after uint64, limit int) (events []custody.Event, err error) {
	addEvent := func(event *custody.Event) bool {
		if len(events) < limit && scope.matchesEvent(event) {
			events = append(events, *event)
		}
		return len(events) < limit
	}
	if prefix, end := scope.listPrefixes(rowEvent)[0], r.getFirstRecentSequence(); after < end-1 {
		err = r.scanRecords(prefix, appendIntegers(prefix, after+1), false, func(_ string, found record) bool {
			return found.Event.Sequence < end && addEvent(found.Event)
		})
	}
	recent := r.Recent.Events
	index := sort.Search(len(recent), func(index int) bool { return recent[index].Sequence > after })
	for index < len(recent) && addEvent(&recent[index]) {
		index++
	}
	return events, err
}

// ListLatestEvents returns up to limit events, newest first.
func (r Reader) ListLatestEvents(scope Scope, limit int) (events []custody.Event, err error) {
	addEvent := func(_ string, found record) bool {
		if len(events) < limit && scope.matchesEvent(found.Event) {
			events = append(events, *found.Event)
		}
		return len(events) < limit
	}
	for index := range slices.Backward(r.Recent.Events) {
		if !addEvent("", record{Event: &r.Recent.Events[index]}) {
			return events, nil
		}
	}
	prefix, otherPrefix := scope.listPrefixes(rowEvent)[0], Scope{Spacecraft: scope.Spacecraft}.listPrefixes(rowEvent)[0]
	if boundary := appendIntegers(prefix, r.getFirstRecentSequence()); scope.Spacecraft == 0 || prefix == otherPrefix {
		err = r.scanRecords(prefix, boundary, true, addEvent)
	} else {
		err = r.scanSelectedRecords(prefix, boundary, true, buildIntersection(prefix, otherPrefix), addEvent)
	}
	return events, err
}

// buildIntersection selects, in a descending scan of prefix, the rows that the index of otherPrefix has too.
// It skips to that index's next row, so the scan takes no more steps than the shorter index has rows.
func buildIntersection(prefix, otherPrefix string) keySelector {
	return func(rows Rows, key string) (isSelected bool, nextBoundary string) {
		for row := range rows.Scan(otherPrefix+key[len(prefix):]+"\x00", true) {
			if suffix, isInIndex := strings.CutPrefix(row.Key, otherPrefix); isInIndex {
				return prefix+suffix == key, prefix + suffix + "\x00"
			}
			break
		}
		return false, prefix
	}
}

// ListStreams returns at least the limit newest finished streams that isSelected accepts, in no order. It must reject those outside scope.
func (r Reader) ListStreams(scope Scope, limit int, isSelected func(*custody.Stream) bool) (infos []custody.StreamInfo, err error) {
	isRecent := map[fleet.StreamID]bool{}
	var selected []*custody.Stream
	for stream := range r.Recent.IterateStreams {
		if isRecent[stream.ID] = true; isSelected(stream) {
			selected = append(selected, stream)
		}
	}
	slices.SortFunc(selected, func(a, b *custody.Stream) int {
		return cmp.Or(cmp.Compare(b.OpenedAt, a.OpenedAt), cmp.Compare(b.ID.Spacecraft, a.ID.Spacecraft), cmp.Compare(b.ID.Number, a.ID.Number))
	})
	for _, stream := range selected[:min(len(selected), limit)] {
		infos = append(infos, stream.BuildInfo())
	}
	prefix, recentCount := scope.listPrefixes(rowStreamByTime)[0], len(infos)
	err = r.scanSelectedRecords(prefix, prefix+afterIntegers, true, scope.buildKeyFilter(), func(_ string, found record) bool {
		if !isRecent[found.Stream.ID] && isSelected(found.Stream) {
			infos = append(infos, found.Stream.BuildInfo())
		}
		return len(infos)-recentCount < limit
	})
	return infos, err
}

func (r Reader) findArchivedStream(rowKey string) (stream *custody.Stream, err error) {
	err = r.scanRecords(rowKey, rowKey, false, func(key string, found record) bool {
		if key == rowKey {
			stream = found.Stream
		}
		return false
	})
	return stream, err
}

// FindStream returns an archived stream, or nil.
func (r Reader) FindStream(id fleet.StreamID) (*custody.Stream, error) {
	return r.findArchivedStream(buildIDKey(id))
}

// FindStreamByKey returns the archived stream with a durable or transient idempotency key, or nil.
func (r Reader) FindStreamByKey(spacecraft fleet.SpacecraftID, engineer fleet.EngineerID, key string) (*custody.Stream, error) {
	return r.findArchivedStream(buildIdempotencyKey(spacecraft, engineer, key))
}

// FindLatestLoss returns the ArchivedAt of the latest lost batch, or 0. A stream that finished earlier may be missing.
func (r Reader) FindLatestLoss() (lostUntil fleet.Time, err error) {
	err = r.scanRecords(buildKey(rowLatestLoss), buildKey(rowLatestLoss), false, func(_ string, found record) bool {
		lostUntil = found.LostUntil
		return false
	})
	return lostUntil, err
}

// ListKeys returns up to limit archived idempotency keys that follow after, which is zero or the last of an earlier result.
func (r Reader) ListKeys(after custody.KeyRecord, limit int) (records []custody.KeyRecord, err error) {
	boundary := buildIdempotencyKey(after.Stream.ID.Spacecraft, after.Stream.Engineer, string(after.Key)) + "\x00"
	err = r.scanRecords(buildKey(rowStreamByKey), boundary, false, func(_ string, found record) bool {
		records = append(records, found.Stream.BuildKeyRecord())
		return len(records) < limit
	})
	return records, err
}
