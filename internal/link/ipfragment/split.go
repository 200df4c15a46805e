// Package ipfragment splits and identifies the fragments of IPv4 packets (RFC 791).
package ipfragment

import (
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// MaxFragmentBytes is the largest IP packet that fits one frame. It is also the tunnel MTU.
const MaxFragmentBytes = 1420

const offsetUnitBytes = 8

// SplitPacket returns the fragments of packet, of at most MaxFragmentBytes each. A packet that fits, or is invalid, is its own only fragment.
func SplitPacket(packet header.IPv4) []header.IPv4 {
	if len(packet) <= MaxFragmentBytes || !packet.IsValid(len(packet)) {
		return []header.IPv4{packet}
	}
	var fragments []header.IPv4
	headerBytes, data := int(packet.HeaderLength()), packet.Payload()
	step := (MaxFragmentBytes - headerBytes) / offsetUnitBytes * offsetUnitBytes
	for start := 0; start == 0 || start < len(data); start += step {
		end, flags := min(start+step, len(data)), packet.Flags()
		if end < len(data) {
			flags |= header.IPv4FlagMoreFragments
		}
		fragment := slices.Concat(packet[:headerBytes], data[start:end])
		UpdateHeader(fragment, flags, packet.FragmentOffset()+uint16(start))
		fragments = append(fragments, fragment)
	}
	return fragments
}

// UpdateHeader sets the length, flags, fragment offset and checksum of packet.
func UpdateHeader(packet header.IPv4, flags uint8, offset uint16) {
	packet.SetTotalLength(uint16(len(packet)))
	packet.SetFlagsFragmentOffset(flags, offset)
	packet.SetChecksum(0)
	packet.SetChecksum(^packet.CalculateChecksum())
}

// Key is what the fragments of one packet have in common.
type Key struct {
	source, destination [4]byte
	protocol            uint8
	id                  uint16
}

// GetKey returns the key of a fragment.
func GetKey(fragment header.IPv4) Key {
	return Key{fragment.SourceAddress().As4(), fragment.DestinationAddress().As4(), fragment.Protocol(), fragment.ID()}
}

// IsFragment reports whether packet is part of a larger one.
func IsFragment(packet header.IPv4) bool { return packet.More() || packet.FragmentOffset() != 0 }
