package agent

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	defaultSettleTime = 10 * time.Second
	maxScanInterval   = time.Second
	// expeditedScanInterval is also the settle time of an expedited file that has no writer.
	expeditedScanInterval = 100 * time.Millisecond
	// A scan takes at most 1/scanTimeDivisor of the time.
	scanTimeDivisor = 8
	// delayedRemovalAge is how long a sent file must be unchanged before its removal if its
	// writer may not have finished: the file is hidden, or open descriptors cannot be detected.
	delayedRemovalAge = time.Hour
	// maxTimestampResolution is that of FAT. A write within it may leave a file's times unchanged.
	maxTimestampResolution = 2 * time.Second
)

// fileState is the progress of an outboxFile.
type fileState uint8

const (
	fileIdle      fileState = iota
	fileDue                 // the latest scan has offered it to the sender
	fileSending             // a transfer runs
	fileConfirmed           // the gateways have saved it
	fileExpired             // its lifetime has ended
	fileReported            // the gateways have saved the report of that
)

// outboxFile is one version of a file in the outbox.
type outboxFile struct {
	name string
	rule fileRule
	size int64
	// writtenAt is the modification time, or firstSeenAt if the payload's clock has been set back since.
	firstSeenAt, writtenAt time.Time
	confirmedBytes         atomic.Int64
	// isReplaced says that its name has a later version, to which the record of the progress now belongs.
	isReplaced atomic.Bool
	// transferID belongs to the writer. It is that of the parts that were sent last.
	transferID string

	// mutex guards state. The other fields belong to the transfer while one runs, and otherwise to the scan.
	mutex sync.Mutex
	state fileState
	info  fs.FileInfo
	// digest is that of the content that was sent.
	digest protocol.Digest
	// transfer has its streams, once they are confirmed.
	transfer protocol.Transfer
	// mutex also guards the fields from here to isQueried. isWritten says, with fileSending, that all of it has left the agent.
	isWritten bool
	// isRacy says that it was read within maxTimestampResolution of firstSeenAt, and has not been compared since.
	isRacy bool
	// confirmedAt is the time of the scan before the ground last confirmed all of it, or zero. isQueried says that a query is in progress.
	confirmedAt time.Time
	isQueried   bool
	// removalAge is for how long a confirmed file must have been seen unchanged.
	removalAge time.Duration
	// isFailureLogged says that its removal has failed.
	isFailureLogged bool
	// hasEarlierStream says that an earlier agent has sent it, so it expires only after a transfer has awaited that receipt.
	hasEarlierStream bool
	// mayHaveArrived says that the gateways may have saved it without a confirmation: it is older than this process, or a transfer has ended with errInDoubt.
	mayHaveArrived bool
}

func (f *outboxFile) getState() fileState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state
}

// changeState reports whether the file had the state from.
func (f *outboxFile) changeState(from, to fileState) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.state != from {
		return false
	}
	f.state = to
	return true
}

// markWritten lets the scan take a change of the file for its next version, instead of a failure of this transfer.
func (f *outboxFile) markWritten() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isWritten = true
}

// compareFiles gives the order of sending within a priority: the oldest first, and then those of rules for the newest first.
func compareFiles(a, b *outboxFile) int {
	switch {
	case a.rule.isNewestFirst && b.rule.isNewestFirst:
		return b.writtenAt.Compare(a.writtenAt)
	case a.rule.isNewestFirst:
		return 1
	case b.rule.isNewestFirst:
		return -1
	default:
		return a.writtenAt.Compare(b.writtenAt)
	}
}

// outboxScan is the immutable result of a scan.
type outboxScan struct {
	time  time.Time
	files map[string]*outboxFile
	// due is in the order of compareFiles.
	due []*outboxFile
	// expired has the files whose lifetime has ended, and kept also the confirmed ones.
	expired, kept []*outboxFile
	// stale has the confirmed files whose removal needs a query.
	stale []*outboxFile
	// waitingCount, waitingBytes and the two times describe the files that are neither confirmed nor expired.
	waitingCount, waitingBytes    int64
	oldestWrittenAt, oldestSeenAt time.Time
}

// outbox sends the files of one priority. One goroutine scans, another (the writer) opens the streams in order, and each stream has one.
// The priorities share none of them, so no file waits for one of a lower priority.
type outbox struct {
	*agent
	priority   fleet.Priority
	latestScan atomic.Pointer[outboxScan]

	// These belong to the scan. skippedNames has the entries that the last one could not send, so that each is logged once.
	skippedNames map[string]bool
	// storeNames has the results of adoptStore.
	storeNames map[string]bool
	// savedFileCount and savedAt describe the last write of the record of kept files.
	savedFileCount int
	savedAt        time.Time
	// earlierFiles is the result of listEarlierFiles, until the first scan.
	earlierFiles map[streamContent]bool

	confirmations sync.WaitGroup
	// streamSlots is a semaphore for the unconfirmed streams, and writeSlots for those that are being written.
	streamSlots, writeSlots chan struct{}
	// lastWritten belongs to the writer. It is closed once the latest stream is written.
	lastWritten chan struct{}
	// unfinishedTransfers has, by file name, the ID of each transfer that this process began, and of which it has not written all parts.
	unfinishedTransfers sync.Map
}

