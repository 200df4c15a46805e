package edge

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialpace"
	"github.com/kovarra-orbital/passvpn/internal/edge/reassembly"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const (
	// retryInterval separates the lookups of one peer, and the attempts of a failed call.
	retryInterval = 100 * time.Millisecond
	// claimTimeout is how long a SYN waits for its device's owner epoch.
	claimTimeout = 2 * time.Second
)

// peer is one local IP host: a payload, or a device for as long as this gateway owns it.
type peer struct {
	edge    *Edge
	network *netInterface
	address netip.Addr
	// device and customer are 0 for a payload.
	device   fleet.DeviceID
	customer fleet.CustomerID

	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers taskGroup
	// claimed is closed once epoch is set, and listed once the flows of existing connections are reserved.
	claimed, listed chan struct{}
	epoch           atomic.Uint64
	// connect, if set, starts the peer's WireGuard handshake unless that has begun. It may block.
	connect atomic.Pointer[func()]
	// deferredFlows has, by flow, each recordedConnection that rebuildPacedConnections will reserve. No dial may use those flows.
	deferredFlows sync.Map
	// awaitedOffers has, by stream, the channel on which resumeHandshake waits for an offer.
	awaitedOffers sync.Map
	pacer         dialpace.Pacer
	confirmations confirmationQueues
	offers        *offerQueue
	startRouting  sync.Once

	hasDeferredResets atomic.Bool

	// fragments are those from the peer, and outputFragments those for it.
	fragments, outputFragments reassembly.Reassembler
	output                     datagramOutput
	// pendingFrames is the peer's part of Edge.pendingDatagrams.
	pendingFrames atomic.Int64

	mutex sync.Mutex
	dials map[orderClass]*dialQueue
	// streams has the streams that a goroutine serves, each with its flow once that is known.
	streams map[fleet.StreamID]tcp.Flow
	flows   map[tcp.Flow]fleet.StreamID
	// opening has the records of SYNs whose OpenStream call is in progress.
	opening         map[tcp.Record]bool
	unknownFlows    []*tcp.Request
	isLookupRunning bool
	deferredResets  []pendingReset
}

func newPeer(network *netInterface, address netip.Addr, device fleet.DeviceID) *peer {
	p := &peer{
		edge: network.edge, network: network, address: address, device: device,
		claimed: make(chan struct{}), listed: make(chan struct{}), dials: map[orderClass]*dialQueue{},
		streams: map[fleet.StreamID]tcp.Flow{}, flows: map[tcp.Flow]fleet.StreamID{}, opening: map[tcp.Record]bool{},
		isLookupRunning: true, // by recoverConnections
	}
	p.offers, p.outputFragments.IsOfLink = newOfferQueue(), true
	p.pacer.IsDistant, p.offers.isOfDevice = !p.isPayload(), !p.isPayload()
	p.offers.findSilentTargets = p.findSilentTargets
	p.ctx, p.cancel = context.WithCancelCause(p.edge.ctx)
	return p
}

// waitForEnd returns once the peer has ended and holds no flow in the TCP stack.
func (p *peer) waitForEnd() {
	<-p.ctx.Done()
	p.workers.closeAndWait()
	for _, request := range p.takeUnknownFlows() {
		request.Ignore()
	}
}

func (p *peer) isPayload() bool { return p.device == 0 }

func (p *peer) hasStreams() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.streams) > 0
}

// orderAddresses says which of the peer's own address and a remote one is the device's.
func (p *peer) orderAddresses(own, remote netip.AddrPort) (device, payload netip.AddrPort) {
	if p.isPayload() {
		return remote, own
	}
	return own, remote
}

// reserveStream returns false if another goroutine serves the stream.
func (p *peer) reserveStream(id fleet.StreamID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isServed := p.streams[id]
	if !isServed {
		p.streams[id] = tcp.Flow{}
	}
	return !isServed
}

// reserveFlow replaces the flow of a reserved stream. It returns false if another stream has that flow.
func (p *peer) reserveFlow(id fleet.StreamID, flow tcp.Flow) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if owner, isTaken := p.flows[flow]; isTaken {
		return owner == id
	}
	delete(p.flows, p.streams[id])
	p.streams[id], p.flows[flow] = flow, id
	return true
}

func (p *peer) freeStream(id fleet.StreamID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.flows, p.streams[id])
	delete(p.streams, id)
}
