package replication

import (
	"testing"
	"time"
)

func TestLeaderThatHearsNoQuorumIsReplacedBeforeItStepsDown(t *testing.T) {
	for seed := range *seedCount {
		c := startCluster(t, seed, 1)
		c.RunFor(time.Second + c.drawDuration(time.Second))
		isolated, fence := c.findLeader(), c.fences[0]
		isolated.isInboundBlocked = true
		c.waitUntil("a new leader", convergenceTimeout, func() bool { return c.fences[0] != fence })
		if !isolated.isLeading(0) {
			c.failTest("the followers waited for the leader to step down")
		}
	}
}

func TestPauseOfBothFollowersCausesNoElection(t *testing.T) {
	for seed := range *seedCount {
		c := startCluster(t, seed, 1)
		stopLoad := c.startLoad(100 * time.Millisecond)
		c.RunFor(time.Second + c.drawDuration(time.Second))
		fence := c.fences[0]
		c.nodes[1].loop.Pause()
		c.nodes[2].loop.Pause()
		c.RunFor(2 * leaderLeaseTicks * tickInterval)
		c.nodes[1].loop.Resume()
		c.nodes[2].loop.Resume()
		c.RunFor(time.Second)
		stopLoad()
		if c.requireConvergence(); c.fences[0] != fence {
			c.failTest("seed %d: the fence went from %v to %v", seed, fence, c.fences[0])
		}
	}
}
