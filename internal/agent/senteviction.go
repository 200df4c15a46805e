package agent

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps the sent files of each store from taking more space or inodes than they leave free.

const (
	// minSentFileBytes is the least that a file counts, for its directories.
	minSentFileBytes = 64 << 10
	// defaultStoreBytes is the limit if the free space is unknown.
	defaultStoreBytes = 4 << 30
	// unlimitedInodeCount stands for the free inodes of a file system that gives no number.
	unlimitedInodeCount = 1 << 48
)

var errAnswerLost = errors.New("the spacecraft has discarded the ground's latest answer")

func (a *agent) isStoreOverLimit() bool {
	for store, usage := range a.sent.evictableUsages {
		if freeBytes, isKnown := getDirectoryFreeBytes(a.root, store); isKnown && freeBytes < usage.countedBytes || getDirectoryFreeInodes(a.root, store) < usage.inodeCount {
			return true
		}
	}
	return false
}

func (f *sentFile) isEvictable() bool {
	return (f.state == sentFileUnverified || f.state == sentFileWritable) && !f.isAnswerLost
}

// rankRisk gives the order of evictions. A file whose writers are unknown goes only once such files alone exceed the limit.
func (f *sentFile) rankRisk() int {
	switch {
	case f.state == sentFileWritable && f.closure == "":
		return 2
	case f.transferID != "":
		return 1
	}
	return 0
}

func (a *agent) limitSentFiles(answers answerCache) {
	filesByStore := map[string][]*sentFile{}
	for _, file := range a.sent.files {
		if file.isEvictable() {
			filesByStore[file.store] = append(filesByStore[file.store], file)
		}
	}
	a.sent.evictableUsages = map[string]sentUsage{}
	for store, files := range filesByStore {
		slices.SortStableFunc(files, func(a, b *sentFile) int { return cmp.Compare(a.rankRisk(), b.rankRisk()) })
		a.sent.evictableUsages[store] = a.limitStore(store, files, answers)
	}
}

// limitStore evicts from the start of files, and returns the usage of the rest. After a failure it returns zero, which delays the next attempt.
func (a *agent) limitStore(store string, files []*sentFile, answers answerCache) sentUsage {
	usage, freeInodeCount := countSentUsage(files), getDirectoryFreeInodes(a.root, store)
	freeBytes, isKnown := getDirectoryFreeBytes(a.root, store)
	for _, group := range groupByTransfer(files) {
		hasSpace := isKnown && usage.countedBytes <= (freeBytes+usage.fileBytes)/2 || !isKnown && usage.countedBytes <= defaultStoreBytes
		if hasSpace && usage.inodeCount <= freeInodeCount {
			break
		}
		groupUsage := countSentUsage(group)
		switch err := a.evictSentFiles(group, answers); {
		case err == nil:
			freeBytes, freeInodeCount = freeBytes+groupUsage.fileBytes, freeInodeCount+groupUsage.inodeCount
		case errors.Is(err, errAnswerLost):
			for _, file := range group {
				file.isAnswerLost = true
			}
		default:
			a.Logger.Warn("sent files cannot be removed for their space yet", "directory", store, "error", err)
			return sentUsage{}
		}
		usage = sentUsage{usage.fileBytes - groupUsage.fileBytes, usage.countedBytes - groupUsage.countedBytes, usage.inodeCount - groupUsage.inodeCount}
	}
	return usage
}

// sentUsage is what sent files take. inodeCount includes the directories of each one's label and path.
type sentUsage struct{ fileBytes, countedBytes, inodeCount int64 }

func countSentUsage(files []*sentFile) (usage sentUsage) {
	for _, file := range files {
		usage.fileBytes += file.size
		usage.countedBytes += max(file.size, minSentFileBytes)
		usage.inodeCount += int64(strings.Count(file.name, "/") + 2)
	}
	return usage
}

