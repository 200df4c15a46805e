// Package historyindex keeps a replica's history.Table in step with its log, and runs the reads of that table off the loop.
package historyindex

import (
	"errors"
	"log/slog"
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"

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
	// An index is being rebuilt if the batches that it lacks span more than maxBacklogSpan. A busy shard archives several at once.
	maxBacklogSpan = 15 * time.Second
)

// Config describes the replica of an indexer.
type Config struct {
	Shard fleet.GroupID
	Loop  loop.Loop
	Group replication.Group
	Table history.Table
	// GetMachine returns the replica's current machine, and whether that has the shard's state. A migration must end with ScheduleUpdate.
	GetMachine func() (machine *statemachine.Machine, isMigrated bool)
}

// Indexer keeps, on every replica, a history.Table in step with the state machine's batches.
type Indexer struct {
	Config
	timer loop.Timer
	// lastBatch is the latest batch known to be in table.
	lastBatch          custody.HistoryBatch
	isRunning, isStale bool
	// overrideEpoch is that of the latest successful history.Reconcile.
	overrideEpoch uint64
}

// New returns an indexer that waits for ScheduleUpdate.
func New(config Config) *Indexer {
	x := &Indexer{Config: config}
	x.timer = x.Loop.NewTimer(x.updateIndex)
	return x
}

// ScheduleUpdate follows a change of the machine's batches or of its override epoch.
func (x *Indexer) ScheduleUpdate() { loop.ArmTimer(x.timer, 0) }

func (x *Indexer) updateIndex() {
	machine, isMigrated := x.GetMachine()
	if !isMigrated {
		return
	}
	if x.isStale = x.isRunning; x.isRunning {
		return
	}
	x.isRunning = true
	batches, overrideEpoch, indexedCount := machine.ListHistoryBatches(), machine.GetOverrideEpoch(), 0
	x.useTable(func() (err error) {
		indexedCount, err = history.Reconcile(x.Table, batches, overrideEpoch)
		return err
	}, func(err error) {
		if err == nil {
			x.overrideEpoch = overrideEpoch
		}
		x.addBatches(batches, indexedCount, err)
	})
}

// addBatches indexes batches from indexedCount on, unless the previous step failed with err.
func (x *Indexer) addBatches(batches []custody.HistoryBatch, indexedCount int, err error) {
	defer x.reportBacklog()
	if err != nil {
		x.isRunning = false
		loop.ArmTimer(x.timer, indexRetryDelay)
		return
	}
	if x.lastBatch = GetLastBatch(batches[:indexedCount]); indexedCount == len(batches) {
		if x.isRunning = false; x.isStale {
			x.ScheduleUpdate()
		}
		return
	}
	addRest := func(err error) { x.addBatches(batches, indexedCount+1, err) }
	x.Group.ReadBody(batches[indexedCount].Index, func(body []byte, err error) {
		if errors.Is(err, replication.ErrBodyLost) {
			slog.Error("a history batch is lost, with its events, finished streams and idempotency keys; unknown keys are rejected until it expires",
				"shard", x.Shard, "archived_at", batches[indexedCount].ArchivedAt, "error", err)
			body, err = history.EncodeLostBatch(batches[indexedCount]), nil
		}
		if err != nil {
			addRest(err)
		} else {
			x.useTable(func() error { return history.AddBatch(x.Table, batches[:indexedCount+1], body) }, addRest)
		}
	})
}

// reportBacklog keeps the leadership on a replica with a complete index, because every open with a key waits for the leader's.
func (x *Indexer) reportBacklog() {
	machine, _ := x.GetMachine()
	indexed, _ := x.OpenIndexedReader()
	backlog := machine.ListHistoryBatches()[len(indexed.Batches):]
	x.Group.SetRebuilding(len(backlog) > 0 && GetLastBatch(backlog).ArchivedAt.Sub(backlog[0].ArchivedAt) > maxBacklogSpan)
}

