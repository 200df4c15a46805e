package agent

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

const (
	// reserveName holds the disk space that a removal needs, so that a full disk can be freed.
	reserveName      = protocol.StateDirectory + "/reserve"
	reserveBytes     = 1 << 20
	reserveStepBytes = 64 << 10
	// The outbox's records leave removalReserveBytes of the reserve, because losing one only repeats a stream.
	removalReserveBytes = reserveBytes / 2
	// The empty files in reserveInodeDirectory hold the inodes that a removal needs.
	reserveInodeDirectory = protocol.StateDirectory + "/reserve-inodes"
	reserveInodeCount     = 16
)

// fillReserve takes as much of reserveBytes as the disk has. The bytes are random, because a file system may compress.
func (a *agent) fillReserve() {
	a.reserveMutex.Lock()
	defer a.reserveMutex.Unlock()
	a.fillInodeReserve()
	if info, err := a.root.Stat(reserveName); err == nil && info.Size() >= reserveBytes {
		return
	}
	file, err := a.root.OpenFile(reserveName, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	if fileBytes, err := file.Seek(0, io.SeekEnd); err == nil {
		_, _ = io.CopyN(file, rand.Reader, reserveBytes-fileBytes)
	}
}

func (a *agent) fillInodeReserve() {
	err := a.root.MkdirAll(reserveInodeDirectory, 0o700)
	entries, _ := fs.ReadDir(a.root.FS(), reserveInodeDirectory) // After an error, the first write fails too.
	for count := len(entries); count < reserveInodeCount && err == nil; count++ {
		err = a.root.WriteFile(path.Join(reserveInodeDirectory, strconv.Itoa(count)), nil, 0o600)
	}
}

// releaseReserveInode removes the file that fillInodeReserve has created last.
func (a *agent) releaseReserveInode() (isReleased bool) {
	for index := reserveInodeCount - 1; index >= 0 && !isReleased; index-- {
		isReleased = a.root.Remove(path.Join(reserveInodeDirectory, strconv.Itoa(index))) == nil
	}
	return isReleased
}

// runWithReserve repeats an operation that finds the disk full, and releases a step of the reserve before each repeat.
func (a *agent) runWithReserve(operation func() error) error {
	return a.runWithReserveAbove(0, operation)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// runWithReserveAbove is runWithReserve, but does not shrink the reserve below keptBytes. It releases inodes only if that is 0.
func (a *agent) runWithReserveAbove(keptBytes int64, operation func() error) error {
	a.reserveMutex.Lock()
	defer a.reserveMutex.Unlock()
	for {
		err := operation()
		if !isDiskFull(err) {
			return err
		}
		// The error does not say whether blocks or inodes are lacking.
		if hasFreedInode := keptBytes == 0 && a.releaseReserveInode(); !a.shrinkReserve(keptBytes) && !hasFreedInode {
			return err
		}
	}
}

func (a *agent) shrinkReserve(keptBytes int64) (hasShrunk bool) {
	file, err := a.root.OpenFile(reserveName, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	fileBytes, err := file.Seek(0, io.SeekEnd)
	return err == nil && fileBytes > keptBytes && file.Truncate(max(fileBytes-reserveStepBytes, keptBytes)) == nil && file.Sync() == nil
}

// writeRecord replaces a file of the agent's state.
func (a *agent) writeRecord(name string, encoded []byte) error {
	return a.runWithReserve(func() error {
		return protocol.WriteAtomically(a.root, partialDirectory, name, 0, protocol.CopyFrom(bytes.NewReader(encoded)))
	})
}
