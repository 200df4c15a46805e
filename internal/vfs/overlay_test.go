package vfs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

func readFiles(t *testing.T, directory FS) map[string]string {
	t.Helper()
	names, err := directory.ListFiles()
	contents := map[string]string{}
	for _, name := range names {
		content, loadErr := AtomicFile{directory, name}.Load()
		if contents[name] = string(content); loadErr != nil {
			err = loadErr
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func TestOverlayBehavesAsACopyAndLeavesItsBase(t *testing.T) {
	for seed := range uint64(50) {
		random, base := rand.New(rand.NewPCG(seed, 0)), NewMemory()
		for index := range 3 {
			if err := (AtomicFile{base, fmt.Sprint(index)}).Save(bytes.Repeat([]byte{'a', 'b', byte('0' + index)}, 20)); err != nil {
				t.Fatal(err)
			}
		}
		original, model := readFiles(t, base), base.CloneAfterCrash(random)
		overlay, _ := NewOverlay(base)
		for step := range 30 {
			name, otherName, operation := fmt.Sprint(random.IntN(4)), fmt.Sprint(4+random.IntN(2)), random.IntN(5)
			size := random.IntN(len(readFiles(t, model)[name]) + 1)
			changeDirectory := func(directory FS) error {
				switch operation {
				case 0:
					_ = directory.Remove(name) // Memory also accepts an absent file.
					return nil
				case 1:
					return directory.Rename(name, otherName)
				}
				writer, err := directory.OpenWriter(name, int64(size))
				if err == nil {
					_, err = fmt.Fprint(writer, "step ", step)
				}
				return err
			}
			if actual, expected := changeDirectory(overlay), changeDirectory(model); (actual == nil) != (expected == nil) {
				t.Fatalf("seed %d, step %d: the error is %v, expected %v", seed, step, actual, expected)
			}
			if actual, expected := readFiles(t, overlay), readFiles(t, model); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, step %d: the files are %q, expected %q", seed, step, actual, expected)
			}
		}
		if actual := readFiles(t, base); !reflect.DeepEqual(actual, original) {
			t.Fatalf("seed %d: the base has %q, expected %q", seed, actual, original)
		}
	}
}
