package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestWitnessMustBePrivate(t *testing.T) {
	dataPath := t.TempDir()
	for _, mode := range []os.FileMode{0o600, 0o666} {
		file, err := openWitnessFile(dataPath)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = os.Remove(file.Name()) })
		if err := file.Chmod(mode); err != nil || file.Close() != nil {
			t.Fatal(err)
		}
	}
	if _, err := openWitnessFile(dataPath); err == nil {
		t.Error("openWitnessFile accepts a file with the mode 0666")
	}
}

func TestStartRemovesOnlyTheUnusedWitnessesOfDeletedDirectories(t *testing.T) {
	openWitness := func(dataPath string) *os.File {
		file, err := openWitnessFile(dataPath)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = file.Close(), os.Remove(file.Name()) })
		return file
	}
	deletedPath := filepath.Join(t.TempDir(), "deleted")
	stopped, running, orphaned := openWitness(t.TempDir()), openWitness(deletedPath+"-running"), openWitness(deletedPath)
	if err := errors.Join(stopped.Close(), orphaned.Close()); err != nil {
		t.Fatal(err)
	}
	// A node that another test starts can hold the lock of the orphaned file, until it has removed that.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		_ = openWitness(t.TempDir()).Close()
		if _, err := os.Stat(orphaned.Name()); errors.Is(err, os.ErrNotExist) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the witness of the deleted directory %s remains", deletedPath)
		}
	}
	for _, kept := range []*os.File{stopped, running} {
		if _, err := os.Stat(kept.Name()); err != nil {
			t.Error(err)
		}
	}
}
