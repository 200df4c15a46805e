package edge

import (
	"encoding/binary"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// Device is the sending side of a tunnel.Device.
type Device interface {
	Send(packets [][]byte)
	GetMTU() int
	CountDrops() uint64
}

// netInterface is a packet device with its TCP stack.
type netInterface struct {
	edge   *Edge
	device Device
	stack  *tcp.Stack
	// findPeer returns the peer that may send from source, or nil.
	findPeer func(source netip.Addr) *peer
	// prefetchPeers, if set, precedes the calls of findPeer for up to prefetchCount packets.
	prefetchPeers func(packets [][]byte)
	// sendPackets retains no packet.
	sendPackets func(packets [][]byte)
	// serveLocally, if set, returns true for a datagram that the edge answers itself.
	serveLocally func(header.IPv4) bool
	// refusesAll, if set, returns true while findPeer admits nobody, and senders must be told so.
	refusesAll func() bool
	// segments is the scratch space of receivePackets.
	segments [][]byte
}

// addInterface completes network.
func (e *Edge) addInterface(network *netInterface, config tcp.Config) (err error) {
	dispatchTo := func(handle func(*peer, *tcp.Request)) func(*tcp.Request) {
		return func(request *tcp.Request) {
			if peer := network.findPeer(request.Flow.Peer.Addr()); peer != nil {
				handle(peer, request)
			} else {
				request.Ignore()
			}
		}
	}
	dispatchSYN := dispatchTo((*peer).handleSYN)
	handlers := tcp.Handlers{OnUnknownFlow: dispatchTo((*peer).handleUnknownFlow), OnSYN: func(request *tcp.Request) {
		if network.isRefusing() {
			network.refuseSYN(request)
		} else {
			dispatchSYN(request)
		}
	}}
	network.edge, config.MTU, config.Output, config.ReadWallClock = e, network.device.GetMTU(), network.sendPackets, e.readWallClock
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(config.ISNKey[:0], e.random.Uint64()), e.random.Uint64())
	if network.stack, err = tcp.New(config, e.Loop, handlers); err == nil {
		e.interfaces = append(e.interfaces, network)
	}
	return err
}

// receivePackets retains no packet.
func (n *netInterface) receivePackets(packets [][]byte) {
	if n.edge.IsEnded {
		return
	}
	n.edge.counters[receivedPackets] += uint64(len(packets))
	n.edge.counters[receivedBatches]++
	var sender *peer
	for index, packet := range packets {
		if index%prefetchCount == 0 && n.prefetchPeers != nil {
			n.prefetchPeers(packets[index:min(index+prefetchCount, len(packets))])
		}
		ip := header.IPv4(packet)
		if !ip.IsValid(len(packet)) || !getDestination(ip).IsGlobalUnicast() {
			n.edge.counters[malformedPackets]++
			continue
		}
		if source := getSource(ip); sender == nil || sender.address != source {
			sender = n.findPeer(source)
		}
		switch isTCP := ip.TransportProtocol() == header.TCPProtocolNumber; {
		case !isTCP && n.stack.InputICMP(packet): // Its source may be a router.
		case sender == nil && !n.isRefusing():
			n.edge.counters[forbiddenPackets]++
		case isTCP:
			n.segments = append(n.segments, packet)
		case sender == nil:
			n.refuseDatagram(ip[:ip.TotalLength()])
		case n.serveLocally != nil && n.serveLocally(ip):
		default:
			sender.forwardDatagram(ip[:ip.TotalLength()])
		}
	}
	n.stack.Input(n.segments)
	clear(n.segments)
	n.segments = n.segments[:0]
}
