package shard

import (
	"context"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file keeps an orderly shutdown from losing a datagram without an event.

const (
	// datagramDrainTime lets the datagrams in flight arrive, and their receipt return.
	datagramDrainTime = time.Second
	// shutdownNoticeTime exceeds a round trip between gateways.
	shutdownNoticeTime = 300 * time.Millisecond
	// shutdownNoticeLifetime exceeds the time until a gateway that has announced its shutdown no longer counts as live.
	shutdownNoticeLifetime = 3 * time.Second
	flushPollInterval      = 5 * time.Millisecond
)

// shutdownNotification has the name of a gateway whose edge has closed.
const shutdownNotification rpc.Notification[string] = "shutdown"

// DrainDatagrams leaves all further datagrams to the next leaders, before a shutdown. It blocks while some may be in flight.
func (n *Node) DrainDatagrams() {
	n.isDraining.Store(true)
	time.Sleep(min(time.Duration(n.datagramsInFlightUntil.Load())-n.config.Loop.Now(), datagramDrainTime))
}

// PrepareShutdown commits, on board, the lock of the datagrams and the uptime. The edge must have stopped. It runs on the loop, and then calls done.
func (h *Host) PrepareShutdown(spacecraft fleet.SpacecraftID, done func()) {
	q := h.findQueueLeader(spacecraft)
	if q == nil {
		done()
		return
	}
	h.isDraining.Store(true)
	q.store.lockDatagrams()
	q.proposeUptime(func(*custody.Result) { done() })
}

// AnnounceShutdown has the other gateways report the datagrams for this one's devices, instead of sending them. It blocks while some may be in flight.
func (n *Node) AnnounceShutdown() {
	host := n.hosts[0]
	if gateways := host.router.ListLiveGateways(); len(gateways) > 1 {
		host.config.Loop.Post(func() {
			for _, gateway := range gateways {
				shutdownNotification.Send(host.router, gateway, n.config.Name)
			}
		})
		time.Sleep(shutdownNoticeTime)
	}
}

func (n *Node) recordShutdown(gateway string) { n.shutdownTimes.Store(gateway, n.config.Loop.Now()) }

// isGatewayStopped reports whether gateway is another one that is silent, or has announced its shutdown.
func (h *Host) isGatewayStopped(gateway string) bool {
	announcedAt, hasAnnounced := h.shutdownTimes.Load(gateway)
	return gateway != h.config.Name && (!slices.Contains(h.router.ListLiveGateways(), gateway) ||
		hasAnnounced && h.hostSet.config.Loop.Now()-announcedAt.(time.Duration) < shutdownNoticeLifetime)
}

// FlushDatagrams follows the end of the edge, and of the links. It returns once the datagrams
// for custody are committed, and the events of the others are committed or saved, or ctx has ended.
func (n *Node) FlushDatagrams(ctx context.Context) {
	waitOnLoop := func(host *Host, isFlushed func() bool) {
		for {
			if isMet, err := loop.Call(ctx, host.config.Loop, isFlushed); isMet || err != nil || sleep.For(ctx, flushPollInterval) != nil {
				return
			}
		}
	}
	for _, host := range n.hosts {
		waitOnLoop(host, func() bool { return host.datagrams.pendingCount == 0 && len(host.notices.pending) == 0 })
	}
	waitOnLoop(n.localEvents.host, n.localEvents.flushEvents)
}

// flushEvents starts the commits that are possible now, and reports whether no commit or write is in progress.
func (l *localEvents) flushEvents() (isFlushed bool) {
	l.commitLocalEvents()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.committing) == 0 && !l.isSaving
}
