package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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
				changes[index].Value = fmt.Sprintf("%100d", round) + strings.Repeat("x", random.IntN(50)/49*3*pageBytes)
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

func buildRows(start, step int) (rows []Row) {
	for index := start; index < 400; index += step {
		rows = append(rows, Row{fmt.Sprintf("k%03d", index), fmt.Sprintf("%100d", index)})
	}
	return rows
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

// Each page in turn gets the content of every other, which includes its earlier versions, or a bit of its header is inverted.
func TestStaleOrDamagedPageHidesNoRow(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	table := NewFileTable(path)
	applyChanges(t, table, buildRows(0, 4))
	applyChanges(t, table, buildRows(2, 40))
	expected, _ := scanTable(table, "", false)
	content, detectedCount := readFile(t, path), 0
	checkContent := func(damaged []byte, description string) {
		writeFile(t, path, damaged)
		if rows, err := scanTable(table, "", false); errors.Is(err, ErrDamaged) {
			detectedCount++
		} else if !slices.Equal(rows, expected) {
			t.Fatalf("with %s, the scan gave %d rows and %v, expected %d rows or ErrDamaged", description, len(rows), err, len(expected))
		}
	}
	for target := 0; target < len(content); target += pageBytes {
		for source := 0; source < len(content); source += pageBytes {
			damaged := slices.Clone(content)
			copy(damaged[target+8:target+pageBytes], content[source+8:]) // The first 8 bytes are the page's number.
			checkContent(damaged, fmt.Sprintf("the page at offset %d copied to %d", source, target))
		}
		for offset := target; offset < target+pageHeaderBytes; offset++ {
			damaged := slices.Clone(content)
			damaged[offset] ^= 1
			checkContent(damaged, fmt.Sprintf("a bit inverted at offset %d", offset))
		}
	}
	if detectedCount == 0 {
		t.Error("no damage was detected")
	}
}

// bbolt would free as many pages as a header's overflow count says, and would copy a stale page's rows.
func TestUpdateAcceptsNoDamagedPage(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "history")
	applyChanges(t, NewFileTable(path), buildRows(0, 2))
	content, checksums := readFile(t, path), readFile(t, path+".checksums")
	deletions := buildRows(0, 2)[:90]
	for index := range deletions {
		deletions[index].Value = ""
	}
	for offset := 0; offset < len(content); offset += pageBytes {
		damaged := slices.Clone(content)
		damaged[offset+14] ^= 16 // This adds 2^20 to the overflow count.
		writeFile(t, path, damaged)
		writeFile(t, path+".checksums", checksums)
		table := NewFileTable(path)
		err := table.Update(func(Rows) ([]Row, error) { return deletions, nil })
		if size := len(readFile(t, path)); size > 4*len(content) {
			t.Fatalf("with damage at offset %d, the file grew from %d to %d bytes", offset, len(content), size)
		}
		var rows []Row
		if err == nil {
			rows, err = scanTable(table, "", false)
		}
		if !errors.Is(err, ErrDamaged) && !slices.Equal(rows, buildRows(180, 2)) {
			t.Errorf("with damage at offset %d, %d rows remain (%v), expected 110 or ErrDamaged", offset, len(rows), err)
		}
	}
}

func TestUpdateWithoutSavedChecksumsIsUndone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	applyChanges(t, NewFileTable(path), buildRows(0, 4))
	checksums := readFile(t, path+".checksums")
	applyChanges(t, NewFileTable(path), buildRows(1, 4))
	writeFile(t, path+".checksums", checksums)
	applyChanges(t, NewFileTable(path), buildRows(2, 4))
	if rows, err := scanTable(NewFileTable(path), "", false); err != nil || !slices.Equal(rows, buildRows(0, 2)) {
		t.Errorf("got %d rows and %v, expected the 200 of the first and third updates", len(rows), err)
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
