package replication

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func startClusterWithMachineLoops(t *testing.T) *testCluster {
	c := newCluster(t, 1, 3, 3, 1)
	c.hasMachineLoops = true
	c.startNodes(c.nodes...)
	c.requireConvergence()
	c.waitUntil("the placed leader", time.Minute, func() bool { return c.nodes[0].isLeading(0) })
	return c
}

func TestCheckpointWaitsForLateMachine(t *testing.T) {
	c := startClusterWithMachineLoops(t)
	follower := c.nodes[1]
	c.commitCommands(0, 10, 20_000, false)
	follower.machineLoop.Pause()
	c.commitCommands(0, 5, 0, true)
	c.RunFor(time.Second)
	follower.loop.Post(follower.host.startCheckpoint)
	c.commitCommands(0, 3, 100, true)
	if c.RunFor(time.Second); !follower.host.checkpoints.isRunning {
		t.Fatal("no checkpoint waits for the paused machine")
	}
	follower.machineLoop.Resume()
	c.waitUntil("the checkpoint", time.Second, func() bool { return !follower.host.checkpoints.isRunning })
	c.crashNodes(follower)
	c.startNodes(follower)
	c.requireConvergence()
	if c.RunFor(15 * time.Second); follower.getStatus(0).BodyCount != 5 {
		t.Errorf("the restarted follower retains %d bodies, expected 5", follower.getStatus(0).BodyCount)
	}
}

func TestLateMachineKeepsLeadership(t *testing.T) {
	c := startClusterWithMachineLoops(t)
	fence := c.fences[0]
	c.nodes[0].machineLoop.Pause()
	if c.RunFor(5 * time.Second); c.fences[0] != fence {
		t.Errorf("the fence is %v, expected %v", c.fences[0], fence)
	}
}

func TestProposalOfEndedLeadershipFailsUnderTheNext(t *testing.T) {
	c := startClusterWithMachineLoops(t)
	leader := c.nodes[0]
	leader.machineLoop.Pause()
	var actual error
	leader.machineLoop.Post(func() {
		leader.machines[0].group.Propose(encodeCommand(1, 0), nil, func(_ any, err error) { actual = err })
	})
	leader.isIsolated = true
	c.RunFor(5 * time.Second)
	leader.isIsolated = false
	c.waitUntil("the return of leadership", time.Minute, func() bool { return leader.getStatus(0).State == StateLeader })
	leader.machineLoop.Resume()
	if c.RunFor(time.Second); !errors.Is(actual, ErrNotLeader) || len(c.histories[0]) > 0 {
		t.Errorf("the proposal returned %v and the history is %v, expected ErrNotLeader and none", actual, c.histories[0])
	}
}

func TestLateMachineBoundsItsBacklog(t *testing.T) {
	const commandBytes = 256 << 10
	c := startClusterWithMachineLoops(t)
	leader, follower := c.nodes[0], c.nodes[1]
	follower.machineLoop.Pause()
	for id := range uint64(3 * maxUnappliedBytes / commandBytes) {
		leader.machines[0].group.Propose(append(encodeCommand(id, 0), make([]byte, commandBytes)...), nil, nil)
		c.RunFor(200 * time.Millisecond)
	}
	if actual := follower.host.groups[0].runner.unappliedBytes.Load(); actual > maxUnappliedBytes+2*commandBytes {
		t.Errorf("%d bytes wait for the machine, expected about %d", actual, maxUnappliedBytes)
	}
	follower.machineLoop.Resume()
	c.requireConvergence()
}

func TestStalledMachineIsOfferedNoLeadershipAndThrottlesNothing(t *testing.T) {
	c := startClusterWithMachineLoops(t)
	stalled, successor := c.nodes[0], c.nodes[1]
	stalled.machineLoop.Pause()
	stalled.host.config.IsMachineStalled = func(fleet.GroupID) bool { return true }
	c.waitUntil("the successor's leadership", time.Second, func() bool { return successor.isLeading(0) })
	group := successor.machines[0].group
	for id := range uint64(60) {
		if id >= 30 { // Until then the stalled replica is caught up, for longer than returnTicks.
			group.Propose(append(encodeCommand(id, 0), make([]byte, maxUnappliedBytes/16)...), nil, nil)
		}
		if c.RunUntil(returnTicks*tickInterval/20, func() bool { return successor.host.groups[0].node.BasicStatus().LeadTransferee != 0 }) {
			t.Fatal("the successor started a transfer to the stalled replica")
		}
	}
	if _, isTracked := successor.host.groups[0].lag.followers[stalled.host.id]; isTracked {
		t.Error("the stalled replica counts toward the lag limit")
	}
	stalled.host.config.IsMachineStalled = nil
	stalled.machineLoop.Resume()
	c.waitUntil("the return of leadership", time.Minute, func() bool { return stalled.getStatus(0).State == StateLeader })
	c.requireConvergence()
}

func TestLeadershipReturnsToARebuildingReplicaOnlyAfterItsRebuild(t *testing.T) {
	c := startClusterWithMachineLoops(t)
	preferred, successor := c.nodes[0], c.nodes[1]
	preferred.machines[0].group.SetRebuilding(true)
	preferred.host.config.IsMachineStalled = func(fleet.GroupID) bool { return true }
	c.waitUntil("the successor's leadership", time.Second, func() bool { return successor.isLeading(0) })
	preferred.host.config.IsMachineStalled = nil
	if c.RunUntil(time.Minute, func() bool { return !successor.isLeading(0) }) {
		t.Fatal("the successor handed over while the preferred replica was rebuilding")
	}
	if !preferred.getStatus(0).IsRebuilding {
		t.Error("the status of the rebuilding replica has no IsRebuilding")
	}
	preferred.machines[0].group.SetRebuilding(false)
	c.waitUntil("the return of leadership", time.Minute, func() bool { return preferred.isLeading(0) })
}

// recordingDecoder records the order of its calls.
type recordingDecoder struct {
	StateMachine
	calls []string
}

func (d *recordingDecoder) Apply(entry Entry) any {
	d.calls = append(d.calls, string(entry.Command))
	return nil
}

func (d *recordingDecoder) DecodeSnapshot(snapshot []byte) (func(), error) {
	return func() { d.calls = append(d.calls, string(snapshot)) }, nil
}

func TestEntriesWaitForSnapshotThatIsDecodedInBackground(t *testing.T) {
	c := startClusterWithMachineLoops(t)
	runner := c.nodes[1].host.groups[0].runner
	decoder := &recordingDecoder{StateMachine: runner.machine}
	runner.machine = decoder
	expected := []string{"snapshot 1", "entry 1", "snapshot 2", "entry 2"}
	for pair := range slices.Chunk(expected, 2) {
		runner.restoreState([]byte(pair[0]))
		runner.applyEntry(Entry{Command: []byte(pair[1])}, nil)
	}
	if c.RunFor(time.Second); !slices.Equal(decoder.calls, expected) {
		t.Errorf("the calls are %q, expected %q", decoder.calls, expected)
	}
}
