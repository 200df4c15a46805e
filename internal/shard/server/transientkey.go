package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const (
	// transientKeyLifetime starts when the stream finishes. An idle shard keeps a finished stream in memory for as long.
	transientKeyLifetime = maxArchiveDelay
	// transientLookupTimeout covers the indexing of a new batch. An open with a transient key does not wait for a rebuild of the index.
	transientLookupTimeout = 250 * time.Millisecond
)

// hasExpiredTransientKey accepts a nil stream.
func (r *replica) hasExpiredTransientKey(archived *custody.Stream) bool {
	return archived != nil && custody.IsTransientKey(archived.Key) && r.host.config.Clock.Now().Sub(archived.FinishedAt) > transientKeyLifetime
}

// findTransientKey passes done the archived stream that has the call's transient key, or nil, unless call is cancelled first.
func (r *replica) findTransientKey(call *rpc.Incoming[protocol.OpenCall, protocol.StreamReply], done func(*custody.Stream)) {
	open, spacecraft, isDone := call.Request.Open, call.Request.Spacecraft, false
	finishLookup := func(stream *custody.Stream) {
		if !isDone && call.IsPending() {
			isDone = true
			done(stream)
		}
	}
	timeout := r.host.config.Loop.NewTimer(func() { finishLookup(nil) })
	timeout.Reset(transientLookupTimeout)
	var readIndex func()
	readIndex = func() {
		lastBatch := historyindex.GetLastBatch(r.machine.ListHistoryBatches())
		historyindex.ReadHistory(r.indexer, call, func(reader history.Reader) (*custody.Stream, error) {
			return reader.FindStreamByKey(spacecraft, open.Engineer, open.Key)
		}, func(stream *custody.Stream) {
			if historyindex.GetLastBatch(r.machine.ListHistoryBatches()) != lastBatch {
				readIndex()
				return
			}
			timeout.Stop()
			finishLookup(stream)
		})
	}
	readIndex()
}
