package edge

import (
	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file dispatches the notices that a gateway's edge gets from custody and from other gateways.

func (g *Gateway) handleNotice(notice shard.Notice) {
	switch notice.Kind {
	case shard.NoticeDatagram, shard.NoticeDatagramExpired:
		g.handleDatagramNotice(notice, g.getPeer)
	case shard.NoticeTryHandshake:
		g.tryHandshake(notice.Device, notice.Endpoint, notice.IsFloating)
	case shard.NoticeFloatingHolder:
		g.handleHolderNotice(notice.Gateway)
	case shard.NoticeDeviceCount:
		g.loads[notice.Gateway] = handover.Load{Name: notice.Gateway, DeviceCount: notice.DeviceCount, ReportedAt: g.getTime()}
	case shard.NoticeListSessions:
		g.answerListSessions(notice.Gateway)
	case shard.NoticeSessions:
		g.importSessions(notice)
	case shard.NoticeVerifyMessage:
		g.verifyForwardedMessage(notice)
	case shard.NoticeMisdirected:
		g.handleMisdirectedMessage(tunnel.MisdirectedMessage{Device: notice.Device, Source: notice.Endpoint, IsFloating: notice.IsFloating})
	default:
		g.handleOwnerNotice(notice)
	}
}

// handleOwnerNotice handles a notice that only the owner of notice.Device can act on.
func (g *Gateway) handleOwnerNotice(notice shard.Notice) {
	switch device := g.getPeer(g.findDeviceAddress(notice.Device)); {
	case device == nil:
		g.counters[undeliverableNotices]++
	case notice.Kind == shard.NoticeStream && notice.Spec != nil:
		device.offers.AddOffer(notice.Stream, notice.Spec)
	case notice.Kind == shard.NoticeStream:
		device.startDial(notice.Stream, dialoffer.Class{}, nil)
	case notice.Kind == shard.NoticeSYN:
		device.handleForwardedSYN(notice.Packet)
	case notice.Kind == shard.NoticeDeviceLost:
		device.runAfterClaim(func() {
			if device.epoch < notice.OwnerEpoch {
				device.endPeer(shard.ErrFenced)
			}
		})
	}
}
