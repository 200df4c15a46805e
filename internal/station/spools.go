package station

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	// DefaultSpoolLimitBytes holds three passes of ten minutes at 2 Mbit/s.
	DefaultSpoolLimitBytes = 512 << 20
	// One contact is allowed this share of the limit. Within the last fullShareDivisor-th, none is allowed more.
	contactShareDivisor = 3
	fullShareDivisor    = 8
	// A spool may always hold minSpoolBytes, so that other contacts cannot stop a pass.
	minSpoolBytes = 4 << 20
)

// contactCache is a contact's relay, which exists from the first update or the start of tracking until LOS.
type contactCache struct {
	*relay.Relay
	contact    fleet.ContactID
	spacecraft string
	// gateway sent the latest update, at servedAt, unless a subscription was renewed later.
	gateway     string
	servedAt    time.Duration
	statusTimer loop.Timer
	// reportedAt is when reportUnservedSpools last reported the spool.
	reportedAt time.Duration
}

func (c *Core) ensureCache(contact *fleet.Contact) *contactCache {
	for _, cache := range c.caches {
		if cache.contact == contact.ID && cache.spacecraft == contact.Spacecraft {
			return cache
		}
	}
	cache := &contactCache{Relay: relay.New(&c.RelayCounters, c.config.Entropy), contact: contact.ID, spacecraft: contact.Spacecraft}
	cache.statusTimer, c.caches = c.config.Loop.NewTimer(func() { c.sendSpoolStatus(cache) }), append(c.caches, cache)
	return cache
}

// findContact returns nil unless the contact is in progress or may be staged.
func (c *Core) findContact(id fleet.ContactID) *fleet.Contact {
	now := c.config.Clock.Now()
	if now == 0 || !c.config.Control.IsCurrent() {
		return nil
	}
	for _, contact := range c.config.Control.ListStationContacts(c.config.Name, now, now.Add(backhaul.MaxStagingLead)) {
		if contact.ID == id {
			return contact
		}
	}
	return nil
}

// discardEndedCaches frees the spools of contacts that have ended or were cancelled.
func (c *Core) discardEndedCaches() {
	c.caches = slices.DeleteFunc(c.caches, func(cache *contactCache) bool {
		contact := c.findContact(cache.contact)
		hasEnded := (contact == nil || contact.Spacecraft != cache.spacecraft) && !slices.ContainsFunc(c.passes, func(tracked *pass) bool { return tracked.cache == cache })
		if hasEnded {
			cache.statusTimer.Stop()
			c.keepEndedSpool(cache)
		}
		return hasEnded
	})
}

// reportUnservedSpools tells the shard's replicas of each spool that gets no updates. A leader that does not stage its contact then empties it.
func (c *Core) reportUnservedSpools() {
	now, registry := c.config.Loop.Now(), c.config.Control.GetRegistry()
	for _, cache := range c.caches {
		spacecraft := registry.GetSpacecraftByName(cache.spacecraft)
		if now-max(cache.servedAt, cache.reportedAt) <= route.HoldTime || cache.CountSpoolBytes() == 0 || spacecraft == nil || registry.GetPlacement(spacecraft.Shard) == nil {
			continue
		}
		cache.reportedAt = now
		for _, gateway := range registry.GetPlacement(spacecraft.Shard).Replicas {
			c.sendStatusTo(gateway, &segmentcache.Status{Contact: cache.contact})
		}
	}
}

// CountSpoolBytes returns the memory that all spools take.
func (c *Core) CountSpoolBytes() (byteCount int) {
	for _, cache := range c.caches {
		byteCount += cache.CountSpoolBytes()
	}
	return byteCount
}

func (c *Core) applySpoolUpdate(gateway string, update *segmentcache.Update) {
	contact, now := c.findContact(update.Contact), c.config.Loop.Now()
	if spacecraft := c.config.Control.GetRegistry().GetSpacecraft(update.Spacecraft); spacecraft != nil && (contact == nil || contact.Spacecraft != spacecraft.Name) {
		c.reportEndedSpool(gateway, spacecraft.Name, update)
		return
	}
	if contact == nil {
		return
	}
	cache, current := c.ensureCache(contact), c.findPass(update.Contact)
	if current != nil {
		// A new leader's first update can overtake its subscription, which uses another class.
		current.renewSubscription(now, gateway, update.Fence)
		current.updateConditions(now)
		current.pacer.ScheduleRun()
	}
	if update.Fence.IsBelow(cache.GetFence()) && (current == nil || current.findServingGateway(now) != gateway) {
		c.counters.FencedFrameCount++
		return
	}
	cache.gateway = gateway
	c.markServed(cache, now)
	if cache.ApplyUpdate(now, update, max(c.config.SpoolLimitBytes-c.CountSpoolBytes()+cache.CountSpoolBytes(), minSpoolBytes)) {
		c.sendSpoolStatus(cache)
	} else {
		c.sendStatusTo(gateway, &segmentcache.Status{Contact: update.Contact, Fence: update.Fence, Epoch: update.Epoch, IsOutOfSync: true})
	}
}

func (c *Core) sendSpoolStatus(cache *contactCache) {
	now := c.config.Loop.Now()
	if now-cache.servedAt > route.HoldTime {
		return // The changes accumulate until the next update.
	}
	status, deadline := cache.TakeStatus(now)
	if limitBytes := c.config.SpoolLimitBytes; status != nil {
		if c.CountSpoolBytes() < limitBytes-limitBytes/fullShareDivisor {
			status.LimitBytes = limitBytes / contactShareDivisor
		}
		c.sendStatusTo(cache.gateway, status)
	}
	if deadline != airtime.Never {
		cache.statusTimer.Reset(deadline - now)
	}
}

func (c *Core) sendStatusTo(gateway string, status *segmentcache.Status) {
	c.config.Network.Send(gateway, transport.ProtocolBackhaul, transport.ClassUplink, radio.EncodeValue(backhaul.KindSpoolStatus, status))
}
