package agent

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file plans the installation of a directory.

// visitBatch passes visit, concurrently, each entry of a verified directory with its path in the agent's directory.
func (a *agent) visitBatch(request protocol.Request, batchName string, visit func(protocol.File, io.Reader) error) error {
	batch, err := protocol.OpenForReading(a.root, batchName)
	if err != nil {
		return err
	}
	defer batch.Close()
	return protocol.ReadTree(bufio.NewReaderSize(io.NewSectionReader(batch, 0, request.Bytes), protocol.MaxSmallFileBytes), func(entry protocol.Receipt, content io.Reader) error {
		entry.Path = path.Join(request.Path, entry.Path)
		return visit(entry.File, content)
	})
}

// listBatch returns each directory before its content.
func (a *agent) listBatch(request protocol.Request, batchName string) (entries []protocol.File, _ error) {
	var mutex sync.Mutex
	err := a.visitBatch(request, batchName, func(file protocol.File, _ io.Reader) error {
		mutex.Lock()
		defer mutex.Unlock()
		entries = append(entries, file)
		return nil
	})
	slices.SortFunc(entries, func(a, b protocol.File) int { return strings.Compare(a.Path, b.Path) })
	return entries, err
}

// planDirectory omits each entry whose path a later job has changed. The push is then superseded if that path lacks the entry's content, or the push has a command.
func (p *installationPlan) planDirectory(batchName string) error {
	entries, err := p.listBatch(p.request, batchName)
	if err == nil && p.request.IsConfined {
		err = p.checkBatchLinks(p.request, batchName, entries)
	}
	permittedMode, modeErr := p.getPermittedMode()
	if err := cmp.Or(err, modeErr); err != nil {
		return err
	}
	var pendingChanges sync.Map
	for _, entry := range entries {
		isOvertaken, err := p.isEntryOvertaken(entry.Path)
		switch {
		case err != nil:
		case isOvertaken:
			p.isSuperseded = p.isSuperseded || p.request.Command.Port != 0 || !p.hasFile(entry, permittedMode)
		case entry.Mode.IsDir():
			err = p.addDirectoryEntry(entry)
		default:
			changeCount := len(p.changes)
			var planned *change
			if planned, err = p.addFile(entry); err == nil {
				if p.addVersion(entry.Path, planned.name); len(p.changes) > changeCount {
					pendingChanges.Store(entry, planned)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	if len(entries) == 0 {
		return p.addDirectory(p.resolvedPath, 0o755)
	}
	return p.visitBatch(p.request, batchName, func(entry protocol.File, content io.Reader) error {
		value, isPending := pendingChanges.LoadAndDelete(entry)
		if planned, _ := value.(*change); isPending && (!planned.hasPrevious || !p.hasFile(planned.file, permittedMode)) {
			return p.stageEntry(planned, content)
		}
		return nil
	})
}

// addDirectoryEntry follows the resolution of the entry's parent. It leaves an operator's link to another disk, which only the entry's content would have to follow.
func (p *installationPlan) addDirectoryEntry(entry protocol.File) error {
	resolved, err := p.versions.resolver.resolveDirectory(entry.Path)
	if errors.Is(err, errLinkLeavesDirectory) {
		return nil
	} else if err != nil {
		return err
	}
	p.addVersion(getDirectoryKey(entry.Path), getDirectoryKey(resolved.name))
	return p.addDirectory(resolved.name, entry.Mode.Perm()|0o700)
}

// addVersion records both names of an entry. A lookup reads the records of a name's ancestors.
func (p *installationPlan) addVersion(name, resolvedName string) {
	resolvedDirectory := p.resolvedPath
	if !isBelow(resolvedName, resolvedDirectory) {
		resolvedDirectory = protocol.RootPath
	}
	for _, pair := range [][2]string{{p.request.Path, name}, {resolvedDirectory, resolvedName}} {
		if p.pushedNames[pair[0]] == nil {
			p.pushedNames[pair[0]] = map[string]int64{}
		}
		p.pushedNames[pair[0]][pair[1]] = p.request.Version
	}
}

// stageEntry stages a file or a symbolic link, whose content is its target.
func (p *installationPlan) stageEntry(planned *change, content io.Reader) error {
	if planned.file.Mode&fs.ModeSymlink == 0 {
		return p.stageFile(planned, protocol.CopyFrom(content))
	}
	target, err := io.ReadAll(io.LimitReader(content, protocol.MaxSmallFileBytes))
	if err != nil {
		return err
	}
	if err := protocol.CheckLink(planned.name, string(target)); err != nil {
		return &fs.PathError{Op: "create", Path: planned.name, Err: err}
	}
	planned.kind, planned.stagedName = changeWrite, newVerifiedName()
	return p.runDiskStep(func() error { return p.root.Symlink(string(target), planned.stagedName) })
}

// getPermittedMode returns the permission bits that the umask leaves. No call reads a umask without changing it for all threads.
func (a *agent) getPermittedMode() (fs.FileMode, error) {
	name := newVerifiedName()
	if err := a.runWithReserve(func() error { return a.root.Mkdir(name, fs.ModePerm) }); err != nil {
		return 0, err
	}
	defer func() { _ = a.root.Remove(name) }()
	info, err := a.root.Lstat(name)
	if err != nil {
		return 0, err
	}
	return info.Mode().Perm(), nil
}

// hasFile reports whether the path has the type, the content and the mode that the installation of expected would give it.
func (a *agent) hasFile(expected protocol.File, permittedMode fs.FileMode) bool {
	info, err := a.root.Lstat(expected.Path)
	switch {
	case err != nil || info.Mode().Type() != expected.Mode.Type():
		return false
	case info.IsDir():
		return true
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := a.root.Readlink(expected.Path)
		return err == nil && sha256.Sum256([]byte(target)) == expected.Digest
	default:
		return info.Mode().Perm() == (expected.Mode.Perm()|0o600)&permittedMode && a.hasDurableContent(expected.Path, expected.Digest)
	}
}

func (a *agent) hasDurableContent(name string, digest protocol.Digest) bool {
	file, actual, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}})
	if err != nil {
		return false
	}
	defer file.Close()
	return actual.Digest == digest && file.Sync() == nil
}
