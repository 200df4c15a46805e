package replication

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// faultyDisk applies testNode.openError.
type faultyDisk struct {
	*vfs.Memory
	node *testNode
}

func (d faultyDisk) OpenReader(name string) (vfs.Reader, int64, error) {
	if d.node.openError != nil {
		return nil, 0, d.node.openError
	}
	return d.Memory.OpenReader(name)
}

func (c *testCluster) isReportedLagging(node *testNode) bool {
	return slices.Contains(c.findLeader().getStatus(0).Lagging, node.name)
}

// hangDisk lets no further read or write of node complete.
func (c *testCluster) hangDisk(node *testNode) {
	node.loop.MaxBackgroundDelay = 10_000 * time.Hour
	c.commitCommands(0, 1, 100, false)
}

func TestRestartSucceedsBesideAHungDisk(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.hangDisk(c.nodes[2])
	c.crashNodes(c.nodes[0])
	c.startNodes(c.nodes[0])
	c.waitForLeader()
	c.commitCommands(0, 3, 100, false)
}

func TestVoterWithAHungDiskIsDemotedAndReported(t *testing.T) {
	c := startCluster(t, 1, 1)
	hung := c.nodes[2]
	c.hangDisk(hung)
	c.waitForDemotion(hung)
	if c.RunFor(time.Minute); !slices.Contains(c.findLeader().getStatus(0).Learners, hung.name) {
		c.failTest("%s was promoted, although its disk still hangs", hung.name)
	}
	if state := hung.host.GetDiskState(); state != DiskStalled || !hung.host.IsStalledAlone() || !hung.host.IsReplicaStale(0) {
		c.failTest("%s has disk state %d, expected DiskStalled with IsStalledAlone and IsReplicaStale", hung.name, state)
	}
}

func TestIdleMemberWithAFullDiskIsLagging(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.limitFreeSegments(fullSegmentCount-1, c.nodes[2])
	c.waitUntil("a lagging member", time.Second, func() bool { return c.isReportedLagging(c.nodes[2]) })
}

func TestMemberThatReturnsEmptyIsLaggingFromItsCrashOn(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 5, 100, false)
	wiped := c.nodes[2]
	c.RunFor(time.Second)
	c.crashNodes(wiped)
	c.RunFor(pollInterval)
	wiped.disk = vfs.NewMemory()
	for c.startNodes(wiped); !c.hasAppliedAll(c.histories); c.RunFor(pollInterval) {
		if slices.Contains(c.findLeader().getStatus(0).Voters, wiped.name) && !c.isReportedLagging(wiped) {
			c.failTest("%s is empty, and is reported as a current voter", wiped.name)
		}
	}
}

func TestMemberIsLaggingUntilItsBodiesAreRepaired(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 10, bulkBodyBytes, false)
	c.RunFor(3 * checkpointDelay)
	c.crashNodes(c.nodes...)
	damaged := c.nodes[2]
	damaged.disk.ModifyFile("0000000002.log", func([]byte) []byte { return nil })
	c.startNodes(c.nodes...)
	c.nodes[0].openError, c.nodes[1].openError = syscall.EMFILE, syscall.EMFILE
	if c.RunFor(5 * time.Second); !c.isReportedLagging(damaged) || damaged.getStatus(0).State != StateRebuilding {
		c.failTest("%s lacks a segment, expected it to be lagging and rebuilding", damaged.name)
	}
	c.nodes[0].openError, c.nodes[1].openError = nil, nil
	c.requireConvergence()
}

func TestBodyIsReadableAfterATransientErrorOnEveryReplica(t *testing.T) {
	for _, c := range []*testCluster{startCluster(t, 1, 1), startStandalone(t, 1)} {
		c.commitCommands(0, 1, 1000, false)
		c.RunFor(time.Second)
		c.crashNodes(c.nodes...)
		c.startNodes(c.nodes...)
		c.waitForLeader()
		for _, node := range c.nodes {
			node.openError = syscall.EMFILE
		}
		var err error
		machine := c.findLeader().machines[0]
		for index := range machine.Bodies {
			machine.group.ReadBody(index, func(_ []byte, readErr error) { err = readErr })
		}
		if c.RunFor(5 * time.Second); err == nil || errors.Is(err, ErrBodyLost) {
			c.failTest("ReadBody gave %v, expected ErrBodyUnavailable", err)
		}
		for _, node := range c.nodes {
			node.openError = nil
		}
		c.RunFor(time.Second)
		c.requireConvergence()
	}
}
