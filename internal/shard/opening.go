package shard

import (
	"bytes"
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// opening takes one open through its commit, or to its refusal for lack of a quorum.
// A stream that is committed after that refusal stays tentative, so the payload never sees it.
type opening struct {
	ctx        context.Context
	host       *Host
	call       openCall
	request    OpenRequest
	options    rpc.Options
	done       func(*Handle, error)
	timeout    *quorumTimer
	cancelCall func()

	hasTimedOut bool
}

func (h *Host) startOpenCall(ctx context.Context, call openCall, request OpenRequest, options rpc.Options, done func(*Handle, error)) {
	o := &opening{ctx: ctx, host: h, call: call, request: request, options: options, done: done}
	o.timeout = h.newQuorumTimer(call.Spacecraft, o.handleTimeout)
	o.timeout.start()
	o.cancelCall = methodOpen.Call(h.router, h.findShard(call.Spacecraft), call, options, o.handleReply)
}

func (o *opening) handleReply(reply streamReply, _ []byte, err error) {
	handle, err := o.host.newHandle(reply, reply.getError(err), o.request.OwnerEpoch)
	// A caller that has gone may have repeated the request elsewhere, and been refused. The owner of a SYN's device answers it.
	if err == nil && o.ctx.Err() != nil && handle.info.IsTentative && !o.hasTimedOut && o.request.Connection == nil {
		o.withdrawOpen()
		handle.closeUnclaimed(o.request.Key == "")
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
	handle.closeUnclaimed(o.request.Key == "" || isOwnSYN)
}

func (o *opening) handleTimeout() {
	if o.hasTimedOut = true; o.call.Open.CallID != 0 {
		o.cancelCall()
	}
	o.withdrawOpen()
	o.host.refuseWithoutQuorum(o.call.Spacecraft, buildRefusalEvent(&o.call.Open.Spec, o.call.Open.Engineer), func(refusal *RefusalError) { o.done(nil, refusal) })
}

func (o *opening) withdrawOpen() {
	if open := &o.call.Open; open.CallID != 0 { // A repeat of the key may own the stream, so only custody can decide whether to cancel it.
		withdrawal := &custody.WithdrawOpen{Engineer: open.Engineer, Key: open.Key, CallID: open.CallID}
		o.host.sendCommand(custody.Command{Stream: fleet.StreamID{Spacecraft: o.call.Spacecraft}, WithdrawOpen: withdrawal}, o.options, func(streamReply, error) {})
	}
}
