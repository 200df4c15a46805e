package replication

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestBodyIsNotLostAfterAnIOErrorOnEveryReplica(t *testing.T) {
	spacecraft := startStandalone(t, 1)
	spacecraft.mayRollBack = true
	for _, c := range []*testCluster{startCluster(t, 1, 1), startStandalone(t, 1), spacecraft} {
		c.commitCommands(0, 1, 1000, false)
		c.RunFor(time.Second)
		c.crashNodes(c.nodes...)
		c.startNodes(c.nodes...)
		c.waitForLeader()
		for _, node := range c.nodes {
			node.openError = syscall.EIO
		}
		machine := c.findLeader().machines[0]
		for range 3 {
			var err error
			for index := range machine.Bodies {
				machine.group.ReadBody(index, func(_ []byte, readErr error) { err = readErr })
			}
			if c.RunFor(5 * time.Second); err == nil || errors.Is(err, ErrBodyLost) {
				c.failTest("ReadBody gave %v, expected ErrBodyUnavailable", err)
			}
		}
		for _, node := range c.nodes {
			node.openError = nil
		}
		c.RunFor(time.Second)
		c.requireConvergence()
	}
}

func TestSnapshotTransfersALostBodyAsDamaged(t *testing.T) {
	c := startCluster(t, 1, 1)
	lagging := c.nodes[2]
	lagging.isIsolated = true
	c.commitCommands(0, 3, 1000, false)
	c.commitCommands(0, 5, 0, false)
	c.RunFor(2 * checkpointDelay)
	c.crashNodes(c.nodes...)
	for _, node := range c.nodes[:2] {
		c.damageBody(node, 2)
	}
	lagging.isIsolated = false
	c.startNodes(c.nodes...)
	for range 2 { // The second iteration reads after a restart.
		c.RunFor(40 * time.Second)
		intactCount, lostCount, reader := 0, 0, lagging.host.groups[0]
		for index := range reader.storage.Bodies.IterateLocations() {
			reader.ReadBody(index, func(_ []byte, err error) {
				if err == nil {
					intactCount++
				} else if errors.Is(err, ErrBodyLost) {
					lostCount++
				}
			})
		}
		if c.RunFor(10 * time.Second); intactCount != 2 || lostCount != 1 {
			c.failTest("%s has %d intact and %d lost bodies, expected 2 and 1", lagging.name, intactCount, lostCount)
		}
		c.crashNodes(lagging)
		c.startNodes(lagging)
	}
}

func TestLostBodiesBeyondTheRepairWindowGetAnAttempt(t *testing.T) {
	const bodyBytes, bodyCount = 60_000, 3 * repairWindowBytes / 60_000
	c := startCluster(t, 1, 1)
	c.commitCommands(0, bodyCount, bodyBytes, false)
	c.commitCommands(0, 5, 0, false)
	c.RunFor(2 * checkpointDelay)
	c.crashNodes(c.nodes...)
	for _, node := range c.nodes[:2] {
		for id := range uint64(bodyCount) {
			c.damageBody(node, id+1)
		}
	}
	c.nodes[2].disk = vfs.NewMemory()
	c.startNodes(c.nodes...)
	c.waitUntil("the end of the rebuild", 2*time.Minute, c.isSettled)
}
