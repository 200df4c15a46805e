package edge

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const dnsPort = 53

// serveDNS answers a valid packet and returns true, if it is for the name server.
func (g *Gateway) serveDNS(packet header.IPv4) bool {
	if getDestination(packet) != fleet.DNSAddress {
		return false
	}
	if echo := tcp.BuildEchoReply(packet); echo != nil { // A client measures its path MTU with pings.
		g.sendPackets([][]byte{echo})
		return true
	}
	query, isQuery := reply.FindQuery(packet, netip.AddrPortFrom(fleet.DNSAddress, dnsPort))
	if !isQuery {
		return false
	}
	if answer := reply.BuildDNSAnswer(g.config.Registry(), getSource(packet), query); answer != nil {
		g.sendPackets([][]byte{reply.BuildUDPAnswer(packet, answer)})
	} else {
		g.counters[malformedPackets]++
	}
	return true
}

// answerTimeQuery returns false unless packet, which is no fragment, is a payload's query to fleet.TimeAddress.
func (p *peer) answerTimeQuery(packet header.IPv4) bool {
	query, _ := reply.FindQuery(packet, fleet.TimeAddress)
	if p.edge.readClusterTime == nil || len(query) != fleet.TimeQueryBytes {
		return false
	}
	p.queueOutput(outputPacket{data: reply.BuildUDPAnswer(packet, binary.BigEndian.AppendUint64(bytes.Clone(query), uint64(p.edge.readClusterTime())))})
	return true
}
