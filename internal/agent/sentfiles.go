package agent

import (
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
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// A sent file leaves the outbox for a store, instead of being removed, while either of two things is unknown:
// whether a process has it open for writing, and whether the ground still has it. See journal/sent-files.md.

const sentCheckInterval = time.Minute

// sentLabel is the name of a directory in a store. One of release 0.4 has only version.
type sentLabel struct {
	// version is the result of formatVersion, and a random suffix.
	version string
	// bootID is that of a boot in which the file was in the store, where no process opens it.
	bootID string
	// transferID, unless empty, is the identifyTransfer of a file that the ground may have lost since its answer.
	transferID string
	// closure is closedSuffix if the agent had evidenceClosed, and otherwise empty.
	closure string
}

const closedSuffix = "closed"

func (l sentLabel) formatName() string {
	return strings.TrimRight(l.version+"."+l.bootID+"."+l.transferID+"."+l.closure, ".")
}

func parseSentLabel(name string) (label sentLabel) {
	label.version, name, _ = strings.Cut(name, ".")
	label.bootID, name, _ = strings.Cut(name, ".")
	label.transferID, label.closure, _ = strings.Cut(name, ".")
	return label
}

func formatVersion(info fs.FileInfo) string {
	return fmt.Sprintf("%d_%d_", info.ModTime().UnixNano(), info.Size())
}

// sentFileState is the result of settleSentFile.
type sentFileState uint8

const (
	sentFileUnknown    sentFileState = iota // it is new, or an operation has failed
	sentFileOpen                            // it has a writer
	sentFileWritable                        // it may have a writer
	sentFileUnverified                      // it has no writer, and awaits its verification
	sentFileGone
)

type sentFile struct {
	sentLabel
	// name is the one that it had in the outbox.
	store, name string
	size        int64
	modifiedAt  time.Time
	state       sentFileState
	// isAnswerLost says that the spacecraft has discarded the ground's latest answer for transferID.
	isAnswerLost bool
}

func (f *sentFile) getDirectory() string { return path.Join(f.store, f.formatName()) }

func (f *sentFile) getKeptName() string { return path.Join(f.getDirectory(), f.name) }

// getRestoredName differs from name if the file's mount now has another path.
func (f *sentFile) getRestoredName() string {
	if mountPoint := path.Dir(f.store); f.store != sentDirectory && !strings.HasPrefix(f.name, mountPoint+"/") {
		return path.Join(mountPoint, strings.TrimPrefix(f.name, outboxDirectory))
	}
	return f.name
}

// sentFiles is the state of the stores. Its mutex also guards them, and sentTransferDirectory.
type sentFiles struct {
	mutex sync.Mutex
	// files has all files of the stores if isListed, so that a check reads the disk only for those that may have changed.
	files    []*sentFile
	isListed bool
	// mountStores has the directory that each recorded store in the outbox had at that listing, or nil if it was absent.
	mountStores   map[string]fs.FileInfo
	verifications map[string]verification
	// hasUnreadAnswers says that the spacecraft may have answers that no agent has read.
	hasUnreadAnswers atomic.Bool
	// dueTransferIDs has those that the latest check has found without a verification: of removed files, and then of the oldest.
	dueTransferIDs []string
	// evictableUsages counts, by store, the files that a lack of space removes.
	evictableUsages map[string]sentUsage
	// openRemovals has the files that were open after their eviction, until that is recorded.
	openRemovals []protocol.RemovedFile
	// isCheckDue has the next scan check, also before sentCheckInterval has passed.
	isCheckDue bool
	// examinedAt is the time of the last check that has looked for changes in the files that may have a writer.
	examinedAt time.Time
}

// disposeOfSentFile takes currentName, which is the version sent of the outbox file name. unverified is nil if the ground has it now.
func (a *agent) disposeOfSentFile(currentName, name string, sent fs.FileInfo, mayHaveWriter bool, evidence writerEvidence, unverified *protocol.Transfer) error {
	if unverified == nil && !mayHaveWriter {
		return a.root.Remove(currentName)
	}
	a.sent.mutex.Lock()
	defer a.sent.mutex.Unlock()
	file := &sentFile{sentLabel: sentLabel{version: formatVersion(sent) + rand.Text(), bootID: a.bootID}, name: name, size: sent.Size(), modifiedAt: sent.ModTime()}
	keptReserveBytes := int64(reserveBytes) // Evictions need the reserve for their records.
	if mayHaveWriter {
		keptReserveBytes = 0
	}
	if evidence == evidenceClosed {
		file.closure = closedSuffix
	}
	var err error
	if a.sent.isCheckDue = true; unverified != nil {
		file.transferID = identifyTransfer(*unverified)
		err = a.createSentTransfer(*unverified, keptReserveBytes)
	}
	if err == nil {
		err = a.moveToStore(currentName, file, keptReserveBytes)
	}
	if err == nil {
		a.sent.files = append(a.sent.files, file)
	} else if isDiskFull(err) && !mayHaveWriter {
		return a.evictUnstoredFile(currentName, file, *unverified)
	}
	return err
}

// checkSentFiles, if it is due, returns to the outbox each file that has changed or that the ground lacks, removes each that is no longer needed, and limits the others.
func (a *agent) checkSentFiles(now time.Time) {
	sent := &a.sent
	sent.mutex.Lock()
	defer sent.mutex.Unlock()
	a.recordOpenRemovals()
	if a.hasMountChanged() {
		sent.isListed, sent.isCheckDue = false, true
	}
	if sent.hasUnreadAnswers.Load() || !sent.isCheckDue && now.Sub(sent.examinedAt) < sentCheckInterval && !a.isStoreOverLimit() {
		return
	}
	if sent.isCheckDue = false; !sent.isListed {
		sent.files, sent.isListed = a.listSentFiles()
	}
	slices.SortStableFunc(sent.files, func(a, b *sentFile) int { return a.modifiedAt.Compare(b.modifiedAt) })
	isExaminationDue := now.Sub(sent.examinedAt) >= sentCheckInterval
	if isExaminationDue {
		sent.examinedAt = now
	}
	for _, file := range sent.files {
		state := sent.verifications[file.transferID]
		if file.state == sentFileUnknown || isExaminationDue && file.state != sentFileUnverified || state == verificationSaved || state == verificationMissing {
			file.state = a.settleSentFile(file)
		}
	}
	answers := answerCache{}
	a.renewAnswerKeys(answers)
	a.limitSentFiles(answers)
	sent.dueTransferIDs = slices.DeleteFunc(a.pruneSentTransfers(), func(transferID string) bool { return sent.verifications[transferID] == verificationRunning })
	sent.files = slices.DeleteFunc(sent.files, func(file *sentFile) bool { return file.state == sentFileGone })
	maps.DeleteFunc(sent.verifications, func(_ string, state verification) bool { return state != verificationRunning })
}

func (a *agent) settleSentFile(file *sentFile) sentFileState {
	label, state := file.sentLabel, a.sent.verifications[file.transferID]
	if label.bootID = cmp.Or(label.bootID, a.bootID); state == verificationSaved {
		label.transferID = ""
	}
	if label != file.sentLabel && a.root.Rename(file.getDirectory(), path.Join(file.store, label.formatName())) == nil {
		file.sentLabel, file.isAnswerLost = label, file.isAnswerLost && label.transferID != ""
	}
	isOpen, err := a.isOpenForWriting(file.getKeptName())
	mayHaveWriter := err != nil && (a.bootID == "" || label.bootID == a.bootID)
	latest, err := a.root.Lstat(file.getKeptName()) // This follows the detection, because a writer may have closed the file since the listing.
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err != nil:
	case state == verificationMissing || !strings.HasPrefix(file.version, formatVersion(latest)):
		err = a.restoreFile(file.getKeptName(), file.getRestoredName())
	case isOpen:
		return sentFileOpen
	case mayHaveWriter:
		return sentFileWritable
	case label.transferID != "":
		return sentFileUnverified
	default:
		err = a.root.Remove(file.getKeptName())
	}
	if err != nil {
		return sentFileUnknown
	}
	_ = a.root.RemoveAll(file.getDirectory()) // Otherwise the next listing does.
	return sentFileGone
}
