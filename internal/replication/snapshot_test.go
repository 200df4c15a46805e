package replication

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	backlogGroupCount, backlogBodyCount, backlogBodyBytes = 18, 8, 256 << 10
	backlogBytes                                          = backlogGroupCount * backlogBodyCount * backlogBodyBytes
)

// limitInboundRate slows each path to node. The result counts the bytes that are sent on them.
func (c *testCluster) limitInboundRate(node *testNode, bytesPerSecond float64) (sentBytes *int) {
	route, sentBytes := c.network.Route, new(int)
	c.network.GetConditions = func(_, to transport.Peer) (conditions transport.Conditions) {
		if to.Name == node.name {
			conditions.RateBytesPerSecond = bytesPerSecond
		}
		return conditions
	}
	c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		if to.Name == node.name {
			*sentBytes += len(message)
		}
		return route(from, to, protocol, message)
	}
	return sentBytes
}

// startClusterWithBacklog returns a stopped node that needs a snapshot of every group.
func startClusterWithBacklog(t *testing.T, seed uint64) (*testCluster, *testNode) {
	c := newCluster(t, seed, 3, 3, backlogGroupCount)
	c.segmentBytes = 4 << 20
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.crashNodes(c.nodes[2])
	c.RunFor(5 * time.Second)
	for group := range fleet.GroupID(backlogGroupCount) {
		c.commitCommands(group, backlogBodyCount, backlogBodyBytes, false)
	}
	c.RunFor(15 * time.Second)
	c.nodes[2].disk = vfs.NewMemory()
	return c, c.nodes[2]
}

func (n *testNode) isComplete() bool {
	return !slices.ContainsFunc(n.host.listGroups(), func(g *group) bool { return !g.isComplete() })
}

func TestRebuildOfManyGroupsWastesLittleOfASlowPath(t *testing.T) {
	const bytesPerSecond = 500_000
	for name, addFault := range map[string]func(*testCluster, *testNode){
		"slow path": func(*testCluster, *testNode) {},
		"slow disk": func(_ *testCluster, node *testNode) { node.loop.MaxBackgroundDelay = 3 * time.Second },
		"partition": func(c *testCluster, node *testNode) {
			c.RunFor(25 * time.Second)
			node.isIsolated = true
			c.RunFor(10 * time.Second)
			node.isIsolated = false
		},
	} {
		for seed := uint64(1); seed <= 2; seed++ {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				c, rebuilt := startClusterWithBacklog(t, seed)
				sentBytes := c.limitInboundRate(rebuilt, bytesPerSecond)
				c.startNodes(rebuilt)
				addFault(c, rebuilt)
				c.waitUntil("the rebuild", 2*time.Second*backlogBytes/bytesPerSecond, func() bool { return c.hasAppliedAll(c.histories) && rebuilt.isComplete() })
				if limitBytes := backlogBytes * 5 / 4; *sentBytes > limitBytes {
					c.failTest("%d bytes were sent, expected at most %d", *sentBytes, limitBytes)
				}
				rebuilt.loop.MaxBackgroundDelay = 0
				c.requireConvergence()
			})
		}
	}
}

func TestImagesForAReturningNodeAreEncodedFewAtATime(t *testing.T) {
	c, rebuilt := startClusterWithBacklog(t, 1)
	leader, encodingCount, maxCount := c.nodes[0], 0, 0
	leader.host.config.Loop = countingLoop{leader.loop, func(delta int) {
		encodingCount += delta
		maxCount = max(maxCount, encodingCount)
	}}
	for _, g := range leader.host.listGroups() {
		g.startUpload(computeRaftID(rebuilt.name), g.writtenVote.Term).manifest.IsRelay = true
	}
	c.RunFor(time.Second)
	for _, g := range leader.host.listGroups() {
		if started := g.uploads[computeRaftID(rebuilt.name)]; started.image == nil || maxCount > maxEncodingCount {
			c.failTest("group %d has an image of %d bytes, and %d were encoded at once", g.id, len(started.image), maxCount)
		}
	}
}

// countingLoop reports each change in the number of its background tasks.
type countingLoop struct {
	loop.Loop
	changeCount func(delta int)
}

func (l countingLoop) RunInBackground(work, done func()) {
	l.changeCount(1)
	l.Loop.RunInBackground(work, func() {
		l.changeCount(-1)
		done()
	})
}

func TestRepairOnASlowPathSendsEachCopyOnce(t *testing.T) {
	const bodyBytes = 500_000
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 1, bodyBytes, false)
	c.requireConvergence()
	repaired := c.nodes[2]
	sentBytes, g := c.limitInboundRate(repaired, bodyBytes/5), repaired.host.groups[0]
	repaired.openError = syscall.EMFILE
	for index, location := range g.storage.Bodies.IterateLocations() {
		g.damaged[index] = &damagedBody{location: location}
	}
	c.waitUntil("the repair", 10*time.Second, g.isComplete)
	if limitBytes := 5 * bodyBytes / 2; *sentBytes > limitBytes {
		c.failTest("%d bytes were sent, expected at most %d", *sentBytes, limitBytes)
	}
}
