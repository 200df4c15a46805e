package station

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file tells a leader that a spool no longer exists, and what it has delivered.

// maxEndedSpoolCount exceeds the contacts that were staged when an outage of the backhaul began.
const maxEndedSpoolCount = 256

type endedSpool struct {
	contact    fleet.ContactID
	spacecraft string
	delivered  *segmentcache.InFlight
}

func (c *Core) keepEndedSpool(cache *contactCache) {
	if delivered := cache.ListDelivered(); len(delivered.Positions) > 0 {
		c.endedSpools = append(c.endedSpools[max(len(c.endedSpools)+1-maxEndedSpoolCount, 0):], endedSpool{cache.contact, cache.spacecraft, delivered})
	}
}

// reportEndedSpool answers an empty grant for a contact that the plan does not have, once applyPlan has freed its spool.
func (c *Core) reportEndedSpool(gateway, spacecraft string, update *segmentcache.Update) {
	if slices.ContainsFunc(c.caches, func(cache *contactCache) bool {
		return cache.contact == update.Contact && cache.spacecraft == spacecraft
	}) {
		return
	}
	status := &segmentcache.Status{
		Spacecraft: update.Spacecraft, Contact: update.Contact, Fence: update.Fence, Epoch: update.Epoch, UpdateCount: 1, IsEnded: true, InFlight: &segmentcache.InFlight{},
	}
	for _, ended := range c.endedSpools {
		if ended.contact == update.Contact && ended.spacecraft == spacecraft {
			status.InFlight = ended.delivered
		}
	}
	c.sendStatusTo(gateway, status)
}
