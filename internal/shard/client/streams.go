package client

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// callTimeout outlasts an election and a slow commit.
const callTimeout = 5 * time.Second

// buildOptions describes a call without a timeout, which customer is charged for.
func buildOptions(customer fleet.CustomerID) rpc.Options {
	return rpc.Options{Credential: rpc.Credential{Customer: customer}}
}

// resolveTraffic authorizes new traffic and applies the port rule of its destination.
func (h *Host) resolveTraffic(deviceAddress, payloadAddress netip.AddrPort, device fleet.DeviceID, key string, defaultLifetime time.Duration) (protocol.OpenCall, error) {
	registry := h.GetRegistry()
	flow, port, isAllowed := h.authorizeStream(registry, deviceAddress, payloadAddress, device, key)
	// If the host differs, the payload was registered after the caller had chosen this one.
	if !isAllowed || h.GetSpacecraftHost(flow.Payload.Spacecraft) != h {
		return protocol.OpenCall{}, shard.ErrForbidden
	}
	rule := flow.Customer.GetTrafficRule(deviceAddress, port)
	spec := custody.Spec{
		DeviceAddress: deviceAddress, PayloadAddress: payloadAddress, Customer: flow.Customer.ID,
		Priority: rule.Priority, Lifetime: cmp.Or(rule.Lifetime, defaultLifetime),
	}
	call := protocol.OpenCall{
		Spacecraft: flow.Payload.Spacecraft, IsLiveOnly: rule.IsLiveOnly,
		Open: custody.Open{Spec: spec, Engineer: flow.Device.Engineer, Device: flow.Device.ID, BootID: h.ProcessID, RegistryVersion: registry.Version},
	}
	h.prepareOpen(&call.Open, rule.IsUnstaged || rule.IsLiveOnly)
	return call, nil
}

// StartOpen is Service.OpenStream for code on the loop.
func (h *Host) StartOpen(request shard.OpenRequest, done func(*Handle, error)) {
	h.StartOpenContext(context.Background(), request, done)
}

// StartOpenContext withdraws the stream instead of confirming it, if ctx has ended by then.
func (h *Host) StartOpenContext(ctx context.Context, request shard.OpenRequest, done func(*Handle, error)) {
	call, err := h.resolveTraffic(request.DeviceAddress, request.PayloadAddress, request.Device, request.Key, fleet.DefaultStreamLifetime)
	// Package job checks the request that a job's stream carries.
	if registry, engineer := h.GetRegistry(), call.Open.Engineer; err == nil && grant.IsRestricted(registry, engineer) && !custody.IsJobKey(request.Key) {
		err = h.denyTraffic(grant.Check(registry, engineer, shard.ListStreamAccesses(registry, &call.Open.Spec, false, request.ReadPaths)...), request.DeviceAddress, false)
	}
	if err != nil {
		h.config.Loop.Post(func() { done(nil, err) })
		return
	}
	open := &call.Open
	h.LastCounter++
	open.Key = cmp.Or(request.Key, fmt.Sprintf("\x00%x-%x", h.Incarnation, h.LastCounter))
	open.Label, open.Dependency, open.Connection = request.Label, request.After, request.Connection
	open.IsTentative = open.IsTentative || request.IsConfirmedLater
	open.IsUnattended, open.IsRetained, open.ReadPaths = request.IsUnattended, request.IsRetained, request.ReadPaths
	open.Spec.IsUnstaged = open.Spec.IsUnstaged || request.IsUnstaged
	open.Spec.Priority = *cmp.Or(request.Priority, &open.Spec.Priority)
	open.Spec.Lifetime = min(cmp.Or(max(request.Lifetime, 0), open.Spec.Lifetime), fleet.MaxLifetime)
	call.OwnerEpoch, call.IsKeyNew, open.ExpectedBytes = request.OwnerEpoch, request.IsKeyNew, request.ExpectedBytes
	call.StartedAt = h.config.Clock.Now()
	if limit := h.GetStreamLimit(); h.handleCount.Load() >= int64(limit) {
		call.FullCallerLimit = limit
	}
	if request.Key != "" && request.Connection == nil {
		open.CallID = h.Incarnation + h.LastCounter
	}
	options := rpc.Options{Timeout: 20 * h.getCallOptions().Timeout, Credential: request.Credential}
	options.Credential.Customer = open.Spec.Customer
	h.startOpenCall(ctx, call, request, options, done)
}

// OpenStream implements Service.
func (s streamService) OpenStream(ctx context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	if err := ctx.Err(); err != nil && request.Connection == nil { // The owner of a SYN's device answers it.
		return nil, err
	}
	request.Credential = rpc.GetCredential(ctx)
	host := s.GetPayloadHost(request.PayloadAddress.Addr())
	return host.awaitHandle(ctx, request.Key == "", func(done func(*Handle, error)) { host.StartOpenContext(ctx, request, done) })
}

