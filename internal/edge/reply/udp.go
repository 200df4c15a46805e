package reply

import (
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// FindQuery returns the UDP data of a valid packet, if that is the start of a datagram to server.
func FindQuery(packet header.IPv4, server netip.AddrPort) (query []byte, isFound bool) {
	datagram := header.UDP(packet.Payload())
	if packet.TransportProtocol() != header.UDPProtocolNumber || packet.FragmentOffset() != 0 || len(datagram) < header.UDPMinimumSize ||
		netip.AddrPortFrom(netip.AddrFrom4(packet.DestinationAddress().As4()), datagram.DestinationPort()) != server {
		return nil, false
	}
	return datagram.Payload(), true
}

// BuildUDPAnswer returns the packet that answers request, which FindQuery has accepted, with data.
func BuildUDPAnswer(request header.IPv4, data []byte) []byte {
	reply := buildPacket(request, header.UDPProtocolNumber, header.UDPMinimumSize, data)
	query, answer := header.UDP(request.Payload()), header.UDP(reply.Payload())
	answer.Encode(&header.UDPFields{SrcPort: query.DestinationPort(), DstPort: query.SourcePort(), Length: uint16(len(answer))})
	answer.SetChecksum(^checksum.Checksum(answer, header.PseudoHeaderChecksum(header.UDPProtocolNumber, reply.SourceAddress(), reply.DestinationAddress(), answer.Length())))
	return reply
}
