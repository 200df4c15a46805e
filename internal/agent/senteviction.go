package agent

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps the sent files of each store from taking more space than they leave free.

const (
	// minSentFileBytes is the least that a file counts, which bounds the number of inodes.
	minSentFileBytes = 64 << 10
	// defaultStoreBytes is the limit if the free space is unknown.
	defaultStoreBytes = 4 << 30
)

var errAnswerLost = errors.New("the spacecraft has discarded the ground's latest answer")

func (a *agent) isStoreOverLimit() bool {
	for store, evictableBytes := range a.sent.evictableBytes {
		if freeBytes, isKnown := getDirectoryFreeBytes(a.root, store); isKnown && freeBytes < evictableBytes {
			return true
		}
	}
	return false
}

func (a *agent) limitSentFiles(answers answerCache) {
	filesByStore := map[string][]*sentFile{}
	for _, file := range a.sent.files {
		if file.state == sentFileUnverified && !file.isAnswerLost {
			filesByStore[file.store] = append(filesByStore[file.store], file)
		}
	}
	a.sent.evictableBytes = map[string]int64{}
	for store, files := range filesByStore {
		a.sent.evictableBytes[store] = a.limitStore(store, files, answers)
	}
}

// limitStore evicts from the start of files, and returns the evictableBytes of the rest. After a failure it returns 0, which delays the next attempt.
func (a *agent) limitStore(store string, files []*sentFile, answers answerCache) (countedBytes int64) {
	fileBytes, countedBytes := countSentBytes(files)
	freeBytes, isKnown := getDirectoryFreeBytes(a.root, store)
	for _, group := range groupByTransfer(files) {
		if isKnown && countedBytes <= (freeBytes+fileBytes)/2 || !isKnown && countedBytes <= defaultStoreBytes {
			break
		}
		groupBytes, countedGroupBytes := countSentBytes(group)
		switch err := a.evictSentFiles(group, answers); {
		case err == nil:
			freeBytes += groupBytes
		case errors.Is(err, errAnswerLost):
			for _, file := range group {
				file.isAnswerLost = true
			}
		default:
			a.Logger.Warn("sent files cannot be removed for their space yet", "directory", store, "error", err)
			return 0
		}
		fileBytes, countedBytes = fileBytes-groupBytes, countedBytes-countedGroupBytes
	}
	return countedBytes
}

func countSentBytes(files []*sentFile) (fileBytes, countedBytes int64) {
	for _, file := range files {
		fileBytes, countedBytes = fileBytes+file.size, countedBytes+max(file.size, minSentFileBytes)
	}
	return fileBytes, countedBytes
}

// groupByTransfer keeps the order of each transfer's first file. Evicting them together keeps the records of removals few.
func groupByTransfer(files []*sentFile) (groups [][]*sentFile) {
	indexes := map[string]int{}
	for _, file := range files {
		index, isPresent := indexes[file.transferID]
		if !isPresent {
			index, groups = len(groups), append(groups, nil)
			indexes[file.transferID] = index
		}
		groups[index] = append(groups[index], file)
	}
	return groups
}

// evictSentFiles takes files of one transfer. It needs the spacecraft to still have the answer that the ground has them.
// Their names are recorded first, so that the next query reports them if a restore that the spacecraft has not heard of has lost them.
func (a *agent) evictSentFiles(files []*sentFile, answers answerCache) error {
	var record sentTransfer
	if a.loadRecord(path.Join(sentTransferDirectory, files[0].transferID), &record) != nil {
		return errAnswerLost
	} else if err := a.checkAnswer(record.AnswerKey, answers); err != nil {
		return err
	}
	for batch := range slices.Chunk(files, protocol.MaxRemovedFileCount) {
		batch = slices.DeleteFunc(slices.Clone(batch), func(file *sentFile) bool {
			file.state = a.settleSentFile(file)
			return file.state != sentFileUnverified
		})
		if err := a.recordRemoval(record.Transfer, batch); err != nil {
			return err
		}
		for _, file := range batch {
			if err := a.root.RemoveAll(file.getDirectory()); err != nil {
				return err
			}
			file.state = sentFileGone
			a.Logger.Info("a sent file is removed for its space, on the gateways' answer in an earlier pass", "path", file.name)
		}
	}
	return nil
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

func (a *agent) recordRemoval(transfer protocol.Transfer, files []*sentFile) error {
	if len(files) == 0 {
		return nil
	}
	for _, file := range files {
		transfer.RemovedFiles = append(transfer.RemovedFiles, protocol.RemovedFile{
			Path: protocol.EncodePath(strings.TrimPrefix(file.name, outboxDirectory+"/")), Bytes: uint64(file.size), WrittenAt: fleet.FromTime(file.modifiedAt).Add(a.getClockOffset()),
		})
	}
	return a.createSentTransfer(transfer, 0)
}
