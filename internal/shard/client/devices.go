package client

import (
	"cmp"
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// ClaimDevice implements Service.
func (s deviceService) ClaimDevice(ctx context.Context, claim shard.DeviceClaim) (custody.DeviceOwner, error) {
	host := s.GetDeviceHost(claim.Device)
	return loop.Await(ctx, host.config.Loop, func(done func(custody.DeviceOwner, error)) func() { return host.StartClaimDevice(claim, done) })
}

// StartClaimDevice is Service.ClaimDevice for code on the loop.
func (h *Host) StartClaimDevice(claim shard.DeviceClaim, done func(custody.DeviceOwner, error)) (cancel func()) {
	command := custody.ClaimDevice{Device: claim.Device, Gateway: h.config.Name, Endpoint: claim.Endpoint, IsFloating: claim.IsFloating, ExpectedEpoch: claim.ExpectedEpoch}
	if now := h.config.Clock.Now(); now != 0 && claim.TrafficAge != 0 {
		command.HeardAt = now.Add(-claim.TrafficAge)
	}
	return protocol.MethodClaimDevice.Call(h.router, h.FindDeviceShard(claim.Device), command, h.getCallOptions(), func(reply protocol.ClaimReply, _ []byte, err error) {
		done(reply.Owner, cmp.Or(err, protocol.FailureErrors[reply.Failure]))
	})
}

// NotifyGateway implements shard.EdgeService.
func (s deviceService) NotifyGateway(gateway string, notice shard.Notice) {
	host := s.GetDeviceHost(notice.Device)
	host.config.Loop.Post(func() { protocol.NoticeNotification.Send(host.router, gateway, notice) })
}

// NotifyOwner implements shard.EdgeService.
func (s deviceService) NotifyOwner(notice shard.Notice) {
	host := s.GetDeviceHost(notice.Device)
	host.config.Loop.Post(func() { host.Notices.SendNotice(notice) })
}

// ListDevices implements Service.
func (s deviceService) ListDevices(ctx context.Context, gateway string) ([]custody.DeviceOwner, error) {
	return gatherFromShards(ctx, s.hostSet, s.ListShards(0, 0), protocol.MethodListDevices, protocol.DeviceQuery{Gateway: gateway})
}
