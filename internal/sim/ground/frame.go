package ground

import (
	"encoding/binary"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// The layout of struct virtio_net_hdr, and its gso_type for a single packet.
const (
	virtioBytes       = 10
	gsoTypeOffset     = 1
	segmentSizeOffset = 4
	gsoNone           = 0

	maxFrameBytes = virtioBytes + 1<<16 - 1
)

// frame is what a device reads and writes: a virtio header and an IPv4 packet. With segmentation offload, the
// packet stands for a run of TCP or UDP segments of up to mtu bytes, and has no checksum over their content.
type frame struct {
	data []byte
	// headerBytes ends before the content. segmentBytes is the content of each segment but the last.
	headerBytes, segmentBytes int
}

func parseFrame(data []byte) (parsed frame, isValid bool) {
	if len(data) < virtioBytes || !header.IPv4(data[virtioBytes:]).IsValid(len(data)-virtioBytes) {
		return parsed, false
	}
	parsed = frame{data, virtioBytes, len(data) - virtioBytes}
	if data[gsoTypeOffset] == gsoNone {
		return parsed, true
	}
	packet, transportBytes := parsed.getPacket(), header.UDPMinimumSize
	if segment := header.TCP(packet.Payload()); packet.TransportProtocol() == header.TCPProtocolNumber {
		if len(segment) < header.TCPMinimumSize || segment.DataOffset() < header.TCPMinimumSize {
			return parsed, false
		}
		transportBytes = int(segment.DataOffset())
	}
	parsed.headerBytes = virtioBytes + int(packet.HeaderLength()) + transportBytes
	parsed.segmentBytes = int(binary.NativeEndian.Uint16(data[segmentSizeOffset:]))
	return parsed, parsed.segmentBytes > 0 && parsed.headerBytes < len(data) && int(packet.TotalLength()) == len(packet)
}

func (f frame) getPacket() header.IPv4 { return f.data[virtioBytes:] }

func (f frame) countSegments() int {
	return (len(f.data) - f.headerBytes + f.segmentBytes - 1) / f.segmentBytes
}

func (f frame) getContent(first, end int) []byte {
	return f.data[f.headerBytes+first*f.segmentBytes : min(len(f.data), f.headerBytes+end*f.segmentBytes)]
}

// countBytes returns the length of a frame of the segments from first to end.
func (f frame) countBytes(first, end int) int { return f.headerBytes + len(f.getContent(first, end)) }

// copySegments writes such a frame to output, which must have that length.
func (f frame) copySegments(output []byte, first, end int) {
	copy(output, f.data[:f.headerBytes])
	if copy(output[f.headerBytes:], f.getContent(first, end)); len(output) == len(f.data) {
		return
	}
	if end-first == 1 {
		output[gsoTypeOffset] = gsoNone
	}
	packet := header.IPv4(output[virtioBytes:])
	packet.SetTotalLength(uint16(len(packet)))
	packet.SetID(packet.ID() + uint16(first))
	packet.SetChecksum(0)
	packet.SetChecksum(^packet.CalculateChecksum())
	transport := packet.Payload()
	// The kernel expects the sum of the pseudo-header, and adds the rest if it ever needs the checksum.
	partialSum := header.PseudoHeaderChecksum(packet.TransportProtocol(), packet.SourceAddress(), packet.DestinationAddress(), uint16(len(transport)))
	if packet.TransportProtocol() != header.TCPProtocolNumber {
		header.UDP(transport).SetLength(uint16(len(transport)))
		header.UDP(transport).SetChecksum(partialSum)
		return
	}
	segment := header.TCP(transport)
	segment.SetSequenceNumber(segment.SequenceNumber() + uint32(first*f.segmentBytes))
	segment.SetChecksum(partialSum)
	if end < f.countSegments() {
		segment.SetFlags(uint8(segment.Flags() &^ (header.TCPFlagFin | header.TCPFlagPsh)))
	}
}
