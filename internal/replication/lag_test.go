package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	lagBodyBytes   = maxUrgentBytes + 1
	lagWindowCount = 2
	lagDiskDelay   = 15 * time.Millisecond
)

// saturatedGroup keeps a window of proposals in flight on nodes[0] unless that is throttled, as a shard does.
type saturatedGroup struct {
	*testCluster
	follower   *testNode
	isOptional bool
	// longestThrottle is the longest time for which IsThrottled stayed true.
	longestThrottle time.Duration
}

func startSaturatedGroup(t *testing.T) *saturatedGroup {
	c := &saturatedGroup{testCluster: newCluster(t, 1, 3, 3, 1)}
	c.follower, c.segmentBytes = c.nodes[2], 32*lagBodyBytes
	c.startNodes(c.nodes...)
	c.requireConvergence()
	for _, node := range c.nodes {
		node.loop.MaxBackgroundDelay = lagDiskDelay
	}
	c.waitUntil("the preferred leader", convergenceTimeout, func() bool { return c.nodes[0].isLeading(0) })
	unthrottledAt := c.Now()
	var fillWindow func()
	fillWindow = func() {
		if !c.nodes[0].machines[0].group.IsThrottled(!c.isOptional) {
			for unthrottledAt = c.Now(); int(c.lastID)-len(c.acknowledgedIDs[0]) < lagWindowCount; {
				c.proposeCommand(0, lagBodyBytes, false)
			}
		}
		c.longestThrottle = max(c.longestThrottle, c.Now()-unthrottledAt)
		c.Schedule(time.Millisecond, fillWindow)
	}
	fillWindow()
	return c
}

// measureRate returns the commits for each second of duration.
func (c *saturatedGroup) measureRate(duration time.Duration) float64 {
	startCount := len(c.histories[0])
	c.RunFor(duration)
	return float64(len(c.histories[0])-startCount) / duration.Seconds()
}

// limitFollowerRate lets the follower's appends through at bodiesPerSecond.
func (c *saturatedGroup) limitFollowerRate(bodiesPerSecond float64) {
	route, idleAt := c.network.Route, c.Now()
	c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		if to.Name != c.follower.name || len(message) < lagBodyBytes {
			return route(from, to, protocol, message)
		}
		idleAt = max(idleAt, c.Now()) + time.Duration(float64(len(message)/lagBodyBytes)/bodiesPerSecond*float64(time.Second))
		return idleAt - c.Now(), true
	}
}

func (c *saturatedGroup) requireBoundedLag() {
	c.t.Helper()
	lagBytes := int64(len(c.histories[0])-len(c.follower.machines[0].AppliedIDs)) * lagBodyBytes
	if limitBytes := 2 * c.nodes[0].host.getLagLimitBytes(); lagBytes > limitBytes {
		c.failTest("the follower lags by %d bytes, expected at most %d", lagBytes, limitBytes)
	}
}

func TestSlowerFollowerStaysReadyForFailover(t *testing.T) {
	c := startSaturatedGroup(t)
	followerRate := 0.25 * c.measureRate(2*time.Second)
	c.limitFollowerRate(followerRate)
	if rate := c.measureRate(10 * time.Second); rate < 0.95*followerRate {
		c.failTest("the rate is %.0f, expected the follower's %.0f", rate, followerRate)
	}
	c.requireBoundedLag()
	c.crashNodes(c.nodes[1])
	c.RunFor(100 * time.Millisecond)
	if c.measureRate(400*time.Millisecond) == 0 {
		c.failTest("nothing was committed after the faster follower failed")
	}
}

func TestReturningFollowerCatchesUpUnderSaturation(t *testing.T) {
	c := startSaturatedGroup(t)
	fullRate := c.measureRate(2 * time.Second)
	c.limitFollowerRate(0.8 * fullRate)
	c.follower.isIsolated = true
	c.RunFor(2 * time.Second)
	c.follower.isIsolated = false
	if rate := c.measureRate(8 * time.Second); rate < fullRate/2 || c.longestThrottle > (maxSilentTicks+2)*tickInterval {
		c.failTest("the rate fell from %.0f to %.0f, with a throttle of %v", fullRate, rate, c.longestThrottle)
	}
	c.requireBoundedLag()
	c.waitUntil("the backfill", convergenceTimeout, c.follower.isComplete)
}

func TestVerySlowFollowerStopsThrottling(t *testing.T) {
	for _, speedRatio := range []float64{0.001, 0.01} {
		c := startSaturatedGroup(t)
		fullRate := c.measureRate(2 * time.Second)
		c.limitFollowerRate(speedRatio * fullRate)
		c.RunFor(3 * time.Second)
		if rate := c.measureRate(3 * time.Second); rate < 0.9*fullRate || c.longestThrottle > (maxLagTicks+2)*tickInterval {
			c.failTest("with speedRatio %v the rate fell from %.0f to %.0f, with a throttle of %v", speedRatio, fullRate, rate, c.longestThrottle)
		}
		if !c.nodes[0].machines[0].group.IsThrottled(false) {
			c.failTest("with speedRatio %v, proposals that are not preferred still add to the lag", speedRatio)
		}
	}
}

