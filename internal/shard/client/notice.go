package client

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// noticeRouter passes notices to the edges.
type noticeRouter struct {
	host *Host
	// pending has the notices that wait for the lookup of their device's owner.
	pending map[fleet.DeviceID]*pendingNotices
}

type pendingNotices struct {
	notices   []shard.Notice
	byteCount int
}

const (
	// maxPendingNoticeBytes, for one device, exceeds a full queue of datagrams that fit one frame.
	maxPendingNoticeBytes = 32 << 20
	noticeOverheadBytes   = 256
)

func (n *noticeRouter) SendNotice(notice shard.Notice) { n.host.sendNotice(n.host, notice) }

// sendToOwner passes a notice to the gateway that owns its device.
func (n *noticeRouter) sendToOwner(notice shard.Notice) {
	device := notice.Device
	if n.host.GetDeviceHost(device) != n.host {
		n.host.NotifyOwner(notice)
		return
	}
	pending, isLookupRunning := n.pending[device]
	if !isLookupRunning {
		pending = &pendingNotices{}
		n.pending[device] = pending
	}
	if pending.byteCount >= maxPendingNoticeBytes {
		n.discardNotice(notice, shard.ReasonQueueFull)
		return
	}
	pending.notices, pending.byteCount = append(pending.notices, notice), pending.byteCount+noticeOverheadBytes+len(notice.Packet)
	if isLookupRunning {
		return
	}
	protocol.MethodGetDevice.Call(n.host.router, n.host.FindDeviceShard(device), device, n.host.getCallOptions(), func(owner custody.DeviceOwner, _ []byte, _ error) {
		for _, notice := range pending.notices {
			if owner.Gateway == "" || notice.Kind == shard.NoticeDatagram && n.host.isGatewayStopped(owner.Gateway) {
				n.discardNotice(notice, shard.ReasonUnreachable)
			} else {
				n.host.handovers.sendNotice(owner.Gateway, notice)
			}
		}
		delete(n.pending, device)
	})
}

func (n *noticeRouter) discardNotice(notice shard.Notice, reason string) {
	if n.host.Counters.UndeliverableNotices.Add(1); notice.Kind == shard.NoticeDatagram {
		n.host.ReportDiscardedLinkPacket(notice.Packet, reason)
	}
}

func (n *noticeRouter) deliverNotice(notice shard.Notice) {
	if handler := n.host.noticeHandler.Load(); handler != nil {
		(*handler)(notice)
	} else {
		n.discardNotice(notice, shard.ReasonUnreachable)
	}
}
