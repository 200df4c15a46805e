package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	// Deadlines this close together share one command.
	minExpiryInterval = 200 * time.Millisecond
	// Cluster time can step, so a far deadline is compared with it again this often.
	maxExpiryInterval = time.Minute
	// A spacecraft saves its uptime while a deadline awaits its clock. The interval is a quarter of the uptime, within these bounds, so that a crash loop counts too.
	minUptimeSaveInterval, maxUptimeSaveInterval = time.Second, 10 * time.Second
)

// expirer proposes an Expire command at each deadline of a queue.
type expirer struct {
	*queueContext
	nextDeadline fleet.Time
	timer        loop.Timer
}

func newExpirer(context *queueContext) *expirer {
	e := &expirer{queueContext: context}
	e.timer = e.Loop.NewTimer(e.runExpiry)
	return e
}

func (e *expirer) scheduleExpiry(deadline fleet.Time) {
	if earliest := custody.PickEarlier(e.nextDeadline, deadline); earliest != e.nextDeadline {
		e.nextDeadline = earliest
		e.armExpiryTimer()
	}
}

func (e *expirer) armExpiryTimer() {
	delay := minExpiryInterval // Once a spacecraft has a clock, it must commit its relative deadlines as times before it restarts again.
	if now := e.host.config.Clock.Now(); now != 0 {
		delay = min(max(e.nextDeadline.Sub(now), delay), maxExpiryInterval)
	}
	e.timer.Reset(delay)
}

func (c *queueContext) saveUptime() { c.proposeUptime(nil) }

func (c *queueContext) proposeUptime(done func(*custody.Result)) {
	c.savedUptime = c.host.getUptime()
	c.ProposeCommand(0, custody.Command{Operation: &custody.SaveUptime{ProcessID: c.host.Incarnation}}, nil, done)
}

func (c *queueContext) saveUptimeIfDue() {
	if c.host.getUptime() >= c.savedUptime+min(max(c.savedUptime/4, minUptimeSaveInterval), maxUptimeSaveInterval) {
		c.saveUptime()
	}
}

func (e *expirer) runExpiry() {
	if e.host.config.Clock.Now() == 0 && e.Queue.HasRelativeDeadline() {
		e.saveUptimeIfDue()
	}
	if e.host.config.Clock.Now() < e.nextDeadline {
		e.armExpiryTimer()
		return
	}
	e.ProposeCommand(0, custody.Command{Operation: &custody.Expire{}}, nil, func(*custody.Result) {
		e.nextDeadline = 0
		e.scheduleExpiry(e.shard.machine.FindNextDeadline(e.Queue))
	})
}
