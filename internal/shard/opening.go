package shard

import (
	"bytes"
	"context"
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// opening takes one open through its commits, or to its refusal for lack of a quorum.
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

	isConfirming, hasTimedOut bool
}

func (h *Host) startOpenCall(ctx context.Context, call openCall, request OpenRequest, options rpc.Options, done func(*Handle, error)) {
	o := &opening{ctx: ctx, host: h, call: call, request: request, options: options, done: done}
	o.timeout = h.newQuorumTimer(call.Spacecraft, o.handleTimeout)
	o.timeout.start()
	o.cancelCall = methodOpen.Call(h.router, h.findShard(call.Spacecraft), call, options, o.handleReply)
}

func (o *opening) handleReply(reply streamReply, _ []byte, err error) {
	handle, err := o.host.newHandle(reply, reply.getError(err), o.request.OwnerEpoch)
	isTentative := err == nil && handle.info.IsTentative && !o.hasTimedOut
	isSYN := o.request.IsConfirmedLater && o.request.Connection != nil
	// A caller that has gone may have repeated the request elsewhere, and been refused. The owner of a SYN's device answers it.
	if err := o.ctx.Err(); err != nil && isTentative && !isSYN {
		o.withdrawOpen()
		handle.closeUnclaimed(o.request.Key == "")
		o.finishOpen(nil, err)
		return
	}
	if o.isConfirming = isTentative && !isSYN; !o.isConfirming {
		o.finishOpen(handle, err)
		return
	}
	o.claimStream(handle, func(err error) {
		if err == nil {
			handle.info.IsTentative = o.request.IsConfirmedLater
			o.finishOpen(handle, nil)
			return
		}
		if handle.closeOnLoop(); errors.Is(err, ErrCut) && !o.hasTimedOut {
			o.timeout.stop()
			o.refuseOpen()
		} else {
			o.finishOpen(nil, err)
		}
	})
}

// claimStream commits that the caller gets the stream's ID, after which the stream is listed and cannot be withdrawn.
// done gets ErrCut if it has been withdrawn.
func (o *opening) claimStream(handle *Handle, done func(error)) {
	if !o.request.IsConfirmedLater {
		handle.sendCommand(custody.Command{Confirm: true}, done)
		return
	}
	// Unlike Confirm, Attach keeps the stream off the link.
	command := custody.Command{Stream: handle.info.ID, OwnerEpoch: handle.ownerEpoch, Attach: &custody.Attach{}}
	startFetchInfo(o.host, command.Stream, methodCommand, command, buildOptions(handle.info.Spec.Customer), func(info custody.StreamInfo, err error) {
		if info.Reason == ReasonNoQuorum {
			err = ErrCut
		}
		done(err)
	})
}

func (o *opening) finishOpen(handle *Handle, err error) {
	if o.timeout.stop(); !o.hasTimedOut {
		o.done(handle, err)
		return
	}
	isOwnSYN := handle != nil && o.request.Connection != nil && bytes.Equal(handle.info.Connection, o.request.Connection)
	handle.closeUnclaimed(o.request.Key == "" || isOwnSYN)
}

func (o *opening) buildEvent() custody.Event {
	return buildRefusalEvent(&o.call.Open.Spec, o.call.Open.Engineer)
}

func (o *opening) handleTimeout() {
	if o.hasTimedOut = true; o.isConfirming {
		o.done(nil, o.host.localEvents.reportUnknownOutcome(o.call.Spacecraft, o.buildEvent()))
		return
	}
	if o.call.Open.CallID != 0 {
		o.cancelCall()
	}
	o.withdrawOpen()
	o.refuseOpen()
}

func (o *opening) withdrawOpen() {
	if open := &o.call.Open; open.CallID != 0 { // A repeat of the key may own the stream, so only custody can decide whether to cancel it.
		withdrawal := &custody.WithdrawOpen{Engineer: open.Engineer, Key: open.Key, CallID: open.CallID}
		o.host.sendCommand(custody.Command{Stream: fleet.StreamID{Spacecraft: o.call.Spacecraft}, WithdrawOpen: withdrawal}, o.options, func(streamReply, error) {})
	}
}

func (o *opening) refuseOpen() {
	o.host.refuseWithoutQuorum(o.call.Spacecraft, o.buildEvent(), func(refusal *RefusalError) { o.done(nil, refusal) })
}
