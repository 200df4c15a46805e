package agent

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// removalDirectory holds a file, beside its name, between its transfer and its removal.
const removalDirectory = ".passvpn-removing"

func (a *agent) hasDigest(name string, expected protocol.Digest) bool {
	file, receipt, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}})
	if err == nil {
		_ = file.Close()
	}
	return err == nil && receipt.Digest == expected
}

// isUnchangedExceptCtime does not prove equal content, because a writer can set the modification time back.
func isUnchangedExceptCtime(before, after fs.FileInfo) bool {
	return os.SameFile(before, after) && before.Size() == after.Size() && before.ModTime().Equal(after.ModTime())
}

// isOpenForWriting fails if the operating system cannot tell.
func (a *agent) isOpenForWriting(name string) (bool, error) {
	file, err := protocol.OpenForReading(a.root, name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	return hasWriter(file)
}

// removeIfUnchanged renames the file before it compares it with sent, because a
// writer may rename a new file over name at any moment. If the ctime had changed before that, it also compares sentDigest.
func (a *agent) removeIfUnchanged(name string, sent fs.FileInfo, sentDigest protocol.Digest) error {
	var hasNewCtime bool
	var detectionErr error
	hasChanged := func(currentName string) bool {
		var isOpen bool
		isOpen, detectionErr = a.isOpenForWriting(currentName)
		latest, err := a.root.Lstat(currentName)
		hasNewCtime = err == nil && getChangeTime(latest) != getChangeTime(sent)
		return isOpen || !errors.Is(err, fs.ErrNotExist) && (err != nil || !isUnchangedExceptCtime(sent, latest))
	}
	errChanged := fmt.Errorf("%s changed during its transfer", name)
	directory := path.Join(path.Dir(name), removalDirectory)
	defer a.restoreFiles(directory)
	a.removalMutex.Lock()
	defer a.removalMutex.Unlock()
	if hasChanged(name) {
		return errChanged
	}
	movedName := path.Join(directory, path.Base(name))
	moveFile := func() error { return cmp.Or(a.root.MkdirAll(directory, 0o700), a.root.Rename(name, movedName)) }
	if err := a.runWithReserve(moveFile); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if hasNewCtime && !a.hasDigest(movedName, sentDigest) || hasChanged(movedName) {
		return errChanged
	}
	if detectionErr != nil {
		return a.keepSentFile(movedName, name, sent)
	}
	return a.root.Remove(movedName)
}

// restoreFiles empties a removalDirectory.
func (a *agent) restoreFiles(directory string) {
	a.removalMutex.Lock()
	defer a.removalMutex.Unlock()
	entries, _ := fs.ReadDir(rawNameFS{a.root}, directory) // After any error, the next scan tries again.
	for _, entry := range entries {
		_ = a.restoreFile(path.Join(directory, entry.Name()), path.Join(path.Dir(directory), entry.Name()))
	}
	_ = a.root.Remove(directory)
}

// restoreFile returns a file to its name. It adds a suffix if a newer file has taken that, or if the agent may not link the file.
func (a *agent) restoreFile(movedName, name string) error {
	if err := a.root.MkdirAll(path.Dir(name), 0o755); err != nil {
		return err
	}
	if a.root.Link(movedName, name) == nil {
		return a.root.Remove(movedName)
	}
	return a.root.Rename(movedName, name+"."+rand.Text()[:8])
}
