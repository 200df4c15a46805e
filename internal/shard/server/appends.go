package server

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file handles, on a leader, the writes of an attachment.

func (t *writerTable) buildStatusReply(w *writer) protocol.StreamReply {
	if w.isRefusalPending() {
		return protocol.StreamReply{}
	}
	return protocol.StreamReply{Status: new(w.status), Version: protocol.StatusVersion{Fence: t.shard.fence, Counter: w.version}}
}

const typicalReplyBytes = 32

// appendCall is answered once each of its appends has a reply.
type appendCall struct {
	*rpc.Incoming[protocol.AppendBatch, protocol.AppendReplies]
	// replies has parts of buffer.
	replies      protocol.AppendReplies
	buffer       []byte
	pendingCount int
}

// pendingAppend is one element of an appendCall.
type pendingAppend struct {
	protocol.AppendRequest
	body  []byte
	call  *appendCall
	index int
	// table and writer are set once the stream is found.
	table  *writerTable
	writer *writer
}

func (p *pendingAppend) sendReply(reply *protocol.AppendReply) {
	call, start := p.call, len(p.call.buffer)
	call.buffer = reply.AppendFields(call.buffer)
	call.replies[p.index] = call.buffer[start:]
	if call.pendingCount--; call.pendingCount == 0 {
		call.Reply(call.replies, nil)
	}
}

func (p *pendingAppend) sendFailure(failure protocol.Failure) {
	p.sendReply(&protocol.AppendReply{Failure: failure})
}

func (r *replica) handleAppends(incoming *rpc.Incoming[protocol.AppendBatch, protocol.AppendReplies]) {
	r.prefetchAppends(incoming.Request.Appends)
	count, body := len(incoming.Request.Appends), incoming.Body
	call, appends := &appendCall{incoming, make(protocol.AppendReplies, count), make([]byte, 0, count*typicalReplyBytes), count}, make([]pendingAppend, count)
	call.OnCancel(func() {
		for index := range appends {
			if w := appends[index].writer; w != nil {
				w.parked = slices.DeleteFunc(w.parked, func(parked *pendingAppend) bool { return parked.call == call })
			}
		}
	})
	for index := range appends {
		next := &appends[index]
		next.AppendRequest, next.call, next.index = incoming.Request.Appends[index], call, index
		length := min(uint64(next.ByteCount), uint64(len(body)))
		next.body, body = body[:length], body[length:]
		r.handleAppend(next)
	}
}

func (r *replica) handleAppend(p *pendingAppend) {
	q, stream := r.findStream(p.Attachment.Stream)
	switch {
	case stream == nil && p.call.Request.IsShared, r.host.router.RejectsCredential(p.Credential):
		p.sendFailure(protocol.FailureMustWait)
	case stream == nil:
		restoreStream(r, p.call.Incoming, p.Attachment.Stream, func() { r.handleAppend(p) }, func() { p.sendFailure(protocol.ReplyNotFound.Failure) })
	case q.writers.isWriterRevoked(stream, p.Append.WriterDevice):
		p.sendFailure(protocol.FailureRevoked)
	default:
		p.table, p.writer = q.writers, q.writers.findOrAttachWriter(stream, p.Attachment.Credit)
		p.acceptAppend(stream)
	}
}

// isWriterRevoked consults each registry once for a stream's own device, whose record is in no cache.
func (t *writerTable) isWriterRevoked(stream *custody.Stream, device fleet.DeviceID) bool {
	w, generation := t.byStream.Get(stream.ID.Number), t.host.getRegistryGeneration()
	if w == nil || device != 0 {
		return t.host.IsWriterRevoked(stream, device)
	}
	if w.allowedGeneration == generation {
		return false
	}
	isRevoked := t.host.IsWriterRevoked(stream, 0)
	if !isRevoked && !t.host.isLiveOnly(stream) {
		w.allowedGeneration = generation
	}
	return isRevoked
}

