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

func TestLeadershipMovesToTheSecondReplicaInALongOutage(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.waitUntil("the preferred leader", convergenceTimeout, func() bool { return c.nodes[0].isLeading(0) })
	c.nodes[1].isIsolated = true
	c.commitCommands(0, 1, 0, false)
	c.crashNodes(c.nodes[0])
	c.nodes[1].isIsolated = false
	if c.RunFor(successorTicks * tickInterval / 2); !c.nodes[2].isLeading(0) {
		c.failTest("the replica with the longer log does not lead in a short outage")
	}
	c.waitUntil("the second replica's leadership", successorTicks*tickInterval, func() bool { return c.nodes[1].isLeading(0) })
	fence := c.fences[0]
	if c.RunFor(2 * successorTicks * tickInterval); c.fences[0] != fence {
		c.failTest("leadership moved again")
	}
}

func TestSilenceAllowanceDelaysAnElectionUnlessTheLeaderIsKilled(t *testing.T) {
	const allowance = 2 * time.Second
	c := startCluster(t, 1, 1)
	for _, node := range c.nodes {
		node.host.config.GetSilenceAllowance = func() time.Duration { return allowance }
	}
	c.RunFor(time.Second)
	leader, fence := c.findLeader(), c.fences[0]
	leader.loop.Pause()
	c.RunFor(allowance)
	leader.loop.Resume()
	if c.RunFor(time.Second); c.fences[0] != fence {
		c.failTest("a silence of %s changed the fence from %v to %v", allowance, fence, c.fences[0])
	}
	leader.loop.Pause() // Unlike the real network, this one would deliver a heartbeat after the disconnect.
	c.RunFor(tickInterval)
	c.crashNodes(leader)
	c.waitUntil("a new leader", allowance/2, func() bool { return c.fences[0] != fence })
}
