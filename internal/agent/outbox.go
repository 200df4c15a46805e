package agent

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	defaultSettleTime = 10 * time.Second
	maxScanInterval   = time.Second
	outboxRetryDelay  = 5 * time.Second
	// delayedRemovalAge is how long a sent file must be unchanged before its removal if its
	// writer may not have finished: the file is hidden, or open descriptors cannot be detected.
	delayedRemovalAge = time.Hour
	// Small files share a stream, up to maxBatchBytes.
	maxBatchBytes = 4 << 20
)

// outboxFile is one version of a file in the outbox.
type outboxFile struct {
	name        string
	info        fs.FileInfo
	firstSeenAt time.Time
	// digest is that of the content that was sent.
	digest protocol.Digest
	// isSending is set while a transfer runs, and isConfirmed once the gateways have saved the file.
	isSending, isConfirmed atomic.Bool
}

// outbox finds the files that are finished. One goroutine scans and writes; others wait for the confirmations.
type outbox struct {
	*agent
	files map[string]*outboxFile
	// skippedNames has the entries that the last scan could not send, so that each is logged once.
	skippedNames  map[string]bool
	confirmations errgroup.Group
	// unfinishedTransfers has, by file name, the ID of each transfer that this process began, and of which it has not written all parts.
	unfinishedTransfers map[string]string
	// savedFileCount and savedAt describe the last write of confirmedFilesName.
	savedFileCount int
	savedAt        time.Time
	sentCheckedAt  time.Time
}

func (a *agent) watchOutbox(ctx context.Context) {
	o := &outbox{agent: a}
	defer func() { _ = o.confirmations.Wait() }()
	o.confirmations.SetLimit(2 * maxConnectionCount)
	for sleep.For(ctx, min(maxScanInterval, a.OutboxSettleTime)) == nil {
		a.fillReserve()
		o.sendFiles(ctx, o.scanFiles(time.Now()))
	}
}

// scanFiles returns the files that are due to be sent, and removes the confirmed ones whose removal was delayed.
func (o *outbox) scanFiles(now time.Time) (due []*outboxFile) {
	files, skippedNames := map[string]*outboxFile{}, map[string]bool{}
	var confirmedFiles map[string]confirmedFile
	if o.files == nil && o.loadRecord(confirmedFilesName, &confirmedFiles) == nil {
		o.savedFileCount = len(confirmedFiles)
	}
	if now.Sub(o.sentCheckedAt) >= sentCheckInterval {
		o.checkSentFiles()
		o.sentCheckedAt = now
	}
	o.walkOutbox(func(name string, info fs.FileInfo, err error) {
		if err != nil {
			if skippedNames[name] = true; !o.skippedNames[name] {
				o.Logger.Warn("outbox entry is not sent", "path", name, "cause", err)
			}
			return
		}
		file := o.files[name]
		if file == nil || !file.isSending.Load() && !o.refreshFileInfo(file, info) {
			file = &outboxFile{name: name, info: info, firstSeenAt: now}
			if record, isPresent := confirmedFiles[protocol.EncodePath(name)]; isPresent {
				o.restoreConfirmation(file, record)
			}
		}
		switch files[name] = file; {
		case file.isSending.Load() || now.Sub(file.firstSeenAt) < o.OutboxSettleTime:
		case !file.isConfirmed.Load():
			due = append(due, file)
		case now.Sub(file.firstSeenAt) >= delayedRemovalAge:
			o.removeFile(file)
		}
	})
	for name, file := range o.files {
		if files[name] == nil && o.unfinishedTransfers[name] != "" && file.isSending.Load() {
			files[name] = file // Its confirmations may still write its progress.
		}
	}
	o.files, o.skippedNames = files, skippedNames
	o.saveConfirmedFiles(now)
	return due
}

