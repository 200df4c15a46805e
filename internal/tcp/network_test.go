package tcp

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

const (
	tunnelMTU   = 1420
	testTimeout = 25 * time.Second
)

var (
	localAddress = netip.MustParseAddrPort("198.51.100.2:22")
	peerAddress  = netip.MustParseAddrPort("198.51.100.1:4000")
	testFlow     = Flow{Local: localAddress, Peer: peerAddress}
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startGoroutine runs task, which must return when t.Context ends, and joins it at cleanup.
func startGoroutine(t testing.TB, task func()) {
	var group sync.WaitGroup
	group.Go(task)
	t.Cleanup(group.Wait)
}

func clonePackets(packets [][]byte) (clones [][]byte) {
	for _, packet := range packets {
		clones = append(clones, bytes.Clone(packet))
	}
	return clones
}

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// pathConditions describes one direction of a simulated network.
type pathConditions struct {
	delay                 time.Duration
	lossRate, reorderRate float64
}

// startPath returns a function that sends packets to deliver under the given conditions.
func startPath(t testing.TB, conditions pathConditions, seed uint64, deliver func([][]byte)) func([][]byte) {
	type batch struct {
		packets   [][]byte
		arrivesAt time.Time
	}
	queue, random := make(chan batch, 1<<14), rand.New(rand.NewPCG(seed, 0))
	startGoroutine(t, func() {
		var reordered [][]byte
		for {
			select {
			case <-t.Context().Done():
				return
			case next := <-queue:
				time.Sleep(time.Until(next.arrivesAt))
				var arriving, delayed [][]byte
				for _, packet := range next.packets {
					if draw := random.Float64(); draw < conditions.reorderRate {
						delayed = append(delayed, packet)
					} else if draw >= conditions.reorderRate+conditions.lossRate {
						arriving = append(arriving, packet)
					}
				}
				deliver(append(arriving, reordered...))
				reordered = delayed
			}
		}
	})
	return func(packets [][]byte) {
		copies := make([][]byte, len(packets)) // The sender reuses its buffer.
		for index, packet := range packets {
			copies[index] = bytes.Clone(packet)
		}
		select {
		case queue <- batch{copies, time.Now().Add(conditions.delay)}:
		default:
		}
	}
}

type peerConn interface {
	net.Conn
	CloseWrite() error
}

// tcpPeer is an independent TCP implementation at peerAddress.
type tcpPeer interface {
	injectPackets(packets [][]byte)
	dialLocal(ctx context.Context) (net.Conn, error)
	openListener() (net.Listener, error)
}

type peerFactory func(t testing.TB, mtu int, output func([][]byte)) tcpPeer

type netstackPeer struct {
	stack *stack.Stack
	link  *channel.Endpoint
}

func toFullAddress(address netip.AddrPort) tcpip.FullAddress {
	return tcpip.FullAddress{Addr: tcpip.AddrFrom4(address.Addr().As4()), Port: address.Port()}
}

func startNetstackPeer(t testing.TB, mtu int, output func([][]byte)) tcpPeer {
	peer := &netstackPeer{
		link: channel.New(1<<14, uint32(mtu), ""),
		stack: stack.New(stack.Options{
			NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
			TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
		}),
	}
	t.Cleanup(peer.stack.Destroy)
	// With RACK, gVisor retransmits only two segments for each timeout after it has lost a whole flight.
	if err := peer.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPRecovery)); err != nil {
		t.Fatal(err)
	}
	if err := peer.stack.CreateNIC(1, peer.link); err != nil {
		t.Fatal(err)
	}
	address := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: toFullAddress(peerAddress).Addr.WithPrefix()}
	if err := peer.stack.AddProtocolAddress(1, address, stack.AddressProperties{}); err != nil {
		t.Fatal(err)
	}
	peer.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: 1}})
	startGoroutine(t, func() {
		for packet := peer.link.ReadContext(t.Context()); packet != nil; packet = peer.link.ReadContext(t.Context()) {
			var batch [][]byte
			for ; packet != nil; packet = peer.link.Read() {
				content := packet.ToBuffer()
				batch = append(batch, content.Flatten())
				content.Release()
				packet.DecRef()
			}
			output(batch)
		}
	})
	return peer
}

func (p *netstackPeer) injectPackets(packets [][]byte) {
	for _, data := range packets {
		packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
		p.link.InjectInbound(ipv4.ProtocolNumber, packet)
		packet.DecRef()
	}
}

func (p *netstackPeer) dialLocal(ctx context.Context) (net.Conn, error) {
	return gonet.DialContextTCP(ctx, p.stack, toFullAddress(localAddress), ipv4.ProtocolNumber)
}

func (p *netstackPeer) openListener() (net.Listener, error) {
	return gonet.ListenTCP(p.stack, toFullAddress(peerAddress), ipv4.ProtocolNumber)
}

// closeWithContext closes closer when ctx ends, which interrupts calls that block on it.
func closeWithContext(ctx context.Context, closer io.Closer) {
	context.AfterFunc(ctx, func() { _ = closer.Close() })
}
