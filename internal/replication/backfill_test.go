package replication

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	downloadBodyBytes      = 32 << 10
	downloadInterval       = 20 * time.Millisecond
	downloadBytesPerSecond = downloadBodyBytes * float64(time.Second/downloadInterval)
	retainedDownloadCount  = 500
)

// startDownloads stores bodies at a fixed rate, and frees each after retainedDownloadCount later ones.
func (c *testCluster) startDownloads() (stop func()) {
	isStopped := false
	var proposeNext func()
	proposeNext = func() {
		if leader := c.findLeader(); leader != nil && !isStopped {
			c.proposeCommand(0, downloadBodyBytes, len(leader.machines[0].Bodies) >= retainedDownloadCount)
		}
		c.Schedule(downloadInterval, proposeNext)
	}
	proposeNext()
	return func() { isStopped = true }
}

// returnSlowFollower restarts nodes[2] under load after an outage, behind paths that carry speedRatio times that load.
func returnSlowFollower(t *testing.T, outage time.Duration, speedRatio float64) (c *testCluster, stopLoad func()) {
	c = newCluster(t, 1, 3, 3, 1)
	c.segmentBytes = 4 << 20
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.waitUntil("the preferred leader", convergenceTimeout, func() bool { return c.nodes[0].isLeading(0) })
	stopLoad = c.startDownloads()
	c.crashNodes(c.nodes[2])
	c.RunFor(outage)
	c.limitInboundRate(c.nodes[2], speedRatio*downloadBytesPerSecond)
	c.startNodes(c.nodes[2])
	return c, stopLoad
}

func TestGroupCommitsSoonAfterASecondFaultWhileAFollowerIsBehind(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 15 * time.Second} { // The second needs a snapshot.
		for failedIndex := range 2 {
			t.Run(fmt.Sprint(outage, ", gateway-", failedIndex), func(t *testing.T) {
				c, stopLoad := returnSlowFollower(t, outage, 0.5)
				c.RunFor(15 * time.Second)
				stopLoad()
				c.crashNodes(c.nodes[failedIndex])
				firstID, crashedAt := c.lastID+1, c.Now()
				c.waitUntil("the first commit", 3*time.Second, func() bool {
					c.proposeCommand(0, 100, false)
					return slices.Max(c.acknowledgedIDs[0]) >= firstID
				})
				t.Logf("the first commit took %v", c.Now()-crashedAt)
				c.startNodes(c.nodes[failedIndex])
				c.waitUntil("the backfill", time.Minute, c.isSettled)
				c.requireConvergence()
			})
		}
	}
}

func TestReturnedFollowerBecomesCompleteUnderSustainedLoad(t *testing.T) {
	c, stopLoad := returnSlowFollower(t, 15*time.Second, 1.3)
	c.RunFor(2 * time.Second)
	if lagCount := len(c.histories[0]) - len(c.nodes[2].machines[0].AppliedIDs); lagCount > 2*int(time.Second/downloadInterval) {
		c.failTest("the follower lacks %d entries after 2 s", lagCount)
	}
	c.waitUntil("the backfill", time.Minute, c.isSettled)
	stopLoad()
	c.RunFor(time.Second)
	c.requireConvergence()
}

// startIncompleteFollower returns a cluster in which nodes[2] has every entry, but cannot receive the bodies until restorePath.
func startIncompleteFollower(t *testing.T) (c *testCluster, restorePath func()) {
	c = newCluster(t, 1, 5, 3, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.nodes[2].isIsolated = true
	c.commitCommands(0, 10, 2*maxUrgentBytes, false)
	c.RunFor(2 * time.Second)
	route := c.network.Route
	c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
		delay, isDelivered := route(from, to, protocol, data)
		return delay, isDelivered && len(data) <= maxUrgentBytes
	}
	c.nodes[2].isIsolated = false
	c.waitUntil("the entries", 2*time.Second, func() bool { return c.hasAppliedAll(c.histories) })
	return c, func() { c.network.Route = route }
}

