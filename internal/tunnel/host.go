package tunnel

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const hostNIC = 1

// Host is a user-space IPv4 host with one address. It answers ping.
// Its TCP is that of package tcp, and its other protocols are netstack's.
type Host struct {
	address     netip.Addr
	device      Device
	ctx         context.Context
	cancel      context.CancelFunc
	stack       *stack.Stack
	link        hostLink
	tcp         *tcp.BlockingStack
	portCounter atomic.Uint32

	mutex       sync.Mutex
	listeners   map[uint16]*tcpListener
	onICMPError func(ICMPError)
}

// ICMPError is an ICMP error message that a Host received.
type ICMPError struct {
	Type, Code uint8
	// Packet is the start of the packet that caused the error.
	Packet []byte
}

// NewHost starts a host on device, and takes ownership of the device.
func NewHost(device Device, address netip.Addr) (*Host, error) {
	if !address.Is4() {
		return nil, fmt.Errorf("host address is %s, expected an IPv4 address", address)
	}
	host := &Host{address: address, device: device, listeners: map[uint16]*tcpListener{}}
	host.link = hostLink{Endpoint: channel.New(0, uint32(device.GetMTU()), ""), device: device}
	host.portCounter.Store(rand.Uint32())
	if err := host.startTCP(); err != nil {
		return nil, fmt.Errorf("create host %s: %w", address, err)
	}
	host.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{udp.NewProtocol, icmp.NewProtocol4},
		HandleLocal:        true,
	})
	err := host.stack.CreateNIC(hostNIC, &host.link)
	if err == nil {
		local := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(address.As4()).WithPrefix()}
		err = host.stack.AddProtocolAddress(hostNIC, local, stack.AddressProperties{})
	}
	if err != nil {
		return nil, fmt.Errorf("create host %s: %s", address, err)
	}
	host.stack.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: hostNIC})
	host.ctx, host.cancel = context.WithCancel(context.Background())
	device.SetReceiver(host.receivePackets)
	return host, nil
}

// Close closes the device and then ends all connections, so peers are not notified.
func (h *Host) Close() error {
	err := h.device.Close()
	h.cancel()
	h.tcp.Close()
	h.stack.Destroy()
	return err
}

// SetICMPErrorHandler sets a function that sees every ICMP error. It must not block.
func (h *Host) SetICMPErrorHandler(handler func(ICMPError)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.onICMPError = handler
}

// ListenUDP opens a UDP socket on port, or on a free port if it is 0.
func (h *Host) ListenUDP(port uint16) (net.PacketConn, error) {
	return h.openDatagramSocket(udp.ProtocolNumber, tcpip.Endpoint.Bind, netip.AddrPortFrom(h.address, port))
}

// DialUDP opens a UDP socket that is connected to remote.
func (h *Host) DialUDP(remote netip.AddrPort) (net.Conn, error) {
	return h.openDatagramSocket(udp.ProtocolNumber, tcpip.Endpoint.Connect, remote)
}

type datagramSocket interface {
	net.Conn
	net.PacketConn
}

func (h *Host) openDatagramSocket(
	protocol tcpip.TransportProtocolNumber, setAddress func(tcpip.Endpoint, tcpip.FullAddress) tcpip.Error, address netip.AddrPort,
) (datagramSocket, error) {
	var queue waiter.Queue
	endpoint, err := h.stack.NewEndpoint(protocol, ipv4.ProtocolNumber, &queue)
	if err != nil {
		return nil, fmt.Errorf("create socket for %s: %s", address, err)
	}
	// Netstack does not learn a path's MTU, so its packets must be allowed to be fragmented.
	if err = endpoint.SetSockOptInt(tcpip.MTUDiscoverOption, int(tcpip.PMTUDiscoveryDont)); err == nil {
		err = setAddress(endpoint, h.toFullAddress(address))
	}
	if err != nil {
		endpoint.Close()
		return nil, fmt.Errorf("open socket for %s: %s", address, err)
	}
	return gonet.NewUDPConn(&queue, endpoint), nil
}

// Ping sends one echo request, and returns the time until its reply.
func (h *Host) Ping(ctx context.Context, remote netip.Addr) (time.Duration, error) {
	socket, err := h.openDatagramSocket(icmp.ProtocolNumber4, tcpip.Endpoint.Connect, netip.AddrPortFrom(remote, 0))
	if err != nil {
		return 0, err
	}
	defer func() { _ = socket.Close() }()
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })()
	message := make(header.ICMPv4, header.ICMPv4MinimumSize+56)
	message.SetType(header.ICMPv4Echo)
	start := time.Now()
	_, err = socket.Write(message)
	if err == nil {
		_, err = socket.Read(message)
	}
	if err != nil {
		return 0, fmt.Errorf("ping %s: %w", remote, err)
	}
	return time.Since(start), nil
}

func (h *Host) receivePackets(packets [][]byte) {
	segments := make([][]byte, 0, len(packets))
	for _, packet := range packets {
		switch ip := header.IPv4(packet); {
		case !ip.IsValid(len(packet)) || ip.DestinationAddress().As4() != h.address.As4():
		case ip.TransportProtocol() == header.TCPProtocolNumber:
			segments = append(segments, packet)
		case !h.tcp.InputICMP(packet):
			h.reportICMPError(ip)
			inbound := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(packet)})
			h.link.InjectInbound(ipv4.ProtocolNumber, inbound)
			inbound.DecRef()
		}
	}
	h.tcp.Input(segments)
}

func (h *Host) reportICMPError(packet header.IPv4) {
	message := header.ICMPv4(packet.Payload())
	if packet.TransportProtocol() != icmp.ProtocolNumber4 || packet.FragmentOffset() != 0 || len(message) < header.ICMPv4MinimumSize {
		return
	}
	h.mutex.Lock()
	handler := h.onICMPError
	h.mutex.Unlock()
	if kind := message.Type(); handler != nil && (kind == header.ICMPv4DstUnreachable || kind == header.ICMPv4TimeExceeded) {
		handler(ICMPError{Type: uint8(kind), Code: uint8(message.Code()), Packet: bytes.Clone(message.Payload())})
	}
}

func (h *Host) toFullAddress(address netip.AddrPort) tcpip.FullAddress {
	return tcpip.FullAddress{NIC: hostNIC, Addr: tcpip.AddrFromSlice(address.Addr().Unmap().AsSlice()), Port: address.Port()}
}

// hostLink is netstack's view of a Device.
type hostLink struct {
	*channel.Endpoint
	device Device
}

func (l *hostLink) MTU() uint32 { return uint32(l.device.GetMTU()) }

func (l *hostLink) Capabilities() stack.LinkEndpointCapabilities {
	return stack.CapabilityRXChecksumOffload
}

func (l *hostLink) WritePackets(list stack.PacketBufferList) (int, tcpip.Error) {
	packets := make([][]byte, list.Len())
	for index, packet := range list.AsSlice() {
		packets[index] = bytes.Join(packet.AsSlices(), nil)
	}
	l.device.Send(packets)
	return len(packets), nil
}
