package replication

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestOverrideStartsAtTheMinimumEpoch(t *testing.T) {
	const minEpoch = 1 << 27
	c := startCluster(t, 1, 1)
	wiped, survivor := c.nodes[1], c.nodes[2]
	c.commitCommands(0, 3, 1000, false)
	c.requireConvergence()
	c.crashNodes(c.nodes...)
	wiped.disk = vfs.NewMemory()
	c.startNodes(wiped, survivor)
	c.requireNoLeader()
	wiped.host.OverrideRecovery(minEpoch)
	survivor.host.OverrideRecovery(minEpoch)
	if c.waitForLeader(); c.fences[0].Epoch < minEpoch {
		c.failTest("the fence is %v, expected an epoch of at least %d", c.fences[0], minEpoch)
	}
	c.startNodes(c.nodes[0])
	c.requireConvergence()
}
