package replication

import (
	"slices"
	"testing"
)

// Each segment holds bodies of two groups, and their copies together exceed the free space.
func TestNearlyFullDisksCompactSparseSegments(t *testing.T) {
	for _, retainedBytes := range []int{7_000, 12_000} {
		c := startCluster(t, 1, 3)
		for range 150 {
			c.commitCommands(0, 1, retainedBytes, false)
			c.commitCommands(1, 1, retainedBytes, false)
			c.commitCommands(2, 1, 33_000-2*retainedBytes, true)
		}
		for _, node := range c.nodes {
			node.disk.SetCapacity(1 << 30)
			freeBytes, _ := node.disk.GetFreeBytes()
			node.disk.SetCapacity(1<<30 - freeBytes + uint64(reservedSegmentCount*c.segmentBytes))
		}
		c.RunFor(4 * checkpointDelay)
		for _, node := range c.nodes {
			if freeBytes, expected := node.host.GetFreeBytes(), uint64(100*(33_000-2*retainedBytes)); freeBytes < expected {
				c.failTest("%s has %d free bytes, expected at least %d", node.name, freeBytes, expected)
			}
		}
		c.requireConvergence()
	}
}

func TestTinyBodiesAreCopiedOnlyOnce(t *testing.T) {
	c := startStandalone(t, 1)
	c.commitCommands(0, 1000, 8, false)
	c.RunFor(10 * checkpointDelay)
	before, _ := c.nodes[0].disk.ListFiles()
	c.RunFor(10 * checkpointDelay)
	if after, _ := c.nodes[0].disk.ListFiles(); !slices.Equal(before, after) {
		t.Fatalf("the files of an idle host changed from %v to %v", before, after)
	}
	c.requireConvergence()
}

func TestSaturatedNodePostponesACheckpointForAtMostOneInterval(t *testing.T) {
	const bodyBytes = 8000
	c := startStandalone(t, 1)
	host, isSaturated := c.nodes[0].host, true
	host.config.IsSaturated = func() bool { return isSaturated }
	interval := host.computeCheckpointInterval()
	writeUntil := func(writtenBytes int64) (hasCheckpointed bool) {
		for state := &host.checkpoints; state.writtenBytes < writtenBytes && !hasCheckpointed; {
			previousBytes := state.writtenBytes
			c.commitCommands(0, 1, bodyBytes, false)
			hasCheckpointed = state.writtenBytes < previousBytes
		}
		return hasCheckpointed
	}
	if writeUntil(3 * interval / 2) {
		t.Fatal("a checkpoint was not postponed")
	}
	if c.RunFor(2 * checkpointDelay); host.checkpoints.writtenBytes < interval {
		t.Fatal("the timer has started a checkpoint")
	}
	if !writeUntil(3 * interval) {
		t.Fatal("a checkpoint was postponed for more than one interval")
	}
	writeUntil(interval / 2)
	isSaturated = false
	if c.RunFor(checkpointDelay); host.checkpoints.writtenBytes >= interval/2 {
		t.Error("no checkpoint has followed the saturation")
	}
}
