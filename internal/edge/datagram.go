package edge

import (
	"bytes"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	// maxPendingFrames bounds the datagrams that wait for a stalled loop, by shard.CountFrames. A peer may have twice as many as are free, and minPendingFrames regardless.
	maxPendingFrames = 32768
	minPendingFrames = 64
)

func getSource(packet header.IPv4) netip.Addr { return netip.AddrFrom4(packet.SourceAddress().As4()) }

func getDestination(packet header.IPv4) netip.Addr {
	return netip.AddrFrom4(packet.DestinationAddress().As4())
}

// forwardDatagram passes a copy of a valid packet to custody, or answers with an ICMP error.
// Fragments are reassembled first, so that a datagram has one port rule, one admission and one deadline.
func (p *peer) forwardDatagram(packet header.IPv4) {
	if !p.edge.side.isAllowed(p.address, getDestination(packet)) {
		p.rejectDatagram(packet, reply.Forbidden, forbiddenPackets)
		return
	}
	if len(packet) > shard.MaxDatagramBytes && packet.Flags()&header.IPv4FlagDontFragment != 0 {
		p.rejectDatagram(packet, reply.Oversize, oversizeDatagrams)
		return
	}
	if !ipfragment.IsFragment(packet) {
		if !p.answerTimeQuery(packet) && !p.refuseIfFlooding(packet) {
			p.saveDatagram(bytes.Clone(packet))
		}
	} else if packet = p.fragments.AddFragment(packet, p.rejectIncompleteDatagram); packet != nil {
		p.saveDatagram(packet)
	}
}

func (p *peer) rejectIncompleteDatagram(fragment header.IPv4) {
	p.rejectDatagram(fragment, reply.Incomplete, malformedPackets)
}

// saveDatagram takes ownership of packet.
func (p *peer) saveDatagram(packet header.IPv4) {
	if getDestination(packet) == fleet.InboxAddress { // It takes only streams.
		p.rejectDatagram(packet, reply.Forbidden, forbiddenPackets)
		return
	}
	device, payload := p.orderAddresses(shard.ReadPacketAddresses(packet))
	datagram, frameCount := shard.Datagram{DeviceAddress: device, PayloadAddress: payload, Packet: packet}, shard.CountFrames(packet)
	if p.pendingFrames >= max(2*(maxPendingFrames-p.edge.pendingFrames), minPendingFrames) {
		p.refuseDatagram(datagram, shard.ReasonSlowCommit)
		p.recordRefusedDatagram(shard.ReasonSlowCommit)
		return
	}
	p.edge.pendingFrames, p.pendingFrames = p.edge.pendingFrames+frameCount, p.pendingFrames+frameCount
	p.admitDatagram(datagram, func() {
		p.edge.pendingFrames, p.pendingFrames = p.edge.pendingFrames-frameCount, p.pendingFrames-frameCount
	})
}

// refuseDatagram gives a datagram that custody has not seen its event and its ICMP error.
func (p *peer) refuseDatagram(datagram shard.Datagram, reason string) {
	p.edge.service.ReportRefusal(shard.Refusal{DeviceAddress: datagram.DeviceAddress, PayloadAddress: datagram.PayloadAddress, Reason: reason, IsDatagram: true})
	p.rejectDatagram(datagram.Packet, reply.Refused, refusedDatagrams)
}

// rejectDatagram counts a packet, which may be truncated after its IP header, and reports it to the peer.
func (p *peer) rejectDatagram(packet header.IPv4, reason reply.ICMPError, index counter) {
	p.edge.counters[index]++
	if message := reply.BuildICMPError(packet, reason); message != nil {
		p.queueOutput(outputPacket{data: message})
	}
}

// handleDatagramNotice passes an arrived datagram to its destination, or reports an expired one to its source.
func (e *Edge) handleDatagramNotice(notice shard.Notice, findPeer func(netip.Addr) *peer) {
	packet, getAddress := header.IPv4(notice.Packet), getDestination
	if len(packet) < header.IPv4MinimumSize || packet.TransportProtocol() == header.TCPProtocolNumber {
		e.counters[malformedPackets]++
		return
	}
	if notice.Kind == shard.NoticeDatagramExpired {
		getAddress = getSource
	}
	switch local := findPeer(getAddress(packet)); {
	case local == nil && notice.Kind == shard.NoticeDatagram:
		e.counters[undeliverableNotices]++
		e.service.ReportDiscardedLinkPacket(packet, shard.ReasonUnreachable)
	case local == nil:
		e.counters[undeliverableNotices]++
	case notice.Kind == shard.NoticeDatagramExpired:
		local.rejectDatagram(packet, reply.Expired, expiredDatagrams)
	default:
		local.deliverDatagram(packet)
	}
}

// deliverDatagram takes ownership of packet. It passes on a datagram's fragments together, because the link can take longer than the peer's reassembly timeout.
func (p *peer) deliverDatagram(packet header.IPv4) {
	if packet.IsValid(len(packet)) && ipfragment.IsFragment(packet) {
		packet = p.outputFragments.AddFragment(packet, func(fragment header.IPv4) { p.edge.discardDatagram(fragment, shard.ReasonIncomplete) })
	}
	if packet != nil {
		for _, fragment := range ipfragment.SplitPacket(packet) {
			p.queueOutput(outputPacket{data: fragment, isFromCustody: true})
		}
	}
}
