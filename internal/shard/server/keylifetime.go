package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// An open creates a stream only if no earlier copy of it can have done so. A durable or transient key is looked up in the history.
// Any other key is forgotten when its stream is archived, so its call must be younger than that.

const (
	// transientKeyLifetime starts when the stream finishes. An idle shard keeps a finished stream in memory for as long.
	transientKeyLifetime = maxArchiveDelay
	// maxGatewayClockOffset is how far the cluster time of a caller may be ahead of that of a leader.
	maxGatewayClockOffset = 2 * time.Second
)

// hasExpiredTransientKey accepts a nil stream.
func (r *replica) hasExpiredTransientKey(archived *custody.Stream) bool {
	return archived != nil && custody.IsTransientKey(archived.Key) && r.host.config.Clock.Now().Sub(archived.FinishedAt) > transientKeyLifetime
}

// hasOutlivedKey reports whether a stream of an earlier copy of call may have been archived without its key.
// Such a stream finished after StartedAt, and then stayed in memory for archiveInterval.
func (r *replica) hasOutlivedKey(call *protocol.OpenCall) bool {
	archivedAt := historyindex.GetLastBatch(r.machine.ListHistoryBatches()).ArchivedAt
	return !history.IsIndexedKey(call.Open.Key) && call.StartedAt != 0 && archivedAt >= call.StartedAt.Add(archiveInterval-maxGatewayClockOffset)
}
