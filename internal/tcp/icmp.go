package tcp

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// quotedTCPBytes, the ports and the sequence number, are all that an ICMP error must quote (RFC 792).
const quotedTCPBytes = 8

// unreachableError is an ICMP "destination unreachable" that quotes an outbound TCP segment.
type unreachableError struct {
	source   netip.Addr
	code     header.ICMPv4Code
	mtu      int
	flow     Flow
	sequence uint32
}

func parseUnreachable(packet []byte) (parsed unreachableError, isValid bool) {
	ip := header.IPv4(packet)
	if !ip.IsValid(len(packet)) || ip.TransportProtocol() != header.ICMPv4ProtocolNumber || ip.FragmentOffset() != 0 {
		return parsed, false
	}
	message := header.ICMPv4(ip.Payload())
	if len(message) < header.ICMPv4MinimumSize+header.IPv4MinimumSize || message.Type() != header.ICMPv4DstUnreachable || checksum.Checksum(message, 0) != 0xffff {
		return parsed, false
	}
	quoted := header.IPv4(message.Payload())
	if quoted.TransportProtocol() != header.TCPProtocolNumber || len(quoted) < int(quoted.HeaderLength())+quotedTCPBytes {
		return parsed, false
	}
	tcp := header.TCP(quoted[quoted.HeaderLength():])
	parsed = unreachableError{source: netip.AddrFrom4(ip.SourceAddress().As4()), code: message.Code(), mtu: int(message.MTU()), sequence: tcp.SequenceNumber()}
	parsed.flow.Local, parsed.flow.Peer = getAddresses(quoted, tcp)
	return parsed, true
}

// InputICMP applies packet and returns true, if it is an ICMP error that a connection uses.
// With Config.IsInputAuthenticated, many peers share the Stack, so each may report only on its own connections.
func (s *Stack) InputICMP(packet []byte) bool {
	parsed, isValid := parseUnreachable(packet)
	if !isValid || s.config.IsInputAuthenticated && parsed.source != parsed.flow.Peer.Addr() {
		return false
	}
	switch conn := s.conns.findConn(parsed.flow); {
	case conn != nil && parsed.code == header.ICMPv4FragmentationNeeded:
		conn.runStep(func(m *machine) { m.handleFragmentationNeeded(parsed.sequence, parsed.mtu) })
	case conn != nil && parsed.code == header.ICMPv4HostUnreachable && s.config.IsEndHost:
		conn.runStep(func(m *machine) { m.handleUnreachable(parsed.sequence) })
	case conn != nil && !s.config.IsEndHost:
		conn.runStep(func(m *machine) { isValid = m.handleUnreachableSYN(parsed) })
		return isValid
	default:
		return false
	}
	return true
}

// handleUnreachableSYN returns false unless unreachable quotes the unanswered SYN. A firewall's
// rejection refuses the connection. After any other error the host may be down, so the SYN is repeated.
func (m *machine) handleUnreachableSYN(unreachable unreachableError) bool {
	if m.phase != phaseSYNSent || unreachable.sequence != m.record.LocalISN {
		return false
	}
	rejections := []header.ICMPv4Code{
		header.ICMPv4ProtoUnreachable, header.ICMPv4PortUnreachable, header.ICMPv4NetProhibited, header.ICMPv4HostProhibited, header.ICMPv4AdminProhibited,
	}
	if slices.Contains(rejections, unreachable.code) {
		m.endConnection(ErrRefused, false)
	}
	return true
}

// buildHostUnreachable returns an ICMP error that quotes the peer's segment at sequence.
func buildHostUnreachable(flow Flow, sequence uint32) []byte {
	quoted := header.IPv4((&segment{source: flow.Peer, destination: flow.Local, sequence: sequence, flags: flagACK}).encodePacket())
	return BuildICMP(quoted.DestinationAddress(), quoted.SourceAddress(), header.ICMPv4DstUnreachable, header.ICMPv4HostUnreachable, 0, quoted)
}

// BuildICMP returns an ICMP packet. parameters is the header's second word: an MTU, or a ping's identifier and sequence number.
func BuildICMP(source, destination tcpip.Address, kind header.ICMPv4Type, code header.ICMPv4Code, parameters uint32, data []byte) []byte {
	ip := append(make(header.IPv4, header.IPv4MinimumSize+header.ICMPv4MinimumSize), data...)
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), TTL: packetTTL, Protocol: uint8(header.ICMPv4ProtocolNumber), SrcAddr: source, DstAddr: destination})
	ip.SetChecksum(^ip.CalculateChecksum())
	message := header.ICMPv4(ip.Payload())
	message.SetType(kind)
	message.SetCode(code)
	binary.BigEndian.PutUint32(message[4:], parameters)
	message.SetChecksum(^checksum.Checksum(message, 0))
	return ip
}

// BuildEchoReply returns the answer to a valid packet if that is a whole ping, and otherwise nil.
func BuildEchoReply(packet header.IPv4) []byte {
	request := header.ICMPv4(packet.Payload())
	if packet.TransportProtocol() != header.ICMPv4ProtocolNumber || packet.More() || packet.FragmentOffset() != 0 ||
		len(request) < header.ICMPv4MinimumSize || request.Type() != header.ICMPv4Echo {
		return nil
	}
	return BuildICMP(packet.DestinationAddress(), packet.SourceAddress(), header.ICMPv4EchoReply, 0, binary.BigEndian.Uint32(request[4:]), request.Payload())
}
