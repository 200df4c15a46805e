package shard

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// callTimeout outlasts an election and a slow commit.
const callTimeout = 5 * time.Second

// buildOptions describes a call without a timeout, which customer is charged for.
func buildOptions(customer fleet.CustomerID) rpc.Options {
	return rpc.Options{Credential: rpc.Credential{Customer: customer}}
}

// resolveTraffic authorizes new traffic and applies the port rule of its destination.
func (h *Host) resolveTraffic(deviceAddress, payloadAddress netip.AddrPort, key string, defaultLifetime time.Duration) (openCall, error) {
	registry := h.config.GetRegistry()
	flow, port, isAllowed := h.authorizeStream(registry, deviceAddress, payloadAddress, key)
	// If the host differs, the payload was registered after the caller had chosen this one.
	if !isAllowed || h.GetSpacecraftHost(flow.Payload.Spacecraft) != h {
		return openCall{}, ErrForbidden
	}
	rule := flow.Customer.GetPortRule(port)
	spec := custody.Spec{
		DeviceAddress: deviceAddress, PayloadAddress: payloadAddress, Customer: flow.Customer.ID,
		Priority: rule.Priority, Lifetime: cmp.Or(rule.Lifetime, defaultLifetime),
	}
	call := openCall{
		Spacecraft: flow.Payload.Spacecraft, IsLiveOnly: rule.IsLiveOnly,
		Open: custody.Open{Spec: spec, Engineer: flow.Device.Engineer, Device: flow.Device.ID, BootID: h.processID, RegistryVersion: registry.Version},
	}
	h.prepareOpen(&call.Open, rule.IsUnstaged || rule.IsLiveOnly)
	return call, nil
}

// StartOpen is Service.OpenStream for code on the loop.
func (h *Host) StartOpen(request OpenRequest, done func(*Handle, error)) {
	h.startOpen(context.Background(), request, done)
}

// startOpen withdraws the stream instead of confirming it, if ctx has ended by then.
func (h *Host) startOpen(ctx context.Context, request OpenRequest, done func(*Handle, error)) {
	call, err := h.resolveTraffic(request.DeviceAddress, request.PayloadAddress, request.Key, fleet.DefaultStreamLifetime)
	if err != nil {
		h.config.Loop.Post(func() { done(nil, err) })
		return
	}
	open := &call.Open
	h.lastCounter++
	open.Key = cmp.Or(request.Key, fmt.Sprintf("\x00%x-%x", h.incarnation, h.lastCounter))
	open.Label, open.Dependency, open.Connection = request.Label, request.After, request.Connection
	open.IsTentative = open.IsTentative || request.IsConfirmedLater
	open.IsUnattended, open.IsRetained = request.IsUnattended, request.IsRetained
	open.Spec.IsUnstaged = open.Spec.IsUnstaged || request.IsUnstaged
	open.Spec.Priority = *cmp.Or(request.Priority, &open.Spec.Priority)
	open.Spec.Lifetime = min(cmp.Or(max(request.Lifetime, 0), open.Spec.Lifetime), fleet.MaxLifetime)
	call.OwnerEpoch, call.IsKeyNew, open.ExpectedBytes = request.OwnerEpoch, request.IsKeyNew, request.ExpectedBytes
	if limit := h.GetStreamLimit(); h.totals.handleCount.Load() >= int64(limit) {
		call.FullCallerLimit = limit
	}
	if request.Key != "" && request.Connection == nil {
		open.CallID = h.incarnation + h.lastCounter
	}
	options := rpc.Options{Timeout: 20 * h.getCallOptions().Timeout, Credential: request.credential}
	options.Credential.Customer = open.Spec.Customer
	h.startOpenCall(ctx, call, request, options, done)
}

// OpenStream implements Service.
func (s streamService) OpenStream(ctx context.Context, request OpenRequest) (Attachment, error) {
	if err := ctx.Err(); err != nil && request.Connection == nil { // The owner of a SYN's device answers it.
		return nil, err
	}
	request.credential = rpc.GetCredential(ctx)
	host := s.GetPayloadHost(request.PayloadAddress.Addr())
	return host.awaitHandle(ctx, request.Key == "", func(done func(*Handle, error)) { host.startOpen(ctx, request, done) })
}

