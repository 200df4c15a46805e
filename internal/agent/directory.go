package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// deletePath removes request.Path once, and keeps the files that later jobs have pushed.
func (a *agent) deletePath(request protocol.Request) (protocol.Receipt, error) {
	a.installMutex.Lock()
	defer a.installMutex.Unlock()
	if receipt := a.compareVersion(request); receipt.Status != 0 {
		return receipt, nil
	}
	directories := a.newDirectoryVersions()
	directories.resolver.isConfined = request.IsConfined
	rawName := cmp.Or(a.findRawName(protocol.RootPath, request.Path), request.Path)
	resolved, err := directories.resolver.resolveFile(rawName)
	if err != nil {
		return protocol.Receipt{}, err
	}
	resolvedRequest := request
	resolvedRequest.Path = protocol.EncodePath(resolved.name)
	if isMoved, err := directories.isRoutePushedLater(resolved, request.Version); err != nil {
		return protocol.Receipt{}, err
	} else if isMoved || a.compareVersion(resolvedRequest).Status == protocol.StatusSuperseded {
		return protocol.Receipt{Status: protocol.StatusSuperseded}, nil
	}
	if stateID := a.findUnverifiedState(request); stateID != 0 {
		return protocol.Receipt{Status: protocol.StatusIncomplete, StateID: stateID}, nil
	}
	if err := a.dropSnapshot(); err != nil { // One that a failing disk has left would undo the deletion at the next start.
		return protocol.Receipt{}, err
	}
	// An earlier push that is still on its way must not create the path again.
	restoreVersion, err := a.raiseVersion(request, resolvedRequest.Path)
	if err != nil {
		restoreVersion()
		return protocol.Receipt{}, err
	}
	receipt := protocol.Receipt{Status: protocol.StatusOK}
	info, err := a.root.Lstat(rawName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		receipt.Message, err = "the path did not exist", nil
	case err != nil:
	case info.IsDir() && !request.IsRecursive:
		err = fmt.Errorf("%s is a directory, which needs a recursive deletion", request.Path)
	default:
		isKept := func(name string) (bool, error) {
			isKept, err := a.isPushedLater(name, request.Version, directories)
			if err == nil && !isKept && resolved.name != rawName {
				return a.isPushedLater(resolved.name+strings.TrimPrefix(name, rawName), request.Version, directories)
			}
			return isKept, err
		}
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
	if mustKeep, err := isKept(getDirectoryKey(name)); err != nil {
		return err
	} else if !mustKeep {
		if err := a.root.Remove(name); !errors.Is(err, fs.ErrExist) {
			return err
		}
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
