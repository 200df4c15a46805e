package spacecraft

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/update"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file finds the directory of the slots. It is beside the configuration, so that an empty or old data disk changes no slot,
// and allows no replay. Only if it cannot be written does a spare one in the data directory take the updates.

const spareStoreName = "slots"

// lockedStore is a store that this process has created and locked.
type lockedStore struct {
	update.Store
	path string
	lock io.Closer
	// err is nil if the store can be written. Otherwise it may still be readable, and its FS is in memory if it is not.
	err error
}

func openLockedStore(path string) lockedStore {
	store := lockedStore{Store: update.Store{FS: vfs.NewMemory()}, path: path}
	if store.lock, store.err = node.LockDirectory(path); store.err != nil {
		return store
	}
	directory, err := vfs.OpenDirectory(path)
	if store.err = err; err == nil {
		store.FS = directory
		store.err = checkStore(store.Store)
	}
	store.err = ignoreFullDisk(store.err)
	return store
}

// ignoreFullDisk returns nil for ENOSPC. An update reports that, and it can end.
func ignoreFullDisk(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

// checkStore returns nil if store can record an update.
func checkStore(store update.Store) error {
	return ignoreFullDisk(cmp.Or(probeWrite(store.FS), store.RewriteState()))
}

// probeWrite creates and removes a file.
func probeWrite(directory vfs.FS) error {
	const name = "probe"
	writer, err := directory.OpenWriter(name, 0)
	if err != nil {
		return err
	}
	return cmp.Or(writer.Close(), directory.Remove(name))
}

// loadStoredState is for a child, whose parent has the lock.
func loadStoredState(path string) (update.State, error) {
	directory, err := vfs.OpenDirectory(path)
	if err != nil {
		return update.State{}, err
	}
	defer directory.Close()
	return update.Store{FS: directory}.LoadState()
}

func (s lockedStore) getSerial() int64 {
	state, _ := s.LoadState() // The supervisor logs the error.
	return state.Serial
}

// selectStore sets storePath, lock and isStoreWritable.
func (c *Command) selectStore(logger *slog.Logger) (update.Store, error) {
	config, configErr := c.loadConfig(update.Slot{})
	if _, err := os.Stat(c.storePath); configErr != nil && errors.Is(err, fs.ErrNotExist) {
		return update.Store{}, configErr
	}
	selected := openLockedStore(c.storePath)
	if errors.Is(selected.err, node.ErrDirectoryInUse) {
		return update.Store{}, selected.err
	}
	sparePath := filepath.Join(config.DataDirectory, spareStoreName)
	if _, err := os.Stat(sparePath); configErr == nil && (selected.err != nil || err == nil) {
		spare := openLockedStore(sparePath)
		if errors.Is(spare.err, node.ErrDirectoryInUse) {
			return update.Store{}, spare.err
		} else if spare.err == nil && selected.err != nil && spare.getSerial() < selected.getSerial() {
			spare.err = selected.CopyTo(spare.Store)
		}
		if spare.getSerial() >= max(selected.getSerial(), 1) || selected.err != nil && spare.err == nil {
			logger.Error("using the spare directory of the slots", "path", sparePath, "error", selected.err)
			selected = spare
		}
	}
	if selected.err != nil {
		logger.Error("no update can be stored", "path", selected.path, "error", selected.err)
	}
	c.storePath, c.lock, c.isStoreWritable = selected.path, selected.lock, selected.err == nil
	return selected.Store, nil
}
