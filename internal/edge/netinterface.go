package edge

import (
	"cmp"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// inputBatchCount packets are handled without an allocation.
const inputBatchCount = 64

// netInterface is a packet device with its TCP stack.
type netInterface struct {
	edge   *Edge
	device tunnel.Device
	stack  *tcp.Stack
	// findPeer returns the peer that may send from source, or nil.
	findPeer func(source netip.Addr) *peer
	// sendPackets retains no packet.
	sendPackets func(packets [][]byte)
	// serveLocally, if set, returns true for a datagram that the edge answers itself.
	serveLocally func(header.IPv4) bool
	// refusesAll, if set, returns true while findPeer admits nobody, and senders must be told so.
	refusesAll func() bool
	// handshakeTimeout ends an accepted connection whose peer has never answered.
	handshakeTimeout time.Duration
}

// addInterface completes network. The caller then sets receivePackets as its device's receiver.
func (e *Edge) addInterface(network *netInterface, config tcp.Config) (err error) {
	dispatchTo := func(handle func(*peer, *tcp.Request) bool) func(*tcp.Request) {
		return func(request *tcp.Request) {
			if peer := network.findPeer(request.Flow.Peer.Addr()); peer == nil || !handle(peer, request) {
				request.Ignore()
			}
		}
	}
	config.MTU, config.Output = network.device.GetMTU(), network.sendPackets
	dispatchSYN := dispatchTo((*peer).handleSYN)
	config.OnUnknownFlow = dispatchTo((*peer).handleUnknownFlow)
	config.OnSYN = func(request *tcp.Request) {
		if network.isRefusing() {
			network.refuseSYN(request)
		} else {
			dispatchSYN(request)
		}
	}
	network.edge, network.handshakeTimeout = e, cmp.Or(network.handshakeTimeout, defaultHandshakeTimeout)
	if network.stack, err = tcp.New(config); err == nil {
		e.interfaces = append(e.interfaces, network)
	}
	return err
}

func (n *netInterface) receivePackets(packets [][]byte) {
	segments := make([][]byte, 0, inputBatchCount)
	var sender *peer
	for _, packet := range packets {
		ip := header.IPv4(packet)
		if !ip.IsValid(len(packet)) || !getDestination(ip).IsGlobalUnicast() {
			n.edge.incrementCounter(malformedPackets)
			continue
		}
		if source := getSource(ip); sender == nil || sender.address != source {
			sender = n.findPeer(source)
		}
		switch {
		case n.stack.InputICMP(packet): // Its source may be a router.
		case sender == nil && !n.isRefusing():
			n.edge.incrementCounter(forbiddenPackets)
		case ip.TransportProtocol() == header.TCPProtocolNumber:
			segments = append(segments, packet)
		case sender == nil:
			n.refuseDatagram(ip[:ip.TotalLength()])
		case n.serveLocally != nil && n.serveLocally(ip):
		default:
			sender.forwardDatagram(ip[:ip.TotalLength()])
		}
	}
	n.stack.Input(segments)
}
