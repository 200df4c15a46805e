package client

import (
	"cmp"
	"context"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const (
	// A follower that lags the leader by more than this is bypassed.
	followerLagTimeout = 30 * time.Millisecond
	// A read from this node's disk that takes longer is repeated on the leader.
	LocalReadTimeout = 2 * time.Second
)

// reader is one read in progress. Committed bytes never change, so it prefers
// this node's replica to moving them over the network again.
type reader struct {
	host        *Host
	shard       fleet.GroupID
	request     protocol.ReadRequest
	done        func([]byte, error)
	cancelStep  func()
	isCancelled bool
}

// StartRead is Service.ReadReply for code on the loop.
func (h *Host) StartRead(id fleet.StreamID, offset uint64, done func([]byte, error)) (cancel func()) {
	return h.StartReadRequest(protocol.ReadRequest{Stream: id, Offset: offset}, 0, done)
}

// StartReadRequest reads a follower's replica only with the leader's consent if request.IsProbe is set.
// The bytes below readableEnd are known to have arrived.
func (h *Host) StartReadRequest(request protocol.ReadRequest, readableEnd uint64, done func([]byte, error)) (cancel func()) {
	read := &reader{host: h, shard: h.FindShard(request.Stream.Spacecraft), request: request, done: done, cancelStep: func() {}}
	// A read that may wait for hours must hold no window, so it asks for few bytes first.
	mayWait := !request.IsOutbound && request.Offset >= readableEnd && request.MaxBufferedBytes <= protocol.MaxSmallBodyBytes
	if local := h.config.FindReplica(read.shard); read.shard == 0 || h.GetHost(read.shard) != h {
		h.config.Loop.Post(func() { done(nil, shard.ErrNotFound) })
	} else if local == nil || request.IsProbe && !local.IsServing() || !read.tryLocalRead(local) {
		read.askLeader((local == nil || !local.IsServing()) && (mayWait || local != nil && local.HasStream(request.Stream)))
	}
	return func() {
		read.isCancelled = true
		read.cancelStep()
	}
}

// LocalReplica is this node's replica of a shard, as a reader uses it.
type LocalReplica interface {
	IsServing() bool
	HasStream(id fleet.StreamID) bool
	// FindLocalExtents returns the extents for one read, or nil if the leader must serve it.
	FindLocalExtents(request *protocol.ReadRequest) []custody.Extent
	// ReadExtents passes done the extents' bytes from offset on, or nil if one cannot be read.
	ReadExtents(id fleet.StreamID, extents []custody.Extent, offset uint64, done func(data []byte))
	// ReadBlob passes done the bytes from location to the end of its chunk, or nil. It may do so before it returns.
	ReadBlob(location shard.BlobLocation, done func(data []byte))
	// WaitForStream calls tryFinish now and after each change of the stream, until it returns true.
	WaitForStream(id fleet.StreamID, tryFinish func() bool) (cancel func())
}

func (r *reader) tryLocalRead(local LocalReplica) bool {
	extents := local.FindLocalExtents(&r.request)
	if extents == nil {
		return false
	}
	timeout := r.host.config.Loop.NewTimer(func() {
		if !r.isCancelled {
			r.askLeader(false)
		}
	})
	timeout.Reset(LocalReadTimeout)
	local.ReadExtents(r.request.Stream, extents, r.request.Offset, func(data []byte) {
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
	handleReply := func(reason protocol.Failure, data []byte, err error) {
		leaveWindow()
		if err = cmp.Or(err, protocol.FailureErrors[reason]); err != nil {
			r.done(nil, err)
		} else if !isProbe || len(data) > 0 {
			r.done(data, nil)
		} else if local := r.host.config.FindReplica(r.shard); local != nil {
			r.waitForFollower(local)
		} else {
			r.askLeader(false)
		}
	}
	leaveWindow = r.enterWindow(func() {
		cancelCall = protocol.MethodRead.Call(r.host.router, r.shard, r.request, rpc.Options{}, handleReply)
	})
	r.cancelStep = func() {
		cancelCall()
		leaveWindow()
	}
}

func (r *reader) waitForFollower(local LocalReplica) {
	timeout := r.host.config.Loop.NewTimer(func() {
		r.cancelStep()
		r.askLeader(false)
	})
	timeout.Reset(followerLagTimeout)
	stopWaiting := local.WaitForStream(r.request.Stream, func() bool {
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

func (h *Host) readBytes(ctx context.Context, request protocol.ReadRequest) ([]byte, error) {
	request.IsProbe = ctx.Value(shard.LeaderCheckKey{}) != nil
	request.Customer = rpc.GetCredential(ctx).Customer
	return loop.Await(ctx, h.config.Loop, func(done func([]byte, error)) func() {
		return h.StartReadRequest(request, shard.GetReadableEnd(ctx), done)
	})
}

// ReadReply implements Service.
func (s streamService) ReadReply(ctx context.Context, id fleet.StreamID, offset uint64) ([]byte, error) {
	return s.GetSpacecraftHost(id.Spacecraft).readBytes(ctx, protocol.ReadRequest{Stream: id, Offset: offset})
}

// ReadUndelivered implements Service.
func (s streamService) ReadUndelivered(ctx context.Context, id fleet.StreamID, offset uint64) ([]byte, error) {
	return s.GetSpacecraftHost(id.Spacecraft).readBytes(ctx, protocol.ReadRequest{Stream: id, Offset: offset, IsOutbound: true})
}
