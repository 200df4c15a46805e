package server

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A log commits in order, so a small command waits for all bytes that were proposed before it.
// Large payloads therefore wait outside the log until their customer has credit. They also
// wait while a follower of their shard lags, or while storing them would add to congestion.

const (
	// A replication budget is extended by this rate for the shard's shortest commit time.
	bulkBytesPerSecond = 300e6
	// It shrinks while commits take this much longer than twice the shortest. That of uploads tolerates twice as much, so downloads yield first.
	maxQueueDelay = 50 * time.Millisecond
	// A sender needs its ACKs, so an upload without a turn for maxTurnInterval has progressPieceBytes saved regardless.
	// The sender's retransmission timeout grows to several times that interval.
	progressPieceBytes = 8 << 10
	maxTurnInterval    = time.Second

	bulkRetryInterval = 10 * time.Millisecond
)

// bulkProposer has the waiting payloads of one direction of a queue.
type bulkProposer struct {
	*queueContext
	window *credit.Window
	// isAwaitingClient, if not nil, is that of the queue's receiver.
	isAwaitingClient func(number, offset uint64, timeout time.Duration) bool
	waiting          map[uint64]*bulkQueue
	// retries has the streams whose next payload is delayed by something other than credit.
	retries *loop.WorkQueue[uint64]
}

// bulkQueue holds one stream's waiting proposals, in order.
type bulkQueue struct {
	proposals []bulkProposal
	// transfer is nil unless the first proposal waits for credit.
	transfer  *credit.Transfer
	turnTimer loop.Timer
}

type bulkProposal struct {
	command *custody.Command
	offset  uint64
	payload []byte
	done    func(*custody.Result)
}

func newBulkProposer(context *queueContext, window *credit.Window) *bulkProposer {
	p := &bulkProposer{queueContext: context, window: window, waiting: map[uint64]*bulkQueue{}}
	p.retries = loop.NewWorkQueue(p.loop, bulkRetryInterval, p.requestCredit)
	return p
}

// mustQueue reports whether byteCount bytes at a stream's offset wait outside the log.
func (p *bulkProposer) mustQueue(number, offset uint64, byteCount int) bool {
	return p.waiting[number] != nil || protocol.IsBulkPayload(offset, byteCount)
}

// proposePayload is proposeCommand for a stream's bytes at offset. Only the order within that stream's bytes is kept.
// done gets nil if dropSavedProposals removes the proposal.
func (p *bulkProposer) proposePayload(number, offset uint64, command custody.Command, payload []byte, done func(*custody.Result)) {
	queue := p.waiting[number]
	if !p.mustQueue(number, offset, len(payload)) || p.isStopped {
		p.proposeCommand(number, command, payload, done)
		return
	}
	if queue == nil {
		queue = &bulkQueue{turnTimer: p.host.config.Loop.NewTimer(func() { p.proposeProgress(number) })}
		p.waiting[number] = queue
		queue.turnTimer.Reset(maxTurnInterval)
	}
	command.Stream = p.buildID(number)
	queue.proposals = append(queue.proposals, bulkProposal{new(command), offset, payload, done})
	p.requestCredit(number)
}

func (p *bulkProposer) requestCredit(number uint64) {
	queue := p.waiting[number]
	if queue == nil || queue.transfer != nil {
		return
	}
	transfer := &credit.Transfer{ByteCount: int64(len(queue.proposals[0].payload))}
	if stream := p.queue.GetStream(number); stream != nil {
		transfer.Customer = stream.Spec.Customer
	}
	queue.transfer, transfer.OnStart = transfer, func() {
		if queue.transfer = nil; p.isDelayed(number, queue.proposals[0].offset) {
			p.retries.Add(number)
			transfer.Finish()
			return
		}
		p.proposeNext(number, transfer.Finish)
		p.requestCredit(number)
	}
	p.shard.addBulkTransfer(p.window, transfer)
}

func (r *replica) addBulkTransfer(window *credit.Window, transfer *credit.Transfer) {
	shortest, _ := r.log.GetCommitTimes()
	window.ExtendCapacity(int64(bulkBytesPerSecond*shortest.Seconds()), r.host.config.Loop.Now())
	if window.AddTransfer(transfer); window.HasBacklog() {
		r.host.flusher.EndDeferral() // Only commits return credit.
	}
}

