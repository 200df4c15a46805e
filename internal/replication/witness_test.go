package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func startWitnessedCluster(t *testing.T, seed uint64) *testCluster {
	c := newCluster(t, seed, 3, 3, 1)
	c.hasWitnesses = true
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.commitCommands(0, 3, 1000, false)
	c.requireConvergence()
	return c
}

func TestProcessesThatRestartInTurnContinueWithoutTheThird(t *testing.T) {
	for seed := range *seedCount {
		c := startWitnessedCluster(t, seed)
		silent := c.nodes[(seed+2)%3]
		silent.isIsolated = true
		for round := range uint64(4) {
			restarted := c.nodes[(seed+round%2)%3]
			c.crashNodes(restarted)
			c.startNodes(restarted)
			c.RunFor(5 * time.Second)
			c.waitForLeader()
			c.commitCommands(0, 3, 1000, false)
		}
		silent.isIsolated = false
		c.requireConvergence()
	}
}

// The restarted node and the lost leader are the only holders of the last commits.
func TestRestartedProcessWaitsUnlessItsWitnessConfirmsItsDisk(t *testing.T) {
	for _, fault := range []string{"none", "reboot", "old disk", "old disk and a second restart", "another gateway's disk"} {
		t.Run(fault, func(t *testing.T) {
			c := startWitnessedCluster(t, 1)
			leader, restarted, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			oldDisk := restarted.disk.CloneAfterCrash(c.Random)
			lagging.isIsolated = true
			c.commitCommands(0, 3, 1000, false)
			c.crashNodes(leader, restarted)
			switch lagging.isIsolated = false; fault {
			case "reboot":
				restarted.witness = vfs.MemoryFile{}
			case "another gateway's disk":
				restarted.disk = leader.disk.CloneAfterCrash(c.Random)
			case "old disk", "old disk and a second restart":
				restarted.disk = oldDisk
			}
			if fault == "old disk and a second restart" { // The first process recovers from the leader's answer, and crashes before it has the entries.
				c.cutPair = [2]*testNode{leader, lagging}
				c.startNodes(leader, restarted)
				c.waitUntil("the recovery", 2*witnessExpiryWait, func() bool { return restarted.host.groups[0].node != nil })
				c.crashNodes(leader)
				c.cutPair = [2]*testNode{}
				c.RunFor(time.Second)
				c.crashNodes(restarted)
			}
			c.startNodes(restarted)
			if c.RunFor(20 * time.Second); (c.findLeader() != nil) != (fault == "none") {
				c.failTest("the leader is %v", c.findLeader())
			}
			c.startNodes(leader)
			c.requireConvergence()
		})
	}
}

// The gateway has run elsewhere, and returns to a disk and a witness that match each other. The lost leader has the only other copy of the last commits.
func TestWitnessOfAFormerMachineConfirmsNothing(t *testing.T) {
	for _, isPeerRestarted := range []bool{false, true} {
		c := startWitnessedCluster(t, 1)
		leader, moved, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.crashNodes(moved)
		formerDisk, formerWitness := moved.disk.CloneAfterCrash(c.Random), moved.witness
		moved.witness = vfs.MemoryFile{}
		c.startNodes(moved)
		c.requireConvergence()
		lagging.isIsolated = true
		c.commitCommands(0, 3, 1000, false)
		if c.crashNodes(leader); isPeerRestarted {
			c.crashNodes(lagging)
			c.startNodes(lagging)
		}
		c.crashNodes(moved)
		moved.disk, moved.witness, lagging.isIsolated = formerDisk, formerWitness, false
		c.startNodes(moved)
		c.requireNoLeader()
		c.crashNodes(moved)
		c.startNodes(moved)
		c.requireNoLeader()
		c.startNodes(leader)
		c.requireConvergence()

		// The renewed witness counts.
		c.crashNodes(leader, moved)
		c.startNodes(moved)
		c.waitForLeader()
	}
}

// checkLeader returns an error if the running nodes elect no leader.
func (c *testCluster) checkLeader() error {
	if c.RunFor(2 * time.Minute); c.findLeader() == nil {
		return errors.New("two of three gateways run on intact disks, and have no leader")
	}
	return nil
}

func TestRebootBesideASilentGatewayNeedsNoOverride(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	c.nodes[2].isIsolated = true
	c.commitCommands(0, 3, 1000, false)
	c.crashNodes(c.nodes[1])
	c.nodes[1].witness = vfs.MemoryFile{}
	c.startNodes(c.nodes[1])
	skiptest.ExpectFailure(t, "limit-1", c.checkLeader)
}

func TestLongStopOfTwoProcessesBesideASilentGatewayNeedsNoOverride(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	c.crashNodes(c.nodes...)
	c.RunFor(witnessLeaseTime)
	c.startNodes(c.nodes[1:]...)
	skiptest.ExpectFailure(t, "limit-1", c.checkLeader)
}

func TestLossOfAVoterBeforeAPromotionNeedsNoOverride(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	c.crashNodes(c.nodes[2])
	c.waitUntil("the demotion", 2*time.Minute, func() bool { return isSealedPair(c.nodes[0].host.groups[0].storage.Members) })
	c.startNodes(c.nodes[2])
	c.crashNodes(c.nodes[1])
	skiptest.ExpectFailure(t, "old-6", c.checkLeader)
}

