package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// openDamagedCopy opens a copy of node's disk in which the first record is damaged, and its mirror too if damagesMirror.
func (c *testCluster) openDamagedCopy(node *testNode, damagesMirror bool) (*Host, error) {
	config, disk := node.host.config, node.disk.CloneAfterCrash(c.Random)
	names, _ := disk.ListFiles()
	for _, name := range names {
		if name == "0000000001.log" || damagesMirror && name == "0000000001.mirror" {
			disk.ModifyFile(name, func(data []byte) []byte {
				data[5] ^= 1
				return data
			})
		}
	}
	copyLoop := c.NewLoop()
	defer copyLoop.Kill()
	config.Loop, config.FS, config.Network, config.IsOnlyCopy, config.GetMachineLoop = copyLoop, disk, nil, false, nil
	config.OnlyCopyMarker = nil
	config.NewStateMachine = func(fleet.GroupID, Group) StateMachine { return &testMachine{} }
	return Open(config)
}

func TestLogIsNotErasedUntilAnotherVoterHasItsCommits(t *testing.T) {
	c := newCluster(t, 1, 2, 1, 1)
	first := c.nodes[0]
	c.startNodes(first)
	c.requireConvergence()
	c.commitCommands(0, 5, 100, false)
	c.RunFor(time.Second)
	c.setReplicas(0, 0, 1)
	for range 2 { // The second iteration follows a start at which the placement has both gateways.
		c.RunFor(5 * time.Second)
		if _, err := c.openDamagedCopy(first, true); !errors.Is(err, wal.ErrCorrupt) {
			c.failTest("Open returned %v while the second gateway has no data, expected wal.ErrCorrupt", err)
		}
		c.crashNodes(first)
		c.startNodes(first)
	}
	if host, err := c.openDamagedCopy(first, false); err != nil || len(host.groups) != 1 {
		c.failTest("Open returned %v or no group, expected the record from the mirror", err)
	}
	c.startNodes(c.nodes[1])
	c.requireConvergence()
	c.RunFor(time.Second)
	if host, err := c.openDamagedCopy(first, true); err != nil || len(host.groups) != 0 {
		c.failTest("Open returned %v or a group, expected an erased log", err)
	}
}
