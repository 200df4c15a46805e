package replication

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// buildJoinFunction commits a join after a delay, even if its caller has crashed, and may lose the reply.
func (c *testCluster) buildJoinFunction(node *testNode) func([]fleet.GroupID, func(map[fleet.GroupID][]string, error)) {
	nodeLoop := node.loop
	return func(groups []fleet.GroupID, done func(map[fleet.GroupID][]string, error)) {
		c.Schedule(c.drawDuration(100*time.Millisecond), func() {
			previous, err := map[fleet.GroupID][]string{}, errors.New("no reply")
			if !c.isJoinBlocked && !node.isIsolated {
				for _, group := range groups {
					if c.placements[group].Epoch == 1 {
						previous[group] = c.joinRecords[group]
						c.joinRecords[group] = slices.DeleteFunc(slices.Clone(previous[group]), func(name string) bool { return name == node.name })
					}
				}
				if c.Random.Float64() >= c.lossRate {
					err = nil
				}
			}
			nodeLoop.NewTimer(func() { done(previous, err) }).Reset(c.drawDuration(100 * time.Millisecond))
		})
	}
}

// newJoiningCluster returns the three replicas of group 1, none of which holds group 0 or runs.
func newJoiningCluster(t *testing.T, seed uint64) (*testCluster, []*testNode) {
	c := newCluster(t, seed, 6, 3, 2)
	c.placements[1].Replicas = []string{c.nodes[3].name, c.nodes[4].name, c.nodes[5].name}
	c.joinRecords = map[fleet.GroupID][]string{1: c.placements[1].Replicas}
	c.startNodes(c.nodes[:3]...)
	return c, c.nodes[3:]
}

func (c *testCluster) waitForShardLeader() {
	c.t.Helper()
	c.waitUntil("a leader of group 1", convergenceTimeout, func() bool {
		return slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.isLeading(1) })
	})
}

func (c *testCluster) requireNoShardLeader() {
	c.t.Helper()
	previous := c.fences[1]
	if c.RunFor(time.Minute); c.fences[1] != previous {
		c.failTest("group 1 has a leader with fence %v, expected none", c.fences[1])
	}
}

func TestShardStartsWithoutAReplicaThatNeverJoins(t *testing.T) {
	for restartAt := time.Duration(0); restartAt < 5*time.Second; restartAt += 100 * time.Millisecond {
		c, replicas := newJoiningCluster(t, uint64(restartAt))
		c.startNodes(replicas[1:]...)
		c.RunFor(restartAt)
		c.crashNodes(replicas[1:]...)
		c.startNodes(replicas[1:]...)
		c.waitForShardLeader()
		c.commitCommands(1, 3, 1000, false)
		c.setReplicas(1, 4, 5, 0)
		c.requireConvergence()
	}
}

func TestReplicaThatJoinsLastNeedsOnlyOnePeer(t *testing.T) {
	c, replicas := newJoiningCluster(t, 1)
	c.startNodes(replicas[:2]...)
	c.waitForShardLeader()
	c.commitCommands(1, 3, 1000, false)
	c.crashNodes(replicas[0])
	c.startNodes(replicas[2])
	c.waitForShardLeader()
	c.commitCommands(1, 3, 1000, false)
}

func TestWipedReplicaWaitsForAPeerThatHasJoined(t *testing.T) {
	c, replicas := newJoiningCluster(t, 1)
	c.startNodes(replicas[:2]...)
	c.waitForShardLeader()
	c.commitCommands(1, 3, 1000, false)
	c.crashNodes(replicas[:2]...)
	replicas[1].disk = vfs.NewMemory()
	c.startNodes(replicas[1:]...)
	c.requireNoShardLeader()
	c.startNodes(replicas[0])
	c.requireConvergence()
}

func TestEmptyReplicaDoesNotVoteBeforeItHasJoined(t *testing.T) {
	c, replicas := newJoiningCluster(t, 1)
	c.isJoinBlocked = true
	c.startNodes(replicas...)
	c.requireNoShardLeader()
	c.isJoinBlocked = false
	c.requireConvergence()
}

func TestFaultsAroundTheFirstStartLoseNoAcknowledgedProposal(t *testing.T) {
	runSeeds(t, nil, func(t *testing.T, seed uint64) *testCluster {
		c, replicas := newJoiningCluster(t, seed)
		c.lossRate, c.demotionDelay = []float64{0, 0.02}[seed%2], []time.Duration{time.Second, 0}[seed/2%2]
		stopLoad, damaged, oldDisk := c.startLoad(100*time.Millisecond), replicas[c.Random.IntN(3)], vfs.NewMemory()
		damageStep := c.Random.IntN(12)
		for step := range 14 {
			switch node := replicas[c.Random.IntN(3)]; {
			case step == damageStep:
				if damaged.host != nil {
					c.crashNodes(damaged)
				}
				damaged.disk = oldDisk
				c.startNodes(damaged)
			case node.host == nil:
				c.startNodes(node)
			case c.Random.IntN(3) == 0:
				node.isIsolated = !node.isIsolated
			case c.Random.IntN(3) == 0:
				oldDisk = damaged.disk.CloneAfterCrash(c.Random)
			default:
				c.crashNodes(node)
			}
			c.RunFor(c.drawDuration([]time.Duration{300 * time.Millisecond, 4 * time.Second, 8 * time.Second}[c.Random.IntN(3)]))
		}
		(&faultRun{c, map[*testNode]*vfs.Memory{}}).finishRound(stopLoad)
		return c
	})
}
