package replication

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func (c *testCluster) waitForDemotion(node *testNode) {
	c.t.Helper()
	c.waitUntil("a sealed demotion", defaultDemotionDelay+5*time.Second, func() bool {
		leader := c.findLeader()
		return leader != nil && isSealedPair(leader.host.groups[0].storage.Members) && slices.Equal(leader.getStatus(0).Learners, []string{node.name})
	})
}

// stopNode is an orderly shutdown, with the timeouts of a gateway.
func (c *testCluster) stopNode(node *testNode) {
	node.host.TransferLeadership()
	c.RunFor(1500 * time.Millisecond)
	c.RunUntil(3*time.Second, func() bool { return node.host.CountPendingDemotions() == 0 })
	c.crashNodes(node)
}

func TestRestartsNeedNoOverrideAfterADeadVoterIsDemoted(t *testing.T) {
	for deadIndex := range 3 {
		c := startCluster(t, 1, 1)
		dead := c.nodes[deadIndex]
		c.commitCommands(0, 3, 1000, false)
		c.crashNodes(dead)
		oldDisks := map[*testNode]*vfs.Memory{}
		for _, node := range c.listRunningNodes() {
			oldDisks[node] = node.disk.CloneAfterCrash(c.Random)
		}
		c.waitForDemotion(dead)
		for _, node := range c.listRunningNodes() {
			for _, disk := range []*vfs.Memory{nil, oldDisks[node], vfs.NewMemory()} {
				c.commitCommands(0, 3, 1000, false)
				c.crashNodes(node)
				c.RunFor(5 * time.Second)
				node.disk = cmp.Or(disk, node.disk)
				c.startNodes(node)
				c.waitForLeader()
			}
		}
		survivors := c.listRunningNodes()
		c.crashNodes(survivors...)
		c.startNodes(survivors...)
		c.waitForLeader()
		c.startNodes(dead)
		c.requireConvergence()
	}
}

func TestOrderlyShutdownDemotesADeadVoterFirst(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 60 * time.Millisecond} {
		for index := range 6 {
			c := startCluster(t, 1, 1)
			dead, stopped := c.nodes[index/2], c.nodes[(index/2+1+index%2)%3]
			c.delay = delay
			c.commitCommands(0, 3, 1000, false)
			c.crashNodes(dead)
			c.stopNode(stopped)
			c.RunFor(5 * time.Second)
			c.startNodes(stopped)
			c.waitForLeader()
			c.startNodes(dead)
			c.requireConvergence()
		}
	}
}

func TestSecondCrashSoonAfterTheFirstNeedsNoOverride(t *testing.T) {
	for index := range 18 {
		c := startCluster(t, 1, 1)
		dead, restarted := c.nodes[index%3], c.nodes[(index%3+1+index/3%2)%3]
		disks := []*vfs.Memory{nil, restarted.disk.CloneAfterCrash(c.Random), vfs.NewMemory()}
		c.commitCommands(0, 3, 1000, false)
		c.crashNodes(dead)
		c.waitForLeader()
		c.commitCommands(0, 3, 1000, false)
		c.RunFor(3 * time.Second)
		c.crashNodes(restarted)
		restarted.disk = cmp.Or(disks[index/6], restarted.disk)
		c.startNodes(restarted)
		c.RunFor(5 * time.Second)
		c.commitCommands(0, 3, 1000, false)
		c.startNodes(dead)
		c.requireConvergence()
	}
}

func TestDemotedVoterIsPromotedBeforeItHasCaughtUp(t *testing.T) {
	c := startCluster(t, 1, 1)
	leading, returned := c.nodes[0].host.groups[0], c.nodes[2]
	c.crashNodes(returned)
	c.waitForDemotion(returned)
	c.commitCommands(0, 100, 500_000, false)
	c.RunFor(15 * time.Second)
	c.delay = 60 * time.Millisecond
	c.startNodes(returned)
	c.waitUntil("the promotion", 10*time.Second, func() bool { return len(leading.storage.Members.Voters) == 3 })
	if leading.isCaughtUp(returned.host.id) {
		c.failTest("%s was promoted only after it had caught up", returned.name)
	}
	c.crashNodes(c.nodes[1])
	c.RunFor(10 * time.Second)
	c.commitCommands(0, 3, 1000, false)
	c.startNodes(c.nodes[1])
	c.requireConvergence()
}

