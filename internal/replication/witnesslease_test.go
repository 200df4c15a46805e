package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// formerMachine is what a gateway leaves behind when it moves. log describes its replica of group 0.
type formerMachine struct {
	disk    *vfs.Memory
	witness vfs.MemoryFile
	log     *peerprotocol.Answer
}

// moveNode restarts node on destination, or with a copy of its disk on a new machine if that is nil.
func (c *testCluster) moveNode(node *testNode, destination *formerMachine) *formerMachine {
	former := &formerMachine{log: node.host.groups[0].describeStorage()}
	c.crashNodes(node)
	former.disk, former.witness, node.witness = node.disk.CloneAfterCrash(c.Random), node.witness, vfs.MemoryFile{}
	if destination != nil {
		node.disk, node.witness = destination.disk, destination.witness
	}
	c.newLogger(node).Info("moved", "isReturn", destination != nil)
	c.startNodes(node)
	return former
}

func TestTwoRestartedProcessesContinueWithoutTheThird(t *testing.T) {
	for seed := range *seedCount {
		c := startWitnessedCluster(t, seed)
		// One lease suffices, and a process renews it while it waits.
		for _, delays := range [][2]time.Duration{{0, 0}, {9 * time.Second, 0}, {time.Second, time.Minute}} {
			c.crashNodes(c.listRunningNodes()...)
			for index, delay := range delays {
				c.RunFor(delay)
				c.startNodes(c.nodes[(seed+uint64(index))%3])
			}
			c.waitUntil("a leader", 5*time.Second, func() bool { return c.findLeader() != nil })
			c.commitCommands(0, 3, 1000, false)
		}
		c.startNodes(c.nodes[(seed+2)%3])
		c.requireConvergence()
	}
}

func TestOnlyGatewaysWithoutWitnessesWaitForALeaseToExpire(t *testing.T) {
	for rebootCount, expectedDelay := range []time.Duration{0, witnessExpiryWait, witnessExpiryWait, witnessExpiryWait} {
		c := startWitnessedCluster(t, 1)
		c.crashNodes(c.nodes...)
		for _, node := range c.nodes[:rebootCount] {
			node.witness = vfs.MemoryFile{}
		}
		c.RunFor(time.Hour)
		c.startNodes(c.nodes...)
		c.waitUntil("a leader", expectedDelay+2*time.Second, func() bool { return c.findLeader() != nil })
		c.requireConvergence()

		// Each lease has begun again.
		c.RunFor(time.Second)
		c.crashNodes(c.nodes...)
		c.startNodes(c.nodes[1:]...)
		c.waitForLeader()
	}
}

// The gateways return as soon as they have committed. The silent gateway has the only other copy.
func TestTwoFormerMachinesDoNotConfirmEachOther(t *testing.T) {
	for _, moveInterval := range []time.Duration{0, 2 * witnessExpiryWait} {
		c := startWitnessedCluster(t, 1)
		silent, moved := c.nodes[0], c.nodes[1:]
		moved[0].isIsolated = true // Otherwise the others would see the end of its process, and demote it.
		c.RunFor(2 * time.Second)
		formerMachines := []*formerMachine{c.moveNode(moved[0], nil)}
		c.RunFor(moveInterval)
		formerMachines, moved[0].isIsolated = append(formerMachines, c.moveNode(moved[1], nil)), false
		c.waitUntil("a recovery", 2*witnessExpiryWait, func() bool { return moved[0].host.groups[0].node != nil || moved[1].host.groups[0].node != nil })
		c.requireConvergence()
		c.commitCommands(0, 3, 1000, false)
		c.requireConvergence()
		c.crashNodes(silent)
		for index, node := range moved {
			c.moveNode(node, formerMachines[index])
		}
		for range 3 { // A process does not renew a lease that has expired.
			c.requireNoLeader()
			c.crashNodes(moved...)
			c.startNodes(moved...)
		}
		c.startNodes(silent)
		c.requireConvergence()
	}
}

// The lagging gateway answers the moved one from another machine, which the third never hears. Only the moved one gets an old disk.
func TestPeerThatAnswersFromAnotherMachineConfirmsNoStaleWitness(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	third, moved, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	third.isIsolated = true
	c.RunFor(2 * time.Second)
	formerOfMoved, formerOfLagging := c.moveNode(moved, nil), c.moveNode(lagging, nil)
	c.waitUntil("the answers", 2*witnessExpiryWait, func() bool {
		answer := moved.host.groups[0].recovery.answers[lagging.host.id]
		return answer != nil && answer.HasOutlastedLeases
	})
	c.moveNode(lagging, formerOfLagging)
	third.isIsolated, moved.isIsolated = false, true
	c.waitUntil("the recovery", 5*time.Second, func() bool { return lagging.host.groups[0].node != nil })
	moved.isIsolated, lagging.isIsolated = false, true
	c.RunFor(5 * time.Second)
	c.proposeCommand(0, 1000, false)
	c.RunFor(time.Second)
	c.crashNodes(third)
	c.moveNode(moved, formerOfMoved)
	lagging.isIsolated = false
	c.RunFor(10 * time.Second)
	c.startNodes(third)
	c.requireConvergence()
}

