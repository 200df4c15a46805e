package shard

import (
	"net/netip"
	"time"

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