func newOutbox(a *agent, priority fleet.Priority) *outbox {
	return &outbox{
		agent: a, priority: priority, earlierFiles: a.listEarlierFiles(), storeNames: map[string]bool{},
		streamSlots: make(chan struct{}, countMaxUnconfirmedStreams(priority)), writeSlots: make(chan struct{}, concurrentWriteCount),
	}
}

func (a *agent) watchOutbox(ctx context.Context) {
	var group sync.WaitGroup
	var outboxes []*outbox
	earlierStreams := a.loadEarlierStreams()
	unreadNames := a.loadEarlierAnswers()
	group.Go(func() { a.watchEarlierAnswers(ctx, unreadNames) })
	a.keys.due = make(chan struct{}, 1)
	group.Go(func() { a.requestKeys(ctx) })
	group.Go(func() { a.watchEarlierStreams(ctx, earlierStreams) })
	for priority := fleet.PriorityExpedited; priority >= fleet.PriorityBulk; priority-- {
		o, scans := newOutbox(a, priority), make(chan struct{}, 1)
		group.Go(func() { o.repeatScans(ctx, scans) })
		group.Go(func() {
			for range scans {
				o.sendFiles(ctx, o.latestScan.Load())
			}
			o.confirmations.Wait()
		})
		outboxes = append(outboxes, o)
	}
	a.reportOutboxes(ctx, outboxes)
	group.Wait()
}

// repeatScans signals each scan to the writer, which may be blocked for a whole gap.
func (o *outbox) repeatScans(ctx context.Context, scans chan<- struct{}) {
	defer close(scans)
	interval := min(maxScanInterval, o.getSettleTime())
	for duration := time.Duration(0); sleep.For(ctx, max(interval, (scanTimeDivisor-1)*duration)) == nil; {
		start := time.Now()
		if o.priority == fleet.PriorityNormal {
			o.fillReserve()
		}
		scan := o.scanFiles(start)
		if o.priority == fleet.PriorityNormal {
			o.verifySentFiles(ctx)
		}
		if duration = min(time.Since(start), maxScanInterval); len(scan.files) > 0 {
			o.refreshClockOffset()
		}
		select {
		case scans <- struct{}{}:
		default:
		}
	}
}

func (o *outbox) getSettleTime() time.Duration {
	if o.priority == fleet.PriorityExpedited {
		return min(expeditedScanInterval, o.OutboxSettleTime)
	}
	return o.OutboxSettleTime
}

// scanFiles finds the files that are due to be sent, and removes the confirmed ones whose removal was delayed.
func (o *outbox) scanFiles(now time.Time) *outboxScan {
	previous, keptFiles := o.latestScan.Load(), map[string]keptFile{}
	isFirstScan := previous == nil
	if isFirstScan {
		_ = o.loadRecord(o.getKeptFilesName(), &keptFiles) // Without it, files are sent or reported again.
		previous, o.savedFileCount = &outboxScan{}, len(keptFiles)
	}
	if o.priority == fleet.PriorityNormal {
		o.checkSentFiles(now)
	}
	scan, skippedNames := &outboxScan{time: now, files: make(map[string]*outboxFile, len(previous.files))}, map[string]bool{}
	o.walkOutbox(func(name string, info fs.FileInfo, err error) {
		if err != nil {
			if skippedNames[name] = true; !o.skippedNames[name] && o.findRule(name).priority == o.priority {
				o.Logger.Warn("outbox entry is not sent", "path", name, "cause", err)
			}
			return
		}
		file := previous.files[name]
		if file == nil || !o.refreshFileInfo(file, info, now) {
			file = &outboxFile{name: name, rule: o.findRule(name), size: info.Size(), info: info, firstSeenAt: now, writtenAt: info.ModTime()}
			if file.writtenAt.After(now) {
				file.writtenAt = now
			}
			file.hasEarlierStream, file.mayHaveArrived = o.earlierFiles[file.describeContent("", 0)], isFirstScan
			if record, isPresent := keptFiles[protocol.EncodePath(name)]; isPresent {
				o.restoreState(file, record)
			}
		}
		o.addFile(scan, file)
	})
	for name, file := range previous.files {
		if scan.files[name] == nil && !file.changeState(fileDue, fileIdle) && file.getState() == fileSending {
			scan.files[name] = file // Its confirmations may still write its progress.
		}
	}
	slices.SortStableFunc(scan.due, compareFiles)
	o.skippedNames, o.earlierFiles = skippedNames, nil
	o.saveKeptFiles(scan)
	o.latestScan.Store(scan)
	return scan
}

