package station

import (
	"cmp"

	"passvpn/internal/fleet"
	"passvpn/internal/node/backhaul"
	"passvpn/internal/radio"
	"passvpn/internal/transport"
)

func (c *Core) handleMessage(gateway string, message []byte) (isValid bool) {
	switch radio.GetKind(message) {
	case backhaul.KindSubscriptions:
		if subscriptions, err := radio.DecodeValue[backhaul.Subscriptions](message); err == nil {
			c.applySubscriptions(gateway, subscriptions)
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
	c.gatewayOffsets[gateway] = subscriptions.GatewayTime - now
	for _, current := range c.passes {
		if fence, isSubscribed := subscriptions.Fences[current.contact.ID]; isSubscribed {
			current.renewSubscription(now, gateway, fence)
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
	// A new leader's first batch can overtake its subscription, which uses another connection.
	current.renewSubscription(now, gateway, uplink.Fence)
	if current.findServingGateway(now) != gateway {
		c.counters.FencedFrameCount += uint64(uplink.Batch.CountFrames())
		return
	}
	if current.lastUplink.fence.IsBelow(uplink.Fence) {
		c.counters.FencedFrameCount += current.gate.DiscardQueue()
	}
	current.lastUplink = uplinkReceipt{gateway: gateway, fence: uplink.Fence, sentAt: uplink.SentAt, receivedAt: now}
	rateBPS := cmp.Or(current.link.UplinkBPS, current.contact.GetRate(c.config.Clock.Now()).UplinkBPS)
	if !current.gate.EnqueueUplink(uplink.Batch, radio.ComputeQueueLimit(rateBPS)-c.modem.GetBacklog(uplink.Contact)) {
		c.counters.GatedFrameCount += uint64(uplink.Batch.CountFrames())
	}
	c.flushUplink(current)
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

func (c *Core) sendFeedback(current *pass) {
	last, now, contact := current.lastUplink, c.config.Loop.Now(), current.contact.ID
	if last.gateway == "" || last.gateway != current.findServingGateway(now) {
		return
	}
	feedback := backhaul.Feedback{Contact: contact, Backlog: radio.BacklogReport{
		SentAt: last.sentAt, Elapsed: now - last.receivedAt, Bytes: current.gate.GetQueuedBytes() + c.modem.GetBacklog(contact),
	}}
	c.config.Network.Send(last.gateway, transport.ProtocolBackhaul, transport.ClassUrgent, radio.EncodeValue(backhaul.KindFeedback, feedback))
}

func (c *Core) forwardDownlink(contact fleet.ContactID, batch radio.Batch) {
	current := c.findPass(contact)
	if current == nil {
		c.counters.GatedFrameCount += uint64(batch.CountFrames())
		return
	}
	// A pause between these two reads makes the deadline earlier, never later.
	clusterNow := c.config.Clock.Now()
	now := c.config.Loop.Now()
	deadline, isOpen := current.gate.GetDeadline(now)
	gateway := current.findServingGateway(now)
	downlink := backhaul.Downlink{Contact: contact, Deadline: clusterNow.Add(deadline - now)}
	switch {
	case !isOpen:
		c.counters.GatedFrameCount += uint64(batch.CountFrames())
	case gateway == "":
		c.counters.UnsubscribedFrameCount += uint64(batch.CountFrames())
	case !c.config.Network.Send(gateway, transport.ProtocolBackhaul, transport.ClassBulk, downlink.EncodeHeader(), batch):
		c.counters.DroppedMessageCount++
	}
}
