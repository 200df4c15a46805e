package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

func TestIdleMemberWithAHungDiskIsLagging(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.RunFor(3 * checkpointDelay)
	hung := c.nodes[2]
	hung.loop.MaxBackgroundDelay = 10_000 * time.Hour
	hung.loop.Post(hung.host.ProbeDisk)
	c.waitUntil("a stalled disk", 3*time.Second, func() bool { return hung.host.GetDiskState() == DiskStalled && c.isReportedLagging(hung) })
}

func TestDiskProbesOfAnIdleNodeKeepNoSegment(t *testing.T) {
	c := newCluster(t, 1, 3, 3, 1)
	c.segmentBytes = 1 << 10
	c.startNodes(c.nodes...)
	loop.StartTicker(c.nodes[0].loop, 5*time.Second, c.nodes[0].host.ProbeDisk)
	c.RunFor(20 * time.Minute)
	if names, _ := c.nodes[0].disk.ListFiles(); len(c.nodes[0].host.log.GetSegmentSizes()) > 1 || slices.Contains(names, "0000000002.log") {
		c.failTest("the files are %v, expected at most two recent segments", names)
	}
	c.crashNodes(c.nodes...)
	c.startNodes(c.nodes...)
	c.requireConvergence()
}

func TestLeaderReportsAFollowerThatWouldStallAFailover(t *testing.T) {
	c := startSaturatedGroup(t)
	fullRate := c.measureRate(2 * time.Second)
	if actual := c.nodes[0].host.ListSlowFollowers(); len(actual) > 0 {
		c.failTest("the slow followers are %v, expected none", actual)
	}
	c.limitFollowerRate(0.01 * fullRate)
	c.RunFor(3 * time.Second)
	for range 20 {
		if c.RunFor(100 * time.Millisecond); !slices.Equal(c.nodes[0].host.ListSlowFollowers(), []string{c.follower.name}) || !c.isReportedLagging(c.follower) {
			c.failTest("%s is not reported as slow and lagging", c.follower.name)
		}
	}
}
