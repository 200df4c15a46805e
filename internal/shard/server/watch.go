package server

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file handles, on a leader, the call with which an attachment waits for a change of its status.

type watchCall = rpc.Incoming[protocol.WatchRequest, protocol.StreamReply]

// watch repeats the fields of its call that each write reads.
type watch struct {
	handleID, ownerEpoch uint64
	call                 *watchCall
}

func (r *replica) handleWatch(call *watchCall) {
	key := call.Request.Attachment
	q, stream := r.findStream(key.Stream)
	if stream == nil {
		recallStream(r, call, key.Stream, r.handleWatch)
		return
	}
	// Replies to appends raise the credit without ending a watch, so one that was made for an earlier leader may report too little.
	if call.Request.Known.Fence == r.fence {
		q.admission.inherited.removeStream(stream)
	} else if q.admission.needsCreditReport(stream) {
		call.Reply(protocol.StreamReply{Version: protocol.StatusVersion{Fence: r.fence}}, nil)
		return
	}
	w := q.writers.attachWriter(stream, key.Credit)
	w.holders.addHandle(key.HandleID)
	if w.watches = append(w.watches, watch{key.HandleID, key.OwnerEpoch, call}); call.Request.BlockedEnd > w.blockedEnd {
		w.blockedEnd = call.Request.BlockedEnd
		q.writers.refreshWriter(key.Stream.Number)
	}
	call.OnCancel(func() {
		if w.watches = slices.DeleteFunc(w.watches, func(other watch) bool { return other.call == call }); len(w.watches) == 0 {
			q.writers.removeWriter(key.Stream.Number)
		}
	})
	q.writers.answerWatches(key.Stream.Number, stream)
}

// answerWatches follows each change of a writer's status. stream is nil if it no longer exists.
func (t *writerTable) answerWatches(number uint64, stream *custody.Stream) {
	w := t.byStream.Get(number)
	if w == nil {
		return
	}
	w.watches = slices.DeleteFunc(w.watches, func(next watch) bool {
		var reply protocol.StreamReply
		switch {
		case stream == nil:
			reply = protocol.ReplyNotFound
		case stream.IsFenced(next.ownerEpoch):
			reply.Failure = protocol.Failure(custody.FailureFenced)
		case w.repliedID == next.handleID && w.repliedVersion == w.version, w.isRefusalPending(),
			next.call.Request.Known == protocol.StatusVersion{Fence: t.shard.fence, Counter: w.version}:
			return false
		default:
			reply = t.buildStatusReply(w)
		}
		w.lastSeenAt = t.Loop.Now()
		t.unwatched.Add(number)
		next.call.Reply(reply, nil)
		return true
	})
}

// failWatches precedes the end of a queue whose shard goes on.
func (t *writerTable) failWatches() {
	for _, number := range t.byStream.ListIDs() {
		t.answerWatches(number, nil)
	}
}
