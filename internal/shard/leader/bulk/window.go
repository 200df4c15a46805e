package bulk

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const (
	// A replication budget is extended by this rate for the shard's shortest commit time.
	bulkBytesPerSecond = 300e6
	// It shrinks while commits take this much longer than twice the shortest. That of uploads tolerates twice as much, so downloads yield first.
	maxQueueDelay = 50 * time.Millisecond

	// The budget belongs to all of a node's shards, so it does not shrink for one whose quorum is slow. Each window therefore holds only what
	// its shard commits in targetCommitTime, and at most maxGrowthFactor times what it held one commit earlier. See journal/follower-lag.md.
	targetCommitTime  = time.Second
	maxGrowthFactor   = 2
	initialLimitBytes = leader.ReplicationBytes
)

// Window admits the large bodies of one direction to a shard's log, and adapts to its commit times.
type Window struct {
	*credit.Window
	// progress has the pieces of uploads that wait for Window. It has half the limit, and a budget that no large body takes.
	progress *credit.Window
	loop     loop.Loop
	flusher  *commandlog.Flusher
	log      *commandlog.Log
}

// NewWindow takes a log of flusher.
func NewWindow(target loop.Loop, budget, progressBudget *credit.Budget, flusher *commandlog.Flusher, log *commandlog.Log) *Window {
	window := &Window{credit.NewWindow(target, budget), credit.NewWindow(target, progressBudget), target, flusher, log}
	window.LimitBytes = initialLimitBytes
	return window
}

// AddBulkTransfer is AddTransfer, after an extension of the budget for the shard's commit time.
func (w *Window) AddBulkTransfer(transfer *credit.Transfer) {
	shortest, _ := w.log.GetCommitTimes()
	w.ExtendCapacity(int64(bulkBytesPerSecond*shortest.Seconds()), w.loop.Now())
	if w.AddTransfer(transfer); w.HasBacklog() {
		w.flusher.EndDeferral() // Only commits return credit.
	}
}

func (w *Window) addProgressTransfer(transfer *credit.Transfer) {
	w.progress.LimitBytes = max(w.LimitBytes/2, 1)
	if w.progress.AddTransfer(transfer); w.progress.HasBacklog() {
		w.flusher.EndDeferral()
	}
}

// RecordBulkDelay follows the commit of a transfer. inFlightBytes is the result of CountInFlightBytes at its proposal.
func (w *Window) RecordBulkDelay(byteCount int, inFlightBytes int64, isUpload bool) {
	maxDelay := maxQueueDelay
	if isUpload {
		maxDelay *= 2
	}
	shortest, latest := w.log.GetCommitTimes()
	w.RecordDelay(byteCount, latest-shortest, maxDelay+shortest)
	factor := targetCommitTime.Seconds() / max(latest, targetCommitTime/maxGrowthFactor).Seconds()
	w.LimitBytes = max(int64(factor*float64(max(inFlightBytes, initialLimitBytes/maxGrowthFactor))), 1)
}
