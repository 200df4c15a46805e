package edge

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// gapTimeout exceeds the longest retransmission timeout of Linux, 120 s.
const gapTimeout = 130 * time.Second

// SpacecraftConfig configures the edge of a spacecraft.
type SpacecraftConfig struct {
	Service shard.Service
	// Records, unless nil, keeps unconfirmed RSTs for the next process.
	Records shard.RecordStore
	// GetClusterTime, unless nil, answers the payloads' queries to fleet.TimeAddress. It must not block.
	GetClusterTime func() fleet.Time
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
		getTime:         config.GetClusterTime,
		waitForSession:  waitForAttachment,
		lingerTimeout:   2 * time.Second, maxLinger: 10 * time.Second,
	})
	edge.records = config.Records
	peers := map[netip.Addr]*peer{}
	for address, device := range config.Payloads {
		sendPackets := func(packets [][]byte) { device.Send(tunnel.ClonePackets(packets)) }
		network := &netInterface{device: device, sendPackets: sendPackets, findPeer: func(source netip.Addr) *peer {
			if source != address {
				return nil
			}
			peers[address].sendDeferredResets()
			return peers[address]
		}}
		if err := edge.addInterface(network, tcp.Config{GapTimeout: gapTimeout}); err != nil {
			return nil, errors.Join(fmt.Errorf("attach payload %s: %w", address, err), edge.Close())
		}
		peers[address] = newPeer(network, address, 0)
	}
	for _, payload := range peers {
		close(payload.claimed)
		payload.network.device.SetReceiver(payload.network.receivePackets)
		edge.workers.startTask(func() {
			payload.recoverConnections()
			payload.resumeResets(payload.getResetKeyPrefix())
			payload.waitForEnd()
		})
	}
	config.Service.SetNoticeHandler(func(notice shard.Notice) {
		switch {
		case notice.Kind != shard.NoticeStream:
			edge.handleDatagramNotice(notice, func(address netip.Addr) *peer { return peers[address] })
		case notice.Spec == nil || peers[notice.Spec.PayloadAddress.Addr()] == nil:
			edge.incrementCounter(undeliverableNotices)
		case !peers[notice.Spec.PayloadAddress.Addr()].signalOffer(notice.Stream):
			peers[notice.Spec.PayloadAddress.Addr()].queueOffer(notice.Stream, notice.Spec)
		}
	})
	return edge, nil
}
