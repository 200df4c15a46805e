package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const bulkBodyBytes = 30_000

func (n *testNode) countUsedBytes() (usedBytes uint64) {
	names, _ := n.disk.ListFiles()
	for _, name := range names {
		_, size, _ := n.disk.OpenReader(name)
		usedBytes += uint64(size)
	}
	return usedBytes
}

func (c *testCluster) limitFreeSegments(segmentCount uint64, nodes ...*testNode) {
	for _, node := range nodes {
		node.disk.SetCapacity(node.countUsedBytes() + segmentCount*uint64(c.segmentBytes))
	}
}

func (c *testCluster) requireFreeSegments(segmentCount uint64, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		if freeBytes, _ := node.disk.GetFreeBytes(); freeBytes < segmentCount*uint64(c.segmentBytes) {
			c.failTest("%s has %d free bytes, expected at least %d segments", node.name, freeBytes, segmentCount)
		}
	}
}

// commitAdmittedBodies commits up to maxCount bodies, for as long as the leader reports space, and returns their number.
func (c *testCluster) commitAdmittedBodies(group fleet.GroupID, maxCount int, isRelease bool) (count int) {
	for ; count < maxCount; count++ {
		c.RunFor(250 * time.Millisecond)
		if !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.isLeading(group) && node.host.GetGroupFreeBytes(group) > 0 }) {
			break
		}
		c.commitCommands(group, 1, bulkBodyBytes, isRelease)
	}
	return count
}

func TestTwoLeadersDoNotFillTheirCommonFollowers(t *testing.T) {
	c := newCluster(t, 1, 4, 3, 2)
	c.placements[1].Replicas = []string{"gateway-3", "gateway-1", "gateway-2"}
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.limitFreeSegments(30, c.nodes...)
	count := c.commitAdmittedBodies(0, 30, false)
	c.commitAdmittedBodies(1, 100, false)
	c.requireFreeSegments(reservedSegmentCount-1, c.nodes...)
	c.commitCommands(0, count, 0, true)
	if c.RunFor(15 * time.Second); c.commitAdmittedBodies(1, 10, false) < 10 {
		c.failTest("group 1 has no space after group 0 has freed %d bodies", count)
	}
	c.requireConvergence()
}

func TestFullFollowerNeitherStopsAdmissionNorFillsOtherDisks(t *testing.T) {
	for _, freeSegmentCount := range []uint64{0, fullSegmentCount - 1} {
		c := startCluster(t, 1, 1)
		c.limitFreeSegments(80, c.nodes...)
		c.limitFreeSegments(freeSegmentCount, c.nodes[2])
		if count := c.commitAdmittedBodies(0, 400, true); count < 400 {
			c.failTest("admission stopped after %d bodies, all but one of which were freed", count)
		}
		c.nodes[2].disk.SetCapacity(1 << 30)
		c.requireConvergence()
	}
}

// In each segment, one small body of group 1 outlives the first backlog.
func TestReturningReplicaFreesTheOldBacklogToStoreTheNewOne(t *testing.T) {
	c := startCluster(t, 1, 2)
	for range 100 {
		c.commitCommands(0, 1, bulkBodyBytes, false)
		c.commitCommands(1, 1, 20, false)
	}
	c.RunFor(2 * checkpointDelay)
	c.crashNodes(c.nodes[2])
	c.limitFreeSegments(2*reservedSegmentCount, c.nodes[2])
	c.commitCommands(0, 100, 0, true)
	c.commitCommands(0, 100, bulkBodyBytes, false)
	c.RunFor(15 * time.Second)
	c.startNodes(c.nodes[2])
	c.RunFor(time.Minute)
	c.requireConvergence()
}

func TestFollowerThatIsFullOfLiveBodiesRecoversOnceTheyAreFreed(t *testing.T) {
	c := startCluster(t, 1, 2)
	full := c.nodes[2]
	c.limitFreeSegments(20, full)
	c.commitAdmittedBodies(0, 100, false)
	c.RunFor(time.Minute)
	c.requireFreeSegments(fullSegmentCount-1, full)
	c.commitCommands(1, 3, 0, false)
	if c.RunFor(time.Second); len(full.machines[1].AppliedIDs) != 3 || full.host.IsReplicaStale(1) || !full.host.IsReplicaStale(0) {
		c.failTest("expected %s to be stale in group 0, and current in group 1", full.name)
	}
	c.commitCommands(0, 90, 0, true)
	c.requireConvergence()
}

func TestLeaderWithLowDiskHandsOverUntilItHasSpace(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.limitFreeSegments(reservedSegmentCount+1, c.nodes[0])
	c.RunFor(time.Second)
	fence := c.fences[0]
	if c.RunFor(2 * time.Minute); c.nodes[0].isLeading(0) || c.fences[0] != fence {
		c.failTest("the fence changed from %v to %v, expected one lasting leader other than gateway-0", fence, c.fences[0])
	}
	c.nodes[0].disk.SetCapacity(1 << 30)
	c.waitUntil("the return of the leadership", convergenceTimeout, func() bool { return c.nodes[0].isLeading(0) })
}

func TestStandaloneHostFreesBodiesWithoutAFreeByte(t *testing.T) {
	c := startStandalone(t, 1)
	c.commitCommands(0, 6, 9000, false)
	c.RunFor(2 * checkpointDelay)
	c.limitFreeSegments(0, c.nodes...)
	c.commitCommands(0, 6, 0, true)
	c.RunFor(2 * checkpointDelay)
	c.requireFreeSegments(4, c.nodes...)
}

type inodeLimitedFS struct {
	vfs.FS
	freeCount uint64
}

func (f inodeLimitedFS) CountFreeInodes() (uint64, bool) { return f.freeCount, true }

func TestDiskStateFollowsFreeInodes(t *testing.T) {
	c := newCluster(t, 1, 1, 1, 1)
	node := c.nodes[0]
	c.startNodes(node)
	for freeCount, expected := range map[uint64]DiskState{0: DiskFull, reservedSegmentCount - 1: DiskLow, 100: DiskHealthy, 1 << 63: DiskHealthy} {
		node.host.config.FS = inodeLimitedFS{node.disk, freeCount}
		if c.RunFor(time.Second); node.host.GetDiskState() != expected {
			t.Errorf("the disk state is %v with %d free inodes, expected %v", node.host.GetDiskState(), freeCount, expected)
		}
	}
}
