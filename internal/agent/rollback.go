package agent

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file pins what a push is about to replace, and restores it. A pin is a hard link, and a rollback only renames and removes, so a full disk cannot stop it.
// Its functions need installMutex, so there is at most one snapshot.

const (
	// snapshotDirectory has each pin under the index of its entry.
	snapshotDirectory = protocol.StateDirectory + "/snapshot"
	// snapshotName exists from before the first change of a push until its check has passed, or its rollback is durable.
	snapshotName = snapshotDirectory + "/record"
)

// snapshot is the state before Request of each name that it may change, including the agent's own records.
type snapshot struct {
	Request protocol.Request
	// Entries has each directory before its content.
	Entries []snapshotEntry
}

type snapshotEntry struct {
	Name string
	// IsPinned is false if Name did not exist. IsDirectory says that the push makes it a directory.
	IsPinned, IsDirectory bool `cbor:",omitempty"`
	// ReplacedAncestor, unless empty, is the pinned file or link above Name.
	ReplacedAncestor string `cbor:",omitempty"`
}

func getPinName(index int) string { return path.Join(snapshotDirectory, strconv.Itoa(index)) }

// listChangedNames returns the files that the installation of verifiedName may write or remove, and the links that it may replace by directories.
func (a *agent) listChangedNames(request protocol.Request, verifiedName string) (names []string, pushedLinks map[string]int64, err error) {
	switch request.Operation {
	case protocol.OperationPushDirectory:
		var mutex sync.Mutex
		if err = a.visitBatch(request, verifiedName, func(file protocol.File, _ io.Reader) error {
			mutex.Lock()
			defer mutex.Unlock()
			names = append(names, file.Path)
			return nil
		}); err == nil {
			pushedLinks, err = a.newDirectoryVersions().loadRecord(request.Path)
		}
	case protocol.OperationPushImage:
		names, err = layout.ListChangedNames(a.root, verifiedName, request.Path)
	default:
		names = []string{request.Path}
	}
	slices.Sort(names) // An image's index.json so returns after its blobs.
	return append(names, getVersionName(request), getDirectoryRecordName(request.Path), getArchiveRecordName(request.Path)), pushedLinks, err
}

// snapshotBuilder has, for each visited name, its entry, or nil for a directory that exists.
type snapshotBuilder struct {
	*agent
	snapshot
	pushedLinks map[string]int64
	visited     map[string]*snapshotEntry
}

func (b *snapshotBuilder) addName(name string, isDirectory bool) (*snapshotEntry, error) {
	if entry, isVisited := b.visited[name]; isVisited || name == protocol.RootPath {
		return entry, nil
	}
	parent, err := b.addName(path.Dir(name), true)
	if err != nil {
		return nil, err
	}
	entry := &snapshotEntry{Name: name, IsDirectory: isDirectory}
	if parent != nil {
		if entry.ReplacedAncestor = parent.ReplacedAncestor; parent.IsPinned {
			entry.ReplacedAncestor = parent.Name
		}
	} else if info, err := b.root.Lstat(name); err == nil {
		if info.IsDir() || isDirectory && info.Mode()&fs.ModeSymlink != 0 && b.pushedLinks[name] == 0 { // The push writes through another link.
			b.visited[name] = nil
			return nil, nil
		}
		if err := b.root.Link(name, getPinName(len(b.Entries))); err != nil {
			return nil, err
		}
		entry.IsPinned = true
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	b.visited[name], b.Entries = entry, append(b.Entries, *entry)
	return entry, nil
}

// takeSnapshot changes nothing outside snapshotDirectory.
func (a *agent) takeSnapshot(request protocol.Request, verifiedName string) (_ *snapshot, err error) {
	defer func() {
		if err != nil {
			_ = a.dropSnapshot()
		}
	}()
	names, pushedLinks, err := a.listChangedNames(request, verifiedName)
	if err := errors.Join(err, a.dropSnapshot(), a.root.MkdirAll(snapshotDirectory, 0o700)); err != nil {
		return nil, err
	}
	builder := &snapshotBuilder{a, snapshot{Request: request}, pushedLinks, map[string]*snapshotEntry{}}
	if request.Operation != protocol.OperationPush {
		_, err = builder.addName(request.Path, true)
	}
	for _, name := range names {
		if err == nil {
			_, err = builder.addName(name, false)
		}
	}
	if err == nil {
		err = protocol.SyncDirectory(a.root, snapshotDirectory)
	}
	if err == nil {
		err = a.writeRecord(snapshotName, wire.EncodeFile(builder.snapshot))
	}
	return &builder.snapshot, err
}

// dropSnapshot commits the present state.
func (a *agent) dropSnapshot() error {
	err := a.root.Remove(snapshotName)
	if err == nil {
		err = protocol.SyncDirectory(a.root, snapshotDirectory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = a.root.RemoveAll(snapshotDirectory) // Without the record, the pins only take space.
	return nil
}

func (a *agent) isDirectory(name string) bool {
	info, err := a.root.Lstat(name)
	return err == nil && info.IsDir()
}

// restoreSnapshot may be repeated after a crash. It keeps the files that the push did not write, and continues after an error.
func (a *agent) restoreSnapshot(previous *snapshot) (err error) {
	changedDirectories := map[string]bool{}
	changeName := func(name string, operation func() error) {
		if changeErr := a.runWithReserve(operation); err == nil && !errors.Is(changeErr, fs.ErrNotExist) {
			err = changeErr
		}
		for ; name != protocol.RootPath; name = path.Dir(name) {
			changedDirectories[path.Dir(name)] = true
		}
	}
	restorePins := func(movesDirectories bool) {
		for index, entry := range previous.Entries {
			if _, err := a.root.Lstat(getPinName(index)); errors.Is(err, fs.ErrNotExist) || a.isDirectory(entry.Name) != movesDirectories {
				continue
			}
			if movesDirectories && a.root.Remove(entry.Name) != nil {
				changeName(entry.Name, func() error { return a.root.Rename(entry.Name, entry.Name+"."+rand.Text()[:8]) })
			}
			changeName(entry.Name, func() error {
				return cmp.Or(a.root.MkdirAll(path.Dir(entry.Name), 0o755), a.root.Rename(getPinName(index), entry.Name))
			})
		}
	}
	restorePins(false)
	for _, entry := range slices.Backward(previous.Entries) {
		if entry.IsPinned || entry.ReplacedAncestor != "" && !a.isDirectory(entry.ReplacedAncestor) || a.isDirectory(entry.Name) != entry.IsDirectory {
			continue
		}
		changeName(entry.Name, func() error {
			if err := a.root.Remove(entry.Name); !errors.Is(err, fs.ErrExist) && !errors.Is(err, syscall.ENOTDIR) {
				return err
			}
			return nil
		})
	}
	restorePins(true)
	for directory := range changedDirectories {
		if info, statErr := a.root.Stat(directory); statErr == nil && info.IsDir() {
			err = cmp.Or(err, protocol.SyncDirectory(a.root, directory))
		}
	}
	return err
}
