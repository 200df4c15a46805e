package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A key is one of these bytes, then ordered integers. The value of any row but the first three is the key of a record.
const (
	rowBatch  = 'b' // log index; the value is the batch's time and indexVersion
	rowRecord = 'r' // log index, position in the batch; the value is the encoded record
	rowEpoch  = 'o' // no integers; the value is the highest override epoch that Reconcile has seen

	rowEvent        = 'e' // scope, sequence
	rowStreamByTime = 't' // scope, OpenedAt, spacecraft, number, summary
	rowStreamByID   = 'i' // spacecraft, number
	rowStreamByKey  = 'k' // spacecraft, engineer, idempotency key
	rowTransientKey = 'n' // as rowStreamByKey, but not part of a backup
	rowLatestLoss   = 'l' // no integers
)

// A table with another indexVersion seems to belong to another log, and is rebuilt.
const indexVersion = 3

// appendIntegers keeps the order of integers: each is its length, then its significant bytes.
func appendIntegers(prefix string, integers ...uint64) string {
	for _, integer := range integers {
		digits := strings.TrimLeft(string(binary.BigEndian.AppendUint64(nil, integer)), "\x00")
		prefix += string(rune(len(digits))) + digits
	}
	return prefix
}

func buildKey(kind rune, integers ...uint64) string { return appendIntegers(string(kind), integers...) }

// afterIntegers follows a prefix in a boundary above all of its keys.
const afterIntegers = "\xff"

// Scope selects records. A zero field matches all.
type Scope struct {
	Customer   fleet.CustomerID
	Engineer   fleet.EngineerID
	Spacecraft fleet.SpacecraftID
	Label      string
	// Of Summary, only Payload applies to events.
	Summary StreamSummary
}

// listPrefixes returns the prefix of each index that has all records of the scope, the most selective first.
func (s Scope) listPrefixes(kind rune) (prefixes []string) {
	for field, value := range [...]uint64{uint64(len(s.Label)), uint64(s.Engineer), uint64(s.Customer), uint64(s.Spacecraft), 1} {
		if value != 0 {
			prefixes = append(prefixes, buildKey(kind, uint64(field), value))
		}
	}
	prefixes[0] += s.Label
	return prefixes
}

func buildIDKey(id fleet.StreamID) string {
	return buildKey(rowStreamByID, uint64(id.Spacecraft), id.Number)
}

// IsIndexedKey reports whether Reader.FindStreamByKey finds the archived stream with key.
func IsIndexedKey(key string) bool { return custody.IsDurableKey(key) || custody.IsTransientKey(key) }

func buildIdempotencyKey(spacecraft fleet.SpacecraftID, engineer fleet.EngineerID, key string) string {
	kind := rowStreamByKey
	if custody.IsTransientKey(key) {
		kind = rowTransientKey
	}
	return buildKey(kind, uint64(spacecraft), uint64(engineer)) + key
}

// listKeys returns the keys of the rows that refer to the record.
func (r record) listKeys() (keys []string) {
	if r.LostUntil != 0 {
		keys = append(keys, buildKey(rowLatestLoss))
	}
	if event := r.Event; event != nil {
		for _, prefix := range (Scope{Customer: event.Customer, Engineer: event.Engineer, Spacecraft: event.Stream.Spacecraft}).listPrefixes(rowEvent) {
			keys = append(keys, appendIntegers(prefix, event.Sequence))
		}
	}
	if stream := r.Stream; stream != nil {
		summary := encodeSummary(stream)
		for _, prefix := range (Scope{Customer: stream.Spec.Customer, Engineer: stream.Engineer, Spacecraft: stream.ID.Spacecraft, Label: stream.Label}).listPrefixes(rowStreamByTime) {
			keys = append(keys, appendIntegers(prefix, uint64(stream.OpenedAt), uint64(stream.ID.Spacecraft), stream.ID.Number)+summary)
		}
		if keys = append(keys, buildIDKey(stream.ID)); IsIndexedKey(stream.Key) {
			keys = append(keys, buildIdempotencyKey(stream.ID.Spacecraft, stream.Engineer, stream.Key))
		}
	}
	return keys
}

func buildBatchRow(batch custody.HistoryBatch) Row {
	return Row{buildKey(rowBatch, batch.Index), appendIntegers("", uint64(batch.ArchivedAt), indexVersion)}
}

