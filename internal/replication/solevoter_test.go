package replication

import (
	"maps"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestSoleVoterLeadsOnlyWithItsWitnessedCommits(t *testing.T) {
	for _, diskName := range []string{"current", "old", "empty"} {
		c := newCluster(t, 1, 1, 1, 2)
		node := c.nodes[0]
		c.witnessedCommits = map[fleet.GroupID]raftlog.Position{}
		c.startNodes(node)
		c.requireConvergence()
		disks := map[string]*vfs.Memory{"old": node.disk.CloneAfterCrash(c.Random), "empty": vfs.NewMemory()}
		c.commitCommands(1, 3, 100, false)
		c.witnessedCommits = node.host.ListSoleCommits()
		c.crashNodes(node)
		isRollback := disks[diskName] != nil
		if isRollback {
			node.disk, c.histories[1], c.acknowledgedIDs[1], c.fences = disks[diskName], nil, nil, map[fleet.GroupID]fleet.Fence{}
		}
		c.startNodes(node)
		if c.RunFor(10 * time.Second); node.isLeading(1) == isRollback || node.getStatus(1).IsRolledBack != isRollback {
			c.failTest("on the %s disk, the status is %+v", diskName, node.getStatus(1))
		}
		node.host.OverrideRecovery(5)
		if c.requireConvergence(); isRollback && c.fences[1].Epoch != 5 {
			c.failTest("the fence is %v after the override, expected epoch 5", c.fences[1])
		}
	}
}

func TestSoleVoterDoesNotContinueFromItsLearnersLog(t *testing.T) {
	c := newCluster(t, 1, 2, 1, 1)
	voter, learner := c.nodes[0], c.nodes[1]
	c.witnessedCommits = map[fleet.GroupID]raftlog.Position{}
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.setReplicas(0, 0, 1)
	c.waitUntil("the learner", time.Second, func() bool { return len(voter.getStatus(0).Learners) > 0 })
	voter.host.SetPlacements(c.placements, false) // This prevents the promotion.
	c.commitCommands(0, 3, 100, false)
	c.waitUntil("the learner's log", 10*time.Second, func() bool { return c.hasAppliedAll(c.histories) })
	learner.isIsolated = true
	c.commitCommands(0, 3, 100, false)
	c.crashNodes(voter)
	voter.disk, learner.isIsolated = vfs.NewMemory(), false
	c.startNodes(voter)
	if c.RunFor(10 * time.Second); !voter.getStatus(0).IsRolledBack {
		c.failTest("the status is %+v, expected IsRolledBack", voter.getStatus(0))
	}
}

func TestShardWhoseDisksAreAllEmptyWaitsForAnOverride(t *testing.T) {
	c := newCluster(t, 1, 3, 3, 2)
	c.witnessedCommits = map[fleet.GroupID]raftlog.Position{}
	c.startNodes(c.nodes...)
	c.requireConvergence()
	for _, node := range c.nodes {
		maps.Copy(c.witnessedCommits, node.host.ListCreatedShards())
		c.crashNodes(node)
		node.disk = vfs.NewMemory()
	}
	clear(c.fences)
	c.startNodes(c.nodes...)
	c.RunFor(10 * time.Second)
	for _, node := range c.nodes {
		if status := node.getStatus(1); !status.IsLost || status.State != StateRecovering {
			c.failTest("the status of %s is %+v, expected a recovering replica with IsLost", node.name, status)
		}
	}
	c.nodes[2].host.OverrideRecovery(5)
	if c.requireConvergence(); c.fences[1].Epoch != 5 {
		c.failTest("the fence is %v after the override, expected epoch 5", c.fences[1])
	}
}
