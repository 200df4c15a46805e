package station

import (
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

func (c *Core) handleMessage(gateway string, message []byte) (isValid bool) {
	switch radio.GetKind(message) {
	case backhaul.KindSubscriptions:
		if subscriptions, err := radio.DecodeValue[backhaul.Subscriptions](message); err == nil {
			c.applySubscriptions(gateway, subscriptions)
			return true
		}
	case backhaul.KindSpoolUpdate:
		if update, err := radio.DecodeValue[segmentcache.Update](message); err == nil {
			c.applySpoolUpdate(gateway, &update)
			return true
		}
	case backhaul.KindReserve:
		if update, err := radio.DecodeValue[segmentcache.Update](message); err == nil {
			c.storeReserve(gateway, &update)
			return true
		}
	case backhaul.KindUplink:
		if uplink, err := backhaul.DecodeUplink(message); err == nil {
			c.forwardUplink(gateway, uplink)
			return true
		}
	}
	return false
}

func (c *Core) applySubscriptions(gateway string, subscriptions backhaul.Subscriptions) {
	now := c.config.Loop.Now()
	if delete(c.unansweredSince, gateway); !c.detectStall() {
		c.reserves.heardAt, c.cutOffAt = now, airtime.Never
	}
	for _, current := range c.passes {
		if fence, isSubscribed := subscriptions.Fences[current.contact.ID]; isSubscribed {
			current.renewSubscription(now, gateway, fence).broadcastKey = subscriptions.BroadcastKeys[current.contact.ID]
		} else {
			current.removeSubscription(gateway)
		}
	}
}

func (c *Core) forwardUplink(gateway string, uplink backhaul.Uplink) {
	current, now := c.findPass(uplink.Contact), c.config.Loop.Now()
	if current == nil {
		c.counters.GatedFrameCount += uint64(uplink.Batch.CountFrames())
		return
	}
	current.renewSubscription(now, gateway, uplink.Fence)
	if current.findServingGateway(now) != gateway {
		c.counters.FencedFrameCount += uint64(uplink.Batch.CountFrames())
		return
	}
	current.SendFrames(uplink.Batch)
}

// flushUplink reads the clock for each batch, so a pause makes at most one batch late.
func (c *Core) flushUplink(current *pass) {
	for {
		batch, deadline := current.gate.DequeueUplink(c.config.Loop.Now())
		if batch == nil {
			return
		}
		c.modem.SendFrames(current.contact.ID, deadline, batch)
	}
}
