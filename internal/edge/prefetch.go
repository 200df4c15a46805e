package edge

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file prefetches the objects of a batch of steps or packets, one level of pointers in each pass.
// A stream that writes once a second is in no cache. See journal/edge-cost.md.

// prefetchCount is the number of streams or packets whose objects are prefetched together.
const prefetchCount = 32

// prefetchStreams prefetches what the steps of pumps use.
func prefetchStreams(streams []*stream) {
	for _, s := range streams {
		prefetch.LoadFields(&s.edge, &s.cancelRead)
	}
	for level := range shard.PrefetchLevelCount {
		for _, s := range streams {
			if s.pump == nil {
				continue
			}
			if s.attachment.Prefetch(level); level == 0 {
				prefetch.LoadObject(s.pump)
				prefetch.LoadObject(s.conn)
				s.peer.prefetchFields()
			}
		}
	}
}

func (p *peer) prefetchFields() { prefetch.LoadFields(&p.edge, &p.deferredResets) }

// prefetchDevices prefetches what recordActivity uses for up to prefetchCount packets.
func (g *Gateway) prefetchDevices(packets [][]byte) {
	keys, devices := make([]uint32, 0, prefetchCount), make([]*ownedDevice, 0, prefetchCount)
	for _, packet := range packets {
		if len(packet) < header.IPv4MinimumSize {
			continue
		}
		if key := tunnel.ToAddressKey(getSource(packet)); len(keys) == 0 || key != keys[len(keys)-1] {
			g.devices.Prefetch(key)
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		if device := g.devices.Get(key); device != nil {
			prefetch.LoadFields(&device.peer, &device.claim.pathChangeCount)
			devices = append(devices, device)
		}
	}
	for _, device := range devices {
		device.prefetchFields()
	}
}
