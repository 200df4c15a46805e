package replication

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const copyCheckInterval = 20 * time.Millisecond

// backfillRun keeps replicas incomplete during other faults, and counts the copies of each committed body throughout.
type backfillRun struct {
	faultRun
	// lastHosts has the latest process of each node, which describes its disk while it is down.
	lastHosts map[*testNode]*Host
	// isBackfillBlocked drops the envelopes that have a copy of a body for a node.
	isBackfillBlocked map[string]bool
	// erasedNode has lost its disk, and the status has not yet reported the end of its rebuild.
	erasedNode *testNode
	erasedAt   time.Duration
}

func startBackfillRun(t *testing.T, seed uint64) *backfillRun {
	c := newCluster(t, seed, []int{3, 3, 4, 6}[seed%4], 3, 2)
	r := &backfillRun{faultRun: faultRun{c, map[*testNode]*vfs.Memory{}}, lastHosts: map[*testNode]*Host{}, isBackfillBlocked: map[string]bool{}}
	r.hasMachineLoops, r.demotionDelay = r.Random.IntN(2) == 0, []time.Duration{0, time.Second}[r.Random.IntN(2)]
	r.delay = []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 40 * time.Millisecond}[r.Random.IntN(3)]
	r.jitter = r.delay
	route := r.network.Route
	r.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
		delay, isDelivered := route(from, to, protocol, data)
		if !r.isBackfillBlocked[to.Name] {
			return delay, isDelivered
		}
		sent, _ := peerprotocol.DecodeEnvelope(data)
		return delay, isDelivered && !slices.ContainsFunc(sent.Messages, func(next *peerprotocol.Message) bool {
			return (next.Backfill != nil || next.Repair != nil) && len(next.Bodies) > 0
		})
	}
	r.startNodes(r.nodes...)
	r.requireConvergence()
	r.checkCopiesPeriodically()
	return r
}

// isRebuildReported reports whether an operator would still wait for erasedNode.
func (r *backfillRun) isRebuildReported() bool {
	return r.erasedNode.host == nil || r.Now() < r.erasedAt+2*time.Second || slices.ContainsFunc(r.placements, func(placement fleet.Placement) bool {
		isAtPlacement := func(node *testNode) bool {
			return node.isLeading(placement.Group) && node.host.groups[placement.Group].election.leadingTicks > 0 && !node.isIsolated &&
				slices.Equal(node.getStatus(placement.Group).Voters, slices.Sorted(slices.Values(placement.Replicas)))
		}
		status := r.erasedNode.getStatus(placement.Group)
		return !slices.ContainsFunc(r.nodes, isAtPlacement) || status.State == StateRecovering || status.IsRebuilding
	})
}

func (r *backfillRun) listHolders(group fleet.GroupID, index uint64, byteCount int) (names []string) {
	for _, node := range r.nodes {
		if host := r.lastHosts[node]; host != nil && host.groups[group] != nil {
			if location := host.groups[group].storage.Bodies.GetLocation(index); int(location.Length) == byteCount && !bodystore.IsMissing(location) {
				names = append(names, node.name)
			}
		}
	}
	return names
}

func (r *backfillRun) checkCopiesPeriodically() {
	r.Schedule(copyCheckInterval, r.checkCopiesPeriodically)
	for _, node := range r.listRunningNodes() {
		r.lastHosts[node] = node.host
	}
	expectedCount := 2
	if r.erasedNode != nil && r.isRebuildReported() {
		expectedCount--
	} else {
		r.erasedNode = nil
	}
	for _, placement := range r.placements {
		// Only a replica that has applied every command knows which bodies are retained.
		group := placement.Group
		current := slices.IndexFunc(r.nodes, func(node *testNode) bool {
			return node.machines[group] != nil && len(node.machines[group].AppliedIDs) == len(r.histories[group])
		})
		if current < 0 {
			continue
		}
		bodies := r.nodes[current].machines[group].Bodies
		for _, index := range slices.Sorted(maps.Keys(bodies)) {
			if holders := r.listHolders(group, index, bodies[index].ByteCount); len(holders) < expectedCount {
				r.failTest("body %d of group %d is on %v, expected %d copies", index, group, holders, expectedCount)
			}
		}
	}
}

func (r *backfillRun) eraseDisk(node *testNode) {
	r.crashNodes(node)
	r.newLogger(node).Info("erasing the disk")
	if node.disk = vfs.NewMemory(); r.oldDisks[node] != nil && r.Random.IntN(2) == 0 {
		node.disk = r.oldDisks[node].CloneAfterCrash(r.Random)
	}
	r.erasedNode, r.erasedAt = node, r.Now()
	r.startNodes(node)
}

func (r *backfillRun) injectFault() {
	node := r.nodes[r.Random.IntN(len(r.nodes))]
	switch action := r.Random.IntN(12); {
	case node.host == nil:
		r.startNodes(node)
	case action < 3:
		node.isIsolated, r.isBackfillBlocked[node.name] = true, true
		r.RunFor(time.Second + r.drawDuration([]time.Duration{2 * time.Second, 12 * time.Second}[r.Random.IntN(2)])) // The second may need a snapshot.
		node.isIsolated = false
	case action == 3:
		r.isBackfillBlocked[node.name] = !r.isBackfillBlocked[node.name]
	case action == 4:
		r.crashNodes(node)
	case action == 5:
		r.crashNodes(r.listRunningNodes()...)
		r.startNodes(r.nodes...)
	case action < 8:
		r.setReplicas(fleet.GroupID(r.Random.IntN(2)), r.Random.Perm(len(r.nodes))[:3]...)
	case action == 8:
		r.oldDisks[node] = node.disk.CloneAfterCrash(r.Random)
	case r.erasedNode == nil || r.erasedNode == node:
		r.eraseDisk(node)
	}
	r.RunFor(r.drawDuration([]time.Duration{300 * time.Millisecond, 4 * time.Second}[r.Random.IntN(2)]))
}

func runBackfillFaults(t *testing.T, seed uint64) *testCluster {
	r := startBackfillRun(t, seed)
	for range 2 {
		stopLoad := r.startLoad(300 * time.Millisecond)
		for range 12 {
			r.injectFault()
		}
		clear(r.isBackfillBlocked)
		r.finishRound(stopLoad)
	}
	return r.testCluster
}

func TestIncompleteReplicasLeaveTwoCopiesOfEachBody(t *testing.T) {
	runSeeds(t, nil, runBackfillFaults)
}
