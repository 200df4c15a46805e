package client

import (
	"bytes"
	"context"
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// opening takes one open through its commit, or to its refusal for lack of a quorum.
// A stream that is committed after that refusal stays tentative, so the payload never sees it.
type opening struct {
	ctx        context.Context
	host       *Host
	call       protocol.OpenCall
	request    shard.OpenRequest
	options    rpc.Options
	done       func(*Handle, error)
	timeout    *quorumTimer
	cancelCall func()

	hasTimedOut bool
}

func (h *Host) startOpenCall(ctx context.Context, call protocol.OpenCall, request shard.OpenRequest, options rpc.Options, done func(*Handle, error)) {
	o := &opening{ctx: ctx, host: h, call: call, request: request, options: options, done: done}
	o.timeout = h.newQuorumTimer(call.Spacecraft, SlowLeaderTimeout, o.handleTimeout)
	o.timeout.isDue = request.IsClientWaiting
	o.timeout.start()
	o.cancelCall = protocol.MethodOpen.Call(h.router, h.FindShard(call.Spacecraft), call, options, o.handleReply)
}

func (o *opening) handleReply(reply protocol.StreamReply, _ []byte, err error) {
	// A call that has outlived its key can never succeed. The edge ignores ErrUnavailable, so a client that still waits is refused.
	if isWaiting := o.request.IsClientWaiting; errors.Is(reply.GetError(err), shard.ErrUnavailable) && !o.hasTimedOut && isWaiting != nil && isWaiting() {
		o.timeout.stop()
		o.handleTimeout()
		return
	}
	handle, err := o.host.NewHandle(reply, reply.GetError(err), o.request.OwnerEpoch)
	// A caller that has gone may have repeated the request elsewhere, and been refused. The owner of a SYN's device answers it.
	if err == nil && o.ctx.Err() != nil && handle.info.IsTentative && !o.hasTimedOut && o.request.Connection == nil {
		o.withdrawOpen()
		handle.CloseUnclaimed(o.request.Key == "")
		handle, err = nil, o.ctx.Err()
	}
	o.finishOpen(handle, err)
}

func (o *opening) finishOpen(handle *Handle, err error) {
	if o.timeout.stop(); !o.hasTimedOut {
		o.done(handle, err)
		return
	}
	isOwnSYN := handle != nil && o.request.Connection != nil && bytes.Equal(handle.info.Connection, o.request.Connection)
	handle.CloseUnclaimed(o.request.Key == "" || isOwnSYN)
}

func (o *opening) handleTimeout() {
	if o.hasTimedOut = true; o.call.Open.CallID != 0 {
		o.cancelCall()
	}
	o.withdrawOpen()
	o.host.RefuseWithoutQuorum(o.call.Spacecraft, protocol.BuildRefusalEvent(&o.call.Open.Spec, o.call.Open.Engineer), func(refusal *shard.RefusalError) { o.done(nil, refusal) })
}

func (o *opening) withdrawOpen() {
	if open := &o.call.Open; open.CallID != 0 { // A repeat of the key may own the stream, so only custody can decide whether to cancel it.
		withdrawal := &custody.WithdrawOpen{Engineer: open.Engineer, Key: open.Key, CallID: open.CallID}
		o.host.SendCommand(custody.Command{Stream: fleet.StreamID{Spacecraft: o.call.Spacecraft}, Operation: withdrawal}, o.options, func(protocol.StreamReply, error) {})
	}
}
