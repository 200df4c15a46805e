package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func (r *replica) handleClaimDevice(call *rpc.Incoming[custody.ClaimDevice, protocol.ClaimReply]) {
	// Each sign-in has a new device ID, so its first claim deletes the owners of the devices that sign-ins have replaced.
	registry := r.host.config.GetRegistry()
	if device := registry.GetDevice(call.Request.Device); device != nil && device.HasSession() && r.machine.GetDeviceOwner(device.ID).Epoch == 0 {
		call.Request.ReplacedDevices = r.machine.SelectDevices(registry.IsDeviceReplaced)
	}
	r.ProposeCommand(custody.Command{Operation: &call.Request}, nil, func(result *custody.Result) {
		if previous, owner := result.PreviousOwner, result.Owner; previous.Gateway != "" && previous.Gateway != owner.Gateway {
			protocol.NoticeNotification.Send(r.host.router, previous.Gateway, shard.Notice{Kind: shard.NoticeDeviceLost, Device: owner.Device, OwnerEpoch: owner.Epoch})
		}
		call.Reply(protocol.ClaimReply{Failure: protocol.Failure(result.Failure), Owner: result.Owner}, nil)
	})
}

func (r *replica) handleListDevices(call *rpc.Incoming[protocol.DeviceQuery, []custody.DeviceOwner]) {
	sendReply := func() { call.Reply(r.machine.ListDevices(call.Request.Gateway), nil) }
	if call.Request.SkipsBarrier {
		sendReply()
	} else {
		r.runAfterBarrier(sendReply)
	}
}

func (r *replica) handleGetDevice(call *rpc.Incoming[fleet.DeviceID, custody.DeviceOwner]) {
	call.Reply(r.machine.GetDeviceOwner(call.Request), nil)
}