// useTable runs use off the loop, and has a damaged table rebuilt.
func (x *Indexer) useTable(use func() error, done func(error)) {
	var err error
	x.Loop.RunInBackground(func() {
		if err = use(); errors.Is(err, history.ErrDamaged) {
			err = errors.Join(err, x.Table.Clear())
		}
	}, func() {
		switch {
		case errors.Is(err, history.ErrUnusable):
			x.Group.Halt(err)
		case errors.Is(err, history.ErrDamaged):
			slog.Warn("rebuilding the history index", "shard", x.Shard, "error", err)
			x.lastBatch = custody.HistoryBatch{}
			loop.ArmTimer(x.timer, indexRetryDelay)
		case errors.Is(err, wire.ErrUnknownFormat):
			x.Group.Halt(err)
		case err != nil:
			slog.Warn("cannot use the history index", "shard", x.Shard, "error", err)
		}
		done(err)
	})
}

// GetLastBatch returns the zero value for no batches.
func GetLastBatch(batches []custody.HistoryBatch) custody.HistoryBatch {
	if len(batches) == 0 {
		return custody.HistoryBatch{}
	}
	return batches[len(batches)-1]
}

// OpenReader reports false while the index lacks a batch, or may have one that an override has lost.
func (x *Indexer) OpenReader() (history.Reader, bool) {
	machine, _ := x.GetMachine()
	reader, isValid := x.OpenIndexedReader()
	return reader, isValid && len(reader.Batches) == len(machine.ListHistoryBatches())
}

// OpenIndexedReader is OpenReader for the batches that are indexed so far.
func (x *Indexer) OpenIndexedReader() (history.Reader, bool) {
	machine, _ := x.GetMachine()
	batches := machine.ListHistoryBatches()
	count := sort.Search(len(batches), func(position int) bool { return batches[position].Index > x.lastBatch.Index })
	reader := history.Reader{Recent: machine.GetRecentHistory(), Table: x.Table, Batches: batches[:count]}
	return reader, GetLastBatch(reader.Batches) == x.lastBatch && (count == 0 || x.overrideEpoch == machine.GetOverrideEpoch())
}

// ReadHistory runs read off the loop until it succeeds, and passes done its result, unless call is cancelled first.
func ReadHistory[Request, Response, Result any](x *Indexer, call *rpc.Incoming[Request, Response], read func(history.Reader) (Result, error), done func(Result)) {
	ReadHistoryWith(x, x.OpenReader, call, read, done)
}

// ReadHistoryWith is ReadHistory that waits until openReader succeeds.
func ReadHistoryWith[Request, Response, Result any](
	x *Indexer, openReader func() (history.Reader, bool), call *rpc.Incoming[Request, Response], read func(history.Reader) (Result, error), done func(Result),
) {
	tryReadHistory(x, openReader, call, read, done, func() {}, func() { ReadHistoryWith(x, openReader, call, read, done) })
}

// tryReadHistory is one attempt of ReadHistory. It calls onIdle once it no longer uses the table, and then retry if it has failed.
func tryReadHistory[Request, Response, Result any](
	x *Indexer, openReader func() (history.Reader, bool), call *rpc.Incoming[Request, Response], read func(history.Reader) (Result, error), done func(Result), onIdle, retry func(),
) {
	var result Result
	switch reader, isIndexed := openReader(); {
	case !call.IsPending():
		onIdle()
	case !isIndexed:
		onIdle()
		x.Loop.NewTimer(retry).Reset(indexPollInterval)
	default:
		reader.IsCancelled = func() bool { return !call.IsPending() }
		x.useTable(func() (err error) {
			result, err = read(reader)
			return err
		}, func(err error) {
			if onIdle(); err != nil {
				x.Loop.NewTimer(retry).Reset(indexRetryDelay)
			} else if call.IsPending() {
				done(result)
			}
		})
	}
}

// ReplyFromHistory answers call with the result of read, which visits a bounded number of records.
func ReplyFromHistory[Request, Response any](x *Indexer, call *rpc.Incoming[Request, Response], read func(history.Reader) (Response, error)) {
	ReadHistory(x, call, read, func(response Response) { call.ReplyInBackground(func() Response { return response }) })
}
