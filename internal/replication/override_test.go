package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestOverrideStartsAtTheMinimumEpoch(t *testing.T) {
	const minEpoch = 1 << 27
	c := startCluster(t, 1, 1)
	wiped, survivor := c.nodes[1], c.nodes[2]
	c.commitCommands(0, 3, 1000, false)
	c.requireConvergence()
	c.crashNodes(c.nodes...)
	wiped.disk = vfs.NewMemory()
	c.startNodes(wiped, survivor)
	c.requireNoLeader()
	wiped.host.OverrideRecovery(minEpoch)
	survivor.host.OverrideRecovery(minEpoch)
	if c.waitForLeader(); c.fences[0].Epoch < minEpoch {
		c.failTest("the fence is %v, expected an epoch of at least %d", c.fences[0], minEpoch)
	}
	c.startNodes(c.nodes[0])
	c.requireConvergence()
}

func TestStatusNamesTheReplicaWithTheOnlyLog(t *testing.T) {
	c := newCluster(t, 1, 2, 1, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.setReplicas(0, 0, 1)
	c.requireConvergence()
	c.commitCommands(0, 3, 1000, false)
	wiped, survivor := c.nodes[0], c.nodes[1]
	c.crashNodes(c.nodes...)
	wiped.disk = vfs.NewMemory()
	if c.startNodes(survivor); survivor.getStatus(0).HasOnlyLog {
		c.failTest("HasOnlyLog is true before %s has answered", wiped.name)
	}
	c.startNodes(wiped)
	if c.requireNoLeader(); !survivor.getStatus(0).HasOnlyLog || wiped.getStatus(0).HasOnlyLog {
		c.failTest("expected HasOnlyLog on %s alone", survivor.name)
	}
	if survivor.getStatus(0).IsEmpty || !wiped.getStatus(0).IsEmpty {
		c.failTest("expected IsEmpty on %s alone", wiped.name)
	}
	survivor.host.OverrideRecovery(0)
	c.requireConvergence()
}

func TestOverrideResumesFourVotersOfWhichTwoAreSilent(t *testing.T) {
	for seed := range *seedCount {
		c := newCluster(t, seed, 4, 4, 1)
		c.startNodes(c.nodes...)
		c.requireConvergence()
		c.commitCommands(0, 3, 1000, false)
		c.requireConvergence()
		other, survivor := c.nodes[1], c.nodes[2]
		if c.crashNodes(c.nodes...); seed%2 == 0 {
			other.disk = vfs.NewMemory()
		}
		c.startNodes(other, survivor)
		c.requireNoLeader()
		survivor.host.OverrideRecovery(1 << 27)
		c.RunFor(time.Duration(seed%3) * c.drawDuration(100*time.Millisecond))
		other.host.OverrideRecovery(1<<27 + 1)
		c.waitForLeader()
		c.commitCommands(0, 3, 1000, false)
		c.startNodes(c.nodes[0], c.nodes[3])
		c.requireConvergence()
	}
}

// overrideFrom stops all nodes, and continues the group from the log of survivor and an empty disk of wiped.
func (c *testCluster) overrideFrom(survivor, wiped *testNode, history []uint64, epoch uint64) {
	c.crashNodes(c.listRunningNodes()...)
	wiped.disk, c.histories[0], c.acknowledgedIDs[0] = vfs.NewMemory(), slices.Clone(history), nil
	c.startNodes(survivor, wiped)
	c.requireNoLeader()
	survivor.host.OverrideRecovery(epoch)
	wiped.host.OverrideRecovery(epoch)
	c.waitForLeader()
	c.commitCommands(0, 5, 1000, false)
	c.RunFor(time.Second)
}

func TestSurvivorOfAnAbandonedOverrideErasesNothing(t *testing.T) {
	const abandonedEpoch = 1 << 27
	for seed := range *seedCount {
		c := startCluster(t, seed, 1)
		survivor, wiped, abandoned := c.nodes[0], c.nodes[1], c.nodes[2]
		c.commitCommands(0, 3, 1000, false)
		c.requireConvergence()
		common := slices.Clone(c.histories[0])
		c.overrideFrom(abandoned, wiped, common, abandonedEpoch)
		abandonedHistory := c.histories[0]
		c.overrideFrom(survivor, wiped, common, abandonedEpoch-1000+seed%2*2000)

		// Until it is emptied, the abandoned node applies its own history.
		history := c.histories[0]
		c.histories[0], abandoned.isIsolated = abandonedHistory, true
		c.startNodes(abandoned)
		c.RunFor(time.Second)
		c.histories[0], abandoned.isIsolated, c.divergedNode = history, false, abandoned
		c.RunFor(5 * time.Second)
		if seed%4 >= 2 {
			c.RunFor(time.Minute)
			c.crashNodes(survivor, wiped)
			c.startNodes(survivor, wiped)
			c.RunFor(10 * time.Second)
		}
		for _, node := range []*testNode{survivor, wiped} {
			if actual := node.machines[0].AppliedIDs; !slices.Equal(actual, history) {
				c.failTest("%s has applied %v, expected %v", node.name, actual, history)
			}
		}
		c.commitCommands(0, 3, 1000, false)
		if diverged := slices.Concat(survivor.getStatus(0).Diverged, wiped.getStatus(0).Diverged, abandoned.getStatus(0).Diverged); len(diverged) == 0 {
			c.failTest("no node reports Diverged")
		}
		c.crashNodes(abandoned)
		abandoned.disk, c.divergedNode = vfs.NewMemory(), nil
		c.startNodes(abandoned)
		c.requireConvergence()
		if diverged := slices.Concat(survivor.getStatus(0).Diverged, wiped.getStatus(0).Diverged); len(diverged) > 0 {
			c.failTest("Diverged is %v after the rebuild, expected none", diverged)
		}
	}
}

func TestGatewayThatMissedASecondOverrideOfItsLogRejoins(t *testing.T) {
	for seed := range *seedCount {
		c := startCluster(t, seed, 1)
		c.commitCommands(0, 3, 1000, false)
		c.requireConvergence()
		for epoch := range uint64(2) {
			c.overrideFrom(c.nodes[0], c.nodes[1], c.histories[0], 1<<27+100*epoch)
			c.startNodes(c.nodes[2])
			c.requireConvergence()
		}
	}
}

func TestGrantedPreVoteNeedsNoLineageCheck(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.requireConvergence()
	c.overrideFrom(c.nodes[0], c.nodes[1], c.histories[0], 1<<27)
	candidate, voter := c.nodes[0].host.groups[0], c.nodes[1].host.id
	for _, isRejected := range []bool{false, true} {
		// Only a rejection has the voter's own term.
		response := &peerprotocol.RaftMessage{Type: raftpb.MsgPreVoteResp, Term: (1<<27 + 100) << epochShift, IsRejected: isRejected}
		if candidate.admitTerm(voter, response) == isRejected {
			c.failTest("with isRejected %t, admitTerm is %[1]t", isRejected)
		}
	}
}

// An emptied replica takes its term from the abandoned log's answer, and passes it to the leader of the other log.
func TestEmptyReplicaPassesOnNoAbandonedEpoch(t *testing.T) {
	const abandonedEpoch = 1 << 27
	c := newCluster(t, 1, 5, 5, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.commitCommands(0, 3, 1000, false)
	c.requireConvergence()
	common, emptied, abandoned := slices.Clone(c.histories[0]), c.nodes[3], c.nodes[4]
	overrideFrom := func(survivor *testNode, epoch uint64) {
		c.crashNodes(c.listRunningNodes()...)
		c.nodes[2].disk, emptied.disk, c.histories[0], c.acknowledgedIDs[0] = vfs.NewMemory(), vfs.NewMemory(), slices.Clone(common), nil
		c.startNodes(survivor, c.nodes[2], emptied)
		c.requireNoLeader()
		for _, node := range c.listRunningNodes() {
			node.host.OverrideRecovery(epoch)
		}
		c.waitForLeader()
		c.commitCommands(0, 5, 1000, false)
		c.RunFor(time.Second)
	}
	overrideFrom(abandoned, abandonedEpoch)
	abandonedHistory := c.histories[0]
	c.fences[0] = fleet.Fence{}
	overrideFrom(c.nodes[0], abandonedEpoch-1000)
	c.startNodes(c.nodes[1])
	c.RunFor(5 * time.Second)
	history := c.histories[0]
	c.histories[0] = abandonedHistory
	c.startNodes(abandoned)
	c.histories[0], c.divergedNode = history, abandoned
	c.RunFor(5 * time.Second)

	expectedEpoch := c.fences[0].Epoch
	c.crashNodes(emptied)
	emptied.disk = vfs.NewMemory()
	c.startNodes(emptied)
	c.waitUntil("the recovery", convergenceTimeout, func() bool { return emptied.host.groups[0].node != nil })
	abandoned.isIsolated = true
	c.RunFor(20 * time.Second)
	if epoch := c.fences[0].Epoch; epoch != expectedEpoch {
		c.failTest("the group continues in epoch %d without an override, expected %d; the abandoned log has %d", epoch, expectedEpoch, abandonedEpoch)
	}
	c.commitCommands(0, 3, 1000, false)

	c.crashNodes(emptied, abandoned)
	emptied.disk, abandoned.disk, abandoned.isIsolated, c.divergedNode = vfs.NewMemory(), vfs.NewMemory(), false, nil
	c.startNodes(emptied, abandoned)
	c.requireConvergence()
}

// Only the restarted replica is overridden. The running one has the later log, and must be elected in the new epoch.
func TestRunningVoterAdoptsTheEpochOfASecondOverride(t *testing.T) {
	for _, isDiskEmpty := range []bool{false, true} {
		c := startCluster(t, 1, 1)
		c.requireConvergence()
		running, restarted, lost := c.nodes[0], c.nodes[1], c.nodes[2]
		c.overrideFrom(running, restarted, c.histories[0], 1<<27)
		c.startNodes(lost)
		c.requireConvergence()
		restarted.isIsolated = true
		c.commitCommands(0, 3, 1000, false)
		if c.crashNodes(restarted, lost); isDiskEmpty {
			restarted.disk = vfs.NewMemory()
		}
		restarted.isIsolated = false
		c.startNodes(restarted)
		c.requireNoLeader()
		restarted.host.OverrideRecovery(1<<27 + 100)
		c.waitForLeader()
		c.commitCommands(0, 3, 1000, false)
	}
}

// The overridden replica has heard the survivor before a partition, and never gets an entry in its own epoch.
func TestAbandonedOverrideWithoutAnEntryPassesOnNoEpoch(t *testing.T) {
	const abandonedEpoch = 1 << 27
	c := newCluster(t, 1, 5, 5, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.commitCommands(0, 3, 1000, false)
	c.requireConvergence()
	survivors, abandoned := c.nodes[:3], c.nodes[3]
	c.crashNodes(c.nodes...)
	c.startNodes(survivors[0], abandoned)
	c.requireNoLeader()
	abandoned.isIsolated = true
	abandoned.host.OverrideRecovery(abandonedEpoch)
	c.crashNodes(survivors[0])
	c.startNodes(survivors...)
	c.requireNoLeader()
	for _, node := range survivors {
		node.host.OverrideRecovery(abandonedEpoch - 1000)
	}
	c.waitForLeader()
	c.commitCommands(0, 3, 1000, false)
	expectedEpoch := c.fences[0].Epoch
	abandoned.isIsolated = false
	if c.RunFor(20 * time.Second); c.fences[0].Epoch != expectedEpoch {
		c.failTest("the group continues in epoch %d without an override, expected %d", c.fences[0].Epoch, expectedEpoch)
	}
	c.crashNodes(abandoned)
	abandoned.disk = vfs.NewMemory()
	c.startNodes(abandoned, c.nodes[4])
	c.requireConvergence()
}