// recordBulkDelay follows the commit of a transfer of window.
func (r *replica) recordBulkDelay(window *credit.Window, byteCount int, isUpload bool) {
	maxDelay := maxQueueDelay
	if isUpload {
		maxDelay *= 2
	}
	shortest, latest := r.log.GetCommitTimes()
	window.RecordDelay(byteCount, latest-shortest, maxDelay+shortest)
}

// isDelayed reports whether a payload must wait for a client or a follower. Expedited streams and the first bytes of a stream wait for no follower.
func (p *bulkProposer) isDelayed(number, offset uint64) bool {
	isUpload := p.isAwaitingClient == nil
	if !isUpload && p.host.IsCongested() && p.isAwaitingClient(number, offset, protocol.CongestedBufferTimeout) {
		return true
	}
	stream, isPreferred := p.queue.GetStream(number), isUpload || !p.isAwaitingClient(number, offset, laggingBufferTimeout)
	return stream != nil && stream.Spec.Priority != fleet.PriorityExpedited && offset >= admission.SmallStreamBytes && p.shard.group.IsThrottled(isPreferred)
}

// proposeNext proposes a stream's first waiting payload, and calls returnCredit once that is applied or the leadership ends.
func (p *bulkProposer) proposeNext(number uint64, returnCredit func()) {
	next := p.takeProposal(number)
	done, byteCount, isUpload := next.done, len(next.payload), custody.IsOperation[custody.Append](next.command)
	p.shard.submitProposal(*next.command, next.payload, func(result *custody.Result) {
		if result != nil {
			p.shard.recordBulkDelay(p.window, byteCount, isUpload)
			done(result)
		}
		returnCredit()
	})
}

// proposeProgress proposes a copy of an upload's next bytes. The waiting payload overlaps them later.
func (p *bulkProposer) proposeProgress(number uint64) {
	queue, stream := p.waiting[number], p.queue.GetStream(number)
	queue.turnTimer.Reset(maxTurnInterval)
	for _, next := range queue.proposals {
		write := custody.GetOperation[custody.Append](next.command)
		if stream == nil || write == nil || next.offset > stream.Out.Saved {
			return
		}
		if start := int(stream.Out.Saved - next.offset); start < len(next.payload) {
			command, end := *next.command, min(start+progressPieceBytes, len(next.payload))
			command.Operation = new(sliceAppend(*write, next.payload, start, end, stream.Out.IsHashed))
			p.shard.proposeCommand(command, next.payload[start:end], nil)
			return
		}
	}
}

func (p *bulkProposer) takeProposal(number uint64) bulkProposal {
	queue := p.waiting[number]
	next := queue.proposals[0]
	if queue.proposals[0], queue.proposals = (bulkProposal{}), queue.proposals[1:]; len(queue.proposals) > 0 {
		queue.turnTimer.Reset(maxTurnInterval)
	} else {
		p.removeQueue(number)
	}
	return next
}

func (p *bulkProposer) removeQueue(number uint64) {
	queue := p.waiting[number]
	if queue.turnTimer.Stop(); queue.transfer != nil {
		queue.transfer.Finish()
	}
	delete(p.waiting, number)
}

// dropSavedProposals removes a stream's payloads below savedOffset, whose ACK was committed while they waited.
func (p *bulkProposer) dropSavedProposals(number, savedOffset uint64) {
	for queue := p.waiting[number]; queue != nil && len(queue.proposals) > 0; {
		if first := &queue.proposals[0]; first.offset+uint64(len(first.payload)) > savedOffset {
			return
		}
		p.takeProposal(number).done(nil)
	}
}

// proposeAll proposes every waiting payload, regardless of credit.
func (p *bulkProposer) proposeAll() {
	for _, number := range slices.Sorted(maps.Keys(p.waiting)) {
		for p.waiting[number] != nil {
			p.proposeNext(number, func() {})
		}
	}
}

// discardAll follows the end of the leadership.
func (p *bulkProposer) discardAll() {
	for number := range p.waiting {
		p.removeQueue(number)
	}
}
