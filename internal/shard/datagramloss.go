package shard

import (
	"net/netip"
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
)

// This file gives an event to each datagram that is dropped outside its queue.

// The reasons of a datagram_expired event that precedes the deadline.
const (
	ReasonUnreachable = "unreachable"
	ReasonIncomplete  = "incomplete"
	reasonForbidden   = "forbidden"
	reasonUnreadable  = "unreadable"
)

// The reasons of the outcome_unknown event of a datagram in flight.
const (
	reasonSessionEnded    = "session_ended"
	reasonLinkInterrupted = "link_interrupted"
)

// ReadPacketAddresses returns the source and the destination of an IPv4 packet of at least 20 bytes. Ports are 0 unless it has a UDP header.
func ReadPacketAddresses(packet header.IPv4) (source, destination netip.AddrPort) {
	var sourcePort, destinationPort uint16
	if udp := header.UDP(packet[min(len(packet), int(packet.HeaderLength())):]); packet.TransportProtocol() == header.UDPProtocolNumber &&
		packet.FragmentOffset() == 0 && len(udp) >= header.UDPMinimumSize {
		sourcePort, destinationPort = udp.SourcePort(), udp.DestinationPort()
	}
	return netip.AddrPortFrom(netip.AddrFrom4(packet.SourceAddress().As4()), sourcePort),
		netip.AddrPortFrom(netip.AddrFrom4(packet.DestinationAddress().As4()), destinationPort)
}

// reportedFragments has the latest fragmented datagrams that were reported, so that each counts once. It is safe for concurrent use.
type reportedFragments struct {
	mutex sync.Mutex
	keys  []ipfragment.Key
	// firstFragments has the headers of the latest first fragments that were discarded, which alone have their datagrams' ports.
	firstFragments []header.IPv4
}

const maxReportedFragmentCount = 64

func (r *reportedFragments) addFragment(fragment header.IPv4) (isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := ipfragment.GetKey(fragment)
	if isNew = fragment.FragmentOffset() == 0 || !slices.Contains(r.keys, key); isNew {
		r.keys = append(r.keys[max(len(r.keys)+1-maxReportedFragmentCount, 0):], key)
	}
	return isNew
}

func (r *reportedFragments) addFirstFragment(fragment header.IPv4) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	headers := slices.Clone(fragment[:min(len(fragment), header.IPv4MaximumHeaderSize+header.UDPMinimumSize)])
	r.firstFragments = append(r.firstFragments[max(len(r.firstFragments)+1-maxReportedFragmentCount, 0):], headers)
}

// findFirstFragment returns the headers of the first fragment of packet's datagram if they are known, or else packet.
func (r *reportedFragments) findFirstFragment(packet header.IPv4) header.IPv4 {
	if packet.FragmentOffset() == 0 {
		return packet
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, first := range slices.Backward(r.firstFragments) {
		if ipfragment.GetKey(first) == ipfragment.GetKey(packet) {
			return first
		}
	}
	return packet
}

// ReportDiscardedLinkPacket implements Service.
func (s queryService) ReportDiscardedLinkPacket(packet []byte, reason string) {
	switch fragment := header.IPv4(packet); {
	case len(packet) < header.IPv4MinimumSize:
	case !fragment.More():
		s.reportExpiredDatagram(packet, reason)
	case fragment.FragmentOffset() == 0:
		s.localEvents.fragments.addFirstFragment(packet)
	}
}

// ReportUndeliveredPacket implements Service.
func (s queryService) ReportUndeliveredPacket(packet []byte, reason string) {
	if len(packet) >= header.IPv4MinimumSize && (!ipfragment.IsFragment(packet) || s.localEvents.fragments.addFragment(packet)) {
		s.reportExpiredDatagram(packet, reason)
	}
}

func (s queryService) reportExpiredDatagram(packet header.IPv4, reason string) {
	device, payload := ReadPacketAddresses(s.localEvents.fragments.findFirstFragment(packet))
	isFromPayload := s.config.BootID == 0
	if isFromPayload {
		device, payload = payload, device
	}
	if spacecraft, event := s.buildDatagramEvent(device, payload); spacecraft != 0 {
		event.Kind, event.Reason = custody.EventDatagramExpired, reason
		s.localEvents.addLocalEvent(spacecraft, event)
	}
}

// ReasonOverloaded is the reason of a zero window from a gateway that lacks CPU time.
const ReasonOverloaded = "overloaded"

// Refusal describes traffic that the edge has refused without asking custody.
type Refusal struct {
	DeviceAddress, PayloadAddress netip.AddrPort
	Reason                        string
	IsDatagram                    bool
}

// ReportRefusal implements Service.
func (s queryService) ReportRefusal(refusal Refusal) {
	if spacecraft, event := s.buildDatagramEvent(refusal.DeviceAddress, refusal.PayloadAddress); spacecraft != 0 {
		event.Kind, event.IsDatagram = custody.EventRefused, refusal.IsDatagram
		_ = s.localEvents.refuseLocally(spacecraft, event, refusal.Reason)
	}
}

// buildDatagramEvent returns spacecraft 0 for an unknown payload.
func (s *hostSet) buildDatagramEvent(deviceAddress, payloadAddress netip.AddrPort) (fleet.SpacecraftID, custody.Event) {
	payload := s.getRegistry().GetPayloadByAddress(payloadAddress.Addr())
	if payload == nil {
		return 0, custody.Event{}
	}
	return payload.Spacecraft, custody.Event{
		Customer: payload.Customer, Engineer: s.findEngineer(deviceAddress.Addr(), payload.Customer),
		DeviceAddress: deviceAddress, PayloadAddress: payloadAddress, IsDatagram: true,
	}
}

// findEngineer returns 0 unless the device at address is one of customer's.
func (s *hostSet) findEngineer(address netip.Addr, customer fleet.CustomerID) fleet.EngineerID {
	registry := s.getRegistry()
	if device := registry.GetDeviceByAddress(address); device != nil {
		if engineer := registry.GetEngineer(device.Engineer); engineer != nil && engineer.Customer == customer {
			return engineer.ID
		}
	}
	return 0
}

// reportTakenDatagram adds the event of a datagram that has left its queue, but may not arrive.
func (d *datagramStore) reportTakenDatagram(taken *custody.TakenDatagram, kind custody.EventKind, reason string) {
	d.host.localEvents.addLocalEvent(d.spacecraft.ID, custody.Event{
		Kind: kind, Reason: reason, Customer: taken.Customer, Engineer: taken.Engineer, IsDatagram: true,
		DeviceAddress: taken.DeviceAddress, PayloadAddress: taken.PayloadAddress,
	})
}

// ReportUnconfirmedDatagram implements link.EventStore.
func (d *datagramStore) ReportUnconfirmedDatagram(datagram custody.TakenDatagram, hasSessionEnded bool) {
	reason := reasonLinkInterrupted
	if hasSessionEnded {
		reason = reasonSessionEnded
	}
	d.reportTakenDatagram(&datagram, custody.EventOutcomeUnknown, reason)
}
