package replication

import "testing"

func TestSaturatedNodeFreesSpaceOnceItIsLow(t *testing.T) {
	const capacityBytes = 1 << 30
	for _, isSpaceLow := range []bool{false, true} {
		c := startStandalone(t, 1)
		node := c.nodes[0]
		node.host.config.IsSaturated = func() bool { return true }
		node.disk.SetCapacity(capacityBytes)
		c.commitCommands(0, 2*int(c.segmentBytes)/8000, 8000, true)
		if freeBytes, _ := node.disk.GetFreeBytes(); isSpaceLow {
			node.disk.SetCapacity(capacityBytes - freeBytes + uint64((lowSegmentCount-1)*c.segmentBytes))
		}
		segmentCount := len(node.host.log.GetSegmentSizes())
		c.RunFor(2 * checkpointDelay)
		if remainingCount := len(node.host.log.GetSegmentSizes()); remainingCount < segmentCount != isSpaceLow {
			t.Errorf("with isSpaceLow = %t, %d of %d segments remain", isSpaceLow, remainingCount, segmentCount)
		}
	}
}
