package client

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func FuzzReadRefusals(f *testing.F) {
	first := wire.EncodeCheckedFile([]custody.LocalEvent{{Incarnation: 1}})
	f.Add(wire.EncodeCheckedFile(&refusalUpdate{Events: []custody.LocalEvent{{Incarnation: 2}}}))
	f.Add([]byte{0, 0, 0})
	f.Fuzz(func(t *testing.T, updates []byte) {
		file := vfs.AtomicFile{FS: vfs.NewMemory(), Name: "refusals"}
		if err := file.Save(append(first[:len(first):len(first)], updates...)); err != nil {
			t.Fatal(err)
		}
		if events, err := ReadRefusals(file); err != nil || len(events) == 0 || events[0].Incarnation != 1 {
			t.Errorf("got %d events and error %v, expected the first record's event", len(events), err)
		}
	})
}
