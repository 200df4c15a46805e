package shard

import (
	"errors"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// ErrDatagramSize reports an empty datagram, or one above the 65,535 bytes of an IP packet.
var ErrDatagramSize = errors.New("invalid datagram size")

// CountFrames returns about how many fragments the link makes of packet.
func CountFrames(packet []byte) int { return (len(packet) + MaxDatagramBytes - 1) / MaxDatagramBytes }

// This file gives an event to each datagram that is dropped outside its queue.

// The reasons of a datagram_expired event that precedes the deadline.
const (
	ReasonUnreachable = "unreachable"
	ReasonIncomplete  = "incomplete"
)

// ReadPacketAddresses returns the source and the destination of an IPv4 packet of at least 20 bytes. Ports are 0 unless it has a UDP header.
func ReadPacketAddresses(packet header.IPv4) (source, destination netip.AddrPort) {
	var sourcePort, destinationPort uint16
	if udp := header.UDP(packet[min(len(packet), int(packet.HeaderLength())):]); packet.TransportProtocol() == header.UDPProtocolNumber &&
		packet.FragmentOffset() == 0 && len(udp) >= header.UDPMinimumSize {
		sourcePort, destinationPort = udp.SourcePort(), udp.DestinationPort()
	}
	return netip.AddrPortFrom(netip.AddrFrom4(packet.SourceAddress().As4()), sourcePort),
		netip.AddrPortFrom(netip.AddrFrom4(packet.DestinationAddress().As4()), destinationPort)
}

// ReasonOverloaded is the reason of a refusal by gateways that lack CPU time.
const ReasonOverloaded = "overloaded"

// ReasonOverloadPause is ReasonOverloaded in the event of a stream that stays open, and may continue.
const ReasonOverloadPause = "overload_pause"

// LocalRetryDelay gives the retry time of a refusal that no leader has decided.
const LocalRetryDelay = 5 * time.Second

// Refusal describes traffic that the edge has refused without asking custody.
type Refusal struct {
	DeviceAddress, PayloadAddress netip.AddrPort
	Reason                        string
	IsDatagram                    bool
	// Count, if above 1, is the number of such refusals.
	Count uint64
	// StreamNumber and SavedBytes are set for ReasonOverloadPause.
	StreamNumber, SavedBytes uint64
}

// BuildPause describes the refusal, for overload, of the bytes of an open stream that follow savedBytes.
func BuildPause(stream *custody.StreamInfo, savedBytes uint64) Refusal {
	return Refusal{
		DeviceAddress: stream.Spec.DeviceAddress, PayloadAddress: stream.Spec.PayloadAddress, Reason: ReasonOverloadPause,
		StreamNumber: stream.ID.Number, SavedBytes: savedBytes,
	}
}
