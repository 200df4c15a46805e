package tcp

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	flagFIN = header.TCPFlagFin
	flagSYN = header.TCPFlagSyn
	flagRST = header.TCPFlagRst
	flagPSH = header.TCPFlagPsh
	flagACK = header.TCPFlagAck

	minHeaderBytes       = header.IPv4MinimumSize + header.TCPMinimumSize
	timestampOptionBytes = 12
	// maxSACKBlocks is the number of blocks that fit beside a timestamp.
	maxSACKBlocks = 3
	packetTTL     = 64
)

type sackBlock struct {
	start, end uint32
}

// sackList is the content of a SACK option.
type sackList struct {
	blocks [maxSACKBlocks]sackBlock
	count  int
}

// addBlock appends block unless the list is full or has it already.
func (l *sackList) addBlock(block sackBlock) {
	if l.count < maxSACKBlocks && !slices.Contains(l.blocks[:l.count], block) {
		l.blocks[l.count] = block
		l.count++
	}
}

// segment is a decoded IPv4 TCP packet.
type segment struct {
	source, destination netip.AddrPort
	sequence, ack       uint32
	flags               header.TCPFlags
	window              uint16

	hasTimestamp             bool
	timestamp, timestampEcho uint32
	sack                     sackList

	// These options appear only with SYN.
	mss                             uint16
	windowScale                     uint8
	hasWindowScale, isSACKPermitted bool

	data []byte
}

func (s *segment) hasFlag(flags header.TCPFlags) bool {
	return s.flags.Intersects(flags)
}

// getInboundFlow returns the flow of a segment that a peer sent.
func (s *segment) getInboundFlow() Flow {
	return Flow{Local: s.destination, Peer: s.source}
}

// isContinuedBy reports whether next has the bytes that follow those of s.
func (s *segment) isContinuedBy(next *segment) bool {
	return len(next.data) > 0 && next.sequence == s.sequence+uint32(len(s.data))
}

func getAddresses(ip header.IPv4, tcp header.TCP) (source, destination netip.AddrPort) {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip.SourceAddressSlice())), tcp.SourcePort()),
		netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip.DestinationAddressSlice())), tcp.DestinationPort())
}

// parsePacket decodes packet into s, whose data then aliases it. It returns
// false unless packet is a well-formed, unfragmented IPv4 TCP packet.
func (s *segment) parsePacket(packet []byte, verifiesChecksums bool) bool {
	ip := header.IPv4(packet)
	if !ip.IsValid(len(packet)) || ip.TransportProtocol() != header.TCPProtocolNumber || ip.More() || ip.FragmentOffset() != 0 {
		return false
	}
	tcp := header.TCP(ip.Payload())
	if len(tcp) < header.TCPMinimumSize || tcp.DataOffset() < header.TCPMinimumSize || int(tcp.DataOffset()) > len(tcp) {
		return false
	}
	if verifiesChecksums && (!ip.IsChecksumValid() || computeTCPChecksum(ip) != 0xffff) {
		return false
	}
	*s = segment{
		sequence: tcp.SequenceNumber(),
		ack:      tcp.AckNumber(),
		flags:    tcp.Flags(),
		window:   tcp.WindowSize(),
		data:     tcp.Payload(),
	}
	s.source, s.destination = getAddresses(ip, tcp)
	if s.hasFlag(flagSYN) {
		s.parseSYNOptions(tcp.Options())
		return !s.hasFlag(flagRST|flagFIN) && s.source.Port() != 0 && s.destination.Port() != 0
	}
	options := header.ParseTCPOptions(tcp.Options())
	s.hasTimestamp, s.timestamp, s.timestampEcho = options.TS, options.TSVal, options.TSEcr
	for _, block := range options.SACKBlocks {
		s.sack.addBlock(sackBlock{uint32(block.Start), uint32(block.End)})
	}
	return true
}

func (s *segment) parseSYNOptions(encoded []byte) {
	options := header.ParseSynOptions(encoded, s.hasFlag(flagACK))
	s.hasTimestamp, s.timestamp, s.timestampEcho = options.TS, options.TSVal, options.TSEcr
	s.mss, s.isSACKPermitted = options.MSS, options.SACKPermitted
	if options.WS >= 0 {
		s.hasWindowScale, s.windowScale = true, uint8(options.WS)
	}
}

