package server

import (
	"errors"
	"log/slog"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	indexRetryDelay = time.Second
	// A read that needs a batch which is not yet indexed checks again after indexPollInterval.
	indexPollInterval = 20 * time.Millisecond
)

// indexer keeps, on every replica, a history.Table in step with the state machine's batches.
type indexer struct {
	shard *replica
	table history.Table
	timer loop.Timer
	// lastBatch is the latest batch known to be in table.
	lastBatch          custody.HistoryBatch
	isRunning, isStale bool
	// overrideEpoch is that of the latest successful history.Reconcile.
	overrideEpoch uint64
}

func newIndexer(shard *replica) *indexer {
	x, host := &indexer{shard: shard, table: history.NewMemoryTable()}, shard.host
	if previous := host.replicas[shard.id]; previous != nil {
		x.table = previous.indexer.table // A dropped replica may still be using it.
	} else if host.config.OpenHistoryTable != nil {
		x.table = host.config.OpenHistoryTable(shard.id)
	}
	x.timer = host.config.Loop.NewTimer(x.updateIndex)
	return x
}

func (x *indexer) scheduleUpdate() {
	if x.shard.host.hasHistory() {
		loop.ArmTimer(x.timer, 0)
	}
}

func (x *indexer) updateIndex() {
	if x.shard.oldMachine != nil { // The migration barrier schedules an update.
		return
	}
	if x.isStale = x.isRunning; x.isRunning {
		return
	}
	x.isRunning = true
	batches, overrideEpoch, indexedCount := x.shard.machine.ListHistoryBatches(), x.shard.machine.GetOverrideEpoch(), 0
	x.useTable(func() (err error) {
		indexedCount, err = history.Reconcile(x.table, batches, overrideEpoch)
		return err
	}, func(err error) {
		if err == nil {
			x.overrideEpoch = overrideEpoch
		}
		x.addBatches(batches, indexedCount, err)
	})
}

// addBatches indexes batches from indexedCount on, unless the previous step failed with err.
func (x *indexer) addBatches(batches []custody.HistoryBatch, indexedCount int, err error) {
	if err != nil {
		x.isRunning = false
		loop.ArmTimer(x.timer, indexRetryDelay)
		return
	}
	if x.lastBatch = getLastBatch(batches[:indexedCount]); indexedCount == len(batches) {
		if x.isRunning = false; x.isStale {
			x.scheduleUpdate()
		}
		return
	}
	addRest := func(err error) { x.addBatches(batches, indexedCount+1, err) }
	x.shard.group.ReadPayload(batches[indexedCount].Index, func(payload []byte, err error) {
		if errors.Is(err, replication.ErrPayloadLost) {
			slog.Error("a history batch is lost, with its events, finished streams and idempotency keys; unknown keys are rejected until it expires",
				"shard", x.shard.id, "archived_at", batches[indexedCount].ArchivedAt, "error", err)
			payload, err = history.EncodeLostBatch(batches[indexedCount]), nil
		}
		if err != nil {
			addRest(err)
		} else {
			x.useTable(func() error { return history.AddBatch(x.table, batches[:indexedCount+1], payload) }, addRest)
		}
	})
}

// useTable runs use off the loop, and has a damaged table rebuilt.
func (x *indexer) useTable(use func() error, done func(error)) {
	var err error
	x.shard.host.config.Loop.RunInBackground(func() {
		if err = use(); errors.Is(err, history.ErrDamaged) {
			err = errors.Join(err, x.table.Clear())
		}
	}, func() {
		switch {
		case errors.Is(err, history.ErrUnusable):
			x.shard.group.Halt(err)
		case errors.Is(err, history.ErrDamaged):
			slog.Warn("rebuilding the history index", "shard", x.shard.id, "error", err)
			x.lastBatch = custody.HistoryBatch{}
			loop.ArmTimer(x.timer, indexRetryDelay)
		case errors.Is(err, wire.ErrUnknownFormat):
			x.shard.group.Halt(err)
		case err != nil:
			slog.Warn("cannot use the history index", "shard", x.shard.id, "error", err)
		}
		done(err)
	})
}

func getLastBatch(batches []custody.HistoryBatch) custody.HistoryBatch {
	if len(batches) == 0 {
		return custody.HistoryBatch{}
	}
	return batches[len(batches)-1]
}

// openReader reports false while the index lacks a batch, or may have one that an override has lost.
func (x *indexer) openReader() (history.Reader, bool) {
	machine := x.shard.machine
	reader := history.Reader{Recent: machine.GetRecentHistory(), Table: x.table, Batches: machine.ListHistoryBatches()}
	return reader, getLastBatch(reader.Batches) == x.lastBatch && (len(reader.Batches) == 0 || x.overrideEpoch == machine.GetOverrideEpoch())
}

// readHistory runs read off the loop until it succeeds, and passes done its result, unless call is cancelled first.
func readHistory[Request, Response, Result any](r *replica, call *rpc.Incoming[Request, Response], read func(history.Reader) (Result, error), done func(Result)) {
	tryReadHistory(r, call, read, done, func() {}, func() { readHistory(r, call, read, done) })
}

// tryReadHistory is one attempt of readHistory. It calls onIdle once it no longer uses the table, and then retry if it has failed.
func tryReadHistory[Request, Response, Result any](
	r *replica, call *rpc.Incoming[Request, Response], read func(history.Reader) (Result, error), done func(Result), onIdle, retry func(),
) {
	var result Result
	switch reader, isIndexed := r.indexer.openReader(); {
	case !call.IsPending():
		onIdle()
	case !isIndexed:
		onIdle()
		r.host.config.Loop.NewTimer(retry).Reset(indexPollInterval)
	default:
		r.indexer.useTable(func() (err error) {
			result, err = read(reader)
			return err
		}, func(err error) {
			if onIdle(); err != nil {
				r.host.config.Loop.NewTimer(retry).Reset(indexRetryDelay)
			} else if call.IsPending() {
				done(result)
			}
		})
	}
}

// replyFromHistory answers call with the result of read.
func replyFromHistory[Request, Response any](r *replica, call *rpc.Incoming[Request, Response], read func(history.Reader) (Response, error)) {
	readHistory(r, call, read, func(response Response) { call.ReplyInBackground(func() Response { return response }) })
}
