package agent

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
)

// This file plans an installation: it resolves every path, compares the versions, finds conflicts, and writes the new files
// to partialDirectory. It changes nothing else. transaction.go applies the plan. Both need installMutex.

var (
	errIsDirectory       = errors.New("is a directory; to push into it, end the path with a slash")
	errReplacesDirectory = errors.New("is a directory on the payload, and a file or link in the push; remove it with file delete -r, and push again")
	errSharedDestination = errors.New("a symbolic link gives two entries of the push this path, or one entry replaces a link that another follows")
	errNotDirectory      = errors.New("is a file, expected a directory")
	errStateDirectory    = errors.New("a symbolic link leads into the agent's state")
)

type changeKind uint8

const (
	changeNone changeKind = iota // the file is on board already
	changeWrite
	changeCreateDirectory
	changeRemove
)

// change is the modification of one resolved name.
type change struct {
	kind changeKind
	name string
	// file has the content of a changeWrite, and the mode of a changeCreateDirectory.
	file protocol.File
	// stagedName has the new file or link of a changeWrite.
	stagedName string
	// hasPrevious says that a file or link is at name.
	hasPrevious bool
	// moveToPin is set by takeSnapshot if the previous file must be moved there, because no hard link pins it.
	moveToPin string
	// isExchangeable says that the new file is linked at moveToPin.
	isExchangeable bool
}

type installationPlan struct {
	*agent
	request protocol.Request
	// resolvedPath is that of request.Path.
	resolvedPath string
	versions     directoryVersions
	// changes has each directory before its content.
	changes []*change
	// changesByName has nil for a directory that exists.
	changesByName map[string]*change
	// pushedNames has, by the directory of their record, the names that get the request's version.
	pushedNames map[string]map[string]int64
	// isSuperseded says that some of the push is omitted, because a later job has changed its path.
	isSuperseded bool
}

// planInstallation returns a plan also with an error. The caller must call its removeStagedFiles.
func (a *agent) planInstallation(request protocol.Request, verifiedName string) (*installationPlan, error) {
	p := &installationPlan{
		agent: a, request: request, versions: a.newDirectoryVersions(),
		changesByName: map[string]*change{protocol.RootPath: nil}, pushedNames: map[string]map[string]int64{},
	}
	p.versions.resolver.isConfined, p.versions.resolver.mustReplace = request.IsConfined, p.mustReplace
	resolved, err := p.versions.resolver.resolveRequest(request)
	switch p.resolvedPath = resolved.name; {
	case err != nil:
	case request.Operation == protocol.OperationPushDirectory:
		err = p.planDirectory(verifiedName)
	case request.Operation == protocol.OperationPushImage:
		err = p.planImage(verifiedName)
	default:
		var planned *change
		if planned, err = p.addFile(request.File); err == nil {
			planned.kind, planned.stagedName = changeWrite, verifiedName
		}
	}
	for _, planned := range p.changes {
		if err == nil && planned.kind != changeNone && p.versions.resolver.isFollowed[planned.name] {
			err = &fs.PathError{Op: "replace", Path: planned.name, Err: errSharedDestination}
		}
	}
	return p, err
}

// mustReplace lets an image replace the file at its path, and a subdirectory of a push replace a file, or a link that a push has made.
// A push writes through any other link.
func (p *installationPlan) mustReplace(name, resolvedName string, info fs.FileInfo) (bool, error) {
	switch {
	case p.request.Operation == protocol.OperationPushImage:
		return name == p.request.Path && info.Mode().IsRegular(), nil
	case p.request.Operation != protocol.OperationPushDirectory || !isBelow(name, p.request.Path):
		return false, nil
	case info.Mode()&fs.ModeSymlink == 0:
		return info.Mode().IsRegular(), nil
	}
	isPushed, err := p.versions.isPushedLater(name, 0)
	if err == nil && !isPushed {
		isPushed, err = p.versions.isPushedLater(resolvedName, 0)
	}
	return isPushed, err
}

func isBelow(name, directory string) bool {
	return directory == protocol.RootPath || strings.HasPrefix(name, directory+"/")
}

func (p *installationPlan) appendChange(planned *change) {
	p.changes, p.changesByName[planned.name] = append(p.changes, planned), planned
}

