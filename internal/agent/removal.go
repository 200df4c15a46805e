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

var (
	errChanged        = errors.New("the file no longer has the content that was sent")
	errOpenForWriting = errors.New("the file is open for writing")
)

func (a *agent) hasDigest(name string, expected protocol.Digest) bool {
	return a.checkDigest(name, expected) == nil
}

// checkDigest fails with errChanged for other content.
func (a *agent) checkDigest(name string, expected protocol.Digest) error {
	file, receipt, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}})
	if err != nil {
		return err
	}
	if _ = file.Close(); receipt.Digest != expected {
		return errChanged
	}
	return nil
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

// removeIfUnchanged renames the file before it compares it with sent, because a writer may rename a new file over name at any moment.
// Only the digest proves equal content: a file system's times can be too coarse to show a write.
func (a *agent) removeIfUnchanged(name string, sent fs.FileInfo, sentDigest protocol.Digest, unverified *protocol.Transfer) error {
	var detectionErr error
	checkFile := func(currentName string) error {
		var isOpen bool
		isOpen, detectionErr = a.isOpenForWriting(currentName)
		latest, err := a.root.Lstat(currentName)
		switch {
		case err == nil && !isUnchangedExceptCtime(sent, latest):
			return errChanged
		case isOpen:
			return errOpenForWriting
		}
		return err
	}
	directory := path.Join(path.Dir(name), removalDirectory)
	movedName := path.Join(directory, path.Base(name))
	defer a.restoreFiles(directory)
	err, evidence := checkFile(name), evidenceNone
	if detectionErr != nil {
		evidence = a.writers.getEvidence(name)
	}
	if err == nil && evidence == evidenceOpen {
		err = errOpenForWriting
	} else if err == nil {
		err = a.moveForRemoval(name, movedName)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer a.removingNames.Delete(movedName)
	if err := a.checkDigest(movedName, sentDigest); err != nil {
		return err
	} else if err := checkFile(movedName); err != nil {
		return err
	}
	return a.disposeOfSentFile(movedName, name, sent, detectionErr != nil, evidence, unverified)
}

// moveForRemoval adds movedName to removingNames, unless it fails.
func (a *agent) moveForRemoval(name, movedName string) error {
	a.removalMutex.Lock()
	defer a.removalMutex.Unlock()
	if _, err := a.root.Lstat(movedName); err == nil {
		return fmt.Errorf("an earlier version is still at %s", movedName)
	}
	err := a.runWithReserve(func() error {
		return cmp.Or(a.root.MkdirAll(path.Dir(movedName), 0o700), a.root.Rename(name, movedName))
	})
	if err == nil {
		a.removingNames.Store(movedName, nil)
	}
	return err
}

// restoreFiles empties a removalDirectory, except for removingNames.
func (a *agent) restoreFiles(directory string) {
	a.removalMutex.Lock()
	defer a.removalMutex.Unlock()
	entries, _ := fs.ReadDir(rawNameFS{a.root}, directory) // After any error, the next scan tries again.
	for _, entry := range entries {
		movedName := path.Join(directory, entry.Name())
		if _, isRemoving := a.removingNames.Load(movedName); !isRemoving {
			_ = a.restoreFile(movedName, path.Join(path.Dir(directory), entry.Name()))
		}
	}
	_ = a.root.Remove(directory)
}

// restoreFile returns a file to its name. It adds a suffix if a newer file has taken that, or if no atomic step can rule that out.
func (a *agent) restoreFile(movedName, name string) error {
	if err := a.root.MkdirAll(path.Dir(name), 0o755); err != nil {
		return err
	}
	if renameWithoutReplacing(a.root, movedName, name) == nil {
		return nil
	} else if a.root.Link(movedName, name) == nil { // NFS and other operating systems have only this.
		return a.root.Remove(movedName)
	}
	return a.root.Rename(movedName, name+"."+rand.Text()[:8])
}
