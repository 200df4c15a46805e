package station

import "time"

// minStallTime exceeds the interval of applyPlan, and the lifetime of a report of lock. So every gate is closed after a stall.
const minStallTime = time.Second

// detectStall reports whether the loop has stalled, and no gateway has confirmed the plan since. The plan may have ended a pass meanwhile.
func (c *Core) detectStall() (isPlanUnconfirmed bool) {
	now := c.config.Loop.Now()
	if now-c.lastRunAt > minStallTime {
		c.config.Control.RequestConfirmation()
	}
	c.lastRunAt = now
	return c.config.Control.IsConfirmationPending()
}

// markServed records a gateway's message, unless that may have waited in a socket during a stall.
func (c *Core) markServed(cache *contactCache, now time.Duration) {
	if !c.detectStall() {
		cache.servedAt = now
	}
}
