// Package history encodes a shard's archived events and finished streams, and indexes them.
//
// The replicated batches are the only authority. An index is one gateway's cache of them, so it is
// rebuilt if it is missing, old or damaged. Every function that takes a Table blocks on the disk.
package history

import (
	"errors"
	"iter"
	"sync"

	"github.com/google/btree"
)

// ErrDamaged reports a table that must be cleared and rebuilt.
var ErrDamaged = errors.New("the history index is damaged")

// ErrUnusable reports a table that cannot be cleared, and so cannot be rebuilt.
var ErrUnusable = errors.New("the history index cannot be removed")

// Table is an ordered map, whose keys do not start with a zero byte. It is safe for concurrent use.
type Table interface {
	// View runs read on a consistent state.
	View(read func(Rows) error) error
	// Update makes all of the changes that build returns, or none.
	Update(build func(Rows) ([]Row, error)) error
	Clear() error
}

// Row is an entry of a Table. As a change, an empty Value deletes the entry.
type Row struct{ Key, Value string }

// Rows is the content of a Table during one call.
type Rows interface {
	// Scan yields the keys from boundary upward or, if isDescending, those below boundary downward.
	Scan(boundary string, isDescending bool) iter.Seq[Row]
}

func getValue(rows Rows, key string) string {
	for row := range rows.Scan(key, false) {
		if row.Key == key {
			return row.Value
		}
		break
	}
	return ""
}

const treeDegree = 16

type memoryTable struct {
	mutex sync.Mutex
	tree  *btree.BTreeG[Row]
}

// NewMemoryTable returns a Table without I/O, for simulations.
func NewMemoryTable() Table {
	return &memoryTable{tree: btree.NewG(treeDegree, func(a, b Row) bool { return a.Key < b.Key })}
}

func (m *memoryTable) View(read func(Rows) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return read(m)
}

func (m *memoryTable) Update(build func(Rows) ([]Row, error)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	changes, err := build(m)
	if err != nil {
		return err
	}
	for _, change := range changes {
		if change.Value == "" {
			m.tree.Delete(change)
		} else {
			m.tree.ReplaceOrInsert(change)
		}
	}
	return nil
}

func (m *memoryTable) Clear() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tree.Clear(false)
	return nil
}

func (m *memoryTable) Scan(boundary string, isDescending bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		if isDescending {
			m.tree.DescendLessOrEqual(Row{Key: boundary}, func(row Row) bool { return row.Key == boundary || yield(row) })
		} else {
			m.tree.AscendGreaterOrEqual(Row{Key: boundary}, yield)
		}
	}
}
