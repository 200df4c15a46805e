package agent

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file pins what a push is about to replace, and restores it. A pin is the previous file itself, and a rollback only renames and removes, so a full disk cannot stop it.
// Its functions need installMutex, so there is at most one snapshot.

const (
	// snapshotDirectory has each pin under the index of its entry.
	snapshotDirectory = protocol.StateDirectory + "/snapshot"
	// snapshotName exists from before the first change of a push until its commit, or until its rollback is durable.
	snapshotName      = snapshotDirectory + "/record"
	birthMarkerPrefix = snapshotDirectory + "/born-"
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

// getWitnessName is a link to the new file of an exchange. While the pin is that file too, the exchange has not happened.
func getWitnessName(pinName string) string { return pinName + ".new" }

// hasPreviousFile reports whether pinName has a file to restore.
func (a *agent) hasPreviousFile(pinName string) bool {
	pin, err := a.root.Lstat(pinName)
	witness, witnessErr := a.root.Lstat(getWitnessName(pinName))
	return !errors.Is(err, fs.ErrNotExist) && (err != nil || witnessErr != nil || !os.SameFile(pin, witness))
}

// getBirthMarkerName is the empty file whose name has the birth time of snapshotDirectory, or "" if that is unknown.
func (a *agent) getBirthMarkerName() string {
	if birthTime := getBirthTime(a.root, snapshotDirectory); birthTime != 0 {
		return birthMarkerPrefix + strconv.FormatInt(birthTime, 10)
	}
	return ""
}

// isSnapshotACopy distinguishes a restored backup, whose push may have been committed since, from what a crash leaves.
func (a *agent) isSnapshotACopy() bool {
	markerNames, _ := fs.Glob(a.root.FS(), birthMarkerPrefix+"*") // Release 0.4 has none.
	expected := a.getBirthMarkerName()
	return len(markerNames) > 0 && expected != "" && !slices.Contains(markerNames, expected)
}

func (a *agent) createSnapshotDirectory() error {
	if err := a.root.MkdirAll(snapshotDirectory, 0o700); err != nil {
		return err
	} else if name := a.getBirthMarkerName(); name != "" {
		return a.root.WriteFile(name, nil, 0o600)
	}
	return nil
}

// pinRecord copies one of the agent's records, because a file system may have no hard links.
func (a *agent) pinRecord(previous *snapshot, name string) error {
	encoded, err := a.root.ReadFile(name)
	pinName := getPinName(len(previous.Entries))
	if previous.Entries = append(previous.Entries, snapshotEntry{Name: name, IsPinned: err == nil}); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return a.runWithReserve(func() error {
		return protocol.WriteTemporaryFile(a.root, partialDirectory, 0, protocol.CopyFrom(bytes.NewReader(encoded)), func(temporaryName string) error {
			return a.root.Rename(temporaryName, pinName)
		})
	})
}

// takeSnapshot changes nothing outside snapshotDirectory. A hard link keeps the replacement of a file atomic. Where the
// kernel refuses one, as for another user's file, and for a file that nothing replaces, it sets the change's moveToPin.
// If it can, it then links the new file there, so that one exchange of the two names both pins and replaces.
func (a *agent) takeSnapshot(plan *installationPlan) (*snapshot, error) {
	previous := &snapshot{Request: plan.request}
	steps := []func() error{a.dropSnapshot, func() error { return a.runWithReserve(a.createSnapshotDirectory) }}
	for _, planned := range plan.changes {
		if planned.kind == changeNone {
			continue
		}
		pinName := getPinName(len(previous.Entries))
		previous.Entries = append(previous.Entries, snapshotEntry{
			Name: planned.name, IsPinned: planned.hasPrevious, IsDirectory: planned.kind == changeCreateDirectory,
			ReplacedAncestor: plan.versions.resolver.findReplacedAncestor(planned.name),
		})
		if planned.hasPrevious {
			steps = append(steps, func() error {
				if planned.kind != changeWrite || a.root.Link(planned.name, pinName) != nil {
					planned.moveToPin = pinName
					planned.isExchangeable = planned.kind == changeWrite &&
						a.root.Link(planned.stagedName, getWitnessName(pinName)) == nil && a.root.Link(planned.stagedName, pinName) == nil
				}
				return nil
			})
		}
	}
	for _, name := range plan.listRecordNames() {
		steps = append(steps, func() error { return a.pinRecord(previous, name) })
	}
	steps = append(steps,
		func() error { return protocol.SyncDirectory(a.root, snapshotDirectory) },
		func() error { return a.writeRecord(snapshotName, wire.EncodeFile(previous)) })
	for _, step := range steps {
		if err := a.runDiskStep(step); err != nil {
			_ = a.dropSnapshot() // A restart would restore what is unchanged.
			return nil, err
		}
	}
	return previous, nil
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
			if !a.hasPreviousFile(getPinName(index)) || a.isDirectory(entry.Name) != movesDirectories {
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
