package server

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	// Records stay in memory for at least archiveInterval, which serves followers of events and repeats of a call without the disk.
	archiveInterval = 10 * time.Second
	// Fewer records than a batch's least length are archived once the oldest has waited for maxArchiveDelay.
	defaultMinBatchLength = 256
	maxArchiveDelay       = 24 * time.Hour
)

// archiver moves, on a leader, events and finished streams from the state machine to log bodies.
type archiver struct {
	shard *replica
	loop  *loop.Scope
	timer loop.Timer
	// dueSequence was the last event's at the timer's previous expiry, and nextSequence at its latest.
	dueSequence, nextSequence uint64
}

func startArchiver(shard *replica) *archiver {
	a := &archiver{shard: shard, loop: loop.NewScope(shard.host.config.Loop)}
	a.timer = a.loop.NewTimer(func() {
		a.dueSequence, a.nextSequence = a.nextSequence, shard.machine.GetRecentHistory().LastSequence
		a.archiveBatch()
	})
	if shard.host.hasHistory() {
		a.timer.Reset(archiveInterval)
	}
	return a
}

func (a *archiver) archiveBatch() {
	config, recent, batches := &a.shard.host.config, a.shard.machine.GetRecentHistory(), a.shard.machine.ListHistoryBatches()
	now, minLength := config.Clock.Now(), cmp.Or(config.MinHistoryBatchLength, defaultMinBatchLength)
	if now.Sub(recent.GetOldestTime()) >= maxArchiveDelay {
		minLength = 1
	}
	switch {
	case len(batches) > 0 && batches[0].GetExpiry() <= now:
		a.proposeBatch(history.Batch{})
	case recent.CountRecords() < minLength || a.shard.GetFreeBytes() == 0: // A full disk could not index the batch.
		a.timer.Reset(archiveInterval)
	default:
		var batch history.Batch
		a.loop.RunInBackground(func() { batch = history.BuildBatch(recent, a.dueSequence, now.Add(-archiveInterval)) }, func() {
			if batch.RecordCount < minLength {
				a.timer.Reset(archiveInterval)
			} else {
				a.proposeBatch(batch)
			}
		})
	}
}

func (a *archiver) proposeBatch(batch history.Batch) {
	a.shard.ProposeCommand(custody.Command{Operation: &batch.Command}, batch.Body, func(*custody.Result) { a.archiveBatch() })
}
