package replication

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

func (c *testCluster) findLeader() *testNode {
	for _, node := range c.nodes {
		if node.isLeading(0) && !node.isIsolated {
			return node
		}
	}
	return nil
}

func (c *testCluster) waitForLeader() {
	c.t.Helper()
	c.waitUntil("a leader", convergenceTimeout, func() bool { return c.findLeader() != nil })
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	if c.RunFor(10 * time.Second); c.findLeader() != nil {
		c.failTest("%s leads, expected no leader", c.findLeader().name)
	}
}

// damageBody flips a bit in every copy of a command's body on one disk.
func (c *testCluster) damageBody(node *testNode, id uint64) {
	c.t.Helper()
	names, _ := node.disk.ListFiles()
	isFound := false
	for _, name := range names {
		node.disk.ModifyFile(name, func(data []byte) []byte {
			if offset := bytes.Index(data, buildBody(id, 16)); offset >= 0 {
				data[offset], isFound = data[offset]^1, true
			}
			return data
		})
	}
	if !isFound {
		c.failTest("%s has no body of command %d", node.name, id)
	}
}

func TestDamagedReplicaDoesNotElectALaggingOne(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		c := startCluster(t, 1, 1)
		leader, damaged, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		replacement := damaged.disk.CloneAfterCrash(c.Random)
		if isWiped {
			replacement = vfs.NewMemory()
		}
		lagging.isIsolated = true
		c.commitCommands(0, 5, 1000, false)
		c.crashNodes(leader, damaged)
		damaged.disk, lagging.isIsolated = replacement, false
		c.startNodes(damaged)
		c.requireNoLeader()
		if status := damaged.getStatus(0); status.State != StateRecovering || !slices.Equal(status.Awaited, []string{leader.name}) {
			c.failTest("the status is %+v, expected it to await %s", status, leader.name)
		}
		c.startNodes(leader)
		c.requireConvergence()
	}
}