func hasBatch(rows Rows, batch custody.HistoryBatch) bool {
	row := buildBatchRow(batch)
	return getValue(rows, row.Key) == row.Value
}

// findBatchRow returns the row of the first or last batch, or the zero Row.
func findBatchRow(rows Rows, isLast bool) Row {
	boundary := buildKey(rowBatch)
	if isLast {
		boundary += afterIntegers
	}
	for row := range rows.Scan(boundary, isLast) {
		if row.Key[0] == rowBatch {
			return row
		}
		break
	}
	return Row{}
}

// Reconcile removes from table what has expired, or everything if it belongs to another log. It returns how many of batches are indexed.
// overrideEpoch is that of the state machine which has batches.
func Reconcile(table Table, batches []custody.HistoryBatch, overrideEpoch uint64) (indexedCount int, err error) {
	epochRow, isEpochNew := Row{buildKey(rowEpoch), appendIntegers("", overrideEpoch)}, false
	for isRemoving := len(batches) > 0; isRemoving && err == nil; {
		err = table.Update(func(rows Rows) ([]Row, error) {
			isEpochNew = overrideEpoch > 0 && getValue(rows, epochRow.Key) < epochRow.Value
			indexedCount = countIndexedBatches(rows, batches, isEpochNew)
			first := findBatchRow(rows, false)
			if isRemoving = indexedCount > 0 && first.Key < buildBatchRow(batches[0]).Key; !isRemoving {
				return nil, nil
			}
			return listRemovals(rows, first.Key)
		})
	}
	if err == nil && indexedCount == 0 {
		err = table.Clear()
	}
	if err == nil && overrideEpoch > 0 && len(batches) > 0 && (isEpochNew || indexedCount == 0) {
		err = table.Update(func(Rows) ([]Row, error) { return []Row{epochRow}, nil })
	}
	return indexedCount, err
}

func countIndexedBatches(rows Rows, batches []custody.HistoryBatch, isEpochNew bool) int {
	// After a restart, the table can be ahead of the state machine. If that has applied a later override, the further batches are lost ones.
	if !isEpochNew && hasBatch(rows, batches[len(batches)-1]) {
		return len(batches)
	}
	last := findBatchRow(rows, true)
	return 1 + slices.IndexFunc(batches, func(batch custody.HistoryBatch) bool { return buildBatchRow(batch) == last })
}

func listRemovals(rows Rows, batchKey string) ([]Row, error) {
	removals, prefix := []Row{{Key: batchKey}}, string(rowRecord)+batchKey[1:]
	for row := range rows.Scan(prefix, false) {
		if !strings.HasPrefix(row.Key, prefix) {
			break
		}
		var removed record
		if _, err := removed.decode([]byte(row.Value)); err != nil {
			return nil, err
		}
		removals = append(removals, Row{Key: row.Key})
		for _, key := range removed.listKeys() {
			if getValue(rows, key) == row.Key { // Otherwise a later batch has the stream too.
				removals = append(removals, Row{Key: key})
			}
		}
	}
	return removals, nil
}

// AddBatch indexes the last of batches, whose body is given. The table must end with the one before it.
func AddBatch(table Table, batches []custody.HistoryBatch, body []byte) error {
	batch, position := batches[len(batches)-1], uint64(0)
	changes := []Row{buildBatchRow(batch)}
	err := visitRecords(body, func(added record, encoded []byte) {
		recordKey := buildKey(rowRecord, batch.Index, position)
		changes, position = append(changes, Row{recordKey, string(encoded)}), position+1
		for _, key := range added.listKeys() {
			changes = append(changes, Row{key, recordKey})
		}
	})
	if err != nil {
		return fmt.Errorf("decode the history batch of entry %d: %w", batch.Index, err)
	}
	slices.SortFunc(changes, func(a, b Row) int { return strings.Compare(a.Key, b.Key) })
	return table.Update(func(rows Rows) ([]Row, error) {
		if len(batches) > 1 && findBatchRow(rows, true) != buildBatchRow(batches[len(batches)-2]) {
			return nil, fmt.Errorf("%w: it does not end with the batch before entry %d", ErrDamaged, batch.Index)
		}
		return changes, nil
	})
}
