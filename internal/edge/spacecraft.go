package edge

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"passvpn/internal/edge/tcpsplice"
	"passvpn/internal/fleet"
	"passvpn/internal/shard"
	"passvpn/internal/tunnel"
)

// maxQueuedOffers bounds the offered streams whose payload is not yet known. Custody repeats a dropped offer.
const maxQueuedOffers = 16384

// gapTimeout exceeds the longest retransmission timeout of Linux, 120 s.
const gapTimeout = 130 * time.Second

// SpacecraftConfig configures the edge of a spacecraft.
type SpacecraftConfig struct {
	Service shard.Service
	// Payloads has each payload's own device, by address. The edge takes ownership of the devices.
	Payloads map[netip.Addr]tunnel.Device
	// TrickleInterval is the time between held-back bytes of a paused upload. The default is 20 s.
	TrickleInterval time.Duration
}

// NewSpacecraft starts the edge of a spacecraft, which rebuilds the connections of an earlier process. It does not block.
func NewSpacecraft(config SpacecraftConfig) (*Edge, error) {
	edge := newEdge(config.Service, policy{
		// Only the ground knows the devices, so it authorizes the remote address.
		isAllowed:       func(_, remote netip.Addr) bool { return config.Payloads[remote] == nil },
		trickleInterval: cmp.Or(config.TrickleInterval, defaultTrickleInterval),
		lingerTimeout:   2 * time.Second, maxLinger: 10 * time.Second,
	})
	peers := map[netip.Addr]*peer{}
	for address, device := range config.Payloads {
		sendPackets := func(packets [][]byte) { device.Send(tunnel.ClonePackets(packets)) }
		network := &netInterface{device: device, sendPackets: sendPackets, findPeer: func(source netip.Addr) *peer {
			if source != address {
				return nil
			}
			return peers[address]
		}}
		if err := edge.addInterface(network, tcpsplice.Config{GapTimeout: gapTimeout}); err != nil {
			return nil, errors.Join(fmt.Errorf("attach payload %s: %w", address, err), edge.Close())
		}
		peers[address] = newPeer(network, address, 0)
	}
	for _, payload := range peers {
		close(payload.claimed)
		payload.network.device.SetReceiver(payload.network.receivePackets)
		edge.workers.startTask(func() {
			payload.recoverConnections()
			payload.waitForEnd()
		})
	}
	offers := make(chan fleet.StreamID, maxQueuedOffers)
	edge.workers.startTask(func() { edge.routeOffers(offers, peers) })
	config.Service.SetNoticeHandler(func(notice shard.Notice) {
		if notice.Kind != shard.NoticeStream {
			edge.handleDatagramNotice(notice, func(address netip.Addr) *peer { return peers[address] })
			return
		}
		select {
		case offers <- notice.Stream:
		default:
			edge.incrementCounter(undeliverableNotices)
		}
	})
	return edge, nil
}

// routeOffers passes each offered stream to its payload, in order.
func (e *Edge) routeOffers(offers <-chan fleet.StreamID, peers map[netip.Addr]*peer) {
	for {
		select {
		case <-e.ctx.Done():
			return
		case id := <-offers:
			info, err := e.service.GetStream(e.ctx, id)
			if payload := peers[info.Spec.PayloadAddress.Addr()]; err == nil && payload != nil {
				payload.handleOffer(id)
			} else {
				e.incrementCounter(undeliverableNotices)
			}
		}
	}
}
