package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"slices"

	"go.etcd.io/bbolt"
)

// bbolt's pages have no checksum, so damage can hide whole rows. To make absence verifiable, a stored value
// is followed by the CRC-32 of the next row's key, and then by that of the whole row. Damage causes a panic, as in bbolt.

// headKey is that of a row which precedes all others, and which Scan omits.
const headKey = "\x00"

// chainedRow is a verified row. The zero value is the end of the table.
type chainedRow struct {
	Row
	nextKeyChecksum uint32
}

func encodeValue(row Row, nextKey string) []byte {
	value := binary.LittleEndian.AppendUint32([]byte(row.Value), crc32.ChecksumIEEE([]byte(nextKey)))
	return binary.LittleEndian.AppendUint32(value, computeChecksum([]byte(row.Key), value))
}

// computeChecksum is inverted, so that a row without the next key's CRC, as 73b1aa6 wrote it, causes a rebuild.
func computeChecksum(key, value []byte) uint32 {
	return ^crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

func verifyRow(key, value []byte) chainedRow {
	if key == nil {
		return chainedRow{}
	}
	valueEnd, checksumStart := len(value)-2*crc32.Size, len(value)-crc32.Size
	if computeChecksum(key, value[:checksumStart]) != binary.LittleEndian.Uint32(value[checksumStart:]) {
		panic("a row has a wrong checksum")
	}
	return chainedRow{Row{string(key), string(value[:valueEnd])}, binary.LittleEndian.Uint32(value[valueEnd:])}
}

func verifyAdjacency(below, above chainedRow) {
	if below.Key == "" || below.nextKeyChecksum != crc32.ChecksumIEEE([]byte(above.Key)) {
		panic(fmt.Sprintf("a row is missing between keys %x and %x", below.Key, above.Key))
	}
}

type fileRows struct{ bucket *bbolt.Bucket }

// findNeighbors returns the last row below boundary and its successor, and leaves cursor at the former.
func findNeighbors(cursor *bbolt.Cursor, boundary string) (below, above chainedRow) {
	boundary = max(boundary, headKey+"\x00")
	if above = verifyRow(cursor.Seek([]byte(boundary))); above.Key == "" {
		below = verifyRow(cursor.Last())
	} else {
		below = verifyRow(cursor.Prev())
	}
	if verifyAdjacency(below, above); above.Key != "" && above.Key < boundary || below.Key >= boundary {
		panic(fmt.Sprintf("keys %x and %x do not enclose %x", below.Key, above.Key, boundary))
	}
	return below, above
}

func (r fileRows) Scan(boundary string, isDescending bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		cursor := r.bucket.Cursor()
		below, above := findNeighbors(cursor, boundary)
		for isDescending && below.Key != headKey && yield(below.Row) {
			below, above = verifyRow(cursor.Prev()), below
			verifyAdjacency(below, above)
		}
		for ; !isDescending; below = above {
			above = verifyRow(cursor.Next())
			if verifyAdjacency(below, above); above.Key == "" || !yield(above.Row) {
				return
			}
		}
	}
}

// openRows creates the table if it does not exist.
func openRows(transaction *bbolt.Tx) (fileRows, error) {
	if bucket := transaction.Bucket(bucketName); bucket != nil {
		return fileRows{bucket}, nil
	}
	bucket, err := transaction.CreateBucket(bucketName)
	if err == nil {
		err = bucket.Put([]byte(headKey), encodeValue(Row{Key: headKey}, ""))
	}
	return fileRows{bucket}, err
}

// applyChanges writes the changed rows and their predecessors. It verifies all neighbors first, so that it never links across a missing row.
func (r fileRows) applyChanges(changes []Row) error {
	values, keys, cursor := map[string]string{}, []string{}, r.bucket.Cursor()
	for _, change := range changes {
		below, above := findNeighbors(cursor, change.Key)
		if above.Key == change.Key {
			_, above = findNeighbors(cursor, change.Key+"\x00")
		}
		if values[below.Key] = below.Value; above.Key != "" {
			keys = append(keys, above.Key)
		}
	}
	for _, change := range changes {
		values[change.Key] = change.Value
	}
	keys = slices.AppendSeq(keys, maps.Keys(values))
	slices.Sort(keys)
	previousKey := ""
	for _, key := range append(slices.Compact(keys), "") {
		var err error
		if value, isChanged := values[key]; isChanged && value == "" && key != headKey {
			key, err = previousKey, r.bucket.Delete([]byte(key))
		} else if value, isChanged := values[previousKey]; isChanged {
			err = r.bucket.Put([]byte(previousKey), encodeValue(Row{previousKey, value}, key))
		}
		if previousKey = key; err != nil {
			return err
		}
	}
	return nil
}
