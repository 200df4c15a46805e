package tunnel

import (
	"bytes"
	"math"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// zeroWindowFilter prevents a deadlock in netstack. While its receive window is
// closed, it discards every ACK whose sequence number is not exactly RCV.NXT, which
// is all of them if the peer's last bytes were lost. An application that must write
// before it reads again then hangs. The filter moves such ACKs back to RCV.NXT.
type zeroWindowFilter struct {
	mutex sync.Mutex
	// nextSequence has RCV.NXT of each connection whose window is closed.
	nextSequence map[hostFlow]uint32
}

type hostFlow struct {
	remote                tcpip.Address
	localPort, remotePort uint16
}

// getSegment returns the TCP segment in a valid packet, or nil.
func getSegment(packet header.IPv4) header.TCP {
	if packet.TransportProtocol() != header.TCPProtocolNumber || packet.FragmentOffset() != 0 || len(packet.Payload()) < header.TCPMinimumSize {
		return nil
	}
	return packet.Payload()
}

func (f *zeroWindowFilter) recordOutbound(packet header.IPv4) {
	segment := getSegment(packet)
	if segment == nil {
		return
	}
	flow := hostFlow{packet.DestinationAddress(), segment.SourcePort(), segment.DestinationPort()}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if segment.WindowSize() == 0 && !segment.Flags().Contains(header.TCPFlagRst) {
		f.nextSequence[flow] = segment.AckNumber()
	} else {
		delete(f.nextSequence, flow)
	}
}

// filterInbound returns a valid packet, or a corrected copy of it. A Host does not verify checksums.
func (f *zeroWindowFilter) filterInbound(packet header.IPv4) []byte {
	segment := getSegment(packet)
	if segment == nil || int(segment.DataOffset()) != len(segment) {
		return packet
	}
	flow := hostFlow{packet.SourceAddress(), segment.DestinationPort(), segment.SourcePort()}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if next, isClosed := f.nextSequence[flow]; segment.Flags().Contains(header.TCPFlagRst) {
		delete(f.nextSequence, flow)
	} else if isClosed && segment.Flags() == header.TCPFlagAck && segment.SequenceNumber()-next <= math.MaxUint16 {
		packet = bytes.Clone(packet)
		getSegment(packet).SetSequenceNumber(next)
	}
	return packet
}

// widenShrunkWindow raises a small window to one segment, if bytes beyond it were sent already, as after a rebuild.
// Netstack would never retransmit into it, so it would neither fill nor close. It requires c.mutex.
func (c *TCPConn) widenShrunkWindow(segment header.TCP) {
	windowBytes := int(segment.WindowSize()) << c.peerWindowScale
	if 0 < windowBytes && windowBytes < min(MTU, int(int32(c.sentEnd-segment.AckNumber()))) {
		segment.SetWindowSize(MTU>>c.peerWindowScale + 1)
	}
}
