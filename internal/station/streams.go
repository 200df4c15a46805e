package station

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// streamSubscriber is a gateway that takes the direct segments of its clients' streams.
type streamSubscriber struct {
	subscription
	streams map[uint64]uint64
}

func (c *Core) applyStreamSubscription(gateway string, renewed backhaul.StreamSubscription) {
	current := c.findPass(renewed.Contact)
	if current == nil {
		return
	}
	subscribers := slices.DeleteFunc(current.downlink.subscribers, func(old streamSubscriber) bool { return old.gateway == gateway })
	expiry := c.config.Loop.Now() + backhaul.StreamHoldTime
	current.downlink.subscribers = append(subscribers, streamSubscriber{subscription{gateway, renewed.Fence, expiry}, renewed.Streams})
}

// removeStaleSubscribers keeps those that can open the session of the leader with fence, and have a connection of their own.
func (p *pass) removeStaleSubscribers(now time.Duration, fence fleet.Fence) {
	p.downlink.subscribers = slices.DeleteFunc(p.downlink.subscribers, func(subscriber streamSubscriber) bool {
		path := p.core.config.Network.GetPath(subscriber.gateway)
		return now >= subscriber.expiry || subscriber.fence != fence || !path.IsConnected || path.Relay != ""
	})
}

func (p *pass) isStreamSubscriber(now time.Duration, gateway string) bool {
	return slices.ContainsFunc(p.downlink.subscribers, func(subscriber streamSubscriber) bool {
		return subscriber.gateway == gateway && now < subscriber.expiry
	})
}

// checkBackhaul lets the downlink be split between gateways once the path to the leader has carried nearly the radio's rate.
// On a slower backhaul, several connections would compete for one queue. A rate of 0 is not measured.
func (p *pass) checkBackhaul(now time.Duration, leader string) {
	const minRateShare = 0.9
	if !p.downlink.maySplit && now >= p.downlink.leaderOnlyUntil {
		path := p.core.config.Network.GetPath(leader)
		p.downlink.maySplit = path.IsConnected && (path.RateBytesPerSecond == 0 || 8*path.RateBytesPerSecond >= minRateShare*float64(p.link.DownlinkBPS))
	}
}

// selectTarget returns the subscriber that was the last to take over the client of directStream, or else the leader.
func (p *pass) selectTarget(directStream uint64, leader string) target {
	selected, highestEpoch := target{gateway: leader}, uint64(0)
	for _, subscriber := range p.downlink.subscribers {
		if epoch, isSubscribed := subscriber.streams[directStream]; isSubscribed && epoch >= highestEpoch && (p.downlink.maySplit || subscriber.gateway == leader) {
			selected, highestEpoch = target{subscriber.gateway, true}, epoch
		}
	}
	return selected
}
