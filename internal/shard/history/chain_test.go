package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
)

func applyChanges(t *testing.T, table Table, changes []Row) {
	t.Helper()
	if err := table.Update(func(Rows) ([]Row, error) { return changes, nil }); err != nil {
		t.Fatal(err)
	}
}

func scanTable(table Table, boundary string, isDescending bool) (rows []Row, err error) {
	err = table.View(func(content Rows) error {
		rows = slices.Collect(content.Scan(boundary, isDescending))
		return nil
	})
	return rows, err
}

func TestFileTableMatchesMemoryTable(t *testing.T) {
	file, memory, random := NewFileTable(filepath.Join(t.TempDir(), "history")), NewMemoryTable(), rand.New(rand.NewPCG(1, 1))
	generateKey := func() string { return fmt.Sprint("k", random.IntN(600)) }
	for round := range 40 {
		changes, deletedShare := make([]Row, random.IntN(500)), random.Float64()
		for index := range changes {
			if changes[index].Key = generateKey(); random.Float64() > deletedShare {
				changes[index].Value = fmt.Sprintf("%100d", round)
			}
		}
		applyChanges(t, file, changes)
		applyChanges(t, memory, changes)
		for _, isDescending := range []bool{false, true} {
			boundary := generateKey()
			expected, _ := scanTable(memory, boundary, isDescending)
			if actual, err := scanTable(file, boundary, isDescending); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("in round %d, the scan from %s gave %d rows and %v, expected %d", round, boundary, len(actual), err, len(expected))
			}
		}
	}
}

// A damaged page header hides whole rows, and leaves their neighbors valid.
func TestVanishedRowIsDamage(t *testing.T) {
	for _, key := range []string{"a", "b", "c"} {
		path := filepath.Join(t.TempDir(), "history")
		table := NewFileTable(path)
		applyChanges(t, table, []Row{{"a", "1"}, {"b", "2"}, {"c", "3"}})
		database, err := bbolt.Open(path, 0o600, nil)
		if err == nil {
			err = errors.Join(database.Update(func(transaction *bbolt.Tx) error { return transaction.Bucket(bucketName).Delete([]byte(key)) }), database.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		for boundary, isDescending := range map[string]bool{"A": false, key: false, "z": true} {
			if rows, err := scanTable(table, boundary, isDescending); !errors.Is(err, ErrDamaged) {
				t.Errorf("without row %s, the scan from %s gave %v and %v, expected ErrDamaged", key, boundary, rows, err)
			}
		}
	}
}

func TestPermanentFileErrorIsNotRetried(t *testing.T) {
	directory := t.TempDir()
	if err := NewFileTable(directory).Update(nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("an update of a file that cannot be opened gave %v, expected ErrDamaged", err)
	}
	if err := os.WriteFile(filepath.Join(directory, "file"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := NewFileTable(filepath.Join(directory, "file", "history")).Clear(); !errors.Is(err, ErrUnusable) {
		t.Errorf("clearing a file that cannot be removed gave %v, expected ErrUnusable", err)
	}
}
