package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	convergenceTimeout = 30 * time.Second
	pollInterval       = 5 * time.Millisecond
)

// buildBody returns content that is unique to id.
func buildBody(id uint64, byteCount int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, id*0x9e3779b97f4a7c15), byteCount/8+1)[:byteCount]
}

func encodeCommand(id, releasedIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id), releasedIndex)
}

type storedBody struct {
	_         struct{} `cbor:",toarray"`
	ID        uint64
	ByteCount int
}

type testState struct {
	AppliedIDs []uint64
	Bodies     map[uint64]storedBody
}

// testMachine records the IDs of its commands. A command may release one earlier body.
type testMachine struct {
	testState
	cluster   *testCluster
	groupID   fleet.GroupID
	group     Group
	isLeading bool
}

func (m *testMachine) Apply(applied Entry) any {
	id, releasedIndex := binary.BigEndian.Uint64(applied.Command), binary.BigEndian.Uint64(applied.Command[8:])
	if diverged := m.cluster.divergedNode; diverged != nil && diverged.machines[m.groupID] == m {
		m.cluster.t.Logf("%s applied command %d", diverged.name, id)
	} else if history := m.cluster.histories[m.groupID]; len(m.AppliedIDs) == len(history) {
		m.cluster.histories[m.groupID] = append(history, id)
	} else if expected := history[len(m.AppliedIDs)]; id != expected {
		m.cluster.failTest("group %d applied command %d at index %d, expected %d", m.groupID, id, applied.Index, expected)
	}
	m.AppliedIDs = append(m.AppliedIDs, id)
	if applied.BodyBytes > 0 {
		m.Bodies[applied.Index] = storedBody{ID: id, ByteCount: applied.BodyBytes}
	}
	if _, isRetained := m.Bodies[releasedIndex]; isRetained {
		delete(m.Bodies, releasedIndex)
		m.group.FreeBody(releasedIndex)
	}
	return id
}

func (m *testMachine) Snapshot() func() []byte {
	state := testState{slices.Clip(m.AppliedIDs), maps.Clone(m.Bodies)}
	return func() []byte { return wire.Encode(state) }
}

func (m *testMachine) Restore(snapshot []byte) (err error) {
	if m.testState = (testState{Bodies: map[uint64]storedBody{}}); snapshot != nil {
		_, err = wire.Decode(snapshot, &m.testState)
	}
	return err
}

func (m *testMachine) StartLeading(fence fleet.Fence) {
	cluster := m.cluster
	if m.isLeading || fence == cluster.fences[m.groupID] {
		cluster.failTest("group %d started leading twice, with fence %v", m.groupID, fence)
	}
	if m.isLeading = true; cluster.fences[m.groupID].IsBelow(fence) {
		cluster.fences[m.groupID] = fence
		if expectedCount := len(cluster.histories[m.groupID]); len(m.AppliedIDs) != expectedCount {
			cluster.failTest("the leader of group %d has %d commands, expected %d", m.groupID, len(m.AppliedIDs), expectedCount)
		}
	}
}

func (*testMachine) CheckCommand([]byte) error { return nil }

func (m *testMachine) StopLeading() { m.isLeading = false }

type testNode struct {
	name    string
	disk    *vfs.Memory
	witness vfs.MemoryFile
	loop    *loop.Virtual
	// machineLoop is nil unless the cluster has hasMachineLoops.
	machineLoop       *loop.Virtual
	host              *Host
	machines          map[fleet.GroupID]*testMachine
	isIsolated        bool
	isInboundBlocked  bool
	isOutboundBlocked bool
	fatalError        error
	// openError, if not nil, is the result of opening any file for reading.
	openError error
}