// addFile advances the state of a file that scan has found.
func (o *outbox) addFile(scan *outboxScan, file *outboxFile) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	scan.files[file.name] = file
	switch seenFor := scan.time.Sub(file.firstSeenAt); {
	case file.state == fileConfirmed && seenFor >= file.removalAge && !file.isConfirmationCurrent(scan.time):
		scan.stale = append(scan.stale, file)
	case file.state == fileConfirmed && seenFor >= file.removalAge:
		if !o.removeFile(file) {
			delete(scan.files, file.name) // A later file can have the same inode, size and modification time.
			return
		}
	case file.state > fileDue || seenFor < o.getSettleTime():
	case file.rule.lifetime > 0 && !file.hasEarlierStream && scan.time.Sub(file.writtenAt) >= file.rule.lifetime:
		file.state = fileExpired
		o.Logger.Warn("outbox file is not sent, because its lifetime has ended", "path", file.name, "lifetime", file.rule.lifetime)
	default:
		file.state, scan.due = fileDue, append(scan.due, file)
	}
	switch file.state {
	case fileConfirmed:
		scan.kept = append(scan.kept, file)
	case fileExpired, fileReported:
		scan.expired, scan.kept = append(scan.expired, file), append(scan.kept, file)
	default:
		if scan.waitingCount == 0 || file.writtenAt.Before(scan.oldestWrittenAt) {
			scan.oldestWrittenAt = file.writtenAt
		}
		if scan.waitingCount == 0 || file.firstSeenAt.Before(scan.oldestSeenAt) {
			scan.oldestSeenAt = file.firstSeenAt
		}
		scan.waitingCount, scan.waitingBytes = scan.waitingCount+1, scan.waitingBytes+file.size-file.confirmedBytes.Load()
	}
}

// refreshFileInfo returns false if latest is another version of a file that is not being written.
// A new ctime may come from chmod or from another hard link, and a write may leave it unchanged, so for a sent file the digest decides.
func (o *outbox) refreshFileInfo(file *outboxFile, latest fs.FileInfo, now time.Time) bool {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.state == fileSending && !file.isWritten {
		return true
	}
	hasNewCtime, isRecheckDue := getChangeTime(file.info) != getChangeTime(latest), file.isRacy && now.Sub(file.firstSeenAt) > maxTimestampResolution
	isSent := file.state == fileSending || file.state == fileConfirmed
	if isUnchangedExceptCtime(file.info, latest) && (!isSent || !hasNewCtime && !isRecheckDue || !errors.Is(o.checkDigest(file.name, file.digest), errChanged)) {
		if file.isRacy = file.isRacy && !isRecheckDue; hasNewCtime {
			file.info = latest
		}
		return true
	}
	if file.isReplaced.Store(true); file.state != fileSending {
		file.state = fileIdle
	}
	return false
}

// walkOutbox visits each file of the priority, and with an error each entry that cannot be sent.
func (o *outbox) walkOutbox(visit func(string, fs.FileInfo, error)) {
	directory := getClassDirectory(o.priority)
	if o.hasRuleFor(o.priority) {
		directory = outboxDirectory
	}
	if info, err := o.root.Lstat(directory); directory != outboxDirectory && (err != nil || !info.IsDir()) {
		return
	}
	_ = fs.WalkDir(rawNameFS{o.root}, directory, func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		switch {
		case err != nil:
		case entry.IsDir() && entry.Name() == removalDirectory:
			if findDirectoryPriority(name) == o.priority {
				o.restoreFiles(name)
			}
			return fs.SkipDir
		case entry.IsDir() && entry.Name() == mountStoreName:
			o.storeNames[name] = o.storeNames[name] || o.adoptStore(name)
			return fs.SkipDir
		case strings.HasPrefix(name, outboxDirectory+"/."):
			err = errors.New("a hidden name directly in the outbox marks unfinished output")
		case entry.IsDir() && !o.hasRuleFor(o.priority) && findDirectoryPriority(name+"/") != o.priority:
			return fs.SkipDir
		case entry.IsDir():
			return nil
		case !entry.Type().IsRegular():
			err = errors.New("it is not a regular file")
		default:
			if _, err = protocol.CleanPath(protocol.EncodePath(strings.TrimPrefix(name, outboxDirectory))); err == nil && o.findRule(name).priority != o.priority {
				return nil
			}
			var infoErr error
			info, infoErr = entry.Info()
			err = cmp.Or(err, infoErr)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			visit(name, info, err)
		}
		if entry != nil && entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
}

// findRemovalAge returns the removalAge of a file that has just been confirmed.
func (o *outbox) findRemovalAge(name string) time.Duration {
	if _, detectionErr := o.isOpenForWriting(name); detectionErr != nil || strings.Contains(name, "/.") {
		return delayedRemovalAge
	}
	return o.OutboxSettleTime
}

// removeFile returns true if the version that was sent is still in the outbox.
func (o *outbox) removeFile(file *outboxFile) (isKept bool) {
	if file.size > partBytes {
		_ = o.root.Remove(getProgressName(file.name))
	}
	var unverified *protocol.Transfer
	if o.queries.isUnverified(file.transfer) {
		unverified = &file.transfer
	}
	err := o.removeIfUnchanged(file.name, file.info, file.digest, unverified)
	isKept = err != nil && !errors.Is(err, errChanged)
	if isKept && !file.isFailureLogged {
		file.isFailureLogged = true
		o.Logger.Warn("a sent outbox file cannot be removed yet", "path", file.name, "error", err)
	}
	return isKept
}
