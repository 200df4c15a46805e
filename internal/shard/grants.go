package shard

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

// This file maps streams and datagrams to what they need of a restricted account's grants.

// ReasonForbidden is the reason of the events of traffic that its sender or recipient may not have.
const ReasonForbidden = "forbidden"

// ListStreamAccesses returns what a stream needs, unless it belongs to a job or to the inbox. readPaths are those of custody.Stream.
func ListStreamAccesses(registry *fleet.Registry, spec *custody.Spec, isFromSpace bool, readPaths []string) (accesses []grant.Access) {
	payload, server := registry.GetPayloadByAddress(spec.PayloadAddress.Addr()), spec.PayloadAddress
	for _, path := range readPaths {
		accesses = append(accesses, grant.Read(payload, path))
	}
	if isFromSpace {
		server = spec.DeviceAddress
	}
	if accesses == nil {
		accesses = append(accesses, grant.Connect(payload, server.Port()))
	}
	return accesses
}

// IsStreamDenied reports whether engineer is restricted, and may not have a stream that belongs to no job.
func IsStreamDenied(registry *fleet.Registry, engineer fleet.EngineerID, id fleet.StreamID, spec *custody.Spec, readPaths []string) bool {
	return grant.IsRestricted(registry, engineer) && grant.Check(registry, engineer, ListStreamAccesses(registry, spec, id.IsFromSpace(), readPaths)...) != nil
}

// CheckDatagram is grant.Check for a packet, or the headers of its first fragment, between a device of engineer and a payload.
// A payload may also answer from a port that is granted. A device may not, since it chooses its source port freely.
func CheckDatagram(registry *fleet.Registry, engineer fleet.EngineerID, packet header.IPv4, isFromSpace bool) error {
	if !grant.IsRestricted(registry, engineer) {
		return nil
	}
	if len(packet) < header.IPv4MinimumSize {
		return grant.Check(registry, engineer, grant.Access{})
	}
	source, destination := ReadPacketAddresses(packet)
	payload := registry.GetPayloadByAddress(destination.Addr())
	if isFromSpace {
		payload = registry.GetPayloadByAddress(source.Addr())
	}
	switch protocol := packet.TransportProtocol(); {
	case isFromSpace && (protocol == header.ICMPv4ProtocolNumber || packet.FragmentOffset() != 0): // The edge delivers no fragment without the first.
		return grant.Check(registry, engineer, grant.View(payload))
	case protocol == header.ICMPv4ProtocolNumber && isEcho(packet):
		return grant.Check(registry, engineer, grant.View(payload))
	case isFromSpace && grant.Check(registry, engineer, grant.Connect(payload, source.Port())) == nil:
		return nil
	default: // Other protocols have port 0, which no grant has.
		return grant.Check(registry, engineer, grant.Connect(payload, destination.Port()))
	}
}

// isEcho is false for ICMP errors, with which a device could disturb the payload's other connections.
func isEcho(packet header.IPv4) bool {
	message := header.ICMPv4(packet[min(len(packet), int(packet.HeaderLength())):])
	return packet.FragmentOffset() == 0 && len(message) >= header.ICMPv4MinimumSize && (message.Type() == header.ICMPv4Echo || message.Type() == header.ICMPv4EchoReply)
}
