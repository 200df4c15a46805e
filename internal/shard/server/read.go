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
func findReadable(stream *custody.Stream, request *protocol.ReadRequest) ([]custody.Extent, protocol.Failure) {
	if stream == nil {
		return nil, protocol.Failure(custody.FailureNotFound)
	}
	buffer, extents := &stream.In.Buffer, stream.In.FindExtents(request.Offset)
	if request.IsOutbound {
		buffer, extents = &stream.Out.Buffer, stream.Out.FindExtents(request.Offset)
	}
	if extents = leader.SelectRead(extents, request.Offset); extents != nil {
		return extents, 0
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
	if extents[0].Index == custody.SourceIndex {
		r.readSource(id, offset, extents[0].End, done)
		return
	}
	r.readExtentParts(id, extents, offset, func(parts [][]byte) {
		if parts == nil {
			done(nil)
		} else {
			done(protocol.JoinParts(parts))
		}
	})
}

// readExtentParts is ReadExtents for extents of the log, with one part for each.
func (r *replica) readExtentParts(id fleet.StreamID, extents []custody.Extent, offset uint64, done func(parts [][]byte)) {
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

// extendRead returns the first of a reply's extents: at least minCount, and those that end within the request's MaxBufferedBytes.
// A gateway without a replica waits a round trip for each read, and could not catch up with a download one extent at a time.
func extendRead(stream *custody.Stream, request *protocol.ReadRequest, minCount int) []custody.Extent {
	extents, count := stream.In.FindExtents(request.Offset), minCount
	for count < min(len(extents), leader.MaxReadExtentCount) && extents[count].End-request.Offset <= request.MaxBufferedBytes {
		count++
	}
	return extents[:count]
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
		extents, reason := findReadable(r.machine.GetStream(call.Request.Stream), &call.Request)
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
				if _, reason := findReadable(stream, &call.Request); reason != 0 {
					call.Reply(reason, nil)
				} else {
					retryRead()
				}
			})
		case reason != 0 || call.Request.IsProbe && extents[len(extents)-1].End-call.Request.Offset > protocol.MaxSmallBodyBytes:
			call.Reply(reason, nil)
		case !call.Request.IsOutbound && !call.Request.IsProbe && extents[0].End-extents[0].Offset > protocol.MaxSmallBodyBytes:
			extents = extendRead(r.machine.GetStream(call.Request.Stream), &call.Request, len(extents))
			r.readExtentParts(call.Request.Stream, extents, call.Request.Offset, func(parts [][]byte) {
				if parts == nil {
					r.host.config.Loop.NewTimer(retryRead).Reset(leader.ReadRetryDelay)
				} else {
					call.ReplyWithPrefix(0, parts)
				}
			})
		default:
			r.ReadExtents(call.Request.Stream, extents, call.Request.Offset, func(data []byte) {
				if data == nil {
					r.host.config.Loop.NewTimer(retryRead).Reset(leader.ReadRetryDelay)
				} else {
					call.Reply(0, data)
				}
			})
		}
		return true
	})
	call.OnCancel(func() {
		isCancelled = true
		stopWaiting()
	})
}

func (r *replica) HasStream(id fleet.StreamID) bool { return r.machine.GetStream(id) != nil }

func (r *replica) FindLocalExtents(request *protocol.ReadRequest) []custody.Extent {
	extents, _ := findReadable(r.machine.GetStream(request.Stream), request)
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
