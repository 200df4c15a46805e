package server

import (
	"cmp"
	"maps"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const lostExtentTimeout = 5 * time.Second

// findReadable returns the extents for one read, or the reason why there will
// never be any. With neither, the reader has to wait.
func (r *replica) findReadable(stream *custody.Stream, request *protocol.ReadRequest) ([]custody.Extent, protocol.Failure) {
	if stream == nil {
		return nil, protocol.Failure(custody.FailureNotFound)
	}
	buffer, extents := &stream.In.Buffer, stream.In.FindExtents(request.Offset)
	if request.IsOutbound {
		buffer, extents = &stream.Out.Buffer, stream.Out.FindExtents(request.Offset)
	}
	if count := len(leader.SelectRead(extents, request.Offset)); count > 0 {
		// A download would not catch up with its radio at one extent in each round trip.
		for !r.host.isOnBoard() && count < min(len(extents), leader.MaxReadExtentCount) && extents[count].End-request.Offset <= request.MaxBufferedBytes {
			count++
		}
		return extents[:count], 0
	}
	switch {
	case request.Offset < buffer.Start:
		return nil, protocol.FailureFreed
	case request.IsOutbound || buffer.End == custody.EndFIN:
		return nil, protocol.FailureEOF
	case buffer.End == custody.EndReset || stream.In.IsCut || stream.In.Stop != custody.StopNone:
		return nil, protocol.Failure(custody.FailureCut)
	default:
		return nil, 0
	}
}

// isReadOverdue reports whether the oldest byte of the requested reply has reached its deadline. The read must then wait for
// the log, in which an acknowledgement of that byte or a clock correction may still precede the expiry.
func (r *replica) isReadOverdue(request *protocol.ReadRequest) bool {
	stream := r.machine.GetStream(request.Stream)
	return stream != nil && !request.IsOutbound && stream.In.IsOverdue(r.host.config.Clock.Now())
}

// ReadExtents passes done the extents' bytes from offset on, or nil if one cannot be read.
func (r *replica) ReadExtents(id fleet.StreamID, extents []custody.Extent, offset uint64, done func(data []byte)) {
	r.readExtentParts(id, extents, offset, func(parts [][]byte) {
		if parts == nil {
			done(nil)
		} else {
			done(protocol.JoinParts(parts))
		}
	})
}

// readExtentParts is ReadExtents with one part for each extent.
func (r *replica) readExtentParts(id fleet.StreamID, extents []custody.Extent, offset uint64, done func(parts [][]byte)) {
	if extents[0].Index == custody.SourceIndex {
		r.readSource(id, offset, extents[0].End, func(data []byte) {
			if data == nil {
				done(nil)
			} else {
				done([][]byte{data})
			}
		})
		return
	}
	bodies := make([]commandlog.Body, len(extents))
	for position, extent := range extents {
		bodies[position] = commandlog.Body{Reference: extent.Index, Length: int(extent.End - extent.Offset)}
	}
	r.log.ReadBodies(bodies, func(parts [][]byte, mayRetry bool) {
		if mayRetry {
			done(nil)
			return
		}
		for position, extent := range extents {
			if r.observeRead(extent.Index, parts[position] != nil) {
				r.ProposeCommand(r.host.buildLossCommand(id, extent.Index), nil, nil)
			}
			if parts[position] == nil {
				done(nil)
				return
			}
			parts[position], offset = parts[position][offset-extent.Offset:], extent.End
		}
		done(parts)
	})
}

// observeRead reports whether a body has been unreadable on every replica for lostExtentTimeout.
func (r *replica) observeRead(index uint64, hasSucceeded bool) (isLost bool) {
	if hasSucceeded {
		delete(r.unreadableSince, index)
		return false
	}
	now := r.host.config.Loop.Now()
	if r.unreadableSince[index] = cmp.Or(r.unreadableSince[index], now); now-r.unreadableSince[index] >= lostExtentTimeout {
		delete(r.unreadableSince, index)
		isLost = true
	}
	// An extent that was freed during its read is never read again.
	maps.DeleteFunc(r.unreadableSince, func(_ uint64, since time.Duration) bool { return now-since > 2*lostExtentTimeout })
	return isLost
}

func (r *replica) handleRead(call *rpc.Incoming[protocol.ReadRequest, protocol.Failure]) {
	if q, stream := r.findStream(call.Request.Stream); stream != nil && !call.Request.IsOutbound {
		q.receiver.Pressure.ObserveRead(stream, call.Request.Offset)
	}
	isCancelled := false
	retryRead := func() {
		if !isCancelled {
			r.handleRead(call)
		}
	}
	stopWaiting := r.WaitForStream(call.Request.Stream, func() bool {
		extents, reason := r.findReadable(r.machine.GetStream(call.Request.Stream), &call.Request)
		switch {
		case extents != nil && r.isReadOverdue(&call.Request):
			r.host.config.Loop.NewTimer(retryRead).Reset(leader.ReadRetryDelay)
		case reason == 0 && extents == nil:
			parts := r.readBuffer(&call.Request)
			if parts == nil {
				return false
			}
			call.ReplyWithPrefix(0, parts)
		case reason == protocol.Failure(custody.FailureNotFound):
			lookUpStream(r, call, call.Request.Stream, func(stream *custody.Stream) {
				if _, reason := r.findReadable(stream, &call.Request); reason != 0 {
					call.Reply(reason, nil)
				} else {
					retryRead()
				}
			})
		case reason != 0:
			call.Reply(reason, nil)
		default:
			r.replyWithExtents(call, extents, retryRead)
		}
		return true
	})
	call.OnCancel(func() {
		isCancelled = true
		stopWaiting()
	})
}

// replyWithExtents continues with the buffered bytes that follow extents. The reader would otherwise never overtake the bytes that are being stored.
func (r *replica) replyWithExtents(call *rpc.Incoming[protocol.ReadRequest, protocol.Failure], extents []custody.Extent, retryRead func()) {
	request := &call.Request
	buffered := r.readBufferAfter(request, extents)
	if request.IsProbe && buffered == nil && extents[len(extents)-1].End-request.Offset > protocol.MaxSmallBodyBytes {
		call.Reply(0, nil)
		return
	}
	r.readExtentParts(request.Stream, extents, request.Offset, func(parts [][]byte) {
		switch {
		case parts == nil:
			r.host.config.Loop.NewTimer(retryRead).Reset(leader.ReadRetryDelay)
		case len(parts[0]) <= protocol.MaxSmallBodyBytes: // A caller on this node would get only that part.
			call.ReplyWithPrefix(0, append([][]byte{protocol.JoinParts(parts)}, buffered...))
		default:
			call.ReplyWithPrefix(0, append(parts, buffered...))
		}
	})
}

// readBufferAfter is readBuffer for the part of request that follows extents.
func (r *replica) readBufferAfter(request *protocol.ReadRequest, extents []custody.Extent) [][]byte {
	start, end := extents[len(extents)-1].End, request.Offset+request.MaxBufferedBytes
	if start >= end {
		return nil
	}
	return r.readBuffer(&protocol.ReadRequest{Stream: request.Stream, Offset: start, MaxBufferedBytes: end - start})
}

func (r *replica) HasStream(id fleet.StreamID) bool { return r.machine.GetStream(id) != nil }

func (r *replica) FindLocalExtents(request *protocol.ReadRequest) []custody.Extent {
	extents, _ := r.findReadable(r.machine.GetStream(request.Stream), request)
	if r.isReadOverdue(request) || r.isStaleFollower() {
		return nil
	}
	return extents
}

// readBuffer returns nil unless this replica leads, and has buffered bytes for request.
func (r *replica) readBuffer(request *protocol.ReadRequest) [][]byte {
	if q, stream := r.findStream(request.Stream); stream != nil {
		return q.receiver.ReadBuffer(stream, request.Offset, request.MaxBufferedBytes)
	}
	return nil
}

// isStaleFollower reports whether a read should go to the leader instead of this replica.
func (r *replica) isStaleFollower() bool {
	isStale := r.host.config.IsReplicaStale
	return !r.IsServing() && isStale != nil && isStale(r.id)
}
