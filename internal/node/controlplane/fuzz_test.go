package controlplane

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// FuzzStationMessage sends one station's message to a gateway and another station. Plan changes must still reach the latter.
func FuzzStationMessage(f *testing.F) {
	for kind := kindSubscribe; kind <= kindLog; kind++ {
		f.Add(wire.AppendEncoded(wire.Encode(message{Kind: kind, Revision: 9}), control.Update{RegistryVersion: 9}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		cluster := newTestCluster(t)
		network := cluster.memory.AddNode(transport.Peer{Name: "gs-1", Role: fleet.RoleStation}, cluster.NewLoop())
		for _, name := range []string{leaderName, stationName} {
			network.Send(name, transport.ProtocolControl, transport.ClassUrgent, data)
		}
		cluster.RunFor(10 * time.Millisecond)
		cluster.extendPlan()
		cluster.checkStation(101, true)
	})
}

// FuzzLeaderCall requires a reply to any body, and that a rejected one changes nothing.
func FuzzLeaderCall(f *testing.F) {
	f.Add(wire.Encode(control.PlanChange{Contacts: newContacts(200, 2), IsMerge: true}), true)
	f.Add(wire.Encode(control.Command{Registry: &control.RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: "gs-2"}}}}}), false)
	f.Add([]byte{flagFragment}, false)
	f.Fuzz(func(t *testing.T, body []byte, isPlanChange bool) {
		cluster := newTestCluster(t)
		var actual *response
		before, done := cluster.leader.machine.Snapshot()(), func(reply response, _ []byte, _ error) { actual = &reply }
		if router, options := cluster.leader.config.Router, (rpc.Options{Body: body}); isPlanChange {
			changePlanMethod.Call(router, fleet.ControlGroup, "request", options, done)
		} else {
			proposeMethod.Call(router, fleet.ControlGroup, proposeRequest{}, options, done)
		}
		if cluster.RunFor(time.Second); actual == nil || actual.Error != nil && !bytes.Equal(before, cluster.leader.machine.Snapshot()()) {
			t.Fatalf("the response is %+v, expected success, or an error without a change", actual)
		}
	})
}

func FuzzEntriesLeaveARestorableSnapshot(f *testing.F) {
	f.Add([]byte{flagFragment | flagFirst, wire.Version}, append([]byte{flagFragment | flagLast}, wire.Encode(control.Command{RequestID: "request"})[1:]...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		replica := newTestCluster(t).leader.machine
		replica.Apply(replication.Entry{Command: first})
		replica.Apply(replication.Entry{Command: second})
		if _, _, err := executeEntries(replica.state, replica.pending); err != nil {
			return // The node halts.
		}
		expected := replica.Snapshot()()
		if err := replica.Restore(expected); err != nil || !bytes.Equal(replica.Snapshot()(), expected) {
			t.Fatalf("the restored state differs; error %v", err)
		}
	})
}
