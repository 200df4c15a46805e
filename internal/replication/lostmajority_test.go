package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestMajorityOfEmptyDisksWaitsForAnOverride(t *testing.T) {
	for seed := range *seedCount {
		c := startCluster(t, seed, 1)
		c.commitCommands(0, 3, 1000, false)
		c.requireConvergence()
		stale, history := c.nodes[seed/2%2], slices.Clone(c.histories[0]) // The first node leads.
		wiped := []*testNode{c.nodes[1-seed/2%2], c.nodes[2]}
		stale.isIsolated = true
		c.RunFor(2 * time.Second)
		c.commitCommands(0, 3, 1000, false)
		if c.crashNodes(wiped...); seed%2 == 0 {
			c.crashNodes(stale)
			c.startNodes(stale)
		}
		wiped[0].disk, wiped[1].disk, stale.isIsolated = vfs.NewMemory(), vfs.NewMemory(), false
		c.startNodes(wiped...)
		if c.requireNoLeader(); !wiped[0].getStatus(0).IsLost || !wiped[1].getStatus(0).IsLost {
			c.failTest("expected IsLost on both empty replicas")
		}
		c.histories[0], c.acknowledgedIDs[0] = history, nil
		wiped[0].host.OverrideRecovery(1 << 27)
		if c.requireConvergence(); c.fences[0].Epoch < 1<<27 {
			c.failTest("the fence is %v, expected the epoch of the override", c.fences[0])
		}
	}
}
