package agent

import (
	"errors"
	"io/fs"
	"maps"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// directoryVersions has one record for each path to which a directory was pushed, with the version of every file of those pushes.
// A record for each file would take an fsync each. It caches the records, so it lasts only while installMutex is held.
type directoryVersions struct {
	agent    *agent
	records  map[string]map[string]int64
	resolver *pathResolver
}

func (a *agent) newDirectoryVersions() directoryVersions {
	return directoryVersions{a, map[string]map[string]int64{}, newPathResolver(a.root)}
}

// getDirectoryKey is the name in a record of a directory that is an entry of a push. It orders only that directory's deletion.
func getDirectoryKey(name string) string { return name + "/." }

func getDirectoryRecordName(directory string) string {
	return path.Join(versionDirectory, protocol.HashNames(directory, "files"))
}

func (v directoryVersions) loadRecord(directory string) (map[string]int64, error) {
	if record := v.records[directory]; record != nil {
		return record, nil
	}
	name, record := getDirectoryRecordName(directory), map[string]int64{}
	encoded, _ := v.agent.root.ReadFile(name)
	var stored map[string]int64
	if err := wire.DecodeFile(encoded, &stored); errors.Is(err, wire.ErrUnknownFormat) {
		return nil, &fs.PathError{Op: "read", Path: name, Err: err}
	}
	maps.Copy(record, stored)
	v.records[directory] = record
	return record, nil
}

// isPushedLater reports whether a directory with a higher version has had the file.
func (v directoryVersions) isPushedLater(name string, version int64) (bool, error) {
	for directory := name; directory != protocol.RootPath; {
		directory = path.Dir(directory)
		if record, err := v.loadRecord(directory); err != nil || record[name] > version {
			return err == nil, err
		}
	}
	return false, nil
}

// isRoutePushedLater reports whether a directory with a higher version has had a link or file that resolved uses as a directory.
func (v directoryVersions) isRoutePushedLater(resolved resolvedPath, version int64) (bool, error) {
	for _, name := range resolved.nonDirectories {
		if isPushedLater, err := v.isPushedLater(name, version); isPushedLater || err != nil {
			return isPushedLater, err
		}
	}
	return false, nil
}

func (v directoryVersions) saveVersions(directory string, versions map[string]int64) error {
	record, err := v.loadRecord(directory)
	if err != nil {
		return err
	}
	maps.Copy(record, versions)
	return v.agent.writeRecord(getDirectoryRecordName(directory), wire.EncodeFile(record))
}
