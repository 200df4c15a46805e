package edge

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file dispatches the notices that a gateway's edge gets from custody and from other gateways.

func (g *gateway) handleNotice(notice shard.Notice) {
	switch notice.Kind {
	case shard.NoticeDatagram, shard.NoticeDatagramExpired:
		g.handleDatagramNotice(notice, g.getPeer)
	case shard.NoticeTryHandshake:
		g.workers.startTask(func() { g.tryHandshake(notice.Device, notice.Endpoint, notice.IsFloating) })
	case shard.NoticeFloatingHolder:
		g.workers.startTask(func() { g.offerDevicesToHolder(notice.Gateway) })
	case shard.NoticeDeviceCount:
		g.loads.Store(notice.Gateway, gatewayLoad{notice.Gateway, notice.DeviceCount, time.Now()})
	case shard.NoticeListSessions:
		g.workers.startTask(func() { g.answerListSessions(notice.Gateway) })
	case shard.NoticeSessions:
		g.workers.startTask(func() { g.importSessions(notice) })
	case shard.NoticeVerifyMessage:
		g.workers.startTask(func() { g.verifyForwardedMessage(notice) })
	case shard.NoticeMisdirected:
		g.HandleMisdirectedMessage(tunnel.MisdirectedMessage{Device: notice.Device, Source: notice.Endpoint, IsFloating: notice.IsFloating})
	default:
		g.handleOwnerNotice(notice)
	}
}

// handleOwnerNotice handles a notice that only the owner of notice.Device can act on.
func (g *gateway) handleOwnerNotice(notice shard.Notice) {
	switch device := g.getPeer(g.findDeviceAddress(notice.Device)); {
	case device == nil:
		g.incrementCounter(undeliverableNotices)
	case notice.Kind == shard.NoticeStream && notice.Spec != nil:
		device.queueOffer(notice.Stream, notice.Spec)
	case notice.Kind == shard.NoticeStream:
		device.handleOffer(notice.Stream, orderClass{})
	case notice.Kind == shard.NoticeSYN:
		device.handleForwardedSYN(notice.Packet)
	case notice.Kind == shard.NoticeDeviceLost:
		device.workers.startTask(func() {
			if waitForSignal(device.ctx, device.claimed) && device.epoch.Load() < notice.OwnerEpoch {
				device.cancel(shard.ErrFenced)
			}
		})
	}
}
