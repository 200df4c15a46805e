package agent

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"
)

func newOutboxAgent(t *testing.T) *agent {
	t.Helper()
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = root.Close() })
	return &agent{root: root}
}

func TestFileRenamedOverASentOneIsKept(t *testing.T) {
	a := newOutboxAgent(t)
	for range 300 {
		writeErr := errors.Join(a.root.WriteFile("image", []byte("sent"), 0o600), a.root.WriteFile(".next", []byte("newer"), 0o600))
		sent, statErr := a.root.Lstat("image")
		renamed := make(chan error)
		go func() { renamed <- a.root.Rename(".next", "image") }()
		_ = a.removeIfUnchanged("image", sent, sha256.Sum256([]byte("sent")), nil) // It fails if the rename came first.
		renameErr := <-renamed
		if content, err := a.root.ReadFile("image"); string(content) != "newer" {
			t.Fatalf("image has %q, expected the newer file: %v", content, errors.Join(writeErr, statErr, renameErr, err))
		}
	}
}

func TestScanRestoresAFileAfterACrashDuringItsRemoval(t *testing.T) {
	a, directory := newOutboxAgent(t), outboxDirectory+"/"+removalDirectory
	if err := errors.Join(a.root.MkdirAll(directory, 0o700), a.root.WriteFile(directory+"/image", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	var names []string
	for range 2 {
		(&outbox{agent: a}).walkOutbox(func(name string, _ fs.FileInfo, _ error) { names = append(names, name) })
	}
	if expected := []string{"outbox/image"}; !slices.Equal(names, expected) {
		t.Errorf("two scans found %v, expected %v", names, expected)
	}
}
