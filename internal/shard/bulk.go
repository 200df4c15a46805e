package shard

import (
	"maps"
	"slices"

	"passvpn/internal/custody"
)

// A log commits in order, so a small command waits for all bytes that were proposed
// before it. Large payloads therefore wait outside the log, in turns by stream, and
// enter it only within a window that keeps the disks and the network busy.

const (
	maxSmallPayloadBytes = 16 << 10
	// The window is minBulkWindowBytes, plus this rate for the shard's shortest commit time.
	minBulkWindowBytes = 2 << 20
	bulkBytesPerSecond = 200e6
)

// bulkWindow is shared by the shards that a node leads.
type bulkWindow struct {
	inFlightBytes int
	turns         []*bulkQueue
}

// bulkQueue holds one stream's waiting proposals, in order.
type bulkQueue struct {
	leader    *queueLeader
	number    uint64
	proposals []func()
}

// proposePayload is propose for a stream's bytes. Only the order within that stream's bytes is kept.
// done gets nil for a Receive that has become redundant.
func (q *queueLeader) proposePayload(number uint64, command custody.Command, payload []byte, done func(*custody.Result)) {
	window, waiting := &q.host.bulk, q.bulkQueues[number]
	if waiting == nil && len(payload) <= maxSmallPayloadBytes {
		q.proposeCommand(number, command, payload, done)
		return
	}
	if waiting == nil {
		waiting = &bulkQueue{leader: q, number: number}
		q.bulkQueues[number], window.turns = waiting, append(window.turns, waiting)
	}
	waiting.proposals = append(waiting.proposals, func() {
		if q.isStopped {
			return
		}
		if q.isRedundant(number, &command, len(payload)) {
			done(nil)
			return
		}
		command.Stream, window.inFlightBytes = q.buildID(number), window.inFlightBytes+len(payload)
		q.shard.submitProposal(command, payload, func(result *custody.Result) {
			if window.inFlightBytes -= len(payload); result != nil {
				done(result)
			}
			q.host.fillBulkWindow()
		})
	})
	q.host.fillBulkWindow()
}

func (h *Host) fillBulkWindow() {
	for window := &h.bulk; len(window.turns) > 0; {
		next := window.turns[0]
		if window.inFlightBytes >= minBulkWindowBytes+int(bulkBytesPerSecond*next.leader.shard.minCommitTime.Seconds()) {
			return
		}
		if window.turns = window.turns[1:]; next.proposeNext() {
			window.turns = append(window.turns, next)
		}
	}
}

// proposeNext reports whether more proposals wait.
func (b *bulkQueue) proposeNext() bool {
	if len(b.proposals) == 0 {
		return false
	}
	b.proposals[0]()
	if b.proposals[0], b.proposals = nil, b.proposals[1:]; len(b.proposals) == 0 {
		delete(b.leader.bulkQueues, b.number)
	}
	return len(b.proposals) > 0
}

// flushBulkQueues proposes every waiting payload, regardless of the window.
func (q *queueLeader) flushBulkQueues() {
	for _, number := range slices.Sorted(maps.Keys(q.bulkQueues)) {
		for waiting := q.bulkQueues[number]; len(waiting.proposals) > 0; {
			waiting.proposeNext()
		}
	}
}
