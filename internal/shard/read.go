package shard

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
)

const (
	// Small extents are joined until a read has this many bytes, or this many extents.
	minReadBytes       = 64 << 10
	maxReadExtentCount = 64
	// A follower that lags the leader by more than this is bypassed.
	followerLagTimeout = 30 * time.Millisecond
	lostExtentTimeout  = 5 * time.Second
	// A read from this node's disk that takes longer is repeated on the leader.
	localReadTimeout = 2 * time.Second
)

// findReadable returns the extents for one read, or the reason why there will
// never be any. With neither, the reader has to wait.
func findReadable(stream *custody.Stream, request *readRequest) ([]custody.Extent, failure) {
	if stream == nil {
		return nil, failure(custody.FailureNotFound)
	}
	buffer := &stream.In.Buffer
	if request.IsOutbound {
		buffer = &stream.Out.Buffer
	}
	if extents := selectRead(buffer.FindExtents(request.Offset), request.Offset); extents != nil {
		return extents, 0
	}
	switch {
	case request.Offset < buffer.Start:
		return nil, failureFreed
	case request.IsOutbound || buffer.End == custody.EndFIN:
		return nil, failureEOF
	case buffer.End == custody.EndReset || stream.In.IsCut || stream.In.Stop != custody.StopNone:
		return nil, failure(custody.FailureCut)
	default:
		return nil, 0
	}
}

// selectRead returns the first of extents, which hold the bytes from offset on, that make one read. Without extents it returns nil.
func selectRead(extents []custody.Extent, offset uint64) []custody.Extent {
	for index, extent := range extents {
		if extent.End-offset >= minReadBytes || index+1 == min(len(extents), maxReadExtentCount) {
			return extents[:index+1]
		}
	}
	return nil
}

// isReadOverdue reports whether the oldest byte of the requested reply has reached its deadline. The read must then wait for
// the log, in which an acknowledgement of that byte or a clock correction may still precede the expiry.
func (r *replica) isReadOverdue(request *readRequest) bool {
	stream := r.machine.GetStream(request.Stream)
	return stream != nil && !request.IsOutbound && stream.In.IsOverdue(r.host.config.Clock.Now())
}

// readExtents passes done the extents' bytes from offset on, or nil if one cannot be read.
func (r *replica) readExtents(id fleet.StreamID, extents []custody.Extent, offset uint64, done func(data []byte)) {
	payloads := make([]commandlog.Payload, len(extents))
	for position, extent := range extents {
		payloads[position] = commandlog.Payload{Reference: extent.Index, Length: int(extent.End - extent.Offset)}
	}
	r.log.ReadPayloads(payloads, func(parts [][]byte, mayRetry bool) {
		if mayRetry {
			done(nil)
			return
		}
		for position, extent := range extents {
			if r.observeRead(id, extent.Index, parts[position] != nil); parts[position] == nil {
				done(nil)
				return
			}
			parts[position], offset = parts[position][offset-extent.Offset:], extent.End
		}
		done(joinParts(parts))
	})
}

// observeRead fails a stream once one of its extents has been unreadable on every replica for lostExtentTimeout.
func (r *replica) observeRead(id fleet.StreamID, index uint64, hasSucceeded bool) {
	if hasSucceeded {
		delete(r.unreadableSince, index)
		return
	}
	now := r.host.config.Loop.Now()
	if r.unreadableSince[index] = cmp.Or(r.unreadableSince[index], now); now-r.unreadableSince[index] >= lostExtentTimeout {
		delete(r.unreadableSince, index)
		r.proposeCommand(r.host.buildLossCommand(id, index), nil, nil)
	}
	// An extent that was freed during its read is never read again.
	maps.DeleteFunc(r.unreadableSince, func(_ uint64, since time.Duration) bool { return now-since > 2*lostExtentTimeout })
}