// Each round has one gateway silent for longer than the others wait for it, while they restart, and one of them may have a damaged disk.
func TestRandomFaultsWithWitnessesLoseNoAcknowledgedProposal(t *testing.T) {
	runSeeds(t, nil, func(t *testing.T, seed uint64) *testCluster {
		nodeCount, replicaCount := []int{3, 3, 4, 5}[seed%4], []int{3, 3, 3, 5}[seed%4]
		run := faultRun{newCluster(t, seed, nodeCount, replicaCount, 2), map[*testNode]*vfs.Memory{}}
		run.hasWitnesses, run.jitter = true, 2*time.Millisecond
		run.startNodes(run.nodes...)
		run.requireConvergence()
		for range 4 {
			stopLoad, order := run.startLoad(100*time.Millisecond), run.Random.Perm(nodeCount)
			lagging, restarted, lost := run.nodes[order[0]], run.nodes[order[1]], run.nodes[order[2]]
			if run.Random.IntN(3) == 0 {
				run.setReplicas(0, run.Random.Perm(nodeCount)[:replicaCount]...)
			}
			run.RunFor(run.drawDuration(time.Second))
			run.oldDisks[restarted], lagging.isIsolated = restarted.disk.CloneAfterCrash(run.Random), true
			run.RunFor(run.drawDuration(2 * time.Second))
			if run.Random.IntN(3) > 0 {
				run.damageDisk(restarted)
			}
			lagging.isIsolated = false
			run.RunFor(run.drawDuration([]time.Duration{0, 10 * time.Millisecond, 300 * time.Millisecond}[run.Random.IntN(3)]))
			run.crashNodes(lost)
			for range 1 + run.Random.IntN(3) {
				node := []*testNode{restarted, restarted, lagging}[run.Random.IntN(3)]
				run.crashNodes(node)
				run.startNodes(node)
				run.RunFor(run.drawDuration(6 * time.Second))
			}
			run.finishRound(stopLoad)
		}
		return run.testCluster
	})
}

func TestCounterThatIsRolledBackWithTheDiskStartsANewLineage(t *testing.T) {
	n := startCountedNode(t, 1)
	n.hasWitnesses = true
	lineage := n.restartOnDisk(nil)
	oldDisk, oldCounterDisk := n.disk.CloneAfterCrash(n.Random), n.counterDisk.CloneAfterCrash(n.Random)
	n.proposeCounted()
	if n.RunFor(time.Second); n.restartOnDisk(nil) != lineage {
		n.failTest("a restart on the current disks changes the lineage: %v", n.counter.Discontinuity)
	}
	n.counterDisk = oldCounterDisk
	next := n.restartOnDisk(oldDisk)
	if next == lineage || n.restartOnDisk(nil) != next {
		n.failTest("the lineages are %d, %d and %d, expected one change", lineage, next, n.counter.GetLineage())
	}
}

// The lagging peer cannot know the moved gateway's latest witness. The lost leader has the only other copy of the last commits.
func TestWitnessNeedsAPeerThatKnowsOfEachMove(t *testing.T) {
	for _, peerFault := range []string{"reboot", "former machine", "demotion"} {
		t.Run(peerFault, func(t *testing.T) {
			c := startWitnessedCluster(t, 1)
			leader, moved, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			var formerPeerWitness vfs.MemoryFile
			switch peerFault {
			case "former machine":
				c.crashNodes(lagging)
				formerPeerWitness, lagging.witness = lagging.witness, vfs.MemoryFile{}
				c.startNodes(lagging)
				c.requireConvergence()
			case "demotion":
				lagging.isIsolated = true
				c.waitUntil("the demotion", 2*time.Minute, func() bool { return isSealedPair(moved.host.groups[0].storage.Members) })
			}
			c.crashNodes(moved)
			formerDisk, formerWitness := moved.disk.CloneAfterCrash(c.Random), moved.witness
			moved.witness = vfs.MemoryFile{}
			c.startNodes(moved)
			c.RunFor(5 * time.Second)
			lagging.isIsolated = false
			c.requireConvergence()
			if peerFault != "demotion" { // The peer restarts, and hears only the leader.
				c.crashNodes(lagging)
				moved.isIsolated, lagging.witness = true, formerPeerWitness
				c.startNodes(lagging)
				c.waitUntil("the leader's answer", time.Second, func() bool { return len(lagging.host.groups[0].recovery.answers) > 0 })
			}
			moved.isIsolated, lagging.isIsolated = false, true
			c.commitCommands(0, 3, 1000, false)
			c.crashNodes(leader, moved)
			moved.disk, moved.witness, lagging.isIsolated = formerDisk, formerWitness, false
			c.startNodes(moved)
			c.requireNoLeader()
			c.startNodes(leader)
			c.requireConvergence()
		})
	}
}

func TestRebootedPeerLearnsAnInheritedWitness(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	lost, restarted, rebooted := c.nodes[0], c.nodes[1], c.nodes[2]
	c.crashNodes(restarted)
	c.startNodes(restarted)
	c.requireConvergence()
	c.crashNodes(rebooted)
	rebooted.witness = vfs.MemoryFile{}
	c.startNodes(rebooted)
	c.requireConvergence()
	c.crashNodes(lost, restarted)
	c.startNodes(restarted)
	c.waitForLeader()
}
