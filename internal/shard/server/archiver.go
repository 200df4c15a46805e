package server

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
)

const (
	// Records stay in memory for at least archiveInterval, which serves followers of events and repeats of a call without the disk.
	archiveInterval = 10 * time.Second
	// Fewer records than a batch's least length are archived once the oldest has waited for maxArchiveDelay.
	defaultMinBatchLength = 256
	maxArchiveDelay       = 24 * time.Hour
	// maxUnindexedKeyCount bounds the memory behind an index that makes no progress.
	maxUnindexedKeyCount = 1 << 18
)

// archiver moves, on a leader, events and finished streams from the state machine to log bodies.
type archiver struct {
	shard *replica
	loop  *loop.Scope
	timer loop.Timer
	// dueSequence was the last event's at the timer's previous expiry, and nextSequence at its latest.
	dueSequence, nextSequence uint64
	// laterKeys has the keys of all batches after the entry keysAfterIndex, so that the lookup of another key need not wait until those are indexed.
	laterKeys      map[string]bool
	keysAfterIndex uint64
}

func startArchiver(shard *replica) *archiver {
	a := &archiver{shard: shard, loop: loop.NewScope(shard.host.config.Loop)}
	a.forgetKeys()
	a.timer = a.loop.NewTimer(func() {
		if _, isIndexed := shard.indexer.OpenReader(); isIndexed || len(a.laterKeys) > maxUnindexedKeyCount {
			a.forgetKeys()
		}
		a.dueSequence, a.nextSequence = a.nextSequence, shard.machine.GetRecentHistory().LastSequence
		a.archiveBatch()
	})
	if shard.host.hasHistory() {
		a.timer.Reset(archiveInterval)
	}
	return a
}

// forgetKeys runs while no batch is proposed.
func (a *archiver) forgetKeys() {
	a.laterKeys, a.keysAfterIndex = map[string]bool{}, historyindex.GetLastBatch(a.shard.machine.ListHistoryBatches()).Index
}

// mayFollow reports whether a batch after the last of indexed may have a stream with key.
func (a *archiver) mayFollow(indexed []custody.HistoryBatch, key string) bool {
	return a == nil || historyindex.GetLastBatch(indexed).Index < a.keysAfterIndex || a.laterKeys[key]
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
	for _, key := range batch.Keys {
		a.laterKeys[key] = true
	}
	a.shard.ProposeCommand(custody.Command{Operation: &batch.Command}, batch.Body, func(*custody.Result) { a.archiveBatch() })
}