// Each leader of a large cluster gets only a small share of a busy follower.
func TestLargeClusterWaitsForItsShareOfAFollower(t *testing.T) {
	c := startSaturatedGroup(t)
	host := c.nodes[0].host
	c.isOptional = true
	followerRate := 0.5 * float64(host.getLagLimitBytes()) / lagBodyBytes / 3
	for index := range maxLagShareCount {
		host.addPeer(fmt.Sprint("other-", index))
	}
	c.limitFollowerRate(followerRate)
	for range 300 {
		if c.RunFor(100 * time.Millisecond); c.nodes[0].machines[0].group.IsThrottled(true) {
			c.failTest("the lag of other proposals throttles the preferred ones")
		}
	}
	c.crashNodes(c.nodes[1])
	c.RunFor(100 * time.Millisecond)
	if c.measureRate(5*time.Second) == 0 {
		c.failTest("nothing was committed for 5 s after the faster follower failed, at %.1f bodies a second", followerRate)
	}
}

func TestNewLeaderHasTheLogThatALaggingFollowerNeeds(t *testing.T) {
	c := startSaturatedGroup(t)
	c.limitFollowerRate(0.01 * c.measureRate(2*time.Second))
	c.RunFor(10 * time.Second)
	if base, last := c.nodes[1].host.groups[0].storage.Base, c.follower.host.groups[0].storage.GetLast(); base.Index == 0 || base.Index > last.Index {
		c.failTest("the faster follower has trimmed its log up to %d, expected 1 to %d, the end of the slower one's", base.Index, last.Index)
	}
}

func TestGroupWithOneFollowerOvertakesOtherGroupsOnASlowPath(t *testing.T) {
	c := newCluster(t, 1, 4, 3, 3)
	names := []string{c.nodes[0].name, c.nodes[1].name, c.nodes[2].name, c.nodes[3].name}
	c.placements[1].Replicas, c.placements[2].Replicas, c.segmentBytes = names[:3], []string{names[0], names[2], names[3]}, 4<<20
	c.startNodes(c.nodes...)
	c.waitUntil("the preferred leaders", convergenceTimeout, func() bool { return c.nodes[0].isLeading(1) && c.nodes[0].isLeading(2) })
	c.network.GetConditions = func(_, to transport.Peer) (conditions transport.Conditions) {
		if to.Name == names[2] {
			conditions.RateBytesPerSecond = 1e6
		}
		return conditions
	}
	c.crashNodes(c.nodes[3])
	for range 40 {
		c.RunFor(50 * time.Millisecond)
		c.proposeCommand(1, 400<<10, false)
	}
	startCount := len(c.histories[2])
	c.proposeCommand(2, lagBodyBytes, false)
	if c.RunFor(2 * time.Second); len(c.histories[2]) == startCount {
		c.failTest("group 2 committed nothing in 2 s")
	}
}

// Node 0 leads groups 1 to 3, which get a backlog of 8 s for node 2, their only follower. Node 1 led group 5.
func TestElectedLeaderDoesNotWaitBehindGroupsWithOneFollower(t *testing.T) {
	c := newCluster(t, 1, 3, 3, 6)
	names := []string{c.nodes[0].name, c.nodes[1].name, c.nodes[2].name}
	for group := range c.placements {
		c.placements[group].Replicas = names
	}
	c.placements[5].Replicas, c.segmentBytes = []string{names[1], names[0], names[2]}, 32<<20
	c.startNodes(c.nodes...)
	c.waitUntil("the preferred leaders", convergenceTimeout, func() bool {
		return c.nodes[1].isLeading(5) && !slices.ContainsFunc([]fleet.GroupID{1, 2, 3, 4}, func(id fleet.GroupID) bool { return !c.nodes[0].isLeading(id) })
	})
	c.limitInboundRate(c.nodes[2], 4e6)
	c.RunFor(time.Second)
	c.nodes[2].isInboundBlocked = true
	lastIndex := c.nodes[0].host.groups[5].writtenLast.Index
	c.proposeCommand(5, 400<<10, false)
	for c.nodes[0].host.groups[5].writtenLast.Index == lastIndex {
		c.RunFor(c.delay / 2) // The next leader must not learn of the commit, or it would omit the body.
	}
	c.crashNodes(c.nodes[1])
	c.RunFor(2 * c.delay)
	c.nodes[2].isInboundBlocked = false
	for index := range fleet.GroupID(63) {
		c.proposeCommand(1+index%3, maxMessageBytes, false)
	}
	c.waitUntil("the new leader's first commit", 3*time.Second, func() bool { return c.nodes[0].isLeading(5) })
}

