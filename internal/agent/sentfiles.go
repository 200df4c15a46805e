package agent

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A sent file leaves the outbox for sentDirectory, instead of being removed, while either of two things is unknown:
// whether a process has it open for writing, and whether the ground still has it. See journal/sent-files.md.

const (
	// sentDirectory has a directory for each such file, which is named after its sentLabel, and has it under its path.
	sentDirectory = protocol.StateDirectory + "/sent"
	// sentTransferDirectory has the protocol.Transfer of each sentLabel.transferID.
	sentTransferDirectory = protocol.StateDirectory + "/sent-transfers"
	sentCheckInterval     = time.Minute
	// minSentFileBytes is the least that a file counts, which bounds the number of inodes. maxUnverifiedFileCount bounds the time of a check.
	minSentFileBytes       = 64 << 10
	maxUnverifiedFileCount = 16384
	// defaultUnverifiedBytes is the limit if the free space is unknown.
	defaultUnverifiedBytes = 4 << 30
)

// sentLabel is the name of a directory in sentDirectory. One of release 0.4 has only version.
type sentLabel struct {
	// version is the result of formatVersion, and a random suffix.
	version string
	// bootID is that of a boot in which the file was in sentDirectory, where no process opens it.
	bootID string
	// transferID, unless empty, is the identifyTransfer of a file that the ground may have lost since its answer.
	transferID string
	// doubt is doubtSuffix from the loss of an answer for transferID until the next answer, and otherwise empty.
	doubt string
}

const doubtSuffix = "doubt"

func (l sentLabel) getDirectory() string {
	return path.Join(sentDirectory, strings.TrimRight(l.version+"."+l.bootID+"."+l.transferID+"."+l.doubt, "."))
}

func parseSentLabel(name string) (label sentLabel) {
	label.version, name, _ = strings.Cut(name, ".")
	label.bootID, name, _ = strings.Cut(name, ".")
	label.transferID, label.doubt, _ = strings.Cut(name, ".")
	return label
}

func formatVersion(info fs.FileInfo) string {
	return fmt.Sprintf("%d_%d_", info.ModTime().UnixNano(), info.Size())
}

type sentFile struct {
	sentLabel
	// name is the one that it had in the outbox.
	name string
	info fs.FileInfo
}

func (f sentFile) getKeptName() string { return path.Join(f.getDirectory(), f.name) }

// sentFiles is the state of sentDirectory. Its mutex also guards the two directories.
type sentFiles struct {
	mutex         sync.Mutex
	verifications map[string]verification
	// dueTransferIDs has those that the latest check has found without a verification, oldest first.
	dueTransferIDs []string
	// evictableBytes counts the files that a lack of space removes.
	evictableBytes int64
	// checkedAt is zero if the next scan must check.
	checkedAt time.Time
}

// disposeOfSentFile takes currentName, which is the version sent of the outbox file name. unverified is nil if the ground has it now.
func (a *agent) disposeOfSentFile(currentName, name string, sent fs.FileInfo, mayHaveWriter bool, unverified *protocol.Transfer) error {
	if unverified == nil && !mayHaveWriter {
		return a.root.Remove(currentName)
	}
	a.sent.mutex.Lock()
	defer a.sent.mutex.Unlock()
	file := sentFile{sentLabel: sentLabel{version: formatVersion(sent) + rand.Text(), bootID: a.bootID}, name: name}
	if unverified != nil {
		file.transferID, a.sent.checkedAt = identifyTransfer(*unverified), time.Time{}
	}
	moveFile := func() error {
		if err := a.saveSentTransfer(unverified); err != nil {
			return err
		}
		return cmp.Or(a.root.MkdirAll(path.Dir(file.getKeptName()), 0o700), a.root.Rename(currentName, file.getKeptName()))
	}
	if mayHaveWriter {
		return a.runWithReserve(moveFile)
	} else if err := moveFile(); !isDiskFull(err) && !errors.Is(err, syscall.EXDEV) {
		return err
	}
	return a.evictSentFile(currentName)
}

// saveSentTransfer does nothing for nil, or if another file of the transfer has caused the record.
func (a *agent) saveSentTransfer(transfer *protocol.Transfer) error {
	if transfer == nil {
		return nil
	}
	name := path.Join(sentTransferDirectory, identifyTransfer(*transfer))
	if _, err := a.root.Lstat(name); err == nil {
		return nil
	}
	return cmp.Or(a.root.MkdirAll(sentTransferDirectory, 0o700), protocol.WriteAtomically(a.root, partialDirectory, name, 0, protocol.CopyFrom(bytes.NewReader(wire.EncodeFile(transfer)))))
}

func (a *agent) evictSentFile(name string) error {
	a.Logger.Info("a sent file is removed for its space, on the gateways' answer in an earlier pass", "path", name)
	return a.root.Remove(name)
}

