package agent

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A store has a directory for each sent file, which is named after its sentLabel, and has the file under its path.
// A rename cannot leave a mount, so each mount in the outbox has a store of its own.

const (
	sentDirectory = protocol.StateDirectory + "/sent"
	// mountStoreName is that of a store in the outbox, and storeListName is the record of those.
	mountStoreName = ".passvpn-sent"
	storeListName  = protocol.StateDirectory + "/sent-stores"
)

// listStores may include directories that do not exist.
func (a *agent) listStores() []string {
	var names [][]byte                      // They need not be UTF-8.
	_ = a.loadRecord(storeListName, &names) // Without it, a scan records each store again.
	stores := []string{sentDirectory}
	for _, name := range names {
		stores = append(stores, string(name))
	}
	return stores
}

func (a *agent) recordStore(store string) error {
	stores := a.listStores()
	if slices.Contains(stores, store) {
		return nil
	}
	var names [][]byte
	for _, name := range append(stores[1:], store) {
		names = append(names, []byte(name))
	}
	a.sent.isListed, a.sent.isCheckDue = false, true
	return a.writeRecord(storeListName, wire.EncodeFile(names))
}

// adoptStore records a store that a scan has found, which may be on a mount that had another path.
func (a *agent) adoptStore(store string) (isRecorded bool) {
	a.sent.mutex.Lock()
	defer a.sent.mutex.Unlock()
	_, err := a.root.Lstat(store) // A failed moveToStore has removed its store by now.
	return err == nil && a.recordStore(store) == nil
}

// hasMountChanged reports whether a store has been mounted or unmounted since the listing.
func (a *agent) hasMountChanged() bool {
	for store, listed := range a.sent.mountStores {
		if latest, _ := a.root.Lstat(store); (listed != nil || latest != nil) && !os.SameFile(listed, latest) {
			return true
		}
	}
	return false
}

func (s *sentFiles) hasAbsentStore() bool {
	for _, listed := range s.mountStores {
		if listed == nil {
			return true
		}
	}
	return false
}

// moveToStore sets file.store to the outermost one that can take currentName.
func (a *agent) moveToStore(currentName string, file *sentFile, keptReserveBytes int64) error {
	renameFile := func() error {
		err := a.runWithReserveAbove(keptReserveBytes, func() error {
			return cmp.Or(a.root.MkdirAll(path.Dir(file.getKeptName()), 0o700), a.root.Rename(currentName, file.getKeptName()))
		})
		if err != nil {
			_ = a.root.RemoveAll(file.getDirectory()) // Otherwise the next listing does.
		}
		return err
	}
	file.store = sentDirectory
	err := renameFile()
	for index, character := range file.name {
		if character != '/' || !errors.Is(err, syscall.EXDEV) && !errors.Is(err, fs.ErrPermission) {
			continue
		}
		file.store = path.Join(file.name[:index], mountStoreName)
		if err = renameFile(); err != nil {
			_ = a.root.Remove(file.store) // It fails unless the store is empty.
		} else {
			_ = a.recordStore(file.store) // Otherwise a scan does.
		}
	}
	return err
}

// listSentFiles also sets mountStores, and removes the directories whose files have gone.
// The outbox's writers can replace a store in it, so this follows no symbolic link, and takes no name outside the outbox.
func (a *agent) listSentFiles() (files []*sentFile, isComplete bool) {
	isComplete, a.sent.mountStores = true, map[string]fs.FileInfo{}
	for _, store := range a.listStores() {
		info, err := a.root.Lstat(store)
		if store != sentDirectory {
			a.sent.mountStores[store] = info
		}
		if errors.Is(err, fs.ErrNotExist) || err == nil && !info.IsDir() {
			continue
		}
		directories, err := fs.ReadDir(rawNameFS{a.root}, store)
		isComplete = isComplete && err == nil
		for _, entry := range directories {
			if !entry.IsDir() {
				continue
			}
			directory, earlierCount := path.Join(store, entry.Name()), len(files)
			if fs.WalkDir(rawNameFS{a.root}, directory, func(keptName string, kept fs.DirEntry, err error) error {
				name := strings.TrimPrefix(keptName, directory+"/")
				if err != nil || !kept.Type().IsRegular() || !strings.HasPrefix(name, outboxDirectory+"/") {
					return err
				}
				info, err := a.root.Lstat(keptName)
				if err == nil {
					files = append(files, &sentFile{sentLabel: parseSentLabel(entry.Name()), store: store, name: name, size: info.Size(), modifiedAt: info.ModTime()})
				}
				return err
			}) != nil {
				isComplete = false
			} else if len(files) == earlierCount {
				_ = a.root.RemoveAll(directory)
			}
		}
	}
	return files, isComplete
}
