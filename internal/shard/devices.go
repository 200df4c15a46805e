package shard

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// This file records which gateway serves each device.

// DeviceClaim is the argument of Service.ClaimDevice.
type DeviceClaim struct {
	Device   fleet.DeviceID
	Endpoint netip.AddrPort
	// IsFloating is as in custody.DeviceOwner.
	IsFloating bool
	// ExpectedEpoch, unless 0, must be the current epoch.
	ExpectedEpoch uint64
	// TrafficAge, unless 0, is the time since the device's latest message here. No other gateway may have claimed it on a later one.
	TrafficAge time.Duration
}

type deviceQuery struct {
	Gateway string
	// RequiredLeader, if set, skips the barrier. Any other leader replies with no device.
	RequiredLeader string
}

// ClaimDevice implements Service.
func (s deviceService) ClaimDevice(ctx context.Context, claim DeviceClaim) (custody.DeviceOwner, error) {
	host := s.GetDeviceHost(claim.Device)
	return loop.Await(ctx, host.config.Loop, func(done func(custody.DeviceOwner, error)) func() { return host.StartClaimDevice(claim, done) })
}

// StartClaimDevice is Service.ClaimDevice for code on the loop.
func (h *Host) StartClaimDevice(claim DeviceClaim, done func(custody.DeviceOwner, error)) (cancel func()) {
	command := custody.ClaimDevice{Device: claim.Device, Gateway: h.config.Name, Endpoint: claim.Endpoint, IsFloating: claim.IsFloating, ExpectedEpoch: claim.ExpectedEpoch}
	if now := h.config.Clock.Now(); now != 0 && claim.TrafficAge != 0 {
		command.HeardAt = now.Add(-claim.TrafficAge)
	}
	return methodClaimDevice.Call(h.router, h.findDeviceShard(claim.Device), command, h.getCallOptions(), func(reply claimReply, _ []byte, err error) {
		done(reply.Owner, cmp.Or(err, failureErrors[reply.Failure]))
	})
}

func (r *replica) handleClaimDevice(call *rpc.Incoming[custody.ClaimDevice, claimReply]) {
	r.proposeCommand(custody.Command{ClaimDevice: &call.Request}, nil, func(result *custody.Result) {
		if previous, owner := result.PreviousOwner, result.Owner; previous.Gateway != "" && previous.Gateway != owner.Gateway {
			noticeNotification.Send(r.host.router, previous.Gateway, Notice{Kind: NoticeDeviceLost, Device: owner.Device, OwnerEpoch: owner.Epoch})
		}
		call.Reply(claimReply{Failure: failure(result.Failure), Owner: result.Owner}, nil)
	})
}

// NotifyGateway implements Service.
func (s deviceService) NotifyGateway(gateway string, notice Notice) {
	host := s.GetDeviceHost(notice.Device)
	host.config.Loop.Post(func() { noticeNotification.Send(host.router, gateway, notice) })
}

// NotifyOwner implements Service.
func (s deviceService) NotifyOwner(notice Notice) {
	host := s.GetDeviceHost(notice.Device)
	host.config.Loop.Post(func() { host.notices.sendNotice(notice) })
}

// ListDevices implements Service.
func (s deviceService) ListDevices(ctx context.Context, gateway string) ([]custody.DeviceOwner, error) {
	return gatherFromShards(ctx, s.hostSet, s.listShards(0, 0), methodListDevices, deviceQuery{Gateway: gateway})
}

// VisitDevices implements Service.
func (s deviceService) VisitDevices(ctx context.Context, gateway string, isLinearizable bool, visit func([]custody.DeviceOwner)) error {
	query := deviceQuery{Gateway: gateway}
	if !isLinearizable {
		query.RequiredLeader = s.config.Name
	}
	return visitShards(ctx, s.hostSet, s.listShards(0, 0), methodListDevices, query, visit)
}

func (r *replica) handleListDevices(call *rpc.Incoming[deviceQuery, []custody.DeviceOwner]) {
	sendReply := func() { call.Reply(r.machine.ListDevices(call.Request.Gateway), nil) }
	switch call.Request.RequiredLeader {
	case "":
		r.runAfterBarrier(sendReply)
	case r.host.config.Name:
		sendReply()
	default:
		call.Reply(nil, nil)
	}
}

func (r *replica) handleGetDevice(call *rpc.Incoming[fleet.DeviceID, custody.DeviceOwner]) {
	call.Reply(r.machine.GetDeviceOwner(call.Request), nil)
}