// testCluster checks on every Apply that all replicas follow one history.
type testCluster struct {
	*loop.Scheduler
	t          testing.TB
	network    *transport.Memory
	nodes      []*testNode
	placements []fleet.Placement
	logOutput  bytes.Buffer

	isStandalone    bool
	mayRollBack     bool
	hasMachineLoops bool
	hasWitnesses    bool
	segmentBytes    uint32
	demotionDelay   time.Duration
	delay, jitter   time.Duration
	lossRate        float64
	histories       map[fleet.GroupID][]uint64
	fences          map[fleet.GroupID]fleet.Fence
	acknowledgedIDs map[fleet.GroupID][]uint64
	lastID          uint64
	packetCount     int
	forbidsCreation bool
	// joinRecords, if not nil, stands for the control group's record of the replicas that have not joined.
	joinRecords   map[fleet.GroupID][]string
	isJoinBlocked bool
	// witnessedCommits, if not nil, stands for the control group's record of the sole voters' commits.
	witnessedCommits map[fleet.GroupID]raftlog.Position
	// cutPair are two nodes that cannot reach each other.
	cutPair [2]*testNode
	// divergedNode may apply commands that an override has lost.
	divergedNode *testNode
}

// newCluster places groupCount groups on the first replicaCount nodes, and starts none.
func newCluster(t testing.TB, seed uint64, nodeCount, replicaCount, groupCount int) *testCluster {
	c := &testCluster{
		Scheduler: loop.NewScheduler(seed), t: t, segmentBytes: 64 << 10, delay: 200 * time.Microsecond,
		histories: map[fleet.GroupID][]uint64{}, fences: map[fleet.GroupID]fleet.Fence{}, acknowledgedIDs: map[fleet.GroupID][]uint64{},
	}
	nodesByName := map[string]*testNode{}
	for index := range nodeCount {
		node := &testNode{name: fmt.Sprint("gateway-", index), disk: vfs.NewMemory()}
		c.nodes, nodesByName[node.name] = append(c.nodes, node), node
	}
	for group := range groupCount {
		placement := fleet.Placement{Group: fleet.GroupID(group), Epoch: 1}
		for rank := range replicaCount {
			placement.Replicas = append(placement.Replicas, c.nodes[(group+rank)%replicaCount].name)
		}
		c.placements = append(c.placements, placement)
	}
	c.network = transport.NewMemory(c.Scheduler)
	c.network.Route = func(from, to transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
		c.packetCount++
		receiver := nodesByName[to.Name]
		isDelivered := !nodesByName[from.Name].isIsolated && !nodesByName[from.Name].isOutboundBlocked && !receiver.isIsolated && !receiver.isInboundBlocked && c.Random.Float64() >= c.lossRate
		isCut := slices.Contains(c.cutPair[:], receiver) && slices.Contains(c.cutPair[:], nodesByName[from.Name])
		return c.delay + c.drawDuration(c.jitter), isDelivered && !isCut
	}
	return c
}

func startCluster(t *testing.T, seed uint64, groupCount int) *testCluster {
	c := newCluster(t, seed, 3, 3, groupCount)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	return c
}

func (c *testCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.Random.Int64N(int64(limit) + 1))
}

func (c *testCluster) failTest(format string, arguments ...any) {
	c.t.Helper()
	lines := strings.Split(c.logOutput.String(), "\n")
	c.t.Log(strings.Join(lines[max(len(lines)-60, 0):], "\n"))
	for _, node := range c.listRunningNodes() {
		c.t.Logf("%s: %+v", node.name, node.host.GetStatus())
		for _, g := range node.host.listGroups() {
			c.t.Logf("%s, group %d: %+v, minLog %v, maxCommit %d", node.name, g.id, *g.describeStorage(), g.recovery.minLog, g.recovery.maxCommit)
		}
	}
	c.t.Fatalf("at %v: %s", c.Now(), fmt.Sprintf(format, arguments...))
}

func (c *testCluster) newLogger(node *testNode) *slog.Logger {
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(c.Now())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(&c.logOutput, &slog.HandlerOptions{ReplaceAttr: useVirtualTime})).With("node", node.name)
}