func TestWipedVoterDoesNotTrustEmptyReplicasOfANewPlacement(t *testing.T) {
	c := newCluster(t, 1, 5, 3, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	leader, wiped, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.isIsolated = true
	c.commitCommands(0, 5, 1000, false)
	c.crashNodes(leader, wiped)
	c.setReplicas(0, 1, 3, 4)
	wiped.disk, lagging.isIsolated = vfs.NewMemory(), false
	c.startNodes(wiped)
	c.requireNoLeader()
	c.startNodes(leader)
	c.requireConvergence()
}

func TestOldDiskWithAnOldPlacementDoesNotElectARemovedReplica(t *testing.T) {
	c := newCluster(t, 1, 5, 3, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	restored, removed := c.nodes[0], c.nodes[2]
	oldDisk, oldPlacements := restored.disk.CloneAfterCrash(c.Random), slices.Clone(c.placements)
	c.crashNodes(removed)
	c.setReplicas(0, 0, 3, 4)
	c.requireConvergence()
	c.commitCommands(0, 3, 1000, false)
	c.crashNodes(restored, c.nodes[3], c.nodes[4])
	restored.disk = oldDisk
	for _, node := range []*testNode{restored, removed} {
		c.startNodes(node)
		node.host.SetPlacements(oldPlacements, false)
	}
	if c.RunFor(10 * time.Second); restored.isLeading(0) || removed.isLeading(0) {
		c.failTest("a replica without the acknowledged commands leads")
	}
	restored.host.SetPlacements(c.placements, true)
	removed.host.SetPlacements(c.placements, true)
	c.startNodes(c.nodes[3:]...)
	c.requireConvergence()
}

func TestRestartAfterAMoveKeepsTheNewMembership(t *testing.T) {
	c := newCluster(t, 1, 6, 3, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.commitCommands(0, 5, 1000, false)
	c.setReplicas(0, 3, 4, 5)
	c.requireConvergence()
	c.crashNodes(c.nodes...)
	c.startNodes(c.nodes[3:]...)
	c.requireConvergence()
}

func TestLostUncommittedEntriesDoNotBlockElections(t *testing.T) {
	c := startCluster(t, 1, 1)
	holder := c.nodes[0]
	c.commitCommands(0, 1, 100, false)
	c.requireConvergence()
	c.crashNodes(c.nodes[1:]...)
	c.proposeCommand(0, 100, false)
	holder.host.TransferLeadership()
	c.requireNoLeader()
	c.startNodes(c.nodes[1:]...)
	c.requireNoLeader()
	c.crashNodes(holder)
	holder.disk = vfs.NewMemory()
	c.startNodes(holder)
	c.requireConvergence()
}

func TestOverrideUnblocksARestartedReplicaAndRaisesTheEpoch(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		for lostIndex := range 2 {
			c := startCluster(t, 1, 1)
			restarted, epoch := c.nodes[2], c.fences[0].Epoch
			c.crashNodes(c.nodes[lostIndex])
			c.waitForLeader()
			c.commitCommands(0, 5, 1000, false)
			if c.crashNodes(restarted); isWiped {
				restarted.disk = vfs.NewMemory()
			}
			c.startNodes(restarted)
			c.requireNoLeader()
			if count := restarted.host.OverrideRecovery(0); count != 1 {
				c.failTest("OverrideRecovery returned %d, expected 1", count)
			}
			c.requireConvergence()
			if c.commitCommands(0, 1, 1000, false); c.fences[0].Epoch <= epoch {
				c.failTest("the fence is %v, expected an epoch above %d", c.fences[0], epoch)
			}
		}
	}
}

func TestOverrideUnblocksAGroupThatLosesAVoterDuringARebuild(t *testing.T) {
	for lostIndex := range 2 {
		c := startCluster(t, 1, 1)
		lost, survivor, wiped := c.nodes[lostIndex], c.nodes[1-lostIndex], c.nodes[2]
		c.commitCommands(0, 5, 1000, false)
		c.crashNodes(wiped)
		wiped.disk = vfs.NewMemory()
		c.startNodes(wiped)
		c.waitUntil("a learner", convergenceTimeout, func() bool { return len(survivor.getStatus(0).Learners) == 1 })
		if count := survivor.host.OverrideRecovery(0); count != 0 {
			c.failTest("OverrideRecovery returned %d for a working group, expected 0", count)
		}
		c.crashNodes(lost)
		c.requireNoLeader()
		if awaited := survivor.getStatus(0).Awaited; !slices.Equal(awaited, []string{lost.name}) || survivor.host.OverrideRecovery(0) != 1 {
			c.failTest("%s awaits %v, expected %s and an override", survivor.name, awaited, lost.name)
		}
		c.waitForLeader()
		c.waitUntil("a promotion", convergenceTimeout, func() bool { return slices.Contains(survivor.getStatus(0).Voters, wiped.name) })
		c.commitCommands(0, 1, 1000, false)
		c.startNodes(lost)
		c.requireConvergence()
	}
}

func TestWipedReplicaIsRebuiltAsALearnerWhileTheGroupCommits(t *testing.T) {
	c := startCluster(t, 1, 1)
	leader, wiped := c.nodes[0], c.nodes[2]
	c.commitCommands(0, 50, 200_000, false)
	c.delay = 20 * time.Millisecond
	c.crashNodes(wiped)
	wiped.disk = vfs.NewMemory()
	c.startNodes(wiped)
	learnerCommitCount := 0
	for range 100 {
		if c.commitCommands(0, 1, 1000, false); slices.Contains(leader.getStatus(0).Learners, wiped.name) {
			learnerCommitCount++
		}
	}
	if c.requireConvergence(); learnerCommitCount < 5 {
		c.failTest("%d commands committed while %s was a learner, expected at least 5", learnerCommitCount, wiped.name)
	}
}

func TestDamageToDifferentBodiesOnEveryDiskIsRepaired(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 10, 1000, false)
	c.requireConvergence()
	for round := range uint64(3) {
		c.crashNodes(c.nodes...)
		for index, node := range c.nodes {
			c.damageBody(node, 1+(round+uint64(index))%3)
		}
		c.startNodes(c.nodes...)
		c.requireConvergence()
	}
}

func TestDamagedOnlyCopyOfAnUncommittedEntryDoesNotStallTheGroup(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.crashNodes(c.nodes[1:]...)
	for range 3 {
		c.proposeCommand(0, 1000, false)
		c.RunFor(10 * time.Millisecond)
	}
	c.crashNodes(c.nodes[0])
	c.damageBody(c.nodes[0], 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
}

func TestTruncatedSegmentIsRepairedWithoutBeingRead(t *testing.T) {
	c := startCluster(t, 1, 1)
	damaged := c.nodes[2]
	c.commitCommands(0, 20, 20_000, false)
	c.RunFor(2 * checkpointDelay)
	c.crashNodes(damaged)
	names, _ := damaged.disk.ListFiles()
	damaged.disk.ModifyFile(names[0], func([]byte) []byte { return nil })
	c.startNodes(damaged)
	if c.RunFor(2 * time.Second); !strings.Contains(c.logOutput.String(), "missing or truncated") {
		c.failTest("the truncation of %s was not reported", names[0])
	}
	for index, location := range damaged.host.groups[0].storage.Bodies.IterateLocations() {
		if _, err := wal.ReadBody(damaged.disk, location); err != nil {
			c.failTest("body %d: %v", index, err)
		}
	}
}

func TestScrubbingRepairsBodiesThatNobodyReads(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.commitCommands(1, 30, 10_000, false)
	// Without a repair in between, this would damage every copy.
	for _, node := range c.nodes {
		c.damageBody(node, 7)
		node.host.scrub.pausedTicks = scrubPauseTicks
		c.RunFor(5 * time.Second)
	}
	c.crashNodes(c.nodes...)
	c.startNodes(c.nodes...)
	c.requireConvergence()
}

func TestLogIsBoundedDuringALongRebuild(t *testing.T) {
	const commandsPerStep, stepTime = 200, 100 * time.Millisecond
	const maxLogLength = maxRetainedEntries + 3*commandsPerStep*int(trimTicks*tickInterval/stepTime)
	c := newCluster(t, 1, 3, 3, 1)
	c.segmentBytes = 8 << 20
	c.startNodes(c.nodes...)
	c.requireConvergence()
	leader, wiped := c.nodes[0], c.nodes[2]
	c.commitCommands(0, 60, partBytes, false)
	for range 2 * maxUrgentBytes {
		c.proposeCommand(0, 0, false)
	}
	c.RunFor(3 * trimTicks * tickInterval)
	startCount, route := len(c.histories[0]), c.network.Route
	c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
		delay, _ := route(from, to, protocol, data) // The image stays in transfer until the log would have passed its limit.
		return delay, to.Name != wiped.name || len(data) <= maxUrgentBytes || len(c.histories[0])-startCount > maxLogLength
	}
	c.delay = 350 * time.Millisecond
	c.RunFor(3 * time.Second)
	c.crashNodes(wiped)
	wiped.disk = vfs.NewMemory()
	c.startNodes(wiped)
	for step := 0; wiped.getStatus(0).AppliedIndex == 0; step++ {
		for range commandsPerStep {
			c.proposeCommand(0, 0, false)
		}
		if c.RunFor(stepTime); len(leader.host.groups[0].storage.Log) > maxLogLength || step > 700 {
			c.failTest("at step %d the rebuild is incomplete, and the log has %d entries", step, len(leader.host.groups[0].storage.Log))
		}
	}
	if c.delay = time.Millisecond; len(c.histories[0])-startCount <= maxLogLength {
		c.failTest("only %d commands were committed during the rebuild", len(c.histories[0])-startCount)
	}
	c.requireConvergence()
}

func TestNewLeaderDoesNotWaitForTheSnapshotsBodies(t *testing.T) {
	const partCount, delay = 32, 50 * time.Millisecond
	c := startCluster(t, 1, 1)
	leader, current, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.isIsolated = true
	c.commitCommands(0, 4*partCount, partBytes/4, false)
	c.RunFor(3 * trimTicks * tickInterval)
	c.crashNodes(leader)
	c.network.Route = func(_, _ transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) { return delay, true }
	c.waitUntil("the new leader commits", partCount*2*delay, func() bool { return current.isLeading(0) })
}

func TestBodyIsLostOnlyIfEveryMemberReportsDamage(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 1, 1000, false)
	c.commitCommands(0, 5, 0, false)
	c.RunFor(2 * checkpointDelay)
	c.crashNodes(c.nodes...)
	for _, node := range c.nodes {
		c.damageBody(node, 1)
	}
	c.startNodes(c.nodes...)
	for _, isIsolated := range []bool{true, false} {
		c.nodes[2].isIsolated = isIsolated
		c.RunFor(10 * time.Second)
		var err error
		reader := c.nodes[0].host.groups[0]
		for index := range reader.storage.Bodies.IterateLocations() {
			reader.ReadBody(index, func(_ []byte, readErr error) { err = readErr })
		}
		if c.RunFor(10 * time.Second); !errors.Is(err, ErrBodyUnavailable) || errors.Is(err, ErrBodyLost) == isIsolated {
			c.failTest("with isIsolated %t, ReadBody gave %v", isIsolated, err)
		}
	}
}

