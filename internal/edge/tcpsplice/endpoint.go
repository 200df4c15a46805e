package tcpsplice

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	syntheticPort = 1
	syntheticISN  = 0
	// initialRoundTripMilliseconds is the round trip that the synthetic handshake
	// reports. Its true duration, about 0, would cause spurious timeouts on long paths.
	initialRoundTripMilliseconds = 100
)

type endpointParameters struct {
	// startOffset is the stream offset of the endpoint's first byte.
	startOffset  int64
	payloadBytes int
	windowBytes  int64
	windowScale  uint8
	hasSACK      bool
	// transmit receives each segment that has a payload or a FIN. It must not retain payload.
	transmit func(source *endpoint, sequence uint32, payload []byte, hasFIN bool)
}

// endpoint is a netstack TCP endpoint that only sends. Its fields do not change
// after connectEndpoint.
type endpoint struct {
	endpointParameters
	netstack      *netstack
	socket        tcpip.Endpoint
	remoteAddress tcpip.Address
	syns          chan endpointSYN
	endpointSYN
}

// endpointSYN is what gVisor chose for an endpoint.
type endpointSYN struct {
	port uint16
	// isn is shifted by startOffset, so that it converts stream offsets.
	isn uint32
	// timestampOffset converts netstack.getMilliseconds to the endpoint's TSval. It is never too high.
	timestampOffset uint32
}

// connectEndpoint creates an established endpoint by answering its SYN.
func (n *netstack) connectEndpoint(parameters endpointParameters) (*endpoint, error) {
	var queue waiter.Queue
	socket, err := n.stack.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, &queue)
	if err != nil {
		return nil, fmt.Errorf("create netstack endpoint: %s", err)
	}
	e := &endpoint{endpointParameters: parameters, netstack: n, socket: socket, syns: make(chan endpointSYN, 1)}
	n.registerEndpoint(e)
	entry, connected := waiter.NewChannelEntry(waiter.WritableEvents)
	queue.EventRegister(&entry)
	defer queue.EventUnregister(&entry)

	err = socket.Connect(tcpip.FullAddress{Addr: e.remoteAddress, Port: syntheticPort})
	select {
	case e.endpointSYN = <-e.syns: // Connect sends the SYN before it returns ErrConnectStarted
	default:
		e.close()
		return nil, fmt.Errorf("connect netstack endpoint: %s", err)
	}
	synACK := e.buildSYNACK()
	n.injectSegment(&synACK)
	select {
	case <-connected:
		return e, nil
	case <-n.closed:
		e.close()
		return nil, ErrClosed
	}
}

// buildSYNACK always enables timestamps, because only an echo can set the initial round trip.
func (e *endpoint) buildSYNACK() segment {
	synACK := e.buildACK(e.startOffset, 0)
	synACK.flags, synACK.sequence = flagSYN|flagACK, syntheticISN
	synACK.window = uint16(min(e.windowBytes, math.MaxUint16))
	synACK.hasWindowScale, synACK.windowScale = true, e.windowScale
	e.setEchoAge(&synACK, initialRoundTripMilliseconds)
	// gVisor subtracts the largest options that it could send from the MSS.
	synACK.mss = uint16(e.payloadBytes + timestampOptionBytes)
	if e.hasSACK {
		synACK.isSACKPermitted, synACK.mss = true, uint16(e.payloadBytes+header.TCPOptionsMaximumSize)
	}
	return synACK
}

// buildACK returns a segment for the endpoint that acknowledges the bytes below offset.
func (e *endpoint) buildACK(offset, windowBytes int64) segment {
	windowUnits := min(windowBytes>>e.windowScale, math.MaxUint16)
	if windowBytes > 0 {
		// The unscaled window of a SYN-ACK can be smaller than one unit.
		windowUnits = max(windowUnits, 1)
	}
	return segment{
		source:      netip.AddrPortFrom(netip.AddrFrom4(e.remoteAddress.As4()), syntheticPort),
		destination: netip.AddrPortFrom(netstackAddress, e.port),
		sequence:    syntheticISN + 1,
		ack:         toSequence(e.isn, offset),
		flags:       flagACK,
		window:      uint16(windowUnits),
	}
}

// setEchoAge makes ack echo the timestamp that the endpoint had ageMilliseconds ago.
func (e *endpoint) setEchoAge(ack *segment, ageMilliseconds uint32) {
	now := e.netstack.getMilliseconds()
	ack.hasTimestamp, ack.timestamp, ack.timestampEcho = true, now, now+e.timestampOffset-ageMilliseconds
}

// handleOutput takes a packet from gVisor. Its pure ACKs and RSTs mean nothing to the peer.
func (e *endpoint) handleOutput(packet *stack.PacketBuffer) {
	tcpHeader := header.TCP(packet.TransportHeader().Slice())
	hasFIN := tcpHeader.Flags().Contains(flagFIN)
	switch {
	case tcpHeader.Flags().Contains(flagSYN):
		select {
		case e.syns <- endpointSYN{
			port:            tcpHeader.SourcePort(),
			isn:             tcpHeader.SequenceNumber() - uint32(e.startOffset),
			timestampOffset: header.ParseSynOptions(tcpHeader.Options(), false).TSVal - e.netstack.getMilliseconds(),
		}:
		default:
		}
	case packet.Data().Size() > 0 || hasFIN:
		storage, _ := payloadPool.Get().(*[math.MaxUint16]byte)
		defer payloadPool.Put(storage)
		payload := bytes.NewBuffer(storage[:0])
		_, _ = packet.Data().ReadTo(payload, true) // writing to a bytes.Buffer cannot fail
		e.transmit(e, tcpHeader.SequenceNumber(), payload.Bytes(), hasFIN)
	}
}

func (e *endpoint) writeData(data []byte) error {
	count, err := e.socket.Write(bytes.NewReader(data), tcpip.WriteOptions{Atomic: true})
	if err != nil || int(count) != len(data) {
		return fmt.Errorf("netstack endpoint took %d of %d bytes: %v", count, len(data), err)
	}
	return nil
}

func (e *endpoint) writeFIN() error {
	if err := e.socket.Shutdown(tcpip.ShutdownWrite); err != nil {
		return fmt.Errorf("shut down netstack endpoint: %s", err)
	}
	return nil
}

func (e *endpoint) close() {
	e.socket.Abort()
	e.netstack.endpoints.Delete(e.remoteAddress)
}
