package bulk

import (
	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file saves small pieces of the uploads that wait for their turn.

// requestProgress has an upload's next piece wait for credit, unless the previous one is still waiting or uncommitted.
func (p *Proposer) requestProgress(number uint64) {
	queue, stream := p.waiting.Get(number), p.Queue.GetStream(number)
	if queue.turnTimer.Reset(maxTurnInterval); stream == nil || queue.progress != nil || !custody.IsOperation[custody.Append](queue.proposals[0].command) {
		return
	}
	transfer := &credit.Transfer{Customer: stream.Spec.Customer, ByteCount: ProgressPieceBytes}
	queue.progress, transfer.OnStart = transfer, func() {
		queue.isProgressStarted = true
		p.proposeProgress(number, func() {
			queue.progress, queue.isProgressStarted = nil, false
			transfer.Finish()
		})
	}
	p.window.addProgressTransfer(transfer)
}

// proposeProgress proposes an upload's next ProgressPieceBytes, and calls returnCredit once they are applied or the leadership ends.
// A body that ends within those bytes is proposed itself, because its writer sends no further partial append before the answer.
func (p *Proposer) proposeProgress(number uint64, returnCredit func()) {
	queue, stream, pendingCount := p.waiting.Get(number), p.Queue.GetStream(number), 1
	finishProposal := func() {
		if pendingCount--; pendingCount == 0 {
			returnCredit()
		}
	}
	defer finishProposal()
	if stream == nil {
		return
	}
	for offset, limit := stream.Out.Saved, stream.Out.Saved+ProgressPieceBytes; len(queue.proposals) > 0; {
		next := queue.proposals[0]
		end := next.offset + uint64(len(next.body))
		if !custody.IsOperation[custody.Append](next.command) || next.offset > offset || end > limit && offset == limit {
			return
		}
		if pendingCount++; end > limit {
			piece := next.sliceBody(stream, offset, limit)
			p.Shard.SubmitProposal(*piece.command, piece.body, func(*custody.Result) { finishProposal() })
			return
		}
		offset = max(offset, end)
		if p.proposeNext(number, finishProposal); queue.transfer != nil && len(queue.proposals) > 0 {
			queue.transfer.ByteCount = int64(len(queue.proposals[0].body)) // The next body keeps the turn.
		}
	}
}

// sliceBody returns the proposal of an upload's bytes from offset start to end.
func (b bulkProposal) sliceBody(stream *custody.Stream, start, end uint64) bulkProposal {
	command, first, last := *b.command, int(start-b.offset), int(end-b.offset)
	command.Operation = new(SliceAppend(*custody.GetOperation[custody.Append](b.command), b.body, first, last, stream.Out.IsHashed))
	return bulkProposal{&command, start, b.body[first:last], b.done}
}

// SliceAppend returns the append of body[start:end], given that of the whole body.
func SliceAppend(whole custody.Append, body []byte, start, end int, isHashed bool) custody.Append {
	part, hash := whole, api.ContentHash(whole.StartHash)
	part.Offset, part.IsFIN = whole.Offset+uint64(start), whole.IsFIN && end == len(body)
	if isHashed {
		_, _ = hash.Write(body[:start])
		part.StartHash = uint64(hash)
		_, _ = hash.Write(body[start:end])
		part.EndHash = uint64(hash)
	}
	return part
}
