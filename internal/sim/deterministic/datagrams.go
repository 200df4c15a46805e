package deterministic

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// A datagram's UDP data is its index and padding.
const (
	indexOffset    = header.IPv4MinimumSize + header.UDPMinimumSize
	minPacketBytes = indexOffset + 4
)

type datagram struct {
	packet     header.IPv4
	recipient  *host
	spacecraft *node
	// outcome is empty while the datagram is waiting or lost.
	outcome string
	isSaved bool
	sentAt  time.Duration
}

func (s *simulation) sendDatagramBurst(random randomSource) {
	device, payload := s.drawEndpoints(random)
	port := drawElement(random, defaultPort, defaultPort, shortLifetimePort, liveOnlyPort, expeditedPort)
	sender, template := s.hosts[device.Address], datagram{recipient: s.hosts[payload.Address], spacecraft: s.spacecraft[payload.Spacecraft-1]}
	if random.drawBool(0.5) {
		sender, template.recipient = template.recipient, sender
	}
	for range drawLogUniform[uint64](random, 1, 100) {
		s.sendDatagram(sender, template, port, content[random.IntN(contentPeriod):][:drawElement(random, minPacketBytes, 100, 600, shard.MaxDatagramBytes)])
	}
}

// sendDatagram sends a copy of padding, with its start replaced by the headers and the index.
func (s *simulation) sendDatagram(sender *host, sent datagram, port uint16, padding []byte) {
	sent.packet, sent.sentAt = bytes.Clone(padding), s.scheduler.Now()
	sent.packet.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(sent.packet)), TTL: 64, Protocol: uint8(header.UDPProtocolNumber),
		SrcAddr: tcpip.AddrFrom4(sender.address.As4()), DstAddr: tcpip.AddrFrom4(sent.recipient.address.As4()),
	})
	sent.packet.SetChecksum(^sent.packet.CalculateChecksum())
	header.UDP(sent.packet.Payload()).Encode(&header.UDPFields{SrcPort: port, DstPort: port, Length: sent.packet.PayloadLength()})
	binary.BigEndian.PutUint32(sent.packet[indexOffset:], uint32(len(s.workload.datagrams)))
	s.workload.datagrams = append(s.workload.datagrams, &sent)
	sender.sendPackets([][]byte{bytes.Clone(sent.packet)})
}

func (s *simulation) findDatagram(packet []byte) *datagram {
	return s.workload.datagrams[binary.BigEndian.Uint32(packet[indexOffset:])]
}

// setDatagramOutcome checks that a datagram is delivered at most once, and never if it was refused or reported expired.
func (s *simulation) setDatagramOutcome(sent *datagram, outcome string) {
	if sent.outcome != "" && (outcome == "delivered" || sent.outcome == "delivered") {
		s.reportViolation(PropertyDatagrams, "datagram %d (%s, to %s) was %s, then %s",
			slices.Index(s.workload.datagrams, sent), sent.spacecraft.Name, sent.recipient.address, sent.outcome, outcome)
	}
	s.result.Counts["datagram "+outcome]++
	sent.outcome = outcome
}

// observeEdgeOutput counts a datagram as delivered once an edge has transmitted it.
func (s *simulation) observeEdgeOutput(receiver *host, packets [][]byte) {
	for _, packet := range packets {
		if header.IPv4(packet).TransportProtocol() != header.UDPProtocolNumber {
			continue
		}
		sent := s.findDatagram(packet)
		if s.setDatagramOutcome(sent, "delivered"); !bytes.Equal(packet, sent.packet) || receiver != sent.recipient {
			s.reportViolation(PropertyDatagrams, "%s received an altered or misrouted datagram for %s", receiver.address, sent.recipient.address)
		}
	}
}

// mayBeLostUnreported reports whether the limits of P3 and P4 cover sent: a lost disk, or the kill of a process that
// had its refusal or could have taken it from a queue. That needs a contact between the send and the kill.
func (s *simulation) mayBeLostUnreported(sent *datagram) bool {
	if s.losesCommits || slices.ContainsFunc(sent.spacecraft.damageTimes, func(at time.Duration) bool { return at >= sent.sentAt }) {
		return true
	}
	for _, member := range slices.Concat(s.gateways, []*node{sent.spacecraft}) {
		for _, down := range member.outages {
			hadContact := slices.ContainsFunc(s.contacts, func(contact fleet.Contact) bool {
				return contact.Spacecraft == sent.spacecraft.Name && contact.Start.Sub(startTime) <= down.start && contact.End.Sub(startTime) >= sent.sentAt
			})
			if down.start >= sent.sentAt && (sent.outcome == "refused" || hadContact) {
				return true
			}
		}
	}
	return false
}

// checkDatagramEvents requires that events count each saved or refused datagram that did not arrive.
func (s *simulation) checkDatagramEvents(events []custody.Event) {
	unreportedCounts := map[*node]int{}
	for _, sent := range s.workload.datagrams {
		if (sent.outcome == "refused" || sent.isSaved && sent.outcome != "delivered") && !s.mayBeLostUnreported(sent) {
			s.result.Counts["datagram that needs an event"]++
			unreportedCounts[sent.spacecraft]++
		}
	}
	for _, event := range events {
		unreportedCounts[s.spacecraft[event.Stream.Spacecraft-1]] -= int(event.Count)
	}
	for _, spacecraft := range s.spacecraft {
		if count := unreportedCounts[spacecraft]; count > 0 {
			s.reportViolation(PropertyOutcomes, "%d datagrams of %s were neither delivered nor counted in an event", count, spacecraft.Name)
		}
	}
}
