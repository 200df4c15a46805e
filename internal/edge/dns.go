package edge

import (
	"net/netip"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const (
	dnsPort       = 53
	dnsTTLSeconds = 60
)

// serveDNS answers a valid packet and returns true, if it is for the name server.
func (g *Gateway) serveDNS(packet header.IPv4) bool {
	if getDestination(packet) != fleet.DNSAddress {
		return false
	}
	if reply := tcp.BuildEchoReply(packet); reply != nil { // A client measures its path MTU with pings.
		g.sendPackets([][]byte{reply})
		return true
	}
	query := header.UDP(packet.Payload())
	if packet.TransportProtocol() != header.UDPProtocolNumber ||
		packet.FragmentOffset() != 0 || len(query) < header.UDPMinimumSize || query.DestinationPort() != dnsPort {
		return false
	}
	answer := buildDNSAnswer(g.config.Registry(), getSource(packet), query.Payload())
	if answer == nil {
		g.counters[malformedPackets]++
		return true
	}
	reply := append(make(header.IPv4, header.IPv4MinimumSize+header.UDPMinimumSize), answer...)
	reply.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(reply)), TTL: icmpTTL, Protocol: uint8(header.UDPProtocolNumber),
		SrcAddr: packet.DestinationAddress(), DstAddr: packet.SourceAddress(),
	})
	reply.SetChecksum(^reply.CalculateChecksum())
	// The UDP checksum is optional, and WireGuard authenticates the packet.
	header.UDP(reply.Payload()).Encode(&header.UDPFields{SrcPort: dnsPort, DstPort: query.SourcePort(), Length: uint16(len(reply.Payload()))})
	g.sendPackets([][]byte{reply})
	return true
}

// buildDNSAnswer returns nil unless query is a DNS query.
func buildDNSAnswer(registry *fleet.Registry, device netip.Addr, query []byte) []byte {
	var parser dnsmessage.Parser
	request, headerErr := parser.Start(query)
	question, err := parser.Question()
	if headerErr != nil || err != nil || request.Response {
		return nil
	}
	answer := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: request.ID, OpCode: request.OpCode, Response: true, Authoritative: true, RecursionDesired: request.RecursionDesired},
		Questions: []dnsmessage.Question{question},
	}
	name, isInZone := strings.CutSuffix(strings.ToLower(question.Name.String()), fleet.DNSSuffix+".")
	switch payload := registry.ResolveName(device, name); {
	case !isInZone || request.OpCode != 0 || question.Class != dnsmessage.ClassINET:
		answer.RCode, answer.Authoritative = dnsmessage.RCodeRefused, false
	case payload == nil:
		answer.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		answer.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: dnsTTLSeconds},
			Body:   &dnsmessage.AResource{A: payload.Address.As4()},
		}}
	}
	encoded, _ := answer.Pack() // A name that cannot be encoded gives nil.
	return encoded
}
