package controlplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestStationFollowsFewGatewaysAndSurvivesTheirLoss(t *testing.T) {
	cluster := newTestCluster(t)
	startService(t, outsideName, cluster.NewLoop(), cluster.memory)
	for index := 3; index <= 8; index++ {
		name := fmt.Sprint("gateway-", index)
		change := control.RegistryChange{Add: fleet.Records{Gateways: []fleet.Gateway{{Name: name}}}}
		cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(control.Result, error) {})
		startService(t, name, cluster.NewLoop(), cluster.memory)
	}
	cluster.RunFor(5 * time.Second)
	sources := cluster.station.ListSources()
	if len(sources) != liveSourceCount || slices.Contains(sources, leaderName) {
		t.Fatalf("sources = %v, expected %d without the leader", sources, liveSourceCount)
	}
	// The sources are cut off first from the other gateways, and then from the station too.
	for index, isStationCutOff := range []bool{false, true} {
		cluster.memory.Route = func(from, to transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
			return time.Millisecond, slices.Contains(sources, from.Name) == slices.Contains(sources, to.Name) || from.Role != to.Role && !isStationCutOff
		}
		cluster.extendPlan()
		cluster.RunFor(1100 * time.Millisecond)
		cluster.checkStation(101+index, true)
	}
	if cluster.RunFor(5 * time.Second); len(cluster.station.ListSources()) != 2*liveSourceCount {
		t.Errorf("sources = %v, expected %v and as many others", cluster.station.ListSources(), sources)
	}
}

func TestStationDropsAConfiguredGatewayThatWasRemoved(t *testing.T) {
	cluster := newTestCluster(t)
	record := fleet.Records{Gateways: []fleet.Gateway{{Name: "removed"}}}
	for _, change := range []control.RegistryChange{{Add: record}, {Remove: record}} {
		cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(_ control.Result, err error) {
			if err != nil {
				t.Error(err)
			}
		})
		cluster.RunFor(time.Second)
	}
	cluster.station.config.Gateways = []string{leaderName, "removed"}
	if names := cluster.station.ListGateways(); slices.Contains(names, "removed") {
		t.Errorf("the station follows %v", names)
	}
	cluster.station.config.RestoredGeneration = 1
	if names := cluster.station.ListGateways(); !slices.Contains(names, "removed") {
		t.Errorf("after a later restore, the station follows only %v", names)
	}
}

func TestStationFollowsAndNoIDRepeatsAfterAnOverrideLosesChanges(t *testing.T) {
	cluster := newTestCluster(t)
	snapshot := cluster.leader.machine.Snapshot()()
	addCustomer := func(name string) fleet.CustomerID {
		var added fleet.Records
		change := control.RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: name}}}}
		cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(result control.Result, _ error) { added = result.Added })
		cluster.RunFor(time.Second)
		return added.Customers[0].ID
	}
	lostID := addCustomer("lost")
	for range 3 {
		cluster.extendPlan()
	}
	cluster.checkStation(103, true)
	machine := cluster.leader.machine
	machine.StopLeading()
	if err := machine.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	machine.StartLeading(fleet.Fence{Epoch: 2, Term: 1})
	if id := addCustomer("later"); id <= lostID {
		t.Errorf("the new customer has ID %d, expected one above the lost %d", id, lostID)
	}
	cluster.checkStation(100, true)
	cluster.extendPlan()
	cluster.RunFor(time.Second)
	cluster.checkStation(101, true)
}
