package deterministic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// A model packet is an IPv4 header, the datagram's index, and padding.
const (
	sourceOffset      = 12
	destinationOffset = 16
	indexOffset       = 20
	minPacketBytes    = 28
)

type datagram struct {
	packet []byte
	sentAt time.Duration
	// The recipient is a device or, if that is 0, a spacecraft.
	device     fleet.DeviceID
	spacecraft *node
	// outcome is empty while the datagram is waiting or lost.
	outcome string
	isSaved bool
}

func (s *simulation) sendDatagramBurst(random randomSource) {
	device, payload := s.drawEndpoints(random)
	port := drawElement(random, defaultPort, defaultPort, shortLifetimePort, liveOnlyPort, expeditedPort)
	request := shard.Datagram{DeviceAddress: netip.AddrPortFrom(device.Address, port), PayloadAddress: netip.AddrPortFrom(payload.Address, port)}
	sender, source, destination := s.devices[device.ID-1].session, device.Address, payload.Address
	template := datagram{sentAt: s.scheduler.Now(), spacecraft: s.spacecraft[payload.Spacecraft-1]}
	if random.drawBool(0.5) {
		sender, source, destination, template.device = s.payloadHosts[payload.Spacecraft-1].session, destination, source, device.ID
	}
	if sender == nil {
		return
	}
	for range drawLogUniform[uint64](random, 1, 100) {
		sent, index := template, len(s.workload.datagrams)
		sent.packet = bytes.Clone(content[random.IntN(contentPeriod):][:drawElement(random, minPacketBytes, 100, 600, shard.MaxDatagramBytes)])
		sent.packet[0] = 0x45
		copy(sent.packet[sourceOffset:], source.AsSlice())
		copy(sent.packet[destinationOffset:], destination.AsSlice())
		binary.BigEndian.PutUint32(sent.packet[indexOffset:], uint32(index))
		s.workload.datagrams, request.Packet = append(s.workload.datagrams, &sent), bytes.Clone(sent.packet)
		sender.shards.SendDatagram(request, func(err error) {
			if err == nil {
				s.result.Counts["datagram saved"]++
				sent.isSaved = true
				return
			}
			s.recordRefusal(sender.process, request.PayloadAddress, err)
			if _, isRefusal := errors.AsType[*shard.RefusalError](err); isRefusal {
				s.setDatagramOutcome(sent.packet, "refused")
			}
		})
	}
}

// setDatagramOutcome checks that a datagram is delivered at most once, and never if it was refused or reported expired.
func (s *simulation) setDatagramOutcome(packet []byte, outcome string) *datagram {
	index := binary.BigEndian.Uint32(packet[indexOffset:])
	sent := s.workload.datagrams[index]
	if sent.outcome != "" && (outcome == "delivered" || sent.outcome == "delivered") {
		s.reportViolation(PropertyDatagrams, "datagram %d (%s, to device %d) was %s, then %s", index, sent.spacecraft.Name, sent.device, sent.outcome, outcome)
	}
	s.result.Counts["datagram "+outcome]++
	sent.outcome = outcome
	return sent
}

func (s *simulation) receiveDatagram(receiver *node, notice shard.Notice) {
	sent := s.setDatagramOutcome(notice.Packet, "delivered")
	if !bytes.Equal(notice.Packet, sent.packet) || notice.Device != sent.device || sent.device == 0 && receiver != sent.spacecraft {
		s.reportViolation(PropertyDatagrams, "%s received an altered or misrouted datagram for device %d", receiver.Name, notice.Device)
	}
}

func (s *simulation) receiveDatagramExpiry(notice shard.Notice) {
	s.setDatagramOutcome(notice.Packet, "expired")
}

// checkDatagramEvents requires that events count each saved or refused datagram that did not arrive.
// It skips a run with faults, because a process that is killed loses its datagrams without a report.
func (s *simulation) checkDatagramEvents(events []custody.Event) {
	if s.faultCount > 0 {
		return
	}
	unreportedCounts := map[*node]int{}
	for _, sent := range s.workload.datagrams {
		if sent.outcome == "refused" || sent.isSaved && sent.outcome != "delivered" {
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