// StartAttach is Service.Attach for code on the loop.
func (h *Host) StartAttach(id fleet.StreamID, ownerEpoch uint64, done func(*Handle, error)) {
	h.startAttachAs(rpc.Credential{}, id, ownerEpoch, done)
}

func (h *Host) startAttachAs(credential rpc.Credential, id fleet.StreamID, ownerEpoch uint64, done func(*Handle, error)) {
	command, options := custody.Command{Stream: id, OwnerEpoch: ownerEpoch, Operation: &custody.Attach{BootID: h.config.BootID}}, h.getCallOptions()
	options.Credential = credential
	h.SendCommand(command, options, func(reply protocol.StreamReply, err error) { done(h.NewHandle(reply, err, ownerEpoch)) })
}

// Attach implements Service.
func (s streamService) Attach(ctx context.Context, id fleet.StreamID, ownerEpoch uint64) (shard.Attachment, error) {
	host, credential := s.GetSpacecraftHost(id.Spacecraft), rpc.GetCredential(ctx)
	return host.awaitHandle(ctx, false, func(done func(*Handle, error)) { host.startAttachAs(credential, id, ownerEpoch, done) })
}

// awaitHandle abandons a handle that arrives after ctx has ended.
func (h *Host) awaitHandle(ctx context.Context, isUnreachable bool, start func(done func(*Handle, error))) (shard.Attachment, error) {
	handle, err := loop.Await(ctx, h.config.Loop, func(done func(*Handle, error)) func() {
		var result *Handle
		isCancelled := false
		start(func(handle *Handle, err error) {
			if result = handle; isCancelled {
				handle.CloseUnclaimed(isUnreachable)
			}
			done(handle, err)
		})
		return func() {
			isCancelled = true
			result.CloseUnclaimed(isUnreachable)
		}
	})
	if err != nil {
		return nil, err
	}
	return handle, nil
}

func (h *Host) SendCommand(command custody.Command, options rpc.Options, done func(protocol.StreamReply, error)) {
	CallForStream(h, command.Stream, protocol.MethodCommand, command, options, done)
}

func CallForStream[Request any](
	host *Host, id fleet.StreamID, method rpc.Method[Request, protocol.StreamReply], request Request, options rpc.Options,
	done func(protocol.StreamReply, error),
) (cancel func()) {
	group := host.FindShard(id.Spacecraft)
	if group == 0 || host.GetHost(group) != host { // In the second case, the caller chose host before the spacecraft was registered.
		host.config.Loop.Post(func() { done(protocol.StreamReply{}, shard.ErrNotFound) })
		return func() {}
	}
	return method.Call(host.router, group, request, options, func(reply protocol.StreamReply, _ []byte, err error) {
		done(reply, reply.GetError(err))
	})
}

func StartFetchInfo[Request any](
	host *Host, id fleet.StreamID, method rpc.Method[Request, protocol.StreamReply], request Request, options rpc.Options,
	done func(custody.StreamInfo, error),
) (cancel func()) {
	return CallForStream(host, id, method, request, options, func(reply protocol.StreamReply, err error) {
		if err != nil || reply.Info == nil {
			done(custody.StreamInfo{}, cmp.Or(err, shard.ErrNotFound))
		} else {
			done(*reply.Info, nil)
		}
	})
}

func fetchInfo[Request any](
	ctx context.Context, hosts *hostSet, id fleet.StreamID, method rpc.Method[Request, protocol.StreamReply], request Request, options rpc.Options,
) (custody.StreamInfo, error) {
	host := hosts.GetSpacecraftHost(id.Spacecraft)
	options.Credential = rpc.GetCredential(ctx)
	return loop.Await(ctx, host.config.Loop, func(done func(custody.StreamInfo, error)) func() {
		return StartFetchInfo(host, id, method, request, options, done)
	})
}

// StartCancel is Service.CancelStream for code on the loop.
func (h *Host) StartCancel(id fleet.StreamID, done func(custody.StreamInfo, error)) (cancel func()) {
	return StartFetchInfo(h, id, protocol.MethodCommand, custody.Command{Stream: id, Operation: &custody.Cancel{}}, h.getCallOptions(), done)
}

// CancelStream implements Service.
func (s streamService) CancelStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return fetchInfo(ctx, s.hostSet, id, protocol.MethodCommand, custody.Command{Stream: id, Operation: &custody.Cancel{}}, s.getCallOptions())
}

// authorizeStream is authorizeTraffic for a stream with key, or for a datagram if key is empty.
// A job was saved with its record, so its streams are allowed after the retirement of its device.
func (h *Host) authorizeStream(registry *fleet.Registry, deviceAddress, payloadAddress netip.AddrPort, device fleet.DeviceID, key string) (fleet.Flow, uint16, bool) {
	if !custody.IsJobKey(key) {
		return h.authorizeTraffic(registry, deviceAddress, payloadAddress)
	}
	flow, isAllowed := registry.AuthorizeSavedFlow(device, deviceAddress.Addr(), payloadAddress.Addr())
	return flow, payloadAddress.Port(), isAllowed
}
