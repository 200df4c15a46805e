package edge

import (
	"maps"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file refuses the datagrams of a flooding device or payload in bulk. With a copy, an event and an ICMP error for each,
// the reader would fall behind, and its socket would delay the other customers.

// maxAnsweredRefusals datagrams of a device get an ICMP error in each Timing.FloodInterval (RFC 1812, section 4.3.2.8).
const maxAnsweredRefusals = 64

// floodState covers the Timing.FloodInterval that began with a device's first refusal for overload, or for its backlog of uncommitted datagrams.
type floodState struct {
	answeredCount int
	// reason is that of the latest answered refusal.
	reason string
	// counts has the datagrams that followed the answered ones, by destination.
	counts map[netip.AddrPort]uint64
}

func (p *peer) recordRefusedDatagram(reason string) {
	p.flood.reason = reason
	if p.flood.answeredCount++; p.flood.answeredCount == 1 {
		p.Loop.NewTimer(p.endFloodInterval).Reset(p.timing.FloodInterval)
	}
}

// refuseIfFlooding reports whether it has refused packet, which it does not retain.
func (p *peer) refuseIfFlooding(packet header.IPv4) bool {
	if p.flood.answeredCount < maxAnsweredRefusals {
		return false
	}
	if p.flood.counts == nil {
		p.flood.counts = map[netip.AddrPort]uint64{}
	}
	_, destination := shard.ReadPacketAddresses(packet)
	p.flood.counts[destination]++
	p.edge.counters[refusedDatagrams]++
	return true
}

func (p *peer) endFloodInterval() {
	for _, destination := range slices.SortedFunc(maps.Keys(p.flood.counts), netip.AddrPort.Compare) {
		device, payload := p.orderAddresses(netip.AddrPortFrom(p.address, 0), destination)
		p.edge.service.ReportRefusal(shard.Refusal{DeviceAddress: device, PayloadAddress: payload, Reason: p.flood.reason, IsDatagram: true, Count: p.flood.counts[destination]})
	}
	p.flood = floodState{}
}
