package bulk

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
)

const (
	// A replication budget is extended by this rate for the shard's shortest commit time.
	bulkBytesPerSecond = 300e6
	// It shrinks while commits take this much longer than twice the shortest. That of uploads tolerates twice as much, so downloads yield first.
	maxQueueDelay = 50 * time.Millisecond
)

// Window admits the large payloads of one direction to a shard's log, and adapts to its commit times.
type Window struct {
	*credit.Window
	loop    loop.Loop
	flusher *commandlog.Flusher
	log     *commandlog.Log
}

// NewWindow takes a log of flusher.
func NewWindow(target loop.Loop, budget *credit.Budget, flusher *commandlog.Flusher, log *commandlog.Log) *Window {
	return &Window{credit.NewWindow(target, budget), target, flusher, log}
}

// AddBulkTransfer is AddTransfer, after an extension of the budget for the shard's commit time.
func (w *Window) AddBulkTransfer(transfer *credit.Transfer) {
	shortest, _ := w.log.GetCommitTimes()
	w.ExtendCapacity(int64(bulkBytesPerSecond*shortest.Seconds()), w.loop.Now())
	if w.AddTransfer(transfer); w.HasBacklog() {
		w.flusher.EndDeferral() // Only commits return credit.
	}
}

// RecordBulkDelay follows the commit of a transfer.
func (w *Window) RecordBulkDelay(byteCount int, isUpload bool) {
	maxDelay := maxQueueDelay
	if isUpload {
		maxDelay *= 2
	}
	shortest, latest := w.log.GetCommitTimes()
	w.RecordDelay(byteCount, latest-shortest, maxDelay+shortest)
}