func (c *testCluster) listRunningNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.host == nil })
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.loop, node.machines, node.fatalError = c.NewLoop(), map[fleet.GroupID]*testMachine{}, nil
		config := Config{
			Name: node.name, Loop: node.loop, FS: faultyDisk{node.disk, node}, Random: rand.New(rand.NewPCG(c.Random.Uint64(), 0)),
			IsOnlyCopy: c.mayRollBack, MayRollBack: c.mayRollBack, MayCreateGroup: func(fleet.GroupID) bool { return !c.forbidsCreation },
			Logger: c.newLogger(node), SegmentBytes: c.segmentBytes, DemotionDelay: c.demotionDelay, OnFatal: func(err error) { node.fatalError = err },
			NewStateMachine: func(id fleet.GroupID, group Group) StateMachine {
				node.machines[id] = &testMachine{testState{Bodies: map[uint64]storedBody{}}, c, id, group, false}
				return node.machines[id]
			},
		}
		if c.joinRecords != nil {
			config.JoinGroups = c.buildJoinFunction(node)
		}
		if c.witnessedCommits != nil {
			config.GetWitnessedCommit = func(id fleet.GroupID) (raftlog.Position, bool) { return c.witnessedCommits[id], true }
		}
		if c.hasWitnesses {
			config.Witness, config.ReadBootTime = &node.witness, c.Now
		}
		if c.hasMachineLoops {
			machineLoop := node.loop.NewChild()
			node.machineLoop, config.GetMachineLoop = machineLoop, func(fleet.GroupID) loop.Loop { return machineLoop }
		}
		if !c.isStandalone {
			config.Network = c.network.AddNode(transport.Peer{Name: node.name, Role: fleet.RoleGateway}, node.loop)
		}
		config.Logger.Info("started")
		var err error
		if node.host, err = Open(config); err != nil {
			c.failTest("open %s: %v", node.name, err)
		}
		node.host.SetPlacements(c.placements, true)
	}
}

// crashNodes kills processes and loses unsynced writes.
func (c *testCluster) crashNodes(nodes ...*testNode) {
	for _, node := range nodes {
		c.newLogger(node).Info("crashed")
		node.loop.Kill()
		c.network.RemoveNode(node.name)
		node.host, node.machines, node.disk = nil, nil, node.disk.CloneAfterCrash(c.Random)
	}
}

func (c *testCluster) setReplicas(group fleet.GroupID, nodeIndexes ...int) {
	placement := fleet.Placement{Group: group, Epoch: c.placements[group].Epoch + 1}
	for _, index := range nodeIndexes {
		placement.Replicas = append(placement.Replicas, c.nodes[index].name)
	}
	c.placements[group] = placement
	for _, node := range c.listRunningNodes() {
		node.host.SetPlacements(c.placements, true)
	}
}

// getStatus returns the zero value if the node has no replica of group.
func (n *testNode) getStatus(group fleet.GroupID) GroupStatus {
	for _, status := range n.host.GetStatus() {
		if status.Group == group {
			return status
		}
	}
	return GroupStatus{}
}

func (n *testNode) isLeading(group fleet.GroupID) bool {
	return n.machines[group] != nil && n.machines[group].isLeading
}

// proposeCommand proposes on every node that believes that it leads.
func (c *testCluster) proposeCommand(group fleet.GroupID, bodyBytes int, isRelease bool) {
	for _, node := range c.nodes {
		if !node.isLeading(group) {
			continue
		}
		c.lastID++
		machine, id, releasedIndex := node.machines[group], c.lastID, uint64(0)
		if isRelease && len(machine.Bodies) > 0 {
			releasedIndex = slices.Sorted(maps.Keys(machine.Bodies))[c.Random.IntN(len(machine.Bodies))]
		}
		node.loop.Post(func() {
			machine.group.Propose(encodeCommand(id, releasedIndex), buildBody(id, bodyBytes), func(result any, err error) {
				if err == nil && result != id {
					c.failTest("proposal %d returned %v", id, result)
				} else if err == nil {
					c.acknowledgedIDs[group] = append(c.acknowledgedIDs[group], id)
				}
			})
		})
	}
}

func (c *testCluster) commitCommands(group fleet.GroupID, count, bodyBytes int, isRelease bool) {
	c.t.Helper()
	for range count {
		expectedCount := len(c.acknowledgedIDs[group]) + 1
		c.proposeCommand(group, bodyBytes, isRelease)
		c.waitUntil("a commit", 5*time.Second, func() bool { return len(c.acknowledgedIDs[group]) >= expectedCount })
	}
}

