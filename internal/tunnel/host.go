package tunnel

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/stack/gro"
	"gvisor.dev/gvisor/pkg/tcpip/transport/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"
)

// Host is a user-space IPv4 host with one address. It answers ping.
type Host struct {
	address     netip.Addr
	device      Device
	stack       *stack.Stack
	nic         tcpip.NICID
	ownsStack   bool
	zeroWindows zeroWindowFilter

	inputMutex sync.Mutex
	coalescer  gro.GRO

	mutex       sync.Mutex
	dialed      map[uint16]*TCPConn // by local port
	onICMPError func(ICMPError)
}

// ICMPError is an ICMP error message that a Host received.
type ICMPError struct {
	Type, Code uint8
	// Packet is the start of the packet that caused the error.
	Packet []byte
}

// NewHost starts a host with its own stack on device, and takes ownership of the device.
func NewHost(device Device, address netip.Addr) (*Host, error) {
	own, err := newHostStack(true)
	if err != nil {
		return nil, err
	}
	host, err := own.AddHost(device, address)
	if err != nil {
		own.Close()
		return nil, err
	}
	host.ownsStack = true
	return host, nil
}

// AddHost is NewHost on this stack. The host's connections end only when they or the stack are closed.
func (s *HostStack) AddHost(device Device, address netip.Addr) (*Host, error) {
	if !address.Is4() {
		return nil, fmt.Errorf("host address is %s, expected an IPv4 address", address)
	}
	host := &Host{address: address, device: device, stack: s.stack, nic: s.stack.NextNICID(), dialed: map[uint16]*TCPConn{}}
	host.coalescer.Init(true)
	host.zeroWindows.nextSequence = map[hostFlow]uint32{}
	err := s.stack.CreateNIC(host.nic, &hostLink{Endpoint: channel.New(0, uint32(device.GetMTU()), ""), host: host})
	if err == nil {
		local := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(address.As4()).WithPrefix()}
		err = s.stack.AddProtocolAddress(host.nic, local, stack.AddressProperties{})
	}
	if err != nil {
		return nil, fmt.Errorf("create host %s: %s", address, err)
	}
	s.stack.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: host.nic})
	device.SetReceiver(host.receivePackets)
	return host, nil
}

// Close closes the device and then ends all connections, so peers are not notified.
func (h *Host) Close() error {
	err := h.device.Close()
	if h.ownsStack {
		h.stack.Destroy()
	} else {
		_ = h.stack.RemoveNIC(h.nic) // It fails only if the host or the stack is already closed.
	}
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
	h.inputMutex.Lock()
	defer h.inputMutex.Unlock()
	for _, packet := range packets {
		if !header.IPv4(packet).IsValid(len(packet)) {
			h.stack.Stats().IP.MalformedPacketsReceived.Increment()
			continue
		}
		if isConsumed := h.inspectPacket(packet); isConsumed {
			continue
		}
		inbound := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(h.zeroWindows.filterInbound(packet))})
		inbound.NetworkProtocolNumber, inbound.RXChecksumValidated = ipv4.ProtocolNumber, true
		h.coalescer.Enqueue(inbound)
		inbound.DecRef()
	}
	h.coalescer.Flush()
}

// inspectPacket extracts what netstack does not expose: ACK numbers and ICMP errors.
func (h *Host) inspectPacket(packet header.IPv4) (isConsumed bool) {
	payload, protocol := packet.Payload(), packet.TransportProtocol()
	switch {
	case packet.FragmentOffset() != 0:
	case protocol == tcp.ProtocolNumber && len(payload) >= header.TCPMinimumSize:
		if connection := h.getDialedConnection(header.TCP(payload).DestinationPort()); connection != nil {
			connection.recordSegment(payload)
		}
	case protocol == icmp.ProtocolNumber4 && len(payload) >= header.ICMPv4MinimumSize:
		if h.handleRebuildNotice(payload) {
			return true
		}
		h.mutex.Lock()
		handler := h.onICMPError
		h.mutex.Unlock()
		if kind := header.ICMPv4(payload).Type(); handler != nil && (kind == header.ICMPv4DstUnreachable || kind == header.ICMPv4TimeExceeded) {
			handler(ICMPError{Type: payload[0], Code: payload[1], Packet: bytes.Clone(payload[header.ICMPv4MinimumSize:])})
		}
	}
	return false
}

func (h *Host) getDialedConnection(localPort uint16) *TCPConn {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.dialed[localPort]
}

func (h *Host) recordOutbound(packet []byte) {
	h.zeroWindows.recordOutbound(packet)
	if segment := getSegment(packet); segment != nil {
		if connection := h.getDialedConnection(segment.SourcePort()); connection != nil {
			connection.recordOutbound(packet, segment)
		}
	}
}

func (h *Host) toFullAddress(address netip.AddrPort) tcpip.FullAddress {
	return tcpip.FullAddress{NIC: h.nic, Addr: tcpip.AddrFromSlice(address.Addr().Unmap().AsSlice()), Port: address.Port()}
}

// hostLink is netstack's view of a Device.
type hostLink struct {
	*channel.Endpoint
	host *Host
}

func (l *hostLink) Attach(dispatcher stack.NetworkDispatcher) {
	l.Endpoint.Attach(dispatcher)
	if dispatcher != nil {
		l.host.coalescer.Dispatcher = dispatcher
	}
}

func (l *hostLink) Capabilities() stack.LinkEndpointCapabilities {
	return stack.CapabilityRXChecksumOffload
}

func (l *hostLink) SupportedGSO() stack.SupportedGSO { return stack.GVisorGSOSupported }

func (l *hostLink) WritePackets(list stack.PacketBufferList) (int, tcpip.Error) {
	packets := make([][]byte, list.Len())
	for index, packet := range list.AsSlice() {
		packets[index] = bytes.Join(packet.AsSlices(), nil)
		l.host.recordOutbound(packets[index])
	}
	l.host.device.Send(packets)
	return len(packets), nil
}
