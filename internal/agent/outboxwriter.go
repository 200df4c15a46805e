package agent

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file divides the due files into streams.

const (
	outboxRetryDelay = 5 * time.Second
	// A new stream needs about eight commits on board to reach its full window, so it sends overlapBytes beside the one before.
	// With more, a small inbox could fill with incomplete streams, none of which can be collected.
	concurrentWriteCount = 2
	overlapBytes         = 1 << 20
	// Small files share a stream, up to smallBatchBytes.
	smallBatchBytes = 4 << 20
	// From fullBatchStreamCount unconfirmed streams, a stream has at least fullBatchBytes unless a file has waited for
	// maxBatchDelay. So the number of streams follows the bytes on board, and not the number of files.
	fullBatchStreamCount = 256
	fullBatchBytes       = 8 << 20
	maxBatchDelay        = time.Minute
)

// countMaxUnconfirmedStreams keeps the streams of all priorities within 5/8 of the file descriptors, and within Linux's 28,232 ephemeral ports.
func countMaxUnconfirmedStreams(priority fleet.Priority) int {
	count := int(min(max(getOpenFileLimit()/4, maxConnectionCount), 12288))
	if priority == fleet.PriorityExpedited {
		return min(count/2, 2048)
	}
	return count
}

// fileBatch has files of one rule.
type fileBatch struct {
	files     []*outboxFile
	byteCount int64
}

// sendFiles returns early once a later scan has a new order.
func (o *outbox) sendFiles(ctx context.Context, scan *outboxScan) {
	o.dropEndedTransfers(ctx, scan)
	o.adoptFiles(ctx, scan)
	o.renewConfirmations(ctx, scan)
	maxSmallBytes, batchBytes, isFilling := int64(protocol.MaxSmallFileBytes), int64(smallBatchBytes), false
	batches, streamCount := map[fileRule]*fileBatch{}, 0
	for _, file := range scan.due {
		if ctx.Err() != nil || streamCount > 0 && o.latestScan.Load() != scan {
			break
		}
		if file.getState() != fileDue {
			continue
		}
		if len(o.streamSlots) >= fullBatchStreamCount {
			maxSmallBytes, batchBytes, isFilling = fullBatchBytes, fullBatchBytes, o.priority != fleet.PriorityExpedited
		}
		if file.size > maxSmallBytes {
			if o.claimFile(ctx, file, scan) {
				o.finishTransfer(ctx, o.sendLargeFile(ctx, file), file)
				streamCount++
			}
			continue
		}
		if batches[file.rule] == nil {
			batches[file.rule] = &fileBatch{}
		}
		batch := batches[file.rule]
		if batch.files, batch.byteCount = append(batch.files, file), batch.byteCount+file.size; len(batch.files) == protocol.MaxOutboxBatchFileCount || batch.byteCount >= batchBytes {
			streamCount += o.sendBatchFiles(ctx, batch.files, scan)
			delete(batches, file.rule)
		}
	}
	for _, batch := range batches {
		if !isFilling || scan.time.Sub(batch.files[0].firstSeenAt) >= maxBatchDelay {
			o.sendBatchFiles(ctx, batch.files, scan)
		}
	}
}

// sendBatchFiles returns the number of streams that it has opened.
func (o *outbox) sendBatchFiles(ctx context.Context, files []*outboxFile, scan *outboxScan) (streamCount int) {
	var claimed []*outboxFile
	for _, file := range files {
		if o.claimFile(ctx, file, scan) {
			claimed = append(claimed, file)
		}
	}
	if len(claimed) == 0 {
		return 0
	}
	o.sendSmallFiles(ctx, claimed)
	return 1
}

// claimFile starts the transfer of a file, unless it is no longer due, or its writer may not have finished.
func (o *outbox) claimFile(ctx context.Context, file *outboxFile, scan *outboxScan) bool {
	if ctx.Err() != nil || !file.changeState(fileDue, fileSending) {
		return false
	}
	file.mutex.Lock()
	file.hasEarlierStream, file.isRacy = false, scan.time.Sub(file.firstSeenAt) <= maxTimestampResolution
	file.mutex.Unlock()
	isOpen, err := o.isOpenForWriting(file.name)
	_, isUnreadable := errors.AsType[*fs.PathError](err)
	switch {
	case isOpen, errors.Is(err, fs.ErrNotExist), scan.time.Sub(file.firstSeenAt) < o.OutboxSettleTime && o.findRemovalAge(file.name) == delayedRemovalAge:
		file.changeState(fileSending, fileIdle)
		return false
	case isUnreadable:
		o.finishTransfer(ctx, newFailedConfirmation(err).waitForResult, file)
		return false
	case file.size <= partBytes:
		o.dropProgress(ctx, file.name)
	}
	return true
}

// dropEndedTransfers tells the ground of the files that have gone or expired before it had all their parts.
func (o *outbox) dropEndedTransfers(ctx context.Context, scan *outboxScan) {
	for _, file := range scan.expired {
		if file.transferID != "" {
			o.unfinishedTransfers.Store(file.name, file.transferID)
			file.transferID = ""
			o.dropProgress(ctx, file.name)
		}
	}
	for name := range o.unfinishedTransfers.Range {
		if scan.files[name.(string)] == nil {
			o.dropProgress(ctx, name.(string))
		}
	}
}

// finishTransfer removes files, in the background, once all their streams are confirmed.
func (o *outbox) finishTransfer(ctx context.Context, waitForConfirmation func() error, files ...*outboxFile) {
	o.confirmations.Go(func() {
		err := waitForConfirmation()
		confirmedAt := o.latestScan.Load().time
		if err != nil && ctx.Err() == nil {
			o.Logger.Warn("outbox files are not confirmed", "first_path", files[0].name, "file_count", len(files), "error", err)
			_ = sleep.For(ctx, outboxRetryDelay)
		}
		for _, file := range files {
			file.mutex.Lock()
			file.isWritten = false // The scan now leaves the file to this goroutine.
			file.mutex.Unlock()
			state := fileIdle
			file.mayHaveArrived = file.mayHaveArrived || errors.Is(err, errInDoubt)
			if err == nil && !file.isReplaced.Load() {
				if file.removalAge = o.findRemovalAge(file.name); o.latestScan.Load().time.Sub(file.firstSeenAt) < file.removalAge || o.removeFile(file) {
					state = fileConfirmed
				}
			}
			file.mutex.Lock()
			file.state, file.confirmedAt = state, confirmedAt
			file.mutex.Unlock()
		}
	})
}