// addDirectory creates resolvedName and its ancestors. A directory that exists keeps its mode.
func (p *installationPlan) addDirectory(resolvedName string, mode fs.FileMode) error {
	if planned, isPlanned := p.changesByName[resolvedName]; planned != nil && planned.kind != changeCreateDirectory {
		return &fs.PathError{Op: "create", Path: resolvedName, Err: errSharedDestination}
	} else if isPlanned {
		return nil
	} else if strings.EqualFold(resolvedName, protocol.StateDirectory) {
		return &fs.PathError{Op: "open", Path: p.request.Path, Err: errStateDirectory}
	}
	if err := p.addDirectory(path.Dir(resolvedName), 0o755); err != nil {
		return err
	}
	switch info, err := p.versions.resolver.getInfo(resolvedName); {
	case err != nil:
		return err
	case info == nil || p.versions.resolver.isReplaced[resolvedName]:
		p.appendChange(&change{kind: changeCreateDirectory, name: resolvedName, file: protocol.File{Mode: mode}, hasPrevious: info != nil})
	case info.IsDir():
		p.changesByName[resolvedName] = nil
	default:
		return &fs.PathError{Op: "open", Path: resolvedName, Err: errNotDirectory}
	}
	return nil
}

// addFile returns a change of the kind changeNone, for which the caller stages the content. If two entries have one destination and equal content, they share it.
func (p *installationPlan) addFile(file protocol.File) (*change, error) {
	resolved, err := p.versions.resolver.resolveFile(file.Path)
	if err == nil {
		err = p.addDirectory(path.Dir(resolved.name), 0o755)
	}
	if err != nil {
		return nil, err
	}
	file.Path = resolved.name
	other, isPlanned := p.changesByName[file.Path]
	switch info, err := p.versions.resolver.getInfo(file.Path); {
	case err != nil:
		return nil, err
	case other != nil && other.file == file:
		return other, nil
	case isPlanned:
		return nil, &fs.PathError{Op: "replace", Path: file.Path, Err: errSharedDestination}
	case info != nil && info.IsDir() && p.request.Operation == protocol.OperationPush:
		return nil, &fs.PathError{Op: "replace", Path: file.Path, Err: errIsDirectory}
	case info != nil && info.IsDir():
		return nil, &fs.PathError{Op: "replace", Path: file.Path, Err: errReplacesDirectory}
	default:
		planned := &change{name: file.Path, file: file, hasPrevious: info != nil}
		p.appendChange(planned)
		return planned, nil
	}
}

// isEntryOvertaken reports whether a later job has changed name, which is a file of the push.
func (p *installationPlan) isEntryOvertaken(name string) (bool, error) {
	if _, err := p.versions.resolver.resolveFile(name); err != nil {
		return false, err
	}
	receipt := p.findReceipt(protocol.Request{File: protocol.File{Path: name}, Operation: protocol.OperationPush, Version: p.request.Version}, p.versions)
	if receipt.Status == protocol.StatusFailed {
		return false, &fs.PathError{Op: "read the version of", Path: name, Err: errors.New(receipt.Message)}
	}
	return receipt.Status == protocol.StatusSuperseded, nil
}

// stageFile makes planned a changeWrite. It is safe for concurrent use on different changes.
func (p *installationPlan) stageFile(planned *change, write func(io.Writer) error) error {
	return p.runDiskStep(func() error {
		return protocol.WriteTemporaryFile(p.root, partialDirectory, planned.file.Mode, write, func(temporaryName string) error {
			planned.kind, planned.stagedName = changeWrite, temporaryName
			return nil
		})
	})
}

func (p *installationPlan) removeStagedFiles() {
	for _, planned := range p.changes {
		if planned.kind == changeWrite {
			_ = p.root.Remove(planned.stagedName) // An installed file no longer has that name.
		}
	}
}

// planImage replaces the file or OCI layout at request.Path by the image's layout. Other files below that path stay.
// index.json follows the new blobs and precedes the removal of the old ones, so the layout has one complete image at any time.
func (p *installationPlan) planImage(archiveName string) error {
	entrySizes, err := layout.ListEntries(p.root, archiveName)
	for entryName := range entrySizes {
		if err == nil && !p.isSuperseded {
			p.isSuperseded, err = p.isEntryOvertaken(path.Join(p.request.Path, entryName))
		}
	}
	if err != nil || p.isSuperseded {
		return err
	}
	obsoleteNames, err := layout.Unpack(p.root, archiveName, p.request.Path, func(name string, write func(io.Writer) error) error {
		planned, err := p.addFile(protocol.File{Path: name, Mode: 0o644})
		if err != nil {
			return err
		} else if planned.kind != changeNone {
			return fmt.Errorf("the image has %s twice", name)
		}
		return p.stageFile(planned, write)
	})
	if err != nil {
		return err
	}
	for _, name := range obsoleteNames {
		if isKept, err := p.isEntryOvertaken(name); err != nil {
			return err
		} else if !isKept {
			planned, err := p.addFile(protocol.File{Path: name})
			if err != nil {
				return err
			}
			planned.kind = changeRemove
		}
	}
	return nil
}
