package replication

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

func measureFailover(t *testing.T, seed uint64, delay time.Duration, injectFault func(*testCluster)) time.Duration {
	c := newCluster(t, seed, 3, 3, 1)
	c.delay = delay
	for _, node := range c.nodes {
		c.startNodes(node)
		c.RunFor(c.drawDuration(tickInterval))
	}
	c.waitUntil("the preferred leader", max(convergenceTimeout, 400*delay), func() bool { return c.isSettled() && c.nodes[0].isLeading(0) })
	c.startLoad(50 * time.Millisecond)
	c.RunFor(500*time.Millisecond + c.drawDuration(200*time.Millisecond))
	start, fence := c.Now(), c.fences[0]
	injectFault(c)
	c.waitUntil("a new leader", max(5*time.Second, 30*delay), func() bool { return c.nodes[1].isLeading(0) || c.nodes[2].isLeading(0) })
	if c.fences[0].Term != fence.Term+1 {
		c.failTest("seed %d: the vote was split, and the fence went from %v to %v", seed, fence, c.fences[0])
	}
	return c.Now() - start
}

func TestLeaderFaultElectsASuccessor(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"crash":             func(c *testCluster) { c.crashNodes(c.nodes[0]) },
		"pause":             func(c *testCluster) { c.nodes[0].loop.Pause() },
		"partition":         func(c *testCluster) { c.nodes[0].isIsolated = true },
		"inbound partition": func(c *testCluster) { c.nodes[0].isInboundBlocked = true },
	} {
		for _, delay := range []time.Duration{200 * time.Microsecond, 40 * time.Millisecond, 80 * time.Millisecond, 750 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				var durations []time.Duration
				for seed := range *seedCount {
					durations = append(durations, measureFailover(t, seed, delay, injectFault))
				}
				slices.Sort(durations)
				t.Logf("%s, one-way delay %v: median %v, maximum %v", name, delay, durations[len(durations)/2], slices.Max(durations))
			})
		}
	}
}

func TestFollowerFaultsCauseNoElection(t *testing.T) {
	c := startCluster(t, 1, 1)
	follower, fence := c.nodes[1], c.fences[0]
	stopLoad := c.startLoad(100 * time.Millisecond)
	for _, step := range []func(){
		follower.loop.Pause, follower.loop.Resume,
		func() { follower.isIsolated = true }, func() { follower.isIsolated = false },
		func() { c.crashNodes(follower) }, func() { c.startNodes(follower) }, stopLoad,
	} {
		step()
		c.RunFor(3 * time.Second)
	}
	if c.requireConvergence(); c.fences[0] != fence || len(c.acknowledgedIDs[0]) != int(c.lastID) {
		c.failTest("the fence went from %v to %v, and %d of %d proposals succeeded", fence, c.fences[0], len(c.acknowledgedIDs[0]), c.lastID)
	}
}

func TestElectionSucceedsOnSlowDisks(t *testing.T) {
	c := startCluster(t, 1, 1)
	for _, node := range c.nodes {
		node.loop.MaxBackgroundDelay = 800 * time.Millisecond
	}
	c.crashNodes(c.nodes[0])
	c.waitForLeader()
	c.commitCommands(0, 3, 100, false)
}

func TestLeadershipLeavesBeforeAShutdownAndReturnsAfterIt(t *testing.T) {
	c := startCluster(t, 1, 3)
	leaving := c.findLeader()
	c.waitUntil("the transfer", leaderLeaseTicks*tickInterval, func() bool { return leaving.host.TransferLeadership() == 0 && c.findLeader() != nil })
	c.crashNodes(leaving)
	c.commitCommands(0, 3, 100, false)
	c.startNodes(leaving)
	c.waitUntil("the preferred leader", convergenceTimeout, func() bool { return c.nodes[0].isLeading(0) })
}

func TestIdlePacketCountDoesNotGrowWithGroupCount(t *testing.T) {
	c := startCluster(t, 1, 60)
	c.packetCount = 0
	c.RunFor(100 * tickInterval)
	// On each tick, each of 6 directions carries at most the heartbeats and the responses.
	if limit := 100 * 6 * 2; c.packetCount > limit {
		t.Fatalf("%d packets were sent, expected at most %d", c.packetCount, limit)
	}
}

func TestBytesInFlightToAPausedFollowerAreBounded(t *testing.T) {
	c := startCluster(t, 1, 1)
	const bodyBytes = 256 << 10
	c.nodes[2].loop.Pause()
	c.commitCommands(0, 2*peerWindowBytes/bodyBytes, bodyBytes, true)
	remote := c.nodes[0].host.addPeer(c.nodes[2].name)
	if inFlightBytes := remote.sentBytes - remote.ackedBytes; inFlightBytes > peerWindowBytes+2*bodyBytes {
		c.failTest("%d bytes are in flight, expected about %d", inFlightBytes, peerWindowBytes)
	}
	c.nodes[2].loop.Resume()
	c.requireConvergence()
}

