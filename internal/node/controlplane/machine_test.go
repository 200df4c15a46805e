package controlplane

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// applyPlanEntry commits an entry that adds 2 contacts, without running the loop.
func (c *testCluster) applyPlanEntry() {
	command, _, err := control.PreparePlanChange(c.leader.GetView(), control.PlanChange{Contacts: newContacts(200, 2), IsMerge: true}, testNow)
	if err != nil {
		c.t.Fatal(err)
	}
	c.leader.machine.Apply(replication.Entry{Command: wire.Encode(control.Command{RequestID: "request", Plan: command})})
}

func TestSnapshotIncludesPendingEntries(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.applyPlanEntry()
	if count := cluster.leader.GetPlan().CountContacts(); count != 200 {
		t.Fatalf("contact count = %d, expected 200: Apply executed the entry on the loop", count)
	}
	pending := cluster.leader.machine.Snapshot()()
	cluster.RunFor(time.Second)
	cluster.checkStation(101, true)
	if !bytes.Equal(pending, cluster.leader.machine.Snapshot()()) {
		t.Error("the snapshot changed when the pending entry was executed")
	}
}

func TestRestoreDiscardsPendingEntries(t *testing.T) {
	cluster := newTestCluster(t)
	expected := cluster.leader.machine.Snapshot()()
	cluster.applyPlanEntry()
	if err := cluster.leader.machine.Restore(expected); err != nil {
		t.Fatal(err)
	}
	if cluster.RunFor(time.Second); !bytes.Equal(expected, cluster.leader.machine.Snapshot()()) {
		t.Error("an entry from before Restore changed the restored state")
	}
	cluster.applyPlanEntry()
	cluster.RunFor(time.Second)
	cluster.checkStation(101, true)
}

func TestOnlyOutsideGatewaysFetchAtOnce(t *testing.T) {
	cluster := newTestCluster(t)
	outside := startService(t, outsideName, cluster.NewLoop(), cluster.memory)
	if cluster.RunFor(2 * time.Second); cluster.leader.isPreferredSource(outsideName) {
		t.Error("a replica prefers another gateway to its log")
	}
	if cluster.extendPlan(); outside.GetPlan().CountContacts() != 202 {
		t.Errorf("the outside gateway has %d contacts 20 ms after a change, expected 202", outside.GetPlan().CountContacts())
	}
}

func TestFragmentsSurviveSnapshotsAndAbandonment(t *testing.T) {
	cluster := newTestCluster(t)
	buildEntries := func(contactCount int) [][]byte {
		command, _, err := cluster.leader.machine.state.ResolvePlanChange("request", control.PlanChange{Contacts: newContacts(0, contactCount)}, testNow)
		entries := splitCommand(wire.Encode(command))
		if err != nil || len(entries) < 3 {
			t.Fatalf("%d entries and error %v, expected at least 3", len(entries), err)
		}
		return entries
	}
	for _, entry := range append(buildEntries(13_000)[:2], buildEntries(12_000)...) {
		cluster.checkStation(100, true)
		cluster.leader.machine.Apply(replication.Entry{Command: entry})
		cluster.leader.machine.Apply(replication.Entry{Command: wire.Encode(control.Command{})})
		if err := cluster.leader.machine.Restore(cluster.leader.machine.Snapshot()()); err != nil {
			t.Fatal(err)
		}
		cluster.RunFor(time.Second)
	}
	cluster.checkStation(6000, true)
	options := rpc.Options{Body: wire.Encode(control.PlanChange{Contacts: newContacts(0, 24_000)})}
	var actual response
	changePlanMethod.Call(cluster.leader.config.Router, fleet.ControlGroup, "next", options, func(reply response, _ []byte, _ error) { actual = reply })
	if cluster.RunFor(time.Second); actual.Result.PlanVersion != 3 {
		t.Errorf("response = %+v, expected plan version 3", actual)
	}
	cluster.checkStation(12_000, true)
}

func TestProposedFragmentIsRejected(t *testing.T) {
	cluster := newTestCluster(t)
	var actual response
	options := rpc.Options{Body: []byte{flagFragment | flagFirst}}
	proposeMethod.Call(cluster.leader.config.Router, fleet.ControlGroup, proposeRequest{}, options, func(reply response, _ []byte, _ error) { actual = reply })
	if cluster.RunFor(time.Second); actual.Error == nil || cluster.leader.machine.fragments != nil {
		t.Errorf("response = %+v with fragments %v, expected an error and no fragment", actual, cluster.leader.machine.fragments)
	}
}