func computeTCPChecksum(ip header.IPv4) uint16 {
	pseudoHeader := header.PseudoHeaderChecksum(header.TCPProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), ip.PayloadLength())
	return checksum.Checksum(ip.Payload(), pseudoHeader)
}

// encodePacket returns the segment as a new packet.
func (s *segment) encodePacket() []byte {
	return s.appendPacket(make([]byte, 0, minHeaderBytes+header.TCPOptionsMaximumSize+len(s.data)))
}

// appendPacket appends the segment to buffer as a packet with valid checksums.
func (s *segment) appendPacket(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(s.appendHeaders(buffer, len(s.data)), s.data...)
	setTCPChecksum(buffer[start:])
	return buffer
}

func setTCPChecksum(ip header.IPv4) {
	header.TCP(ip.Payload()).SetChecksum(^computeTCPChecksum(ip))
}

// appendHeaders appends the IP and TCP headers. The caller appends dataBytes, and calls setTCPChecksum.
func (s *segment) appendHeaders(buffer []byte, dataBytes int) []byte {
	start := len(buffer)
	buffer = s.appendOptions(append(buffer, make([]byte, minHeaderBytes)...))
	tcpHeaderBytes := len(buffer) - start - header.IPv4MinimumSize

	ip := header.IPv4(buffer[start:])
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(ip) + dataBytes),
		Flags:       header.IPv4FlagDontFragment,
		TTL:         packetTTL,
		Protocol:    uint8(header.TCPProtocolNumber),
		SrcAddr:     tcpip.AddrFrom4(s.source.Addr().As4()),
		DstAddr:     tcpip.AddrFrom4(s.destination.Addr().As4()),
	})
	ip.SetChecksum(^ip.CalculateChecksum())
	header.TCP(ip[header.IPv4MinimumSize:]).Encode(&header.TCPFields{
		SrcPort:    s.source.Port(),
		DstPort:    s.destination.Port(),
		SeqNum:     s.sequence,
		AckNum:     s.ack,
		DataOffset: uint8(tcpHeaderBytes),
		Flags:      s.flags,
		WindowSize: s.window,
	})
	return buffer
}

// appendOptions appends the TCP options, each padded to a multiple of 4 bytes.
func (s *segment) appendOptions(buffer []byte) []byte {
	const nop = header.TCPOptionNOP
	if s.mss != 0 {
		buffer = binary.BigEndian.AppendUint16(append(buffer, header.TCPOptionMSS, header.TCPOptionMSSLength), s.mss)
	}
	if s.hasWindowScale {
		buffer = append(buffer, nop, header.TCPOptionWS, header.TCPOptionWSLength, s.windowScale)
	}
	if s.isSACKPermitted {
		buffer = append(buffer, nop, nop, header.TCPOptionSACKPermitted, header.TCPOptionSackPermittedLength)
	}
	if s.hasTimestamp {
		buffer = append(buffer, nop, nop, header.TCPOptionTS, header.TCPOptionTSLength)
		buffer = binary.BigEndian.AppendUint32(buffer, s.timestamp)
		buffer = binary.BigEndian.AppendUint32(buffer, s.timestampEcho)
	}
	if s.sack.count > 0 {
		buffer = append(buffer, nop, nop, header.TCPOptionSACK, byte(2+8*s.sack.count))
		for _, block := range s.sack.blocks[:s.sack.count] {
			buffer = binary.BigEndian.AppendUint32(buffer, block.start)
			buffer = binary.BigEndian.AppendUint32(buffer, block.end)
		}
	}
	return buffer
}

// buildReset returns the RST that answers s (RFC 9293, section 3.5.2). It
// acknowledges at most the SYN, never data.
func (s *segment) buildReset() segment {
	reset := segment{source: s.destination, destination: s.source, flags: flagRST}
	if s.hasFlag(flagACK) {
		reset.sequence = s.ack
	} else {
		reset.flags, reset.ack = flagRST|flagACK, s.sequence+1
	}
	return reset
}