func TestIncompleteFollowerKeepsTheOtherCopiesInTheGroup(t *testing.T) {
	for name, changeMembers := range map[string]func(*testCluster){
		"move":     func(c *testCluster) { c.setReplicas(0, 0, 2, 3) },
		"demotion": func(c *testCluster) { c.crashNodes(c.nodes[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			c, restorePath := startIncompleteFollower(t)
			changeMembers(c)
			isVoter := func() bool { return slices.Contains(c.nodes[0].getStatus(0).Voters, c.nodes[1].name) }
			if c.RunFor(time.Minute); !isVoter() || c.nodes[2].getStatus(0).State != StateRebuilding || !c.nodes[2].host.IsReplicaStale(0) {
				c.failTest("expected %s to stay a voter while %s is rebuilding", c.nodes[1].name, c.nodes[2].name)
			}
			restorePath()
			c.waitUntil("the change", convergenceTimeout, func() bool { return !isVoter() })
		})
	}
}

func TestOmittedBodyIsNotLostWhileItsHolderIsDown(t *testing.T) {
	c, restorePath := startIncompleteFollower(t)
	c.crashNodes(c.nodes[:3]...)
	c.nodes[1].disk = vfs.NewMemory()
	c.startNodes(c.nodes[:3]...)
	c.waitUntil("the entries", convergenceTimeout, func() bool { return c.hasAppliedAll(c.histories) && c.nodes[1].host.groups[0].mayCampaign() })
	c.RunFor(time.Second)
	c.nodes[0].isIsolated = true
	c.RunFor(20 * time.Second)
	c.commitCommands(0, 1, 0, false)
	machine, failedCount := c.findLeader().machines[0], 0
	for _, index := range slices.Sorted(maps.Keys(machine.Bodies)) {
		c.nodes[2].machines[0].group.ReadBody(index, func(_ []byte, err error) {
			if errors.Is(err, ErrBodyUnavailable) && !errors.Is(err, ErrBodyLost) {
				failedCount++
			}
		})
	}
	if c.RunFor(10 * time.Second); failedCount != len(machine.Bodies) {
		c.failTest("%d of %d reads gave ErrBodyUnavailable without ErrBodyLost", failedCount, len(machine.Bodies))
	}
	restorePath()
	c.nodes[0].isIsolated = false
	c.requireConvergence()
}

func TestIncompleteLeaderIsReportedAsRebuilding(t *testing.T) {
	c, restorePath := startIncompleteFollower(t)
	incomplete := c.nodes[2]
	c.crashNodes(c.nodes[0])
	c.nodes[1].host.TransferLeadership()
	c.waitUntil("the incomplete leader", convergenceTimeout, func() bool { return incomplete.isLeading(0) })
	if c.RunFor(time.Second); !incomplete.getStatus(0).IsRebuilding {
		c.failTest("%s lacks bodies, and is not reported as rebuilding", incomplete.name)
	}
	restorePath()
	c.waitUntil("the end of the rebuild", convergenceTimeout, func() bool { return !incomplete.getStatus(0).IsRebuilding })
}

func TestReadsOfMissingBodiesDoNotFillAFullDisk(t *testing.T) {
	c := startCluster(t, 1, 1)
	full := c.nodes[2]
	c.limitFreeSegments(fullSegmentCount-1, full)
	c.RunFor(time.Second)
	c.commitCommands(0, 40, bulkBodyBytes, false)
	c.RunFor(time.Second)
	machine, correctCount := full.machines[0], 0
	for _, index := range slices.Sorted(maps.Keys(machine.Bodies)) {
		machine.group.ReadBody(index, func(body []byte, _ error) {
			if stored := machine.Bodies[index]; bytes.Equal(body, buildBody(stored.ID, stored.ByteCount)) {
				correctCount++
			}
		})
		c.RunFor(200 * time.Millisecond)
	}
	if c.RunFor(5 * time.Second); correctCount != 40 {
		c.failTest("%d reads returned their body, expected 40", correctCount)
	}
	c.requireFreeSegments(fullSegmentCount-2, full)
	full.disk.SetCapacity(1 << 30)
	c.requireConvergence()
}

func (c *testCluster) countLostBodies(node *testNode) (lostCount int) {
	for _, index := range slices.Sorted(maps.Keys(node.machines[0].Bodies)) {
		node.machines[0].group.ReadBody(index, func(_ []byte, err error) {
			if errors.Is(err, ErrBodyLost) {
				lostCount++
			}
		})
	}
	c.RunFor(5 * time.Second)
	return lostCount
}

// Both holders lose their disks, which no promise covers. The group must still become usable.
func TestRebuildEndsOnceTheLastHolderReturnsOnAnEmptyDisk(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		c, restorePath := startIncompleteFollower(t)
		c.crashNodes(c.nodes[:2]...)
		c.nodes[0].disk, c.nodes[1].disk = vfs.NewMemory(), vfs.NewMemory()
		restorePath()
		c.startNodes(c.nodes[1])
		c.RunFor(5 * time.Second)
		c.nodes[1].host.OverrideRecovery(0)
		if isMoved {
			c.setReplicas(0, 1, 2, 3)
		}
		if c.RunFor(time.Minute); c.findLeader() == nil || c.countLostBodies(c.nodes[2]) > 0 {
			c.failTest("isMoved %t: expected a leader, and no lost body while %s may return with it", isMoved, c.nodes[0].name)
		}
		c.startNodes(c.nodes[0])
		c.waitUntil("the end of the rebuild", time.Minute, c.isSettled)
		if lostCount := c.countLostBodies(c.findLeader()); lostCount != 10 {
			c.failTest("isMoved %t: %d bodies are reported lost, expected 10", isMoved, lostCount)
		}
	}
}

func TestBodyIsNotLostForAReplicaThatMissedTheMoveOfItsHolders(t *testing.T) {
	for _, knowsPlacement := range []bool{false, true} {
		c, restorePath := startIncompleteFollower(t)
		incomplete, previous := c.nodes[2], slices.Clone(c.placements)
		incomplete.isIsolated = true
		restorePath()
		if c.setReplicas(0, 2, 3, 4); !knowsPlacement {
			incomplete.host.SetPlacements(previous, true)
		}
		c.waitUntil("the move", convergenceTimeout, func() bool { return c.nodes[0].host.groups[0] == nil && c.nodes[1].host.groups[0] == nil })
		incomplete.isIsolated, c.nodes[3].isIsolated, c.nodes[4].isIsolated = false, true, true
		if lostCount := c.countLostBodies(incomplete); lostCount > 0 {
			c.failTest("knowsPlacement %t: %d bodies are reported lost", knowsPlacement, lostCount)
		}
	}
}
