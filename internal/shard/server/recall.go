package server

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// The state machine reads no disk. So the leader looks up the archived streams that a call refers to, and logs them with its command.

func (r *replica) openIndexer() *historyindex.Indexer {
	table := history.NewMemoryTable()
	if previous := r.host.replicas[r.id]; previous != nil {
		table = previous.indexer.Table // A dropped replica may still be using it.
	} else if r.host.config.OpenHistoryTable != nil {
		table = r.host.config.OpenHistoryTable(r.id)
	}
	getMachine := func() (*statemachine.Machine, bool) { return r.machine, r.oldMachine == nil }
	return historyindex.New(historyindex.Config{Shard: r.id, Loop: r.host.config.Loop, Group: r.group, Table: table, GetMachine: getMachine})
}

func (r *replica) scheduleIndexUpdate() {
	if r.host.hasHistory() {
		r.indexer.ScheduleUpdate()
	}
}

// GetHistoryReader returns, on the loop, the history of a shard's replica on this node. It reports false until that is indexed.
func (h *Host) GetHistoryReader(shard fleet.GroupID) (history.Reader, bool) {
	if local := h.replicas[shard]; local != nil {
		return local.indexer.OpenReader()
	}
	return history.Reader{}, false
}

// lookUpStream passes done a stream that was not in memory, or nil. A deposed leader cannot
// commit the barrier, so it never denies a newer stream, whose connection would be reset.
func lookUpStream[Request, Response any](r *replica, call *rpc.Incoming[Request, Response], id fleet.StreamID, done func(*custody.Stream)) {
	r.runAfterBarrier(func() {
		if _, stream := r.findStream(id); stream != nil || r.queues[id.Spacecraft] == nil || len(r.machine.ListHistoryBatches()) == 0 {
			done(stream)
		} else {
			historyindex.ReadHistory(r.indexer, call, func(reader history.Reader) (*custody.Stream, error) { return reader.FindStream(id) }, done)
		}
	})
}

// recallStream runs handle again once stream id is back in memory, or replies that it does not exist.
func recallStream[Request any](r *replica, call *rpc.Incoming[Request, protocol.StreamReply], id fleet.StreamID, handle func(*rpc.Incoming[Request, protocol.StreamReply])) {
	restoreStream(r, call, id, func() { handle(call) }, func() { call.Reply(protocol.ReplyNotFound, nil) })
}

// restoreStream returns stream id to memory. Unless call is cancelled first, it then runs one of the callbacks.
func restoreStream[Request, Response any](r *replica, call *rpc.Incoming[Request, Response], id fleet.StreamID, onFound, onMissing func()) {
	lookUpStream(r, call, id, func(stream *custody.Stream) {
		if stream == nil {
			onMissing()
			return
		}
		r.ProposeCommand(custody.Command{Recalled: []custody.Stream{*stream}}, nil, func(*custody.Result) {
			if r.machine.GetStream(id) == nil {
				onMissing()
			} else if call.IsPending() {
				onFound()
			}
		})
	})
}

// openLookup is what the archive has for an Open.
type openLookup struct {
	keyed, dependency *custody.Stream
	lostUntil         fleet.Time
	// batches were read.
	batches []custody.HistoryBatch
}

// recallForOpen passes done the finished streams that have the call's key or are its dependency. done must propose at once.
// An Archive command in flight holds only streams that are still in memory, so none can be missed.
func (r *replica) recallForOpen(call *rpc.Incoming[protocol.OpenCall, protocol.StreamReply], done func([]custody.Stream)) {
	open, spacecraft, batches := call.Request.Open, call.Request.Spacecraft, r.machine.ListHistoryBatches()
	dependency := fleet.StreamID{Spacecraft: spacecraft, Number: open.Dependency}
	finish := func(archived openLookup) {
		var recalled []custody.Stream
		queue := r.machine.GetQueue(spacecraft)
		if r.hasExpiredTransientKey(archived.keyed) {
			archived.keyed = nil
		}
		keyed := cmp.Or(queue.GetStreamByKey(open.Engineer, open.Key), archived.keyed)
		lostUntil := max(archived.lostUntil, r.getKeyLossTime())
		if keyed == nil && lostUntil != 0 && custody.IsDurableKey(open.Key) && !call.Request.IsKeyNew {
			call.Reply(protocol.StreamReply{KeyLoss: &shard.KeyLossError{LostUntil: lostUntil}}, nil)
			return
		}
		if keyed == nil && r.hasOutlivedKey(&call.Request) {
			call.Reply(protocol.StreamReply{Failure: protocol.Failure(custody.FailureSuperseded)}, nil)
			return
		}
		for _, stream := range [...]*custody.Stream{keyed, cmp.Or(queue.GetStream(open.Dependency), archived.dependency)} {
			if stream != nil && stream.FinishedAt != 0 && stream.Spec.Customer == open.Spec.Customer { // A recall is charged to the stream's customer.
				recalled = append(recalled, *stream)
			}
		}
		done(recalled)
	}
	if len(batches) == 0 || !history.IsIndexedKey(open.Key) && open.Dependency == 0 {
		finish(openLookup{})
		return
	}
	isSufficient := func(read []custody.HistoryBatch) bool {
		return historyindex.GetLastBatch(read) == historyindex.GetLastBatch(r.machine.ListHistoryBatches()) || open.Dependency == 0 && !r.archiver.mayFollow(read, open.Key)
	}
	openReader := func() (history.Reader, bool) {
		reader, isValid := r.indexer.OpenIndexedReader()
		return reader, isValid && isSufficient(reader.Batches)
	}
	historyindex.ReadHistoryWith(r.indexer, openReader, call, func(reader history.Reader) (found openLookup, err error) {
		found.batches = reader.Batches
		if found.keyed, err = reader.FindStreamByKey(spacecraft, open.Engineer, open.Key); err == nil && open.Dependency != 0 {
			found.dependency, err = reader.FindStream(dependency)
		}
		if err == nil && found.keyed == nil && custody.IsDurableKey(open.Key) {
			found.lostUntil, err = reader.FindLatestLoss()
		}
		return found, err
	}, func(archived openLookup) {
		if isSufficient(archived.batches) {
			finish(archived)
		} else {
			r.recallForOpen(call, done)
		}
	})
}
