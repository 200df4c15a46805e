package station

import (
	"maps"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// reserves has the permits with which the station records passes that begin while it is cut off from the gateways.
type reserves struct {
	byContact map[fleet.ContactID]reserve
	// heardAt is when a gateway last answered an update. The limit of autonomy counts from then.
	heardAt time.Duration
	// The ended ones are deleted when there are pruneCount.
	pruneCount int
}

type reserve struct {
	gateway string
	update  *segmentcache.Update
}

func (c *Core) storeReserve(gateway string, update *segmentcache.Update) {
	if old, exists := c.reserves.byContact[update.Contact]; update.Grant == nil || exists && update.Fence.IsBelow(old.update.Fence) {
		return
	}
	if c.reserves.byContact[update.Contact] = (reserve{gateway, update}); len(c.reserves.byContact) >= c.reserves.pruneCount {
		now := c.config.Clock.Now()
		maps.DeleteFunc(c.reserves.byContact, func(_ fleet.ContactID, old reserve) bool { return old.update.Grant.End < now })
		c.reserves.pruneCount = 2 * len(c.reserves.byContact)
	}
}

// applyReserve opens the hop of a pass for which no leader has sent an update until AOS.
func (p *pass) applyReserve(now time.Duration) {
	reserved, exists := p.core.reserves.byContact[p.contact.ID]
	if !exists || !p.link.IsLocked {
		return
	}
	if delete(p.core.reserves.byContact, p.contact.ID); p.cache.gateway == "" {
		p.cache.gateway, p.cache.servedAt = reserved.gateway, max(p.cache.servedAt, p.core.reserves.heardAt)
		p.cache.ApplyUpdate(now, reserved.update, 0)
	}
}