func TestRollingRestartKeepsAQuorumAndDemotesOnlyAfterALongStop(t *testing.T) {
	for _, downtime := range []time.Duration{time.Second, defaultDemotionDelay - 5*time.Second} {
		c := startCluster(t, 1, 2)
		for _, node := range c.nodes {
			if c.stopNode(node); !slices.Equal(c.findLeader().getStatus(0).Lagging, []string{node.name}) {
				c.failTest("%s has just stopped, and is not reported as lagging", node.name)
			}
			c.commitCommands(0, 3, 1000, false)
			c.RunFor(downtime)
			c.startNodes(node)
			c.requireConvergence()
		}
		if downtime == time.Second && strings.Contains(c.logOutput.String(), "membership changed") {
			c.failTest("the membership changed, expected three voters throughout")
		}
	}
}

func TestCrashSoonAfterAnOrderlyShutdownNeedsNoOverride(t *testing.T) {
	for index := range 6 {
		c := startCluster(t, 1, 1)
		stopped, restarted := c.nodes[index/2], c.nodes[(index/2+1+index%2)%3]
		c.stopNode(stopped)
		c.RunFor(3 * time.Second)
		c.commitCommands(0, 3, 1000, false)
		c.crashNodes(restarted)
		c.startNodes(restarted)
		c.RunFor(5 * time.Second)
		c.commitCommands(0, 3, 1000, false)
		c.startNodes(stopped)
		c.requireConvergence()
	}
}

func TestShutdownWaitsForThePromotionOfAVoterThatIsBehind(t *testing.T) {
	for stoppedIndex := range 2 {
		c := startCluster(t, 1, 1)
		returned := c.nodes[2]
		c.stopNode(returned)
		c.waitForDemotion(returned)
		c.commitCommands(0, 20, 500_000, false)
		c.RunFor(15 * time.Second)
		c.limitInboundRate(returned, 1e6)
		c.startNodes(returned)
		c.stopNode(c.nodes[stoppedIndex])
		c.RunFor(20 * time.Second)
		c.commitCommands(0, 3, 1000, false)
	}
}

func TestUnsealedDemotionDoesNotHideEntriesOfTheDemotedVoter(t *testing.T) {
	c := startCluster(t, 1, 1)
	leader, survivor, demoted := c.nodes[0], c.nodes[1], c.nodes[2]
	leading, following := leader.host.groups[0], survivor.host.groups[0]
	// The followers commit the demotion. The leader applies it only after its own write, and so together with the next entry.
	leader.disk.SetCapacity(0)
	c.proposeCommand(0, 1000, false)
	c.RunFor(10 * time.Millisecond)
	leading.proposeChange(raftpb.ConfChangeAddLearnerNode, demoted.host.id)
	c.waitUntil("the demotion", time.Second, func() bool { return len(following.storage.Members.Voters) == 2 })
	survivor.isIsolated = true
	c.proposeCommand(0, 1000, false)
	c.RunFor(10 * time.Millisecond)
	leader.disk.SetCapacity(1 << 30)
	c.RunFor(time.Second)
	c.crashNodes(leader, demoted)
	leader.disk, survivor.isIsolated = vfs.NewMemory(), false
	c.startNodes(leader)
	if c.requireNoLeader(); len(c.acknowledgedIDs[0]) != 2 {
		c.failTest("%d commands were acknowledged, expected 2", len(c.acknowledgedIDs[0]))
	}
	c.startNodes(demoted)
	c.requireConvergence()
}

