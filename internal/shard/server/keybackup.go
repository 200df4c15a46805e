package server

import (
	"iter"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
)

// This file takes idempotency keys into a backup and out of it.

const keyPageLength = 2048

func appendKeyRecords(records []custody.KeyRecord, streams iter.Seq[*custody.Stream]) []custody.KeyRecord {
	for stream := range streams {
		if custody.IsDurableKey(stream.Key) {
			records = append(records, stream.BuildKeyRecord())
		}
	}
	return records
}

func (r *replica) handleListRecentKeys(call *rpc.Incoming[struct{}, []custody.KeyRecord]) {
	newJob := func(*queueLeader) func(*statemachine.View) []custody.KeyRecord {
		return func(view *statemachine.View) []custody.KeyRecord { return appendKeyRecords(nil, view.IterateStreams()) }
	}
	call.OnCancel(scanQueues(r, 0, 0, newJob, func(records []custody.KeyRecord) {
		recent := r.machine.GetRecentHistory()
		call.ReplyInBackground(func() []custody.KeyRecord { return appendKeyRecords(records, recent.IterateStreams) })
	}))
}

func (r *replica) handleListArchivedKeys(call *rpc.Incoming[custody.KeyRecord, []custody.KeyRecord]) {
	historyindex.ReplyFromHistory(r.indexer, call, func(reader history.Reader) ([]custody.KeyRecord, error) {
		return reader.ListKeys(call.Request, keyPageLength)
	})
}

// RestoredKeys is a shard's part of the backup that the cluster was restored from.
type RestoredKeys struct {
	// Count is from this gateway's bootstrap file, and ExpectedCount from the one that started the cluster.
	Count, ExpectedCount int
	// ReadRecords returns the records from index start to before end. It blocks.
	ReadRecords func(start, end int) ([]custody.KeyRecord, error)
}

// restoreKeys reports whether the shard's RestoredKeys are committed. If not, it commits the next slice or waits, and runs startServing again.
func (r *replica) restoreKeys() bool {
	if r.host.config.GetRestoredKeys == nil {
		return true
	}
	keys, isKnown := r.host.config.GetRestoredKeys(r.id)
	offset := r.machine.CountRestoredKeys()
	// An override has declared the shard's keys lost, and may come long after the gateways have dropped the restore's bootstrap file.
	if !isKnown || max(offset, keys.Count) < keys.ExpectedCount && r.machine.GetOverrideEpoch() == 0 {
		r.startTimer.Reset(clockPollInterval)
		return false
	}
	if offset >= keys.Count {
		return true
	}
	command, fence := &custody.RestoreKeys{Offset: offset}, r.fence
	var err error
	r.host.config.Loop.RunInBackground(func() { command.Records, err = keys.ReadRecords(offset, min(offset+loop.SliceLength, keys.Count)) }, func() {
		switch {
		case r.fence != fence: // A later leadership has its own read. Without one, the proposal fails.
		case err != nil:
			r.group.Halt(err)
		default:
			r.ProposeCommand(custody.Command{Operation: command}, nil, func(*custody.Result) { r.startServing() })
		}
	})
	return false
}