// acceptAppend proposes p once the bytes before it are in the log.
func (p *pendingAppend) acceptAppend(stream *custody.Stream) {
	t, w := p.table, p.writer
	switch isNext := w.mayPropose(p); {
	case p.call.Request.IsShared && (!isNext || t.bulk.MustQueue(stream.ID.Number, p.Append.Offset, len(p.body))):
		p.sendFailure(protocol.FailureMustWait)
	case isNext:
		p.proposeAppend(stream)
		t.proposeParkedAppends(stream, w)
	default:
		w.parked = append(w.parked, p)
		slices.SortStableFunc(w.parked, func(a, b *pendingAppend) int { return cmp.Compare(a.Append.Offset, b.Append.Offset) })
	}
}

func (w *writer) mayPropose(p *pendingAppend) bool {
	return p.Append.Offset <= w.proposedEnd || w.status.IsWriteCut
}

func (t *writerTable) proposeParkedAppends(stream *custody.Stream, w *writer) {
	for len(w.parked) > 0 && w.mayPropose(w.parked[0]) {
		next := w.parked[0]
		w.parked = slices.Delete(w.parked, 0, 1)
		next.proposeAppend(stream)
	}
}

func (p *pendingAppend) proposeAppend(stream *custody.Stream) {
	t, w := p.table, p.writer
	if end := p.Append.Offset + uint64(len(p.body)); end > w.proposedEnd {
		w.proposedEnd = end
		if !w.status.IsWriteCut && w.finalRefusal == nil && w.allowedGeneration != t.host.getRegistryGeneration() {
			w.finalRefusal = t.admission.refuseIfLiveOnly(stream)
		}
		p.Append.IsRefused = w.finalRefusal != nil
	}
	command := custody.Command{Stream: stream.ID, Operation: &p.Append, OwnerEpoch: p.Attachment.OwnerEpoch}
	switch {
	case t.bulk.MustQueue(stream.ID.Number, p.Append.Offset, len(p.body)):
		t.bulk.ProposeBody(stream.ID.Number, p.Append.Offset, command, p.body, p.ObserveResult)
	case p.call.Request.IsOnTick:
		t.shard.logCommand(command, p.body, commandlog.UrgencyOnTick, p)
	default:
		t.shard.logCommand(command, p.body, commandlog.UrgencyPrompt, p)
	}
}

// ObserveResult implements commandlog.Observer.
func (p *pendingAppend) ObserveResult(result *custody.Result) {
	if result == nil {
		return
	}
	if result.Failure != custody.FailureNone {
		p.sendFailure(protocol.Failure(result.Failure))
		return
	}
	t, stream, offset := p.table, result.Stream, p.Append.Offset
	w := t.findOrAttachWriter(stream, p.Attachment.Credit)
	w.recordAppend(p.Attachment.HandleID, result.HasAppended)
	if result.IsPlainAppend {
		t.merges.KeepBytes(stream.ID.Number, offset, p.body)
	}
	isOverlapping := stream.Out.IsHashed && offset < w.status.Saved && w.status.Saved < offset+uint64(len(p.body))
	if isOverlapping {
		savedBytes := int(w.status.Saved - offset) // Without them, the state machine can compare their hash.
		p.Append, p.body = bulk.SliceAppend(p.Append, p.body, savedBytes, len(p.body), true), p.body[savedBytes:]
	}
	// With a gap, the bytes before the append came from an edge that was fenced before they applied.
	if hasGap := w.status.Saved < offset; isOverlapping || hasGap && !w.status.IsWriteCut && !w.status.IsFINSaved {
		w.proposedEnd = w.status.Saved
		t.shard.handleAppend(p)
		return
	}
	var reply protocol.AppendReply
	if !w.isRefusalPending() {
		reply.Status, reply.Version = w.status, protocol.StatusVersion{Fence: t.shard.fence, Counter: w.version}
		// The caller ignores the reply to a repeated call if it has received an earlier one.
		if result.HasAppended && p.call.IsPending() {
			w.repliedID, w.repliedVersion = p.Attachment.HandleID, w.version
		}
	}
	p.sendReply(&reply)
	t.proposeParkedAppends(stream, w)
}
