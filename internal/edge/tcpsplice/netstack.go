package tcpsplice

import (
	"fmt"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

const (
	netstackNIC = 1
	// maxRetransmissionTimeout bounds the wait after a peer becomes reachable again.
	maxRetransmissionTimeout = 5 * time.Second
)

// netstackAddress is the local address of every endpoint. Neither it nor the
// endpoints' remote addresses appear in any packet outside this package.
var netstackAddress = netip.AddrFrom4([4]byte{192, 0, 2, 1})

var payloadPool = sync.Pool{New: func() any { return new([math.MaxUint16]byte) }}

// netstack is a gVisor stack together with its only link endpoint. The link
// claims segmentation and checksum offload, so gVisor handles 60 KiB at a time.
type netstack struct {
	*channel.Endpoint
	stack *stack.Stack
	// endpoints maps a remote tcpip.Address to its *endpoint.
	endpoints      sync.Map
	addressCounter atomic.Uint32
	closed         chan struct{}
}

func newNetstack() (*netstack, error) {
	n := &netstack{
		Endpoint: channel.New(0, math.MaxUint16, ""),
		stack: stack.New(stack.Options{
			NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
			TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
		}),
		closed: make(chan struct{}),
	}
	n.LinkEPCapabilities = stack.CapabilityRXChecksumOffload | stack.CapabilityTXChecksumOffload
	n.SupportedGSOKind = stack.HostGSOSupported

	// Conn limits the send buffer and detects dead peers, so gVisor must do neither.
	sendBuffer := tcpip.TCPSendBufferSizeRangeOption{Min: 2 * maxBufferBytes, Default: 1 << 30, Max: 1 << 30}
	maxRetries := tcpip.TCPMaxRetriesOption(math.MaxUint32)
	maxTimeout := tcpip.TCPMaxRTOOption(maxRetransmissionTimeout)
	// RFC 6675 recovery replaces RACK, with which gVisor retransmits only two segments
	// for each timeout after a whole flight is lost. See journal/tcp-termination.md.
	recovery := tcpip.TCPRecovery(0)
	address := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(netstackAddress.As4()).WithPrefix()}
	for _, err := range []tcpip.Error{
		n.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &sendBuffer),
		n.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &maxRetries),
		n.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &maxTimeout),
		n.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &recovery),
		n.stack.CreateNIC(netstackNIC, n),
		n.stack.AddProtocolAddress(netstackNIC, address, stack.AddressProperties{}),
	} {
		if err != nil {
			n.destroyStack()
			return nil, fmt.Errorf("configure netstack: %s", err)
		}
	}
	n.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: netstackNIC}})
	return n, nil
}

func (n *netstack) destroyStack() {
	close(n.closed)
	n.stack.Destroy()
}

// getMilliseconds reads the clock from which gVisor derives its timestamps.
func (n *netstack) getMilliseconds() uint32 {
	return uint32(n.stack.Clock().NowMonotonic().Sub(tcpip.MonotonicTime{}).Milliseconds())
}

// registerEndpoint gives e a remote address that no other endpoint has.
func (n *netstack) registerEndpoint(e *endpoint) {
	for {
		number := n.addressCounter.Add(1)
		e.remoteAddress = tcpip.AddrFrom4([4]byte{10, byte(number >> 16), byte(number >> 8), byte(number)})
		if _, isInUse := n.endpoints.LoadOrStore(e.remoteAddress, e); !isInUse {
			return
		}
	}
}

// injectSegment queues a segment for its endpoint. It takes no endpoint lock.
func (n *netstack) injectSegment(synthetic *segment) {
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(synthetic.encodePacket())})
	n.InjectInbound(ipv4.ProtocolNumber, packet)
	packet.DecRef()
}

// WritePackets implements stack.LinkWriter. gVisor calls it with the endpoint's lock held.
func (n *netstack) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for _, packet := range packets.AsSlice() {
		value, _ := n.endpoints.Load(header.IPv4(packet.NetworkHeader().Slice()).DestinationAddress())
		if source, isKnown := value.(*endpoint); isKnown {
			source.handleOutput(packet)
		}
	}
	return packets.Len(), nil
}
