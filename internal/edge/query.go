package edge

import (
	"bytes"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/wire"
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

// answerTimeQuery returns false unless packet, which is no fragment, is a payload's query to fleet.TimeAddress, for the time or for receipts.
func (p *peer) answerTimeQuery(packet header.IPv4) bool {
	query, isQuery := reply.FindQuery(packet, fleet.TimeAddress)
	if len(query) != fleet.TimeQueryBytes {
		return isQuery && p.edge.receipts != nil && p.answerReceiptQuery(packet, query)
	}
	if p.edge.readClusterTime == nil {
		return false
	}
	p.queueOutput(outputPacket{data: reply.BuildUDPAnswer(packet, binary.BigEndian.AppendUint64(bytes.Clone(query), uint64(p.edge.readClusterTime())))})
	return true
}

// answerReceiptQuery returns false unless encoded is a receipt.Query. It ignores one while the spacecraft starts.
func (p *peer) answerReceiptQuery(packet header.IPv4, encoded []byte) bool {
	var query receipt.Query
	if _, err := wire.Decode(encoded, &query); err != nil || len(query.Keys) > receipt.MaxKeyCount {
		return false
	}
	receipts, isComplete := p.edge.receipts.ListReceipts(p.address, query.Keys)
	answer := receipt.Answer{Nonce: query.Nonce, Receipts: receipts}
	if query.SourcePort != 0 {
		answer.Key = p.findReceiptKey(query)
	}
	if isComplete {
		p.queueOutput(outputPacket{data: reply.BuildUDPAnswer(packet, wire.Encode(answer))})
	}
	return true
}

// findReceiptKey returns the zero key unless exactly one stream matches query. An earlier connection can still have its ports.
func (p *peer) findReceiptKey(query receipt.Query) (key receipt.Key) {
	destination := netip.AddrPortFrom(fleet.InboxAddress, query.InboxPort)
	candidates := maps.Values(p.streams)
	if query.IsLatest {
		candidates = slices.Values([]*stream{p.streams[p.latestInboxStreams[destination]]})
	}
	for s := range candidates {
		if s == nil || s.info == nil || s.info.Spec.PayloadAddress.Port() != query.SourcePort || s.info.Spec.DeviceAddress != destination {
			continue
		}
		if key.Number != 0 {
			return receipt.Key{}
		}
		key = receipt.BuildKey(s.id, &s.info.Spec, s.info.OpenedAt)
	}
	return key
}