// checkSentFiles, if it is due, returns to the outbox each file that has changed or that the ground lacks, and removes each that is no longer needed.
// It then evicts the oldest unverified files while they take more space than they leave free. It never removes a file that may have a writer, or whose latest answer is lost.
func (a *agent) checkSentFiles(now time.Time) {
	a.sent.mutex.Lock()
	defer a.sent.mutex.Unlock()
	if freeBytes, isKnown := getFreeBytes(a.root); now.Sub(a.sent.checkedAt) < sentCheckInterval && (!isKnown || freeBytes >= a.sent.evictableBytes) {
		return
	}
	files, isComplete := a.listSentFiles()
	slices.SortFunc(files, func(a, b sentFile) int { return a.info.ModTime().Compare(b.info.ModTime()) })
	var evictable []cachedFile
	var writableBytes int64
	isReferenced := map[string]bool{}
	a.sent.checkedAt, a.sent.dueTransferIDs = now, nil
	for _, file := range files {
		switch a.settleSentFile(&file) {
		case sentFileGone:
			continue
		case sentFileEvictable:
			evictable = append(evictable, cachedFile{file.getKeptName(), file.info})
		case sentFileWritable:
			writableBytes += file.info.Size()
		}
		if file.transferID != "" && !isReferenced[file.transferID] && a.sent.verifications[file.transferID] != verificationRunning {
			a.sent.dueTransferIDs = append(a.sent.dueTransferIDs, file.transferID)
		}
		isReferenced[file.transferID] = true
	}
	maps.DeleteFunc(a.sent.verifications, func(_ string, state verification) bool { return state != verificationRunning })
	records, _ := fs.ReadDir(a.root.FS(), sentTransferDirectory) // After any error, the next check tries again.
	for _, record := range records {
		if isComplete && !isReferenced[record.Name()] {
			_ = a.root.Remove(path.Join(sentTransferDirectory, record.Name()))
		}
	}
	a.limitSentFiles(evictable, writableBytes)
}

// listSentFiles also removes the directories whose files have gone.
func (a *agent) listSentFiles() (files []sentFile, isComplete bool) {
	directories, err := fs.ReadDir(a.root.FS(), sentDirectory)
	isComplete = err == nil
	for _, entry := range directories {
		directory, earlierCount := path.Join(sentDirectory, entry.Name()), len(files)
		if fs.WalkDir(rawNameFS{a.root}, directory, func(keptName string, kept fs.DirEntry, err error) error {
			if err != nil || kept.IsDir() {
				return err
			}
			info, err := a.root.Lstat(keptName)
			if err == nil {
				files = append(files, sentFile{parseSentLabel(entry.Name()), strings.TrimPrefix(keptName, directory+"/"), info})
			}
			return err
		}) != nil {
			isComplete = false
		} else if len(files) == earlierCount {
			_ = a.root.RemoveAll(directory)
		}
	}
	return files, isComplete
}

// sentFileState is the result of settleSentFile.
type sentFileState uint8

const (
	sentFileGone      sentFileState = iota
	sentFileEvictable               // it has no writer, and awaits its verification
	sentFileInDoubt                 // it has no writer, and its latest answer is lost
	sentFileWritable                // it may have a writer, or an operation has failed
)

func (a *agent) settleSentFile(file *sentFile) sentFileState {
	label, state := file.sentLabel, a.sent.verifications[file.transferID]
	switch label.bootID = cmp.Or(label.bootID, a.bootID); state {
	case verificationSaved:
		label.transferID, label.doubt = "", ""
	case verificationRepeated:
		label.doubt = ""
	case verificationLost:
		label.doubt = doubtSuffix
	}
	if label != file.sentLabel && a.root.Rename(file.getDirectory(), label.getDirectory()) == nil {
		file.sentLabel = label
	}
	isOpen, err := a.isOpenForWriting(file.getKeptName())
	mayHaveWriter := isOpen || err != nil && (a.bootID == "" || label.bootID == a.bootID)
	latest, err := a.root.Lstat(file.getKeptName()) // This follows the detection, because a writer may have closed the file since the listing.
	switch {
	case err != nil:
	case state == verificationMissing || !strings.HasPrefix(file.version, formatVersion(latest)):
		err = a.restoreFile(file.getKeptName(), file.name)
	case mayHaveWriter:
		return sentFileWritable
	case label.doubt != "":
		return sentFileInDoubt
	case label.transferID != "":
		return sentFileEvictable
	default:
		err = a.root.Remove(file.getKeptName())
	}
	if err != nil {
		return sentFileWritable
	}
	_ = a.root.RemoveAll(file.getDirectory()) // Otherwise the next check does.
	return sentFileGone
}

// limitSentFiles takes evictable with the oldest first.
func (a *agent) limitSentFiles(evictable []cachedFile, writableBytes int64) {
	freeBytes, isKnown := getFreeBytes(a.root)
	if isKnown && writableBytes > freeBytes {
		a.Logger.Warn("sent files that a writer may have open fill the disk until the next reboot; give the agent CAP_LEASE to detect writers", "directory", sentDirectory, "bytes", writableBytes)
	}
	limitBytes := int64(defaultUnverifiedBytes)
	if isKnown {
		limitBytes = (freeBytes + sumFileBytes(evictable)) / 2
	}
	a.sent.evictableBytes = 0
	for index, file := range slices.Backward(evictable) {
		countedBytes := max(file.info.Size(), minSentFileBytes)
		if len(evictable)-index <= maxUnverifiedFileCount && a.sent.evictableBytes+countedBytes <= limitBytes {
			a.sent.evictableBytes += countedBytes
		} else {
			_ = a.evictSentFile(file.name) // The next check tries again.
		}
	}
}
