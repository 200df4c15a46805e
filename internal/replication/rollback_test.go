package replication

import (
	"path"
	"testing"
	"time"
)

// restartOnBoard restarts the node of startStandalone with the configuration of a spacecraft, after damage.
func (c *testCluster) restartOnBoard(damage func(node *testNode)) (appliedCount int) {
	node := c.nodes[0]
	c.crashNodes(node)
	damage(node)
	clear(c.histories)
	clear(c.fences)
	c.startNodes(node)
	c.RunFor(time.Second)
	return len(node.machines[0].AppliedIDs)
}

func TestDamagedSegmentOfAnOnlyCopyLosesNoIntactCommand(t *testing.T) {
	for _, test := range []struct {
		emptiedName   string
		hasMirrors    bool
		expectedCount int
	}{{"0000000001.log", true, 8}, {"0000000002.log", true, 8}, {"0000000002.log", false, 6}} {
		c := newCluster(t, 1, 1, 1, 1)
		c.isStandalone, c.mayRollBack = true, true
		c.startNodes(c.nodes...)
		c.waitForLeader()
		c.commitCommands(0, 5, 100, false)
		c.commitCommands(0, 3, int(c.segmentBytes), false)
		count := c.restartOnBoard(func(node *testNode) {
			node.disk.ModifyFile(test.emptiedName, func([]byte) []byte { return nil })
			names, _ := node.disk.ListFiles()
			for _, name := range names {
				if path.Ext(name) == ".mirror" && !test.hasMirrors {
					_ = node.disk.Remove(name)
				}
			}
		})
		c.commitCommands(0, 1, 100, false)
		if laterCount := c.restartOnBoard(func(*testNode) {}); count != test.expectedCount || laterCount != count+1 {
			c.failTest("%+v: %d commands were replayed, and %d after one more", test, count, laterCount)
		}
	}
}