func TestLeaderWithAFullDiskHandsOverAndCatchesUp(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.nodes[0].disk.SetCapacity(0)
	c.proposeCommand(0, 1000, false)
	c.waitUntil("another leader", convergenceTimeout, func() bool { return c.findLeader() != nil && !c.nodes[0].isLeading(0) })
	c.commitCommands(0, 5, 1000, false)
	c.nodes[0].disk.SetCapacity(1 << 30)
	c.requireConvergence()
}

func TestLongLivedBodiesDoNotPinSparseSegments(t *testing.T) {
	c := startCluster(t, 1, 2)
	for range 40 {
		c.commitCommands(0, 1, 500, false)
		c.commitCommands(1, 3, 30_000, true)
	}
	c.RunFor(5 * checkpointDelay)
	for _, node := range c.nodes {
		if names, _ := node.disk.ListFiles(); len(names) > 4 {
			c.failTest("%s has %d files, expected at most 4", node.name, len(names))
		}
	}
	c.crashNodes(c.nodes...)
	c.startNodes(c.nodes...)
	c.requireConvergence()
}

func startStandalone(t *testing.T, seed uint64) *testCluster {
	c := newCluster(t, seed, 1, 1, 1)
	c.isStandalone, c.segmentBytes = true, 8<<10
	c.startNodes(c.nodes...)
	c.waitUntil("leadership without a tick", tickInterval, func() bool { return c.findLeader() != nil })
	return c
}

func TestStandaloneHostSurvivesCrashes(t *testing.T) {
	for seed := range *seedCount {
		c := startStandalone(t, seed)
		stopLoad := c.startLoad(10 * time.Millisecond)
		for range 20 {
			c.RunFor(c.drawDuration(50 * time.Millisecond))
			c.crashNodes(c.nodes...)
			c.startNodes(c.nodes...)
		}
		stopLoad()
		c.requireConvergence()
	}
}

func TestIdleStandaloneHostRunsNoTimer(t *testing.T) {
	c := startStandalone(t, 1)
	c.commitCommands(0, 30, 3000, true)
	c.RunFor(10 * checkpointDelay)
	start := c.Now()
	if c.RunUntil(time.Hour, func() bool { return c.Now() > start }); c.Now() != start+time.Hour {
		t.Fatalf("a callback ran %v after the host became idle", c.Now()-start)
	}
}

func TestStandaloneHostStartsEmptyOnACorruptDisk(t *testing.T) {
	c := startStandalone(t, 1)
	node := c.nodes[0]
	c.commitCommands(0, 5, 100, false)
	c.crashNodes(node)
	names, _ := node.disk.ListFiles()
	node.disk.ModifyFile(names[0], func(data []byte) []byte { return data[1:] })
	c.histories, c.fences = map[fleet.GroupID][]uint64{}, map[fleet.GroupID]fleet.Fence{}
	c.startNodes(node)
	c.waitForLeader()
	if c.commitCommands(0, 1, 100, false); len(node.machines[0].AppliedIDs) != 1 {
		c.failTest("the state has commands %v, expected only the new one", node.machines[0].AppliedIDs)
	}
}

func TestFullDisksReclaimFreedSegments(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 12, 30_000, true)
	for _, node := range c.nodes {
		node.disk.SetCapacity(1 << 30)
		freeBytes, _ := node.disk.GetFreeBytes()
		node.disk.SetCapacity(1<<30 - freeBytes)
	}
	c.proposeCommand(0, 30_000, true)
	c.RunFor(15 * time.Second)
	c.commitCommands(0, 3, 30_000, true)
	c.requireConvergence()
}

func TestOnlyCopyOfACorruptLogIsLeftUnchanged(t *testing.T) {
	c := startStandalone(t, 1)
	node := c.nodes[0]
	c.commitCommands(0, 5, 100, false)
	config := node.host.config
	c.crashNodes(node)
	names, _ := node.disk.ListFiles()
	flipBit := func(data []byte) []byte {
		data[0] ^= 1
		return data
	}
	node.disk.ModifyFile(names[0], flipBit)
	config.FS, config.IsOnlyCopy = node.disk, true
	if _, err := Open(config); !errors.Is(err, wal.ErrCorrupt) {
		t.Fatalf("Open returned %v, expected wal.ErrCorrupt", err)
	}
	node.disk.ModifyFile(names[0], flipBit)
	c.startNodes(node)
	c.requireConvergence()
}
