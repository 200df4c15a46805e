package node

import (
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const maxDelayedEventCount = 1 << 18

// impairedNetwork delays and partitions every protocol except the local ones.
type impairedNetwork struct {
	loop                loop.Loop
	inner               transport.Network
	role                fleet.Role
	delay               time.Duration
	partition           atomic.Pointer[Partition]
	timer               loop.Timer
	events              []delayedEvent
	droppedMessageCount uint64
}

type delayedEvent struct {
	deadline time.Duration
	callback func()
}

func newImpairedNetwork(nodeLoop loop.Loop, inner transport.Network, role fleet.Role, delay time.Duration) *impairedNetwork {
	network := &impairedNetwork{loop: nodeLoop, inner: inner, role: role, delay: delay}
	network.timer = nodeLoop.NewTimer(network.runDueEvents)
	network.partition.Store(&Partition{})
	return network
}

func (n *impairedNetwork) Send(to string, protocol transport.Protocol, class transport.Class, parts ...[]byte) bool {
	if protocol.IsLocal() || n.delay == 0 && !n.partition.Load().IsOutboundBlocked {
		return n.inner.Send(to, protocol, class, parts...)
	}
	n.loop.Post(func() {
		n.scheduleEvent(n.partition.Load().IsOutboundBlocked, func() { n.inner.Send(to, protocol, class, parts...) })
	})
	return true
}

func (n *impairedNetwork) SetHandler(protocol transport.Protocol, handler transport.Handler) {
	if protocol.IsLocal() {
		n.inner.SetHandler(protocol, handler)
		return
	}
	n.inner.SetHandler(protocol, func(from transport.Peer, message []byte) {
		n.scheduleEvent(n.partition.Load().IsInboundBlocked, func() { handler(from, message) })
	})
}

func (n *impairedNetwork) OnDisconnect(callback func(transport.Peer)) {
	n.inner.OnDisconnect(func(peer transport.Peer) {
		if transport.IsLocalPair(n.role, peer.Role) {
			callback(peer)
			return
		}
		n.scheduleEvent(n.partition.Load().IsInboundBlocked, func() { callback(peer) })
	})
}

func (n *impairedNetwork) GetPath(peer string) transport.Path {
	path := n.inner.GetPath(peer)
	path.IsConnected = path.IsConnected && *n.partition.Load() == Partition{}
	return path
}

func (n *impairedNetwork) scheduleEvent(isBlocked bool, callback func()) {
	switch {
	case isBlocked || len(n.events) >= maxDelayedEventCount:
		n.droppedMessageCount++
	case n.delay == 0:
		callback()
	default:
		n.events = append(n.events, delayedEvent{n.loop.Now() + n.delay, callback})
		if len(n.events) == 1 {
			n.timer.Reset(n.delay)
		}
	}
}

func (n *impairedNetwork) runDueEvents() {
	for now := n.loop.Now(); len(n.events) > 0 && n.events[0].deadline <= now; {
		callback := n.events[0].callback
		n.events[0] = delayedEvent{}
		n.events = n.events[1:]
		callback()
	}
	if len(n.events) > 0 {
		n.timer.Reset(n.events[0].deadline - n.loop.Now())
	}
}
