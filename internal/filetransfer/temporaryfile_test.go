package filetransfer

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestReceiverRemovesOnlyAbandonedTemporaryFiles(t *testing.T) {
	destination, err := OpenDirectory(t.TempDir())
	state, stateErr := os.OpenRoot(t.TempDir())
	if err := errors.Join(err, stateErr, destination.root.Mkdir(inbox.PartDirectory, 0o755)); err != nil {
		t.Fatal(err)
	}
	defer destination.Close()
	defer state.Close()
	isAbandoned := map[string]bool{".passvpn-" + rand.Text(): true, inbox.PartDirectory + "/.passvpn-" + rand.Text(): true, ".passvpn-0123456789abcdef": false}
	for name := range isAbandoned {
		if err := destination.root.WriteFile(name, []byte("data"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	reader, writer := io.Pipe()
	created := make(chan error, 1)
	go func() { created <- destination.CreateFile(t.Context(), "scene", protocol.Receipt{}, reader) }()
	_, writeErr := writer.Write([]byte("data"))
	_, err = (&Client{state: state}).NewReceiver(ReceiveOptions{Destination: destination})
	if err := errors.Join(writeErr, err, writer.Close(), <-created); err != nil {
		t.Fatalf("the concurrent writer failed: %v", err)
	}
	for name, expected := range isAbandoned {
		if _, err := destination.root.Stat(name); errors.Is(err, fs.ErrNotExist) != expected {
			t.Errorf("stat of %s gives %v, expected its removal to be %t", name, err, expected)
		}
	}
}
