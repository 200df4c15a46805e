package client

import (
	"net/netip"
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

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
	r.firstFragments = append(r.firstFragments[max(len(r.firstFragments)+1-maxReportedFragmentCount, 0):], cloneHeaders(fragment))
}

func cloneHeaders(packet header.IPv4) header.IPv4 {
	return slices.Clone(packet[:min(len(packet), header.IPv4MaximumHeaderSize+header.UDPMinimumSize)])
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

// FindDiscardedFirstFragment returns the headers of the first fragment of packet's datagram if that was discarded, or else packet.
func (s queryService) FindDiscardedFirstFragment(packet header.IPv4) header.IPv4 {
	return s.LocalEvents.fragments.findFirstFragment(packet)
}

// ReportDiscardedLinkPacket implements shard.EdgeService.
func (s queryService) ReportDiscardedLinkPacket(packet []byte, reason string) {
	switch fragment := header.IPv4(packet); {
	case len(packet) < header.IPv4MinimumSize:
	case !fragment.More():
		s.reportDatagram(packet, custody.EventDatagramExpired, reason)
	case fragment.FragmentOffset() == 0:
		s.LocalEvents.fragments.addFirstFragment(packet)
	}
}

// ReportUndeliveredPacket implements shard.EdgeService.
func (s queryService) ReportUndeliveredPacket(packet []byte, reason string) {
	if len(packet) >= header.IPv4MinimumSize && (!ipfragment.IsFragment(packet) || s.LocalEvents.fragments.addFragment(packet)) {
		s.reportDatagram(packet, custody.EventDatagramExpired, reason)
	}
}

func (s queryService) reportDatagram(packet header.IPv4, kind custody.EventKind, reason string) {
	device, payload := shard.ReadPacketAddresses(s.LocalEvents.fragments.findFirstFragment(packet))
	isFromPayload := s.config.BootID == 0
	if isFromPayload {
		device, payload = payload, device
	}
	if spacecraft, event := s.buildDatagramEvent(device, payload); spacecraft != 0 {
		event.Kind, event.Reason = kind, reason
		s.LocalEvents.AddLocalEvent(spacecraft, event)
	}
}

// ReportRefusal implements Service.
func (s queryService) ReportRefusal(refusal shard.Refusal) {
	if spacecraft, event := s.buildDatagramEvent(refusal.DeviceAddress, refusal.PayloadAddress); spacecraft != 0 {
		event.Kind, event.IsDatagram, event.Count = custody.EventRefused, refusal.IsDatagram, refusal.Count
		event.Stream.Number, event.SavedBytes = refusal.StreamNumber, refusal.SavedBytes
		_ = s.LocalEvents.RefuseLocally(spacecraft, event, refusal.Reason)
	}
}

// buildDatagramEvent returns spacecraft 0 for an unknown payload.
func (s *hostSet) buildDatagramEvent(deviceAddress, payloadAddress netip.AddrPort) (fleet.SpacecraftID, custody.Event) {
	payload := s.GetRegistry().GetPayloadByAddress(payloadAddress.Addr())
	if payload == nil {
		return 0, custody.Event{}
	}
	return payload.Spacecraft, custody.Event{
		Customer: payload.Customer, Engineer: s.FindEngineer(deviceAddress.Addr(), payload.Customer),
		DeviceAddress: deviceAddress, PayloadAddress: payloadAddress, IsDatagram: true,
	}
}

// FindEngineer returns 0 unless the device at address is one of customer's.
func (s *hostSet) FindEngineer(address netip.Addr, customer fleet.CustomerID) fleet.EngineerID {
	registry := s.GetRegistry()
	if device := registry.GetDeviceByAddress(address); device != nil {
		if engineer := registry.GetEngineer(device.Engineer); engineer != nil && engineer.Customer == customer {
			return engineer.ID
		}
	}
	return 0
}
