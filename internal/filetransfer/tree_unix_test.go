//go:build unix

package filetransfer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestTreeListsEmptyAndPrivateDirectoriesAfterItsFiles(t *testing.T) {
	source := t.TempDir()
	for name, mode := range map[string]fs.FileMode{"spool": 0o755, "keys": 0o700, "bin": 0o755} {
		directory := filepath.Join(source, name)
		err := errors.Join(os.Mkdir(directory, mode), os.Chmod(directory, mode))
		if name != "spool" {
			err = errors.Join(err, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var batch bytes.Buffer
	var mutex sync.Mutex
	actual, expected := map[string]fs.FileMode{}, map[string]fs.FileMode{"keys/file": 0o600, "bin/file": 0o600}
	store := func(entry protocol.Receipt, _ io.Reader) error {
		mutex.Lock()
		defer mutex.Unlock()
		actual[entry.Path] = entry.Mode
		return nil
	}
	if err := errors.Join(packTree(&batch, []string{source}), protocol.ReadBatch(bytes.NewReader(batch.Bytes()), store)); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("an agent of release 0.4 reads %v, %v, expected %v", actual, err, expected)
	}
	expected["spool"], expected["keys"] = fs.ModeDir|0o755, fs.ModeDir|0o700
	if err := protocol.ReadTree(bufio.NewReader(&batch), store); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("the tree has %v, %v, expected %v", actual, err, expected)
	}
}