func TestSlowOnlyFollowerThrottlesBulkProposals(t *testing.T) {
	c := newCluster(t, 1, 3, 3, 3)
	for group := range c.placements {
		c.placements[group].Replicas = []string{c.nodes[0].name, c.nodes[1].name, c.nodes[2].name}
	}
	c.segmentBytes = defaultSegmentBytes
	c.startNodes(c.nodes...)
	leader := c.nodes[0]
	c.waitUntil("the preferred leaders", convergenceTimeout, func() bool { return leader.isLeading(1) && leader.isLeading(2) })
	c.limitInboundRate(c.nodes[2], 2e6)
	c.crashNodes(c.nodes[1])
	c.RunFor(time.Second)
	for range 200 {
		if !leader.machines[1].group.IsThrottled(true) {
			c.proposeCommand(1, 256<<10, false)
		}
		c.RunFor(25 * time.Millisecond)
	}
	if count := len(c.histories[1]); count < 30 {
		c.failTest("%d bodies were committed in 5 s, expected at least 30 on a full path", count)
	}
	c.proposeCommand(1, 0, false)
	c.waitUntil("the commit of a small command", 2*time.Second, func() bool { return slices.Contains(c.histories[1], c.lastID) })
}

// Groups 1 to 4 have a fast follower, and write small bodies faster than the path to node 2 carries them. Node 2 is the only follower of group 5.
func TestSmallAppendsLeaveTheWindowToAGroupWithOneFollower(t *testing.T) {
	c := newCluster(t, 1, 4, 3, 6)
	names, busyGroups := []string{c.nodes[0].name, c.nodes[1].name, c.nodes[2].name, c.nodes[3].name}, []fleet.GroupID{1, 2, 3, 4}
	for _, group := range busyGroups {
		c.placements[group].Replicas = names[:3]
	}
	c.placements[5].Replicas, c.segmentBytes = []string{names[0], names[2], names[3]}, defaultSegmentBytes
	c.startNodes(c.nodes...)
	c.waitUntil("the preferred leaders", convergenceTimeout, func() bool {
		return c.nodes[0].isLeading(5) && !slices.ContainsFunc(busyGroups, func(id fleet.GroupID) bool { return !c.nodes[0].isLeading(id) })
	})
	c.limitInboundRate(c.nodes[2], 1e6)
	c.crashNodes(c.nodes[3])
	for _, group := range busyGroups {
		c.proposeCommand(group, lagBodyBytes, false) // Later appends follow this one as bulk.
	}
	var writeSmallBodies func()
	writeSmallBodies = func() {
		for _, group := range busyGroups {
			c.proposeCommand(group, maxUrgentBytes/2, false)
		}
		c.Schedule(16*time.Millisecond, writeSmallBodies)
	}
	writeSmallBodies()
	c.RunFor(5 * time.Second)
	c.proposeCommand(5, lagBodyBytes, false)
	proposedID := c.lastID
	c.waitUntil("the commit of group 5", 2*time.Second, func() bool { return slices.Contains(c.histories[5], proposedID) })
}

// Node 2 is the only follower. Groups 2 and 3 keep its window full, so the bodies of group 1 leave the cache while they wait.
func TestWaitingAppendsAreReadAndSentTogether(t *testing.T) {
	c := newCluster(t, 1, 3, 3, 4)
	for group := range c.placements {
		c.placements[group].Replicas = []string{c.nodes[0].name, c.nodes[1].name, c.nodes[2].name}
	}
	c.segmentBytes = 2 << 20
	c.startNodes(c.nodes...)
	leader := c.nodes[0]
	c.waitUntil("the preferred leaders", convergenceTimeout, func() bool { return leader.isLeading(1) && leader.isLeading(2) && leader.isLeading(3) })
	c.limitInboundRate(c.nodes[2], 4e6)
	c.crashNodes(c.nodes[1])
	c.RunFor(time.Second)
	leader.loop.MaxBackgroundDelay = lagDiskDelay
	for step := range 250 {
		c.proposeCommand(1, maxUrgentBytes/2, false)
		if step%5 == 0 {
			c.proposeCommand(1, lagBodyBytes, false)
			c.proposeCommand(fleet.GroupID(2+step%2), maxMessageBytes, false)
		}
		c.RunFor(20 * time.Millisecond)
	}
	c.proposeCommand(1, 0, false)
	c.waitUntil("the commit of a small command", time.Second, func() bool { return slices.Contains(c.histories[1], c.lastID) })
}