// startLoad proposes a mix of commands, small bodies, large bodies and releases.
func (c *testCluster) startLoad(maxInterval time.Duration) (stop func()) {
	isStopped := false
	var proposeNext func()
	proposeNext = func() {
		if isStopped {
			return
		}
		group := fleet.GroupID(c.Random.IntN(len(c.placements)))
		for range 1 + c.Random.IntN(3) {
			c.proposeCommand(group, c.Random.IntN([]int{1, 100, 2000, 30000}[c.Random.IntN(4)]), c.Random.IntN(10) < 7)
		}
		c.Schedule(c.drawDuration(maxInterval), proposeNext)
	}
	proposeNext()
	return func() { isStopped = true }
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := c.Now() + timeout; !condition(); c.RunFor(pollInterval) {
		if c.Now() >= deadline {
			c.failTest("timeout of %v while waiting for %s", timeout, description)
		}
	}
}

// isSettled reports whether every group has exactly its placed voters, of which the running ones follow a leader.
func (c *testCluster) isSettled() bool {
	isRunning := func(name string) bool {
		return slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.name == name && node.host != nil })
	}
	for _, placement := range c.placements {
		hasLeader := false
		for _, node := range c.nodes {
			if node.host == nil {
				continue
			}
			status, isPlaced := node.getStatus(placement.Group), slices.Contains(placement.Replicas, node.name)
			isVoting := (status.State == StateLeader || status.State == StateFollower) && len(status.Learners) == 0 &&
				slices.Equal(status.Voters, slices.Sorted(slices.Values(placement.Replicas)))
			if isPlaced && !isVoting || !isPlaced && status.State != "" || slices.ContainsFunc(status.Lagging, isRunning) {
				return false
			}
			hasLeader = hasLeader || node.isLeading(placement.Group)
		}
		if !hasLeader {
			return false
		}
	}
	return true
}

// hasAppliedAll reports whether every running, placed replica has applied the given histories.
func (c *testCluster) hasAppliedAll(histories map[fleet.GroupID][]uint64) bool {
	for _, placement := range c.placements {
		for _, node := range c.nodes {
			machine := node.machines[placement.Group]
			if node.host != nil && slices.Contains(placement.Replicas, node.name) && (machine == nil || len(machine.AppliedIDs) < len(histories[placement.Group])) {
				return false
			}
		}
	}
	return true
}

// requireConvergence checks that every replica gets every acknowledged command and every retained body.
func (c *testCluster) requireConvergence() {
	c.t.Helper()
	c.waitUntil("convergence", convergenceTimeout, func() bool { return c.isSettled() && c.hasAppliedAll(c.histories) })
	pendingCount := 0
	for _, placement := range c.placements {
		appliedIDs := slices.Sorted(slices.Values(c.histories[placement.Group]))
		for _, id := range c.acknowledgedIDs[placement.Group] {
			if _, isApplied := slices.BinarySearch(appliedIDs, id); !isApplied {
				c.failTest("acknowledged command %d was lost", id)
			}
		}
		if count := len(appliedIDs); len(slices.Compact(appliedIDs)) != count {
			c.failTest("group %d applied a command twice", placement.Group)
		}
		for _, node := range c.listRunningNodes() {
			machine := node.machines[placement.Group]
			if node.fatalError != nil || node.host.DroppedMessageCount > 0 {
				c.failTest("%s received malformed packets or stopped with error %v", node.name, node.fatalError)
			} else if !slices.Contains(placement.Replicas, node.name) {
				continue
			}
			for _, index := range slices.Sorted(maps.Keys(machine.Bodies)) {
				stored := machine.Bodies[index]
				pendingCount++
				machine.group.ReadBody(index, func(body []byte, err error) {
					if pendingCount--; !bytes.Equal(body, buildBody(stored.ID, stored.ByteCount)) {
						c.failTest("%s returned wrong content for body %d of group %d, with error %v", node.name, index, placement.Group, err)
					}
				})
			}
		}
	}
	c.waitUntil("body reads", convergenceTimeout, func() bool { return pendingCount == 0 })
}
