package agent

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// visitBatch passes visit, concurrently, each file of a verified batch with its path in the agent's directory.
func (a *agent) visitBatch(request protocol.Request, batchName string, visit func(protocol.File, io.Reader) error) error {
	batch, err := protocol.OpenForReading(a.root, batchName)
	if err != nil {
		return err
	}
	defer batch.Close()
	return protocol.ReadBatch(bufio.NewReaderSize(io.NewSectionReader(batch, 0, request.Bytes), protocol.MaxSmallFileBytes), func(entry protocol.Receipt, content io.Reader) error {
		entry.Path = path.Join(request.Path, entry.Path)
		return visit(entry.File, content)
	})
}

// unpackDirectory installs each file of a verified batch, unless a later job has changed its path.
// It fails with errSuperseded, after it has installed the rest, if such a path lacks the batch's content, or the push has a command.
func (a *agent) unpackDirectory(request protocol.Request, batchName string) error {
	directories, versions := a.newDirectoryVersions(), map[string]int64{}
	var mutex sync.Mutex
	var supersededErr error
	if err := a.visitBatch(request, batchName, func(file protocol.File, _ io.Reader) error {
		mutex.Lock()
		defer mutex.Unlock()
		receipt := a.findReceipt(protocol.Request{File: file, Operation: protocol.OperationPush, Version: request.Version}, directories)
		if receipt.Status == protocol.StatusFailed {
			return &fs.PathError{Op: "read the version of", Path: file.Path, Err: errors.New(receipt.Message)}
		}
		if receipt.Status != protocol.StatusSuperseded {
			versions[file.Path] = request.Version
		} else if request.Command.Port != 0 || !a.hasFile(file) {
			supersededErr = errSuperseded
		}
		return nil
	}); err != nil {
		return err
	}
	record, err := directories.loadRecord(request.Path)
	if err := cmp.Or(err, a.root.MkdirAll(request.Path, 0o755)); err != nil || len(versions) == 0 {
		return cmp.Or(supersededErr, err)
	}
	// previousVersions has the files that are not installed yet.
	previousVersions := map[string]int64{}
	for name := range versions {
		previousVersions[name] = record[name]
		if err := a.removePushedLinks(name, record); err != nil {
			return err
		}
	}
	if err := directories.saveVersions(request.Path, versions); err != nil {
		return err
	}
	if err := a.visitBatch(request, batchName, func(file protocol.File, content io.Reader) error {
		if versions[file.Path] == 0 {
			return nil
		}
		if !a.hasFile(file) {
			if err := a.installEntry(file, content); err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		delete(previousVersions, file.Path)
		return nil
	}); err != nil {
		return errors.Join(err, directories.saveVersions(request.Path, previousVersions))
	}
	return supersededErr
}

// hasFile reports whether the path has the file's content, and is executable, or a symbolic link, if the file is.
func (a *agent) hasFile(expected protocol.File) bool {
	if target, err := a.root.Readlink(expected.Path); err == nil || expected.Mode&fs.ModeSymlink != 0 {
		return err == nil && expected.Mode&fs.ModeSymlink != 0 && sha256.Sum256([]byte(target)) == expected.Digest
	}
	file, actual, err := a.openDownload(protocol.Request{File: protocol.File{Path: expected.Path}})
	if err != nil {
		return false
	}
	defer file.Close()
	return actual.Digest == expected.Digest && (actual.Mode^expected.Mode)&0o100 == 0 && file.Sync() == nil
}

// deletePath removes request.Path once, and keeps the files that later jobs have pushed.
func (a *agent) deletePath(request protocol.Request) (protocol.Receipt, error) {
	a.installMutex.Lock()
	defer a.installMutex.Unlock()
	if receipt := a.compareVersion(request); receipt.Status != 0 {
		return receipt, nil
	}
	// An earlier push that is still on its way must not create the path again.
	restoreVersion, err := a.raiseVersion(request)
	if err != nil {
		return protocol.Receipt{}, err
	}
	receipt := protocol.Receipt{Status: protocol.StatusOK}
	rawName := cmp.Or(a.findRawName(protocol.RootPath, request.Path), request.Path)
	info, err := a.root.Lstat(rawName)
	if request.IsConfined {
		err = cmp.Or(a.checkAncestors(rawName, nil), err)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		receipt.Message, err = "the path did not exist", nil
	case err != nil:
	case info.IsDir() && !request.IsRecursive:
		err = fmt.Errorf("%s is a directory, which needs a recursive deletion", request.Path)
	default:
		directories := a.newDirectoryVersions()
		isKept := func(name string) (bool, error) { return a.isPushedLater(name, request.Version, directories) }
		if err = a.removeTree(rawName, info.IsDir(), isKept); err == nil {
			err = protocol.SyncDirectory(a.root, path.Dir(rawName))
		}
	}
	if err != nil {
		restoreVersion()
		return receipt, err
	}
	a.freeSpaceAfterDeletion(request.Path)
	return receipt, a.saveVersion(request, receipt)
}

// findRawName returns an existing name below directory that a listing shows as encodedPath, or "". It prefers encodedPath itself.
func (a *agent) findRawName(directory, encodedPath string) string {
	if _, err := a.root.Lstat(path.Join(directory, encodedPath)); err == nil {
		return path.Join(directory, encodedPath)
	}
	if info, err := a.root.Stat(directory); err != nil || !info.IsDir() || !strings.Contains(encodedPath, "%") {
		return ""
	}
	element, rest, _ := strings.Cut(encodedPath, "/")
	entries, _ := fs.ReadDir(rawNameFS{a.root}, directory)
	for _, entry := range entries {
		if protocol.EncodePath(entry.Name()) != element {
			continue
		}
		if name := a.findRawName(path.Join(directory, entry.Name()), rest); name != "" {
			return name
		}
	}
	return ""
}

// isPushedLater reports whether a job with a higher version has installed the file name, by itself, in a directory or in an image.
func (a *agent) isPushedLater(name string, version int64, directories directoryVersions) (bool, error) {
	isInLaterDirectory, err := directories.isPushedLater(name, version)
	return isInLaterDirectory || a.isReplacedLater(name, version) || a.isInLaterImage(name, version), err
}

// removeTree follows no symbolic link.
func (a *agent) removeTree(name string, isDirectory bool, isKept func(name string) (bool, error)) error {
	if !isDirectory {
		if mustKeep, err := isKept(name); mustKeep || err != nil {
			return err
		}
		return a.root.Remove(name)
	}
	entries, err := fs.ReadDir(rawNameFS{a.root}, name)
	for _, entry := range entries {
		err = cmp.Or(err, a.removeTree(path.Join(name, entry.Name()), entry.IsDir(), isKept))
	}
	if err != nil {
		return err
	}
	if err := a.root.Remove(name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return protocol.SyncDirectory(a.root, name) // It has later files.
}

// isDeletedLater reports whether a job after the push has deleted its path, or a directory above it.
func (a *agent) isDeletedLater(push protocol.Request) bool {
	deletion := protocol.Request{File: protocol.File{Path: push.Path}, Operation: protocol.OperationDelete, Version: push.Version}
	if push.Operation == protocol.OperationPush && a.compareVersion(deletion).Status == protocol.StatusSuperseded {
		return true
	}
	for deletion.IsRecursive = true; deletion.Path != protocol.RootPath; deletion.Path = path.Dir(deletion.Path) {
		if a.compareVersion(deletion).Status == protocol.StatusSuperseded {
			return true
		}
	}
	return false
}

// sendListing sends the regular files outside the agent's state. It lists the rest after a directory that it cannot read.
func (a *agent) sendListing(output io.Writer) error {
	header := protocol.Receipt{Status: protocol.StatusOK, Platform: a.Platform, ModifiedAt: time.Now().UnixNano()}
	if _, err := output.Write(protocol.EncodeMessage(header)); err != nil {
		return err
	}
	return protocol.WriteListing(output, func(addFile func(protocol.Receipt) error) (readErr error) {
		err := fs.WalkDir(rawNameFS{a.root}, protocol.RootPath, func(name string, entry fs.DirEntry, err error) error {
			if name == protocol.StateDirectory {
				return fs.SkipDir
			}
			if readErr = cmp.Or(readErr, err); err != nil || !entry.Type().IsRegular() {
				return nil
			}
			info, err := a.root.Lstat(name)
			if err != nil {
				return nil // The file has just been removed.
			}
			file := protocol.File{Path: protocol.EncodePath(name), Bytes: info.Size()}
			return addFile(protocol.Receipt{Status: protocol.StatusOK, File: file, ModifiedAt: info.ModTime().Truncate(time.Second).UnixNano()})
		})
		return cmp.Or(err, readErr)
	})
}
