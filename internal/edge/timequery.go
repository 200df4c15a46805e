package edge

import (
	"encoding/binary"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// answerTimeQuery returns false unless packet, which is no fragment, is a payload's query to fleet.TimeAddress.
func (p *peer) answerTimeQuery(packet header.IPv4) bool {
	query, getTime := header.UDP(packet.Payload()), p.edge.readClusterTime
	if getTime == nil || getDestination(packet) != fleet.TimeAddress.Addr() || packet.TransportProtocol() != header.UDPProtocolNumber ||
		len(query) != header.UDPMinimumSize+fleet.TimeQueryBytes || query.DestinationPort() != fleet.TimeAddress.Port() {
		return false
	}
	reply := header.IPv4(binary.BigEndian.AppendUint64(slices.Concat(make([]byte, header.IPv4MinimumSize), query), uint64(getTime())))
	reply.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(reply)), TTL: icmpTTL, Protocol: uint8(header.UDPProtocolNumber),
		SrcAddr: packet.DestinationAddress(), DstAddr: packet.SourceAddress(),
	})
	reply.SetChecksum(^reply.CalculateChecksum())
	answer := header.UDP(reply.Payload())
	answer.Encode(&header.UDPFields{SrcPort: query.DestinationPort(), DstPort: query.SourcePort(), Length: uint16(len(answer))})
	answer.SetChecksum(^checksum.Checksum(answer, header.PseudoHeaderChecksum(header.UDPProtocolNumber, reply.SourceAddress(), reply.DestinationAddress(), answer.Length())))
	p.queueOutput(outputPacket{data: reply})
	return true
}
