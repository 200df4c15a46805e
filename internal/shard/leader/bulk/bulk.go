// Package bulk admits large bodies to a shard's log, by their customers' credit.
package bulk

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A log commits in order, so a small command waits for all bytes that were proposed before it.
// Large bodies therefore wait outside the log until their customer has credit. They also
// wait while a follower of their shard lags, or while storing them would add to congestion.

const (
	// A sender needs its ACKs, so an upload without a turn for maxTurnInterval has ProgressPieceBytes saved through a second window,
	// which waits for no follower. The sender's retransmission timeout grows to several times that interval.
	ProgressPieceBytes = 8 << 10
	maxTurnInterval    = time.Second

	// laggingBufferTimeout replaces protocol.BufferTimeout while a follower lags, because each stored byte then lengthens a failover.
	laggingBufferTimeout = 15 * time.Second
	// RetryInterval separates the checks of a body that waits for something other than credit.
	RetryInterval = 10 * time.Millisecond
)

// Proposer has the waiting bodies of one direction of a queue.
type Proposer struct {
	*leader.Context
	window *Window
	// isAwaitingClient, if not nil, is that of the queue's receiver.
	isAwaitingClient func(number, offset uint64, timeout time.Duration) bool
	waiting          idmap.Map[uint64, bulkQueue]
	// retries has the streams whose next body is delayed by something other than credit.
	retries *loop.WorkQueue[uint64]
}

// bulkQueue holds one stream's waiting proposals, in order.
type bulkQueue struct {
	proposals []bulkProposal
	// transfer is nil unless the first proposal waits for credit.
	transfer  *credit.Transfer
	turnTimer loop.Timer
	// progress is the upload's only piece, from its request for credit until its commit.
	progress          *credit.Transfer
	isProgressStarted bool
}

type bulkProposal struct {
	command *custody.Command
	offset  uint64
	body    []byte
	done    func(*custody.Result)
}

// NewProposer takes a nil isAwaitingClient for uploads.
func NewProposer(context *leader.Context, window *Window, isAwaitingClient func(number, offset uint64, timeout time.Duration) bool) *Proposer {
	p := &Proposer{Context: context, window: window, isAwaitingClient: isAwaitingClient}
	p.retries = loop.NewWorkQueue(p.Loop, RetryInterval, p.requestCredit)
	return p
}

// MustQueue reports whether byteCount bytes at a stream's offset wait outside the log.
func (p *Proposer) MustQueue(number, offset uint64, byteCount int) bool {
	return p.waiting.Get(number) != nil || protocol.IsBulkBody(offset, byteCount)
}

// ProposeBody is ProposeCommand for a stream's bytes at offset. Only the order within that stream's bytes is kept.
// done gets nil if DropSavedProposals removes the proposal.
func (p *Proposer) ProposeBody(number, offset uint64, command custody.Command, body []byte, done func(*custody.Result)) {
	queue := p.waiting.Get(number)
	if !p.MustQueue(number, offset, len(body)) || p.IsStopped {
		p.ProposeCommand(number, command, body, done)
		return
	}
	if queue == nil {
		queue = &bulkQueue{turnTimer: p.HostLoop.NewTimer(func() { p.requestProgress(number) })}
		p.waiting.Set(number, queue)
		queue.turnTimer.Reset(maxTurnInterval)
	}
	command.Stream = p.BuildID(number)
	queue.proposals = append(queue.proposals, bulkProposal{new(command), offset, body, done})
	p.requestCredit(number)
}

func (p *Proposer) requestCredit(number uint64) {
	queue := p.waiting.Get(number)
	if queue == nil || queue.transfer != nil {
		return
	}
	transfer := &credit.Transfer{ByteCount: int64(len(queue.proposals[0].body))}
	if stream := p.Queue.GetStream(number); stream != nil {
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
	p.window.AddBulkTransfer(transfer)
}

// isDelayed reports whether a body must wait for a client or a follower. Expedited streams and the first bytes of a stream wait for no follower.
func (p *Proposer) isDelayed(number, offset uint64) bool {
	isUpload := p.isAwaitingClient == nil
	if !isUpload && p.IsCongested() && p.isAwaitingClient(number, offset, protocol.CongestedBufferTimeout) {
		return true
	}
	stream, isPreferred := p.Queue.GetStream(number), isUpload || !p.isAwaitingClient(number, offset, laggingBufferTimeout)
	return stream != nil && stream.Spec.Priority != fleet.PriorityExpedited && offset >= admission.SmallStreamBytes && p.Shard.IsThrottled(isPreferred)
}

// proposeNext proposes a stream's first waiting body, and calls returnCredit once that is applied or the leadership ends.
func (p *Proposer) proposeNext(number uint64, returnCredit func()) {
	next := p.takeProposal(number)
	done, byteCount, isUpload := next.done, len(next.body), custody.IsOperation[custody.Append](next.command)
	if stream := p.Queue.GetStream(number); isUpload && stream != nil && next.offset < stream.Out.Saved && stream.Out.Saved < next.offset+uint64(byteCount) {
		next = next.sliceBody(stream, stream.Out.Saved, next.offset+uint64(byteCount)) // Pieces have saved the rest.
	}
	inFlightBytes := p.window.CountInFlightBytes()
	p.Shard.SubmitProposal(*next.command, next.body, func(result *custody.Result) {
		if result != nil {
			p.window.RecordBulkDelay(byteCount, inFlightBytes, isUpload)
			done(result)
		}
		returnCredit()
	})
}

func (p *Proposer) takeProposal(number uint64) bulkProposal {
	queue := p.waiting.Get(number)
	next := queue.proposals[0]
	if queue.proposals[0], queue.proposals = (bulkProposal{}), queue.proposals[1:]; len(queue.proposals) > 0 {
		queue.turnTimer.Reset(maxTurnInterval)
	} else {
		p.removeQueue(number)
	}
	return next
}

func (p *Proposer) removeQueue(number uint64) {
	queue := p.waiting.Get(number)
	p.waiting.Delete(number)
	if queue.turnTimer.Stop(); queue.progress != nil && !queue.isProgressStarted {
		queue.progress.Finish()
	}
	if queue.transfer != nil {
		queue.transfer.Finish()
	}
}

// DropSavedProposals removes a stream's bodies below savedOffset, whose ACK was committed while they waited.
func (p *Proposer) DropSavedProposals(number, savedOffset uint64) {
	for queue := p.waiting.Get(number); queue != nil && len(queue.proposals) > 0; {
		if first := &queue.proposals[0]; first.offset+uint64(len(first.body)) > savedOffset {
			return
		}
		p.takeProposal(number).done(nil)
	}
}

// ProposeAll proposes every waiting body, regardless of credit.
func (p *Proposer) ProposeAll() {
	for _, number := range p.waiting.ListIDs() {
		for p.waiting.Get(number) != nil {
			p.proposeNext(number, func() {})
		}
	}
}

// IsIdle reports whether no body waits.
func (p *Proposer) IsIdle() bool { return p.waiting.Len() == 0 }

// DiscardAll follows the end of the leadership.
func (p *Proposer) DiscardAll() {
	for _, number := range p.waiting.ListIDs() {
		p.removeQueue(number)
	}
}