// groupByTransfer joins the unverified files that have one transfer and rank, in the order of the first. Evicting them together keeps the records of removals few.
func groupByTransfer(files []*sentFile) (groups [][]*sentFile) {
	type groupKey struct {
		transferID string
		rank       int
	}
	indexes := map[groupKey]int{}
	for _, file := range files {
		key := groupKey{file.transferID, file.rankRisk()}
		index, isPresent := indexes[key]
		if !isPresent || file.transferID == "" {
			index, groups = len(groups), append(groups, nil)
			indexes[key] = index
		}
		groups[index] = append(groups[index], file)
	}
	return groups
}

// evictSentFiles takes a group of groupByTransfer. For unverified files, the spacecraft must still have the answer that the ground has them.
func (a *agent) evictSentFiles(files []*sentFile, answers answerCache) error {
	var record sentTransfer
	if transferID := files[0].transferID; transferID != "" {
		if a.loadRecord(path.Join(sentTransferDirectory, transferID), &record) != nil {
			return errAnswerLost
		} else if err := a.checkAnswer(record.AnswerKey, answers); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(files, protocol.MaxRemovedFileCount) {
		if err := a.recordRemoval(record.Transfer, batch); err != nil {
			return err
		}
		for _, file := range batch {
			if err := a.evictSentFile(file); err != nil {
				return err
			}
		}
	}
	return nil
}

// evictSentFile returns a file that has changed to the outbox instead. The watch precedes that comparison, so it sees every later write.
func (a *agent) evictSentFile(file *sentFile) (err error) {
	finishWatch := func() bool { return false }
	if file.state == sentFileWritable {
		finishWatch = a.writers.watchRemoval(file.getKeptName())
	}
	defer finishWatch()
	if file.state = a.settleSentFile(file); file.isEvictable() {
		if err = a.root.RemoveAll(file.getDirectory()); err == nil {
			file.state = sentFileGone
			a.Logger.Info("a sent file is removed for its space", "path", file.name)
			if finishWatch() {
				a.Logger.Warn("a removed file was still open, so any later writes to it are lost; give the agent CAP_LEASE", "path", file.name)
				a.sent.openRemovals = append(a.sent.openRemovals, a.describeRemoval(file))
				a.recordOpenRemovals()
			}
		}
	}
	return err
}

// evictUnstoredFile is evictSentFiles for a file that a full disk keeps out of its store.
func (a *agent) evictUnstoredFile(currentName string, file *sentFile, transfer protocol.Transfer) error {
	if err := a.checkAnswer(a.queries.getAnswerKey(file.transferID), answerCache{}); err != nil {
		return err
	} else if err := a.recordRemoval(transfer, []*sentFile{file}); err != nil {
		return err
	}
	return a.root.Remove(currentName)
}

func (a *agent) describeRemoval(file *sentFile) protocol.RemovedFile {
	return protocol.RemovedFile{
		Path: protocol.EncodePath(strings.TrimPrefix(file.name, outboxDirectory+"/")), Bytes: uint64(file.size), WrittenAt: fleet.FromTime(file.modifiedAt).Add(a.getClockOffset()),
	}
}

// recordRemoval has the next query report files if a restore that the spacecraft has not heard of has lost transfer. Verified files have the zero transfer, and need no record.
func (a *agent) recordRemoval(transfer protocol.Transfer, files []*sentFile) error {
	if len(transfer.Streams) == 0 {
		return nil
	}
	for _, file := range files {
		transfer.RemovedFiles = append(transfer.RemovedFiles, a.describeRemoval(file))
	}
	return a.createSentTransfer(transfer, 0)
}

// recordOpenRemovals has the next query report openRemovals, and leaves those whose record fails. The zero key counts as missing.
func (a *agent) recordOpenRemovals() {
	a.sent.openRemovals = slices.DeleteFunc(a.sent.openRemovals, func(file protocol.RemovedFile) bool {
		file.WasOpen, a.sent.isCheckDue = true, true
		return a.createSentTransfer(protocol.Transfer{Streams: []protocol.StreamKey{{}}, RemovedFiles: []protocol.RemovedFile{file}}, 0) == nil
	})
}