// refreshFileInfo sets file.info to latest and returns true, unless latest is another version of the file.
// A new ctime may come from chmod or from another hard link, so for a confirmed file the digest decides.
func (o *outbox) refreshFileInfo(file *outboxFile, latest fs.FileInfo) bool {
	if !isUnchangedExceptCtime(file.info, latest) ||
		file.isConfirmed.Load() && getChangeTime(file.info) != getChangeTime(latest) && !o.hasDigest(file.name, file.digest) {
		return false
	}
	file.info = latest
	return true
}

// walkOutbox visits each file, with an error if it cannot be sent.
func (o *outbox) walkOutbox(visit func(string, fs.FileInfo, error)) {
	_ = fs.WalkDir(rawNameFS{o.root}, outboxDirectory, func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		switch {
		case err != nil:
		case entry.IsDir() && entry.Name() == removalDirectory:
			o.restoreFiles(name)
			return fs.SkipDir
		case strings.HasPrefix(name, outboxDirectory+"/."):
			err = errors.New("a hidden name directly in the outbox marks unfinished output")
		case entry.IsDir():
			return nil
		case !entry.Type().IsRegular():
			err = errors.New("it is not a regular file")
		default:
			if _, err = protocol.CleanPath(protocol.EncodePath(strings.TrimPrefix(name, outboxDirectory))); err == nil {
				info, err = o.root.Lstat(name)
			}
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

// sendFiles skips the files that are being written, and groups small ones into batches.
func (o *outbox) sendFiles(ctx context.Context, files []*outboxFile) {
	var batch []*outboxFile
	var batchBytes int64
	for name := range o.unfinishedTransfers {
		if o.files[name] == nil {
			o.dropProgress(ctx, name)
		}
	}
	for _, file := range files {
		isOpen, err := o.isOpenForWriting(file.name)
		if isOpen || ctx.Err() != nil {
			continue
		}
		if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
			file.isSending.Store(true)
			o.finishTransfer(ctx, newFailedConfirmation(err).waitForResult, file)
			continue
		}
		if file.info.Size() <= partBytes {
			o.dropProgress(ctx, file.name)
		}
		if file.isSending.Store(true); file.info.Size() > protocol.MaxSmallFileBytes {
			o.finishTransfer(ctx, o.sendLargeFile(ctx, file), file)
			continue
		}
		if batch, batchBytes = append(batch, file), batchBytes+file.info.Size(); len(batch) == protocol.MaxOutboxBatchFileCount || batchBytes >= maxBatchBytes {
			o.sendSmallFiles(ctx, batch)
			batch, batchBytes = nil, 0
		}
	}
	if len(batch) > 0 {
		o.sendSmallFiles(ctx, batch)
	}
}

// finishTransfer removes files, in the background, once all their streams are confirmed.
func (o *outbox) finishTransfer(ctx context.Context, waitForConfirmation func() error, files ...*outboxFile) {
	o.confirmations.Go(func() error {
		err := waitForConfirmation()
		if err != nil && ctx.Err() == nil {
			o.Logger.Warn("outbox files will be sent again", "first_path", files[0].name, "file_count", len(files), "error", err)
			_ = sleep.For(ctx, outboxRetryDelay)
		}
		for _, file := range files {
			file.isConfirmed.Store(err == nil)
			if _, detectionErr := o.isOpenForWriting(file.name); err == nil && detectionErr == nil && !strings.Contains(file.name, "/.") {
				o.removeFile(file)
			}
			file.isSending.Store(false)
		}
		return nil
	})
}

func (o *outbox) removeFile(file *outboxFile) {
	if file.info.Size() > partBytes {
		_ = o.root.Remove(getProgressName(file.name))
	}
	if err := o.removeIfUnchanged(file.name, file.info, file.digest); err != nil {
		o.Logger.Debug("outbox file is kept", "path", file.name, "error", err)
	} else {
		file.isConfirmed.Store(false) // A later file can have the same inode, size and modification time.
	}
}
