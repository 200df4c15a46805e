package replication

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// runDiskFaults fills or stalls disks, while nodes restart and one disk at a time is damaged.
func runDiskFaults(t *testing.T, seed uint64) *testCluster {
	nodeCount := 3 + int(seed%2)
	run := faultRun{newCluster(t, seed, nodeCount, 3, 2), map[*testNode]*vfs.Memory{}}
	run.demotionDelay = []time.Duration{0, 3 * time.Second}[run.Random.IntN(2)]
	run.startNodes(run.nodes...)
	run.requireConvergence()
	drawNode := func() *testNode { return run.nodes[run.Random.IntN(nodeCount)] }
	for range 3 {
		stopLoad := run.startLoad(200 * time.Millisecond)
		for range 1 + run.Random.IntN(3) {
			switch node := drawNode(); run.Random.IntN(5) {
			case 0:
				run.setReplicas(0, run.Random.Perm(nodeCount)[:3]...)
			case 1:
				node.disk.SetCapacity(0)
			case 2:
				node.loop.MaxBackgroundDelay = 8 * time.Second
			default:
				run.limitFreeSegments(run.Random.Uint64N(ampleSegmentCount), node)
			}
			run.RunFor(run.drawDuration(15 * time.Second))
		}
		restarted := drawNode()
		if restarted.disk.SetCapacity(1 << 40); run.Random.IntN(2) == 0 {
			run.damageDisk(restarted)
		} else {
			run.crashNodes(restarted)
			run.startNodes(restarted)
		}
		run.RunFor(run.drawDuration(10 * time.Second))
		for _, node := range run.nodes {
			node.disk.SetCapacity(1 << 40)
		}
		run.finishRound(stopLoad)
	}
	return run.testCluster
}

func TestFullAndStalledDisksLoseNoAcknowledgedProposal(t *testing.T) { runSeeds(t, nil, runDiskFaults) }
