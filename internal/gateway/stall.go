package gateway

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps the main loop independent of a data loop that has stopped running, and detects a blocked main loop.

// visitTimeout lets a partial route report arrive before its query ends.
const visitTimeout = routeQueryTimeout * 9 / 10

// mainLoopStallTimeout lets clients move before their calls time out.
const mainLoopStallTimeout = 2 * time.Second

// hungLoopTimeout bounds the time for which a stalled data loop prevents checkpoints, without which the disk fills.
const hungLoopTimeout = time.Minute

// isMainLoopStalled may be called from any goroutine. While it is true, whatever that loop has published is out of date.
func (c *Core) isMainLoopStalled() bool {
	return c.config.Loop.Now()-time.Duration(c.checkedAt.Load()) > mainLoopStallTimeout
}

func (c *Core) checkDataLoops() {
	c.checkedAt.Store(int64(c.config.Loop.Now()))
	for index, p := range c.partitions {
		switch {
		case !p.watchdog.CheckProgress():
		case p.isStalled():
			c.config.Logger.Error("a data loop is stalled; transferring the leadership of its shards", "partition", index)
		default:
			c.config.Logger.Info("a stalled data loop has resumed", "partition", index)
		}
		if p.watchdog.GetStallTime() == hungLoopTimeout && c.config.OnHungLoop != nil {
			c.config.OnHungLoop(fmt.Errorf("the data loop of partition %d has finished no callback for %s", index, hungLoopTimeout))
		}
	}
}

func (p *partition) isStalled() bool { return p.watchdog.IsStalled() }

func (c *Core) isMachineStalled(group fleet.GroupID) bool {
	return group != fleet.ControlGroup && c.getPartition(group).isStalled()
}

func (c *Core) hasStalledLoop() bool {
	return slices.ContainsFunc(c.partitions, (*partition).isStalled)
}

func (r routeReports) describeStalledLoops(status *api.Status) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if r[name].HasStalledLoop {
			addProblem(status, api.SeverityError, "data_loop_stalled", "end it with SIGQUIT, keep the stack dump, and start it again", "a data loop of %s is stalled", name)
		}
	}
}

// visitPartitions calls visit on the loop of each partition, and then done on the main loop. It omits
// the partitions that are stalled or do not respond within visitTimeout. The calls do not overlap.
func (c *Core) visitPartitions(visit func(*partition), done func()) {
	var mutex sync.Mutex
	running := slices.DeleteFunc(slices.Clone(c.partitions), (*partition).isStalled)
	pendingCount := len(running)
	if pendingCount == 0 {
		done()
		return
	}
	timer := c.config.Loop.NewTimer(func() {
		mutex.Lock()
		pendingCount = 0
		mutex.Unlock()
		done()
	})
	timer.Reset(visitTimeout)
	finishEarly := func() {
		if timer.IsArmed() {
			timer.Reset(0)
		}
	}
	for _, p := range running {
		p.loop.Post(func() {
			mutex.Lock()
			defer mutex.Unlock()
			if pendingCount == 0 {
				return
			}
			visit(p)
			if pendingCount--; pendingCount == 0 {
				c.config.Loop.Post(finishEarly)
			}
		})
	}
}