func TestNewClusterStartsAGroupWhoseGatewayNeverRuns(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		c := newCluster(t, 1, 4, 3, 2)
		c.placements[1].Replicas = []string{c.nodes[3].name, c.nodes[0].name, c.nodes[1].name}
		c.startNodes(c.nodes[:3]...)
		if c.waitForLeader(); isWiped { // It can no longer tell whether it has formed a quorum with the silent node.
			c.crashNodes(c.nodes[1])
			c.nodes[1].disk = vfs.NewMemory()
			c.startNodes(c.nodes[1])
		}
		if c.setReplicas(1, 0, 1, 2); !isWiped {
			c.requireConvergence()
			c.commitCommands(1, 3, 1000, false)
			c.startNodes(c.nodes[3])
			c.requireConvergence()
		} else if c.RunFor(time.Minute); c.fences[1] != (fleet.Fence{}) {
			c.failTest("the group was created although a replica may have forgotten it")
		}
	}
}

func TestReplicaThatReturnsAfterAnOverrideKeepsNoLostCommit(t *testing.T) {
	// The group's log is then shorter than the lost one, longer, and trimmed.
	for _, test := range []struct {
		laterCount int
		absence    time.Duration
	}{{1, 0}, {30, 0}, {30, 15 * time.Second}} {
		c := startCluster(t, 1, 1)
		lost, wiped, survivor := c.nodes[0], c.nodes[1], c.nodes[2]
		c.commitCommands(0, 3, 1000, false)
		c.requireConvergence()
		c.crashNodes(survivor)
		c.commitCommands(0, 10, 1000, false)
		c.crashNodes(lost, wiped)
		wiped.disk = vfs.NewMemory()
		history := c.histories[0]
		c.histories[0], c.acknowledgedIDs[0] = slices.Clone(history[:3]), nil
		c.startNodes(wiped, survivor)
		c.requireNoLeader()
		wiped.host.OverrideRecovery(0)
		survivor.host.OverrideRecovery(0)
		c.waitForLeader()
		c.commitCommands(0, test.laterCount, 1000, false)
		c.RunFor(test.absence)
		// Until it hears of the override, the lost node applies its own history.
		history, c.histories[0], lost.isIsolated = c.histories[0], history, true
		c.startNodes(lost)
		c.RunFor(time.Second)
		c.histories[0], lost.isIsolated, c.divergedNode = history, false, lost
		c.RunFor(5 * time.Second)
		if c.divergedNode = nil; !slices.Equal(lost.machines[0].AppliedIDs, history) {
			c.failTest("with %+v, the returned node has applied %v, expected %v", test, lost.machines[0].AppliedIDs, history)
		}
		c.requireConvergence()
	}
}

func TestGroupIsNotCreatedFromAPlacementThatMayBeOutOfDate(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.setReplicas(0, 0, 1, 2)
	c.commitCommands(0, 3, 1000, false)
	c.crashNodes(c.nodes...)
	wiped, current := c.nodes[0], c.placements
	wiped.disk, c.placements, c.forbidsCreation = vfs.NewMemory(), []fleet.Placement{{Epoch: 1, Replicas: []string{wiped.name}}}, true
	c.startNodes(wiped)
	wiped.host.OverrideRecovery(0)
	c.requireNoLeader()
	c.crashNodes(wiped)
	c.startNodes(wiped)
	c.placements = current
	c.startNodes(c.nodes[1:]...)
	c.waitForLeader()
	wiped.host.SetPlacements(current, true)
	c.requireConvergence()
}
