package shard

import (
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// NoticeKind is the type of a Notice.
type NoticeKind uint8

// The notice kinds. On the ground, a notice goes to the gateway that owns the device.
const (
	// NoticeStream asks the edge to attach to Stream, which the far side opened,
	// and connect it. It may repeat until the stream is established. First SYNs must be
	// sent in the order of the notices. It also names an established stream that an edge abandoned.
	NoticeStream NoticeKind = iota + 1
	// NoticeDatagram carries a Packet from the far side, at most once. On the ground it is authorized.
	NoticeDatagram
	// NoticeDatagramExpired carries the start of an expired Packet, for ICMP Time Exceeded.
	NoticeDatagramExpired
	// NoticeDeviceLost says that another gateway claimed Device at OwnerEpoch. It may be lost.
	NoticeDeviceLost
	// NoticeTryHandshake asks for a handshake with Device at Endpoint in order to move it here. It may be lost.
	NoticeTryHandshake
	// NoticeDeviceCount says that Gateway serves DeviceCount devices, and accepts more. It may be lost.
	NoticeDeviceCount
	// NoticeSYN carries, in Packet, a SYN of Device that another gateway could not answer. It may be lost.
	NoticeSYN
	// NoticeListSessions asks for all known WireGuard sessions, for Gateway. NoticeSessions carries some, in Packet. Both may be lost.
	NoticeListSessions
	NoticeSessions
	// NoticeVerifyMessage carries, in Packet, a WireGuard message that Gateway got from Endpoint. Unless
	// it is a replay, the answer is NoticeMisdirected, with Device and Endpoint. Both may be lost.
	NoticeVerifyMessage
	NoticeMisdirected
	// NoticeFloatingHolder says that Gateway holds the floating address. It is repeated.
	NoticeFloatingHolder
)

// Notice is a message from custody to the edge.
type Notice struct {
	Kind        NoticeKind
	Stream      fleet.StreamID
	Device      fleet.DeviceID
	OwnerEpoch  uint64
	Endpoint    netip.AddrPort
	Packet      []byte
	Gateway     string
	DeviceCount int
	// IsFloating says that Endpoint sends to the floating address.
	IsFloating bool `cbor:",omitempty"`
	// Spec is set in the NoticeStream of a stream that is not yet established.
	Spec *custody.Spec `cbor:",omitempty"`
}

// noticeRouter passes notices to the edges.
type noticeRouter struct {
	host *Host
	// pending has the notices that wait for the lookup of their device's owner.
	pending map[fleet.DeviceID]*pendingNotices
}

type pendingNotices struct {
	notices   []Notice
	byteCount int
}

const (
	// maxPendingNoticeBytes, for one device, exceeds a full queue of datagrams that fit one frame.
	maxPendingNoticeBytes = 32 << 20
	noticeOverheadBytes   = 256
)

func (n *noticeRouter) sendNotice(notice Notice) { n.host.sendNotice(n.host, notice) }

// sendToOwner passes a notice to the gateway that owns its device.
func (n *noticeRouter) sendToOwner(notice Notice) {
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
		n.discardNotice(notice, ReasonQueueFull)
		return
	}
	pending.notices, pending.byteCount = append(pending.notices, notice), pending.byteCount+noticeOverheadBytes+len(notice.Packet)
	if isLookupRunning {
		return
	}
	methodGetDevice.Call(n.host.router, n.host.findDeviceShard(device), device, n.host.getCallOptions(), func(owner custody.DeviceOwner, _ []byte, _ error) {
		for _, notice := range pending.notices {
			if owner.Gateway == "" || notice.Kind == NoticeDatagram && n.host.isGatewayStopped(owner.Gateway) {
				n.discardNotice(notice, ReasonUnreachable)
			} else {
				noticeNotification.Send(n.host.router, owner.Gateway, notice)
			}
		}
		delete(n.pending, device)
	})
}

func (n *noticeRouter) discardNotice(notice Notice, reason string) {
	if n.host.Counters.UndeliverableNotices.Add(1); notice.Kind == NoticeDatagram {
		n.host.ReportDiscardedLinkPacket(notice.Packet, reason)
	}
}

func (n *noticeRouter) deliverNotice(notice Notice) {
	if handler := n.host.noticeHandler.Load(); handler != nil {
		(*handler)(notice)
	} else {
		n.discardNotice(notice, ReasonUnreachable)
	}
}
