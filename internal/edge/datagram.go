package edge

import (
	"bytes"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	// maxPendingFrames bounds the datagrams that wait for a stalled loop, by shard.CountFrames. Each peer may have minPendingFrames regardless.
	maxPendingFrames = 32768
	minPendingFrames = 64
	icmpTTL          = 64
)

type icmpError struct {
	kind header.ICMPv4Type
	code header.ICMPv4Code
}

// Linux reports the two "prohibited" codes to a connected UDP socket, but hides "host unreachable".
var (
	icmpForbidden  = icmpError{header.ICMPv4DstUnreachable, header.ICMPv4AdminProhibited}
	icmpRefused    = icmpError{header.ICMPv4DstUnreachable, header.ICMPv4HostProhibited}
	icmpOversize   = icmpError{header.ICMPv4DstUnreachable, header.ICMPv4FragmentationNeeded}
	icmpExpired    = icmpError{header.ICMPv4TimeExceeded, header.ICMPv4TTLExceeded}
	icmpIncomplete = icmpError{header.ICMPv4TimeExceeded, header.ICMPv4ReassemblyTimeout}
)

func getSource(packet header.IPv4) netip.Addr { return netip.AddrFrom4(packet.SourceAddress().As4()) }

func getDestination(packet header.IPv4) netip.Addr {
	return netip.AddrFrom4(packet.DestinationAddress().As4())
}

// forwardDatagram passes a copy of a valid packet to custody, or answers with an ICMP error.
// Fragments are reassembled first, so that a datagram has one port rule, one admission and one deadline.
func (p *peer) forwardDatagram(packet header.IPv4) {
	if !p.edge.side.isAllowed(p.address, getDestination(packet)) {
		p.rejectDatagram(packet, icmpForbidden, forbiddenPackets)
		return
	}
	if len(packet) > shard.MaxDatagramBytes && packet.Flags()&header.IPv4FlagDontFragment != 0 {
		p.rejectDatagram(packet, icmpOversize, oversizeDatagrams)
		return
	}
	if !ipfragment.IsFragment(packet) {
		if !p.answerTimeQuery(packet) {
			p.saveDatagram(bytes.Clone(packet))
		}
	} else if packet = p.fragments.AddFragment(packet, p.rejectIncompleteDatagram); packet != nil {
		p.saveDatagram(packet)
	}
}

func (p *peer) rejectIncompleteDatagram(fragment header.IPv4) {
	p.rejectDatagram(fragment, icmpIncomplete, malformedPackets)
}

// saveDatagram takes ownership of packet.
func (p *peer) saveDatagram(packet header.IPv4) {
	device, payload := p.orderAddresses(shard.ReadPacketAddresses(packet))
	datagram, frameCount := shard.Datagram{DeviceAddress: device, PayloadAddress: payload, Packet: packet}, shard.CountFrames(packet)
	if p.edge.pendingFrames >= maxPendingFrames && p.pendingFrames >= minPendingFrames {
		p.refuseDatagram(datagram, shard.ReasonQueueFull)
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
	p.rejectDatagram(datagram.Packet, icmpRefused, refusedDatagrams)
}

// rejectDatagram counts a packet, which may be truncated after its IP header, and reports it to the peer.
func (p *peer) rejectDatagram(packet header.IPv4, reason icmpError, index counter) {
	p.edge.counters[index]++
	if reply := buildICMPError(packet, reason); reply != nil {
		p.queueOutput(outputPacket{data: reply})
	}
}

// buildICMPError returns nil for a later fragment or an ICMP message other than ping (RFC 1122, section 3.2.2).
func buildICMPError(packet header.IPv4, reason icmpError) []byte {
	headerBytes := int(packet.HeaderLength())
	isPing := len(packet) > headerBytes && header.ICMPv4Type(packet[headerBytes]) == header.ICMPv4Echo
	if packet.FragmentOffset() != 0 || packet.TransportProtocol() == header.ICMPv4ProtocolNumber && !isPing {
		return nil
	}
	quote := packet[:min(len(packet), custody.QuoteBytes)]
	reply := slices.Concat(make(header.IPv4, header.IPv4MinimumSize+header.ICMPv4MinimumSize), quote)
	reply.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(reply)), TTL: icmpTTL, Protocol: uint8(header.ICMPv4ProtocolNumber),
		SrcAddr: packet.DestinationAddress(), DstAddr: packet.SourceAddress(),
	})
	reply.SetChecksum(^reply.CalculateChecksum())
	message := header.ICMPv4(reply.Payload())
	message.SetType(reason.kind)
	message.SetCode(reason.code)
	if reason == icmpOversize {
		message.SetMTU(shard.MaxDatagramBytes)
	}
	message.SetChecksum(^checksum.Checksum(message, 0))
	return reply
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
		local.rejectDatagram(packet, icmpExpired, expiredDatagrams)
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
