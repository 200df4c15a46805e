// Package reply builds the packets with which an edge itself answers a datagram.
package reply

import (
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const packetTTL = 64

// ICMPError is a kind of ICMP error.
type ICMPError struct {
	Type header.ICMPv4Type
	Code header.ICMPv4Code
}

// Linux reports the two "prohibited" codes to a connected UDP socket, but hides "host unreachable".
var (
	Forbidden  = ICMPError{header.ICMPv4DstUnreachable, header.ICMPv4AdminProhibited}
	Refused    = ICMPError{header.ICMPv4DstUnreachable, header.ICMPv4HostProhibited}
	Oversize   = ICMPError{header.ICMPv4DstUnreachable, header.ICMPv4FragmentationNeeded}
	Expired    = ICMPError{header.ICMPv4TimeExceeded, header.ICMPv4TTLExceeded}
	Incomplete = ICMPError{header.ICMPv4TimeExceeded, header.ICMPv4ReassemblyTimeout}
)

// BuildICMPError returns nil for a later fragment or an ICMP message other than ping (RFC 1122, section 3.2.2).
func BuildICMPError(packet header.IPv4, reason ICMPError) []byte {
	headerBytes := int(packet.HeaderLength())
	isPing := len(packet) > headerBytes && header.ICMPv4Type(packet[headerBytes]) == header.ICMPv4Echo
	if packet.FragmentOffset() != 0 || packet.TransportProtocol() == header.ICMPv4ProtocolNumber && !isPing {
		return nil
	}
	reply := buildPacket(packet, header.ICMPv4ProtocolNumber, header.ICMPv4MinimumSize, packet[:min(len(packet), custody.QuoteBytes)])
	message := header.ICMPv4(reply.Payload())
	message.SetType(reason.Type)
	message.SetCode(reason.Code)
	if reason == Oversize {
		message.SetMTU(shard.MaxDatagramBytes)
	}
	message.SetChecksum(^checksum.Checksum(message, 0))
	return reply
}

// buildPacket returns a packet to the source of request, with headerBytes of zeros before data.
func buildPacket(request header.IPv4, protocol tcpip.TransportProtocolNumber, headerBytes int, data []byte) header.IPv4 {
	reply := slices.Concat(make(header.IPv4, header.IPv4MinimumSize+headerBytes), data)
	reply.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(reply)), TTL: packetTTL, Protocol: uint8(protocol), SrcAddr: request.DestinationAddress(), DstAddr: request.SourceAddress(),
	})
	reply.SetChecksum(^reply.CalculateChecksum())
	return reply
}