func TestOldDiskOfASealedPairDoesNotTrustADeletedReplica(t *testing.T) {
	c := newCluster(t, 1, 5, 3, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	restored, holder, lagging := c.nodes[0], c.nodes[3], c.nodes[4]
	c.commitCommands(0, 10, 20_000, false) // These cause a checkpoint, which has the names of the peers.
	c.crashNodes(c.nodes[2])
	c.waitForDemotion(c.nodes[2])
	c.commitCommands(0, 3, 1000, false)
	oldDisk := restored.disk.CloneAfterCrash(c.Random)
	c.setReplicas(0, 0, 3, 4)
	c.requireConvergence()
	lagging.isIsolated = true
	c.commitCommands(0, 3, 1000, false)
	c.crashNodes(restored, holder)
	restored.disk = oldDisk
	c.startNodes(restored, c.nodes[2])
	c.RunFor(5 * time.Second)
	lagging.isIsolated = false
	c.requireNoLeader()
	c.startNodes(holder)
	c.requireConvergence()
}

// injectFaultsDuringAbsence keeps absent dead or cut off while the others restart, one of them on a damaged disk.
func (r *faultRun) injectFaultsDuringAbsence(absent, damaged *testNode) {
	for range 2 + r.Random.IntN(8) {
		node := r.nodes[r.Random.IntN(len(r.nodes))]
		switch action := r.Random.IntN(8); {
		case node == absent:
			absent.isIsolated, absent.isOutboundBlocked = action < 4, action == 4 || action == 5
		case node.host == nil:
			r.startNodes(node)
		case action < 3 && node == damaged:
			r.damageDisk(node)
		case action == 3:
			r.stopNode(node)
		case action == 4:
			node.loop.MaxBackgroundDelay = r.drawDuration(400 * time.Millisecond)
		case action == 5:
			r.oldDisks[node] = node.disk.CloneAfterCrash(r.Random)
		default:
			r.crashNodes(node)
			r.startNodes(node)
		}
		// Half of the faults follow a change of membership within a few round trips.
		logBytes, followsChange := r.logOutput.Len(), r.Random.IntN(2) == 0
		r.RunUntil(r.drawDuration(4*time.Second), func() bool {
			return followsChange && bytes.Contains(r.logOutput.Bytes()[logBytes:], []byte("membership changed"))
		})
		r.RunFor(r.drawDuration(8 * r.delay))
	}
	absent.isOutboundBlocked = false
}

func runDemotionFaults(t *testing.T, seed uint64) *testCluster {
	nodeCount := []int{3, 3, 5}[seed%3]
	run := faultRun{newCluster(t, seed, nodeCount, 3, 2), map[*testNode]*vfs.Memory{}}
	run.demotionDelay, run.delay = time.Second, []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 40 * time.Millisecond}[run.Random.IntN(3)]
	run.jitter = run.delay
	run.startNodes(run.nodes...)
	run.requireConvergence()
	for range 4 {
		stopLoad := run.startLoad(100 * time.Millisecond)
		absent := run.nodes[run.Random.IntN(nodeCount)]
		absent.isOutboundBlocked, absent.isIsolated = true, run.Random.IntN(2) == 0
		if run.RunFor(run.drawDuration(3 * time.Second)); run.Random.IntN(3) == 0 {
			run.setReplicas(fleet.GroupID(run.Random.IntN(2)), run.Random.Perm(nodeCount)[:3]...)
		}
		run.injectFaultsDuringAbsence(absent, run.nodes[run.Random.IntN(nodeCount)])
		run.finishRound(stopLoad)
	}
	return run.testCluster
}

func TestDemotionsLoseNoAcknowledgedProposal(t *testing.T) {
	runSeeds(t, []uint64{107, 174, 303, 383, 451, 574, 731, 818, 1009, 1061, 1315, 1385, 1443, 1553, 1649, 1772, 2754}, runDemotionFaults)
}