// joinParts concatenates parts, without copying a single one.
func joinParts(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

func (r *replica) handleRead(call *rpc.Incoming[readRequest, failure]) {
	if q, stream := r.findStream(call.Request.Stream); stream != nil && !call.Request.IsOutbound {
		q.receiver.pressure.observeRead(stream, call.Request.Offset)
	}
	isCancelled := false
	retryRead := func() {
		if !isCancelled {
			r.handleRead(call)
		}
	}
	stopWaiting := r.waitForStream(call.Request.Stream, func() bool {
		extents, reason := findReadable(r.machine.GetStream(call.Request.Stream), &call.Request)
		switch {
		case extents != nil && r.isReadOverdue(&call.Request):
			r.host.config.Loop.NewTimer(retryRead).Reset(readRetryDelay)
		case reason == 0 && extents == nil:
			parts := r.readBuffer(&call.Request)
			if parts == nil {
				return false
			}
			call.ReplyWithPrefix(0, parts)
		case reason == failure(custody.FailureNotFound):
			lookUpStream(r, call, call.Request.Stream, func(stream *custody.Stream) {
				if _, reason := findReadable(stream, &call.Request); reason != 0 {
					call.Reply(reason, nil)
				} else {
					retryRead()
				}
			})
		case reason != 0 || call.Request.IsProbe:
			call.Reply(reason, nil)
		default:
			r.readExtents(call.Request.Stream, extents, call.Request.Offset, func(data []byte) {
				if data == nil {
					r.host.config.Loop.NewTimer(retryRead).Reset(readRetryDelay)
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

// reader is one read in progress. Committed bytes never change, so it prefers
// this node's replica to moving them over the network again.
type reader struct {
	host        *Host
	shard       fleet.GroupID
	request     readRequest
	done        func([]byte, error)
	cancelStep  func()
	isCancelled bool
}

// StartRead is Service.ReadReply for code on the loop.
func (h *Host) StartRead(id fleet.StreamID, offset uint64, done func([]byte, error)) (cancel func()) {
	return h.startRead(readRequest{Stream: id, Offset: offset}, done)
}

// startRead reads a follower's replica only with the leader's consent if request.IsProbe is set.
func (h *Host) startRead(request readRequest, done func([]byte, error)) (cancel func()) {
	read := &reader{host: h, shard: h.findShard(request.Stream.Spacecraft), request: request, done: done, cancelStep: func() {}}
	if local := h.replicas[read.shard]; read.shard == 0 || h.GetHost(read.shard) != h {
		h.config.Loop.Post(func() { done(nil, ErrNotFound) })
	} else if local == nil || request.IsProbe && !local.isServing() || !read.tryLocalRead(local) {
		read.askLeader(local != nil && !local.isServing() && local.machine.GetStream(request.Stream) != nil)
	}
	return func() {
		read.isCancelled = true
		read.cancelStep()
	}
}

func (r *reader) tryLocalRead(local *replica) bool {
	extents, _ := findReadable(local.machine.GetStream(r.request.Stream), &r.request)
	if config := &r.host.config; extents == nil || local.isReadOverdue(&r.request) || !local.isServing() && config.IsReplicaStale != nil && config.IsReplicaStale(r.shard) {
		return false
	}
	timeout := r.host.config.Loop.NewTimer(func() {
		if !r.isCancelled {
			r.askLeader(false)
		}
	})
	timeout.Reset(localReadTimeout)
	local.readExtents(r.request.Stream, extents, r.request.Offset, func(data []byte) {
		hasTimedOut := !timeout.IsArmed()
		switch timeout.Stop(); {
		case r.isCancelled || hasTimedOut:
		case data == nil:
			r.askLeader(false)
		default:
			r.done(data, nil)
		}
	})
	return true
}

func (r *reader) askLeader(isProbe bool) {
	r.request.IsProbe = isProbe
	cancelCall, leaveWindow := func() {}, func() {}
	handleReply := func(reason failure, data []byte, err error) {
		leaveWindow()
		if err = cmp.Or(err, failureErrors[reason]); err != nil {
			r.done(nil, err)
		} else if isProbe && len(data) == 0 {
			r.waitForFollower(r.host.replicas[r.shard])
		} else {
			r.done(data, nil)
		}
	}
	leaveWindow = r.enterWindow(func() { cancelCall = methodRead.Call(r.host.router, r.shard, r.request, rpc.Options{}, handleReply) })
	r.cancelStep = func() {
		cancelCall()
		leaveWindow()
	}
}

func (r *reader) waitForFollower(local *replica) {
	timeout := r.host.config.Loop.NewTimer(func() {
		r.cancelStep()
		r.askLeader(false)
	})
	timeout.Reset(followerLagTimeout)
	stopWaiting := local.waitForStream(r.request.Stream, func() bool {
		hasStarted := r.tryLocalRead(local)
		if hasStarted {
			timeout.Stop()
		}
		return hasStarted
	})
	r.cancelStep = func() {
		timeout.Stop()
		stopWaiting()
	}
}

type leaderCheckKey struct{}

// WithLeaderCheck makes ReadReply and ReadUndelivered fail for all bytes that were freed before the call.
// Otherwise a follower returns them until it has applied that command, or is found stale.
func WithLeaderCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, leaderCheckKey{}, true)
}

func (h *Host) readBytes(ctx context.Context, request readRequest) ([]byte, error) {
	request.IsProbe = ctx.Value(leaderCheckKey{}) != nil
	return loop.Await(ctx, h.config.Loop, func(done func([]byte, error)) func() { return h.startRead(request, done) })
}

// ReadReply implements Service.
func (s streamService) ReadReply(ctx context.Context, id fleet.StreamID, offset uint64) ([]byte, error) {
	return s.GetSpacecraftHost(id.Spacecraft).readBytes(ctx, readRequest{Stream: id, Offset: offset})
}

// ReadUndelivered implements Service.
func (s streamService) ReadUndelivered(ctx context.Context, id fleet.StreamID, offset uint64) ([]byte, error) {
	return s.GetSpacecraftHost(id.Spacecraft).readBytes(ctx, readRequest{Stream: id, Offset: offset, IsOutbound: true})
}
