package client

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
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

// MarkDatagramsInFlight follows the transmission of datagrams, for which DrainDatagrams then waits.
func (n *Node) MarkDatagramsInFlight() {
	n.datagramsInFlightUntil.Store(int64(n.config.Loop.Now() + datagramDrainTime))
}

// DrainDatagrams leaves all further datagrams to the next leaders, before a shutdown. It blocks while some may be in flight.
func (n *Node) DrainDatagrams() {
	n.IsDraining.Store(true)
	time.Sleep(min(time.Duration(n.datagramsInFlightUntil.Load())-n.config.Loop.Now(), datagramDrainTime))
}

// AnnounceShutdown has the other gateways report the datagrams for this one's devices, instead of sending them. It blocks while some may be in flight.
func (n *Node) AnnounceShutdown() {
	host := n.Hosts[0]
	if gateways := host.router.ListLiveGateways(); len(gateways) > 1 {
		host.config.Loop.Post(func() {
			for _, gateway := range gateways {
				protocol.ShutdownNotification.Send(host.router, gateway, n.config.Name)
			}
		})
		time.Sleep(shutdownNoticeTime)
	}
}

func (n *Node) recordShutdown(gateway string) {
	n.shutdownTimes.Store(gateway, n.config.Loop.Now())
}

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
	for _, host := range n.Hosts {
		waitOnLoop(host, func() bool { return host.Datagrams.pending.CountUsedBytes() == 0 && len(host.Notices.pending) == 0 })
		waitOnLoop(host, func() bool {
			host.handovers.removeSettled(math.MaxInt64)
			return true
		})
	}
	waitOnLoop(n.LocalEvents.host, n.LocalEvents.FlushEvents)
}

// FlushEvents starts the commits that are possible now, and reports whether no commit or write is in progress.
func (l *localEvents) FlushEvents() (isFlushed bool) {
	l.commitLocalEvents()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.committing) == 0 && !l.isSaving
}
