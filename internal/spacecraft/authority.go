package spacecraft

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const revocationFileName = "link-revocation"

type revocationStore interface {
	Load() ([]byte, error)
	Save(data []byte) error
}

// listRevocationStores includes the directory of the node's identity and that of counter_file, which outlast the data directory.
func listRevocationStores(environment *CoreConfig) []revocationStore {
	stores := []revocationStore{vfs.AtomicFile{FS: environment.FS, Name: revocationFileName}}
	if path := environment.Config.PrivateKeyFile; path != "" {
		stores = append(stores, vfs.FilePath(filepath.Join(filepath.Dir(path), revocationFileName)))
	}
	if counter := environment.CounterFile; counter.FS != nil {
		stores = append(stores, vfs.AtomicFile{FS: counter.FS, Name: counter.Name + "." + revocationFileName})
	}
	return stores
}

// loadLinkAuthority returns nil if none is configured. No disk error is fatal, because every handshake repeats the revocation.
func loadLinkAuthority(environment *CoreConfig) *session.Authority {
	if environment.Config.LinkAuthorityPublicKey == (fleet.Key{}) {
		return nil
	}
	stores := listRevocationStores(environment)
	authority := &session.Authority{PublicKey: environment.Config.LinkAuthorityPublicKey, SaveRevocation: func(encoded []byte) {
		pendingCount := len(stores)
		for _, store := range stores { // Each has its own task, so a stalled disk delays no other copy.
			var err error
			environment.Loop.RunInBackground(func() {
				if stored, _ := store.Load(); !bytes.Equal(stored, encoded) {
					err = store.Save(encoded)
				}
			}, func() {
				if err != nil {
					environment.Logger.Warn("cannot write a copy of "+revocationFileName, "error", err)
				} else if pendingCount--; pendingCount == 0 {
					environment.Logger.Info("revoked the ground's earlier link keys")
				}
			})
		}
	}}
	for _, store := range stores {
		encoded, err := store.Load()
		if err == nil {
			err = authority.LoadRevocation(encoded)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			environment.Logger.Warn("ignoring a copy of "+revocationFileName, "error", err)
		}
	}
	return authority
}
