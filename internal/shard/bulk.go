package shard

import (
	"maps"
	"slices"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/custody/admission"
	"passvpn/internal/fleet"
	"passvpn/internal/loop"
)

// A log commits in order, so a small command waits for all bytes that were proposed
// before it. Large payloads therefore wait outside the log, in turns by stream, and
// enter it only within a window that keeps the disks and the network busy. They also
// wait while a follower of their shard lags, or while storing them would add to congestion.

const (
	maxSmallPayloadBytes = 16 << 10
	// The window is minBulkWindowBytes, plus this rate for the shard's shortest commit time.
	minBulkWindowBytes   = 2 << 20
	bulkBytesPerSecond   = 200e6
	throttlePollInterval = 5 * time.Millisecond
)

// bulkWindow is shared by the shards that a node leads.
type bulkWindow struct {
	inFlightBytes int
	turns         []*bulkQueue
	retryTimer    loop.Timer
}

// bulkQueue holds one stream's waiting proposals, in order.
type bulkQueue struct {
	leader    *queueLeader
	number    uint64
	proposals []*bulkProposal
}

type bulkProposal struct {
	command custody.Command
	payload []byte
	done    func(*custody.Result)
}

// proposePayload is propose for a stream's bytes. Only the order within that stream's bytes is kept.
// done gets nil if dropSavedProposals removes the proposal.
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
	waiting.proposals = append(waiting.proposals, &bulkProposal{command, payload, done})
	q.host.fillBulkWindow()
}

func (h *Host) fillBulkWindow() {
	for window, index := &h.bulk, 0; index < len(window.turns); {
		next := window.turns[index]
		if window.inFlightBytes >= minBulkWindowBytes+int(bulkBytesPerSecond*next.leader.shard.minCommitTime.Seconds()) {
			return
		}
		if next.isThrottled() || next.isAwaitingClient() {
			armTimer(window.retryTimer, throttlePollInterval)
			index++
		} else if window.turns = slices.Delete(window.turns, index, index+1); next.proposeNext() {
			window.turns = append(window.turns, next)
		}
	}
}

// isThrottled reports whether the next proposal must wait for a follower. Expedited streams and the first bytes of a stream never do.
func (b *bulkQueue) isThrottled() bool {
	if len(b.proposals) == 0 || !b.leader.shard.group.IsThrottled() {
		return false
	}
	stream, command := b.leader.queue.GetStream(b.number), &b.proposals[0].command
	isStart := command.Append != nil && command.Append.Offset < admission.SmallStreamBytes ||
		command.Receive != nil && command.Receive.Offset < admission.SmallStreamBytes
	return stream != nil && stream.Spec.Priority != fleet.PriorityExpedited && !isStart
}

// isAwaitingClient reports whether the next proposal stores received bytes that a congested node expects a client to acknowledge.
func (b *bulkQueue) isAwaitingClient() bool {
	if len(b.proposals) == 0 || b.proposals[0].command.Receive == nil || !b.leader.host.isCongested() {
		return false
	}
	return b.leader.isAwaitingClient(b.number, b.proposals[0].command.Receive.Offset)
}

// proposeNext reports whether more proposals wait.
func (b *bulkQueue) proposeNext() bool {
	if len(b.proposals) == 0 {
		return false
	}
	b.submitProposal(b.proposals[0])
	if b.proposals[0], b.proposals = nil, b.proposals[1:]; len(b.proposals) == 0 {
		delete(b.leader.bulkQueues, b.number)
	}
	return len(b.proposals) > 0
}

func (b *bulkQueue) submitProposal(proposal *bulkProposal) {
	q, window, byteCount, done := b.leader, &b.leader.host.bulk, len(proposal.payload), proposal.done
	if q.isStopped {
		return
	}
	proposal.command.Stream, window.inFlightBytes = q.buildID(b.number), window.inFlightBytes+byteCount
	q.shard.submitProposal(proposal.command, proposal.payload, func(result *custody.Result) {
		if window.inFlightBytes -= byteCount; result != nil {
			done(result)
		}
		q.host.fillBulkWindow()
	})
}

// dropSavedProposals removes a stream's received bytes below savedOffset, whose ACK was committed while they waited.
func (q *queueLeader) dropSavedProposals(number, savedOffset uint64) {
	waiting := q.bulkQueues[number]
	if waiting == nil {
		return
	}
	waiting.proposals = slices.DeleteFunc(waiting.proposals, func(proposal *bulkProposal) bool {
		receive := proposal.command.Receive
		isSaved := receive != nil && receive.Offset+uint64(len(proposal.payload)) <= savedOffset
		if isSaved {
			proposal.done(nil)
		}
		return isSaved
	})
	if len(waiting.proposals) == 0 {
		delete(q.bulkQueues, number)
	}
}

// flushBulkQueues proposes every waiting payload, regardless of the window.
func (q *queueLeader) flushBulkQueues() {
	for _, number := range slices.Sorted(maps.Keys(q.bulkQueues)) {
		for waiting := q.bulkQueues[number]; len(waiting.proposals) > 0; {
			waiting.proposeNext()
		}
	}
}
