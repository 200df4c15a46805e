package replication

import (
	"testing"
	"time"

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

func TestStatusNamesTheReplicaWithTheOnlyLog(t *testing.T) {
	c := newCluster(t, 1, 2, 1, 1)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.setReplicas(0, 0, 1)
	c.requireConvergence()
	c.commitCommands(0, 3, 1000, false)
	wiped, survivor := c.nodes[0], c.nodes[1]
	c.crashNodes(c.nodes...)
	wiped.disk = vfs.NewMemory()
	if c.startNodes(survivor); survivor.getStatus(0).HasOnlyLog {
		c.failTest("HasOnlyLog is true before %s has answered", wiped.name)
	}
	c.startNodes(wiped)
	if c.requireNoLeader(); !survivor.getStatus(0).HasOnlyLog || wiped.getStatus(0).HasOnlyLog {
		c.failTest("expected HasOnlyLog on %s alone", survivor.name)
	}
	if survivor.getStatus(0).IsEmpty || !wiped.getStatus(0).IsEmpty {
		c.failTest("expected IsEmpty on %s alone", wiped.name)
	}
	survivor.host.OverrideRecovery(0)
	c.requireConvergence()
}

func TestOverrideResumesFourVotersOfWhichTwoAreSilent(t *testing.T) {
	for seed := range *seedCount {
		c := newCluster(t, seed, 4, 4, 1)
		c.startNodes(c.nodes...)
		c.requireConvergence()
		c.commitCommands(0, 3, 1000, false)
		c.requireConvergence()
		other, survivor := c.nodes[1], c.nodes[2]
		if c.crashNodes(c.nodes...); seed%2 == 0 {
			other.disk = vfs.NewMemory()
		}
		c.startNodes(other, survivor)
		c.requireNoLeader()
		survivor.host.OverrideRecovery(1 << 27)
		c.RunFor(time.Duration(seed%3) * c.drawDuration(100*time.Millisecond))
		other.host.OverrideRecovery(1<<27 + 1)
		c.waitForLeader()
		c.commitCommands(0, 3, 1000, false)
		c.startNodes(c.nodes[0], c.nodes[3])
		c.requireConvergence()
	}
}