// StartAttach is Service.Attach for code on the loop.
func (h *Host) StartAttach(id fleet.StreamID, ownerEpoch uint64, done func(*Handle, error)) {
	command := custody.Command{Stream: id, OwnerEpoch: ownerEpoch, Attach: &custody.Attach{BootID: h.config.BootID}}
	h.sendCommand(command, h.getCallOptions(), func(reply streamReply, err error) { done(h.newHandle(reply, err, ownerEpoch)) })
}

// Attach implements Service.
func (s streamService) Attach(ctx context.Context, id fleet.StreamID, ownerEpoch uint64) (Attachment, error) {
	host := s.GetSpacecraftHost(id.Spacecraft)
	return host.awaitHandle(ctx, false, func(done func(*Handle, error)) { host.StartAttach(id, ownerEpoch, done) })
}

// awaitHandle abandons a handle that arrives after ctx has ended.
func (h *Host) awaitHandle(ctx context.Context, isUnreachable bool, start func(done func(*Handle, error))) (Attachment, error) {
	handle, err := loop.Await(ctx, h.config.Loop, func(done func(*Handle, error)) func() {
		var result *Handle
		isCancelled := false
		start(func(handle *Handle, err error) {
			if result = handle; isCancelled {
				handle.closeUnclaimed(isUnreachable)
			}
			done(handle, err)
		})
		return func() {
			isCancelled = true
			result.closeUnclaimed(isUnreachable)
		}
	})
	if err != nil {
		return nil, err
	}
	return handle, nil
}

func (h *Host) sendCommand(command custody.Command, options rpc.Options, done func(streamReply, error)) {
	callForStream(h, command.Stream, methodCommand, command, options, done)
}

func callForStream[Request any](
	host *Host, id fleet.StreamID, method rpc.Method[Request, streamReply], request Request, options rpc.Options,
	done func(streamReply, error),
) (cancel func()) {
	shard := host.findShard(id.Spacecraft)
	if shard == 0 || host.GetHost(shard) != host { // In the second case, the caller chose host before the spacecraft was registered.
		host.config.Loop.Post(func() { done(streamReply{}, ErrNotFound) })
		return func() {}
	}
	return method.Call(host.router, shard, request, options, func(reply streamReply, _ []byte, err error) {
		done(reply, reply.getError(err))
	})
}

func startFetchInfo[Request any](
	host *Host, id fleet.StreamID, method rpc.Method[Request, streamReply], request Request, options rpc.Options,
	done func(custody.StreamInfo, error),
) (cancel func()) {
	return callForStream(host, id, method, request, options, func(reply streamReply, err error) {
		if err != nil || reply.Info == nil {
			done(custody.StreamInfo{}, cmp.Or(err, ErrNotFound))
		} else {
			done(*reply.Info, nil)
		}
	})
}

func fetchInfo[Request any](
	ctx context.Context, hosts *hostSet, id fleet.StreamID, method rpc.Method[Request, streamReply], request Request, options rpc.Options,
) (custody.StreamInfo, error) {
	host := hosts.GetSpacecraftHost(id.Spacecraft)
	options.Credential = rpc.GetCredential(ctx)
	return loop.Await(ctx, host.config.Loop, func(done func(custody.StreamInfo, error)) func() {
		return startFetchInfo(host, id, method, request, options, done)
	})
}

// StartCancel is Service.CancelStream for code on the loop.
func (h *Host) StartCancel(id fleet.StreamID, done func(custody.StreamInfo, error)) (cancel func()) {
	return startFetchInfo(h, id, methodCommand, custody.Command{Stream: id, Cancel: true}, h.getCallOptions(), done)
}

// CancelStream implements Service.
func (s streamService) CancelStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return fetchInfo(ctx, s.hostSet, id, methodCommand, custody.Command{Stream: id, Cancel: true}, s.getCallOptions())
}

// GetLeadingMachine returns, on the shard's loop, the read-only state of a shard that this node serves, or nil.
func (s *hostSet) GetLeadingMachine(shard fleet.GroupID) *custody.Machine {
	if local := s.GetHost(shard).replicas[shard]; local != nil && local.isServing() {
		return local.machine
	}
	return nil
}

// GetReplicaMachine returns, on the shard's loop, the read-only state of this node's replica of a shard, or nil.
func (s *hostSet) GetReplicaMachine(shard fleet.GroupID) *custody.Machine {
	if local := s.GetHost(shard).replicas[shard]; local != nil {
		return local.machine
	}
	return nil
}
