package replication

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// hungLoop finishes no background job.
type hungLoop struct{ loop.Loop }

func (hungLoop) RunInBackground(_, _ func()) {}

// startWithHungLeaderReads returns a cluster whose leader completes its writes, but has no body in its cache and reads none.
func startWithHungLeaderReads(t *testing.T) (*testCluster, *testNode) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 5, 1000, false)
	c.RunFor(2 * checkpointDelay)
	leader := c.findLeader()
	leader.host.cache, leader.host.reads = bodystore.NewCache(0), bodystore.NewReadQueue(hungLoop{leader.loop}, nil, nil)
	return c, leader
}

func TestLeaderWhoseReadsHangHandsOver(t *testing.T) {
	c, hung := startWithHungLeaderReads(t)
	for index := range hung.machines[0].Bodies {
		hung.machines[0].group.ReadBody(index, func([]byte, error) {})
	}
	c.waitUntil("another leader", 5*time.Second, func() bool { return c.nodes[1].isLeading(0) || c.nodes[2].isLeading(0) })
	if actual := hung.host.GetDiskState(); actual != DiskStalled {
		c.failTest("the disk state is %d, expected DiskStalled", actual)
	}
	if hung.host.IsStalledAlone() {
		c.failTest("IsStalledAlone is true for a disk that completes its writes, so its clients would move and lose their bytes in flight")
	}
}

func TestBackfillLeavesASourceWhoseReadsHang(t *testing.T) {
	c, _ := startWithHungLeaderReads(t)
	wiped := c.nodes[2]
	c.crashNodes(wiped)
	wiped.disk = vfs.NewMemory()
	c.startNodes(wiped)
	c.waitUntil("all bodies", 20*time.Second, func() bool { return wiped.getStatus(0).BodyCount == 5 && wiped.host.groups[0].isComplete() })
}