// The first gateway's former witness knows of the second's move, but not the reverse. Both still have their leases, because
// a recovery beside a recovered peer does not wait. The second answers before it learns that its witness is stale.
func TestWitnessConfirmsNoPeerWhoseWitnessItKnowsToBeStale(t *testing.T) {
	c := startWitnessedCluster(t, 1)
	silent, first, second := c.nodes[0], c.nodes[1], c.nodes[2]
	var formerMachines []*formerMachine
	for _, node := range []*testNode{second, first} {
		formerMachines = append(formerMachines, c.moveNode(node, nil))
		c.waitUntil("the recovery", 2*time.Second, func() bool { return node.host.groups[0].node != nil })
		c.RunFor(tickInterval)
	}
	c.commitCommands(0, 3, 1000, false)
	c.crashNodes(silent, second)
	c.moveNode(first, formerMachines[1])
	c.RunFor((creationDelayTicks + heartbeatTicks) * tickInterval)
	second.disk, second.witness = formerMachines[0].disk, formerMachines[0].witness
	c.startNodes(second)
	replica := first.host.groups[0]
	c.waitUntil("the answer", time.Second, func() bool { return replica.recovery.answers[second.host.id] != nil })
	if answer := replica.recovery.answers[second.host.id]; !answer.IsWitnessed || !answer.HasWitnessLease || !replica.recovery.isWitnessed {
		t.Fatalf("the answer is %+v, expected one from a witness with a lease that confirms the asker's", answer)
	}
	c.requireNoLeader()
	if replica.node != nil {
		t.Fatal("a replica has finished its recovery from an old disk without the silent voter")
	}
	c.startNodes(silent)
	c.requireConvergence()
}

// moveRun moves gateways between machines, restarts them and cuts them off, as long as a disk keeps each commit.
type moveRun struct {
	*testCluster
	formerMachines map[*testNode]*formerMachine
	// rolledBack has the nodes that have returned to an old disk in this round.
	rolledBack []*testNode
}

// mayRollBack allows a second old disk only if the third has everything, and no log has had fewer voters.
func (r *moveRun) mayRollBack(node *testNode, destination *formerMachine) bool {
	intact := slices.DeleteFunc(slices.Clone(r.nodes), func(other *testNode) bool { return other == node || slices.Contains(r.rolledBack, other) })
	if len(intact) != 1 {
		return len(intact) == 2
	}
	kept := intact[0].host.groups[0]
	for _, log := range []*peerprotocol.Answer{destination.log, r.describeLog(0), r.describeLog(1), r.describeLog(2)} {
		if kept.lastWrite != nil || kept.storage.GetLast().IsBefore(log.Last) || kept.storage.Vote.Term < log.Term || len(log.LastVoters) < 3 || len(log.Members.Voters) < 3 {
			return false
		}
	}
	return true
}

func (r *moveRun) describeLog(index int) *peerprotocol.Answer {
	return r.nodes[index].host.groups[0].describeStorage()
}

func (r *moveRun) returnNode(node *testNode) {
	destination, current := r.formerMachines[node], node.host.groups[0].describeStorage()
	if destination == nil {
		return
	}
	if destination.log.Last != current.Last || destination.log.Term != current.Term {
		if !r.mayRollBack(node, destination) {
			return
		}
		r.rolledBack = append(r.rolledBack, node)
	}
	r.formerMachines[node] = r.moveNode(node, destination)
}

func (r *moveRun) injectFault(order []*testNode) {
	affected := [][]*testNode{order[:1], order[1:2], order[:2], order[:2], order}[r.Random.IntN(5)]
	action := r.Random.IntN(6)
	for _, node := range affected {
		switch {
		case action < 2 && r.formerMachines[node] == nil || action == 2:
			r.formerMachines[node] = r.moveNode(node, nil)
		case action < 2:
			r.returnNode(node)
		case action == 3:
			r.crashNodes(node)
			r.startNodes(node)
		}
	}
	r.cutPair = [2]*testNode{}
	for _, node := range r.nodes {
		node.isIsolated = false
	}
	switch network := r.Random.IntN(6); {
	case network < 2:
		order[2].isIsolated = true
	case network == 2:
		order[1].isIsolated = true
	case network == 3:
		r.cutPair = [2]*testNode{order[1], order[2*r.Random.IntN(2)]}
	}
	r.newLogger(order[0]).Info("network", "isolated", fmt.Sprint(r.nodes[0].isIsolated, r.nodes[1].isIsolated, r.nodes[2].isIsolated), "hasCut", r.cutPair[0] != nil)
	r.RunFor(r.drawDuration(time.Second) + []time.Duration{0, time.Second, 4 * time.Second, 4 * time.Second, witnessExpiryWait + time.Second}[r.Random.IntN(5)])
}

func TestRandomMovesLoseNoAcknowledgedProposal(t *testing.T) {
	runSeeds(t, nil, func(t *testing.T, seed uint64) *testCluster {
		c := startWitnessedCluster(t, seed)
		c.jitter = 2 * time.Millisecond
		for range 6 {
			run, stopLoad, order := moveRun{testCluster: c, formerMachines: map[*testNode]*formerMachine{}}, c.startLoad(500*time.Millisecond), slices.Clone(c.nodes)
			c.Random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			for range 2 + c.Random.IntN(6) {
				run.injectFault(order)
			}
			c.cutPair, order[1].isIsolated, order[2].isIsolated = [2]*testNode{}, false, false
			c.waitUntil("a leader and all voters", convergenceTimeout, c.isSettled)
			acknowledgedCount := len(c.acknowledgedIDs[0])
			c.waitUntil("a commit", 5*time.Second, func() bool { return len(c.acknowledgedIDs[0]) > acknowledgedCount })
			stopLoad()
			c.requireConvergence()
		}
		return c
	})
}
