package station

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestOnlyShardReplicasGetFrequentUpdates(t *testing.T) {
	f := newFixture(t, buildContact("gs-2", "sat-2", 3, 30))
	f.gateways["gateway-2"].Subscribe(2, fleet.Fence{Epoch: 1, Term: 1})
	observer := f.gateways["gateway-1"]
	if f.runUntil(3.15); !observer.IsInContact(2) {
		t.Fatal("gateway-1 has no route 0.15 s after AOS")
	}
	observer.OnRouteChange(func(fleet.SpacecraftID) { t.Errorf("the route changed on gateway-1 at %s", f.Now()) })
	updateCounts := map[string]int{}
	f.memory.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		if from.Name == "gs-2" && protocol == transport.ProtocolBackhaul && radio.GetKind(message) == backhaul.KindUpdate {
			updateCounts[to.Name]++
		}
		return f.routeMessage(from, to, protocol, message)
	}
	if f.runUntil(13.15); updateCounts["gateway-1"] != 10 || updateCounts["gateway-2"] != 40 {
		t.Errorf("update counts in 10 s = %v, expected 10 for gateway-1 and 40 for the replica gateway-2", updateCounts)
	}
	f.gateways["gateway-2"].Unsubscribe(2)
	f.runUntil(16)
	clear(updateCounts)
	if f.runUntil(17); updateCounts["gateway-2"] != 20 {
		t.Errorf("update counts in 1 s of an unserved pass = %v, expected 20 for gateway-2", updateCounts)
	}
}

func TestOtherGatewaysHearOnlyOfUnservedPasses(t *testing.T) {
	f := newFixture(t, buildContact("gs-2", "sat-2", 3, 30))
	f.sources = nil
	replica, other := f.gateways["gateway-2"], f.gateways["gateway-1"]
	replica.Subscribe(2, fleet.Fence{Epoch: 1, Term: 1})
	f.memory.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		if to.Name == "gateway-1" && f.Now() < toTime(5) {
			t.Errorf("%s sent a message to gateway-1, which is neither a replica nor a source", from.Name)
		}
		return f.routeMessage(from, to, protocol, message)
	}
	f.runUntil(5)
	// The shard moves, and the station does not learn of it.
	replica.Unsubscribe(2)
	other.Subscribe(2, fleet.Fence{Epoch: 1, Term: 2})
	f.runUntil(8)
	f.assertArrivals("gateway-1", 7, 8, 195, 205)
	f.setPlan()
	if f.runUntil(8.1); replica.IsInContact(2) || other.IsInContact(2) {
		t.Error("a route remains after its contact was cancelled")
	}
}

func TestReplicasOfFutureContactsHearTheStation(t *testing.T) {
	f := newFixture(t, buildContact("gs-2", "sat-2", 6000, 6600))
	f.sources = nil
	f.runUntil(5)
	if isReplicaServed, isOtherServed := f.gateways["gateway-2"].IsStationReachable("gs-2"), f.gateways["gateway-1"].IsStationReachable("gs-2"); !isReplicaServed || isOtherServed {
		t.Errorf("IsStationReachable is %t on the replica and %t on the other gateway, expected true and false", isReplicaServed, isOtherServed)
	}
}

func TestReceiveOnlyPassIsNoContactForCommands(t *testing.T) {
	contact := buildContact("gs-1", "sat-1", 1, 30)
	contact.Rates[0].UplinkBPS = 0
	f := newFixture(t, contact)
	f.runUntil(3)
	if gateway := f.gateways["gateway-1"]; len(gateway.ListRoutes(1)) != 1 || gateway.IsInContact(1) {
		t.Errorf("routes are %+v and IsInContact is %t, expected one route and false", gateway.ListRoutes(1), gateway.IsInContact(1))
	}
}

func TestStationThatHearsNoGatewayIsUnreachable(t *testing.T) {
	f := newFixture(t, buildContact("gs-2", "sat-2", 3, 60))
	gateway := f.gateways["gateway-2"]
	gateway.Subscribe(2, fleet.Fence{Epoch: 1, Term: 1})
	f.memory.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		delay, isDelivered := f.routeMessage(from, to, protocol, message)
		return delay, isDelivered && (to.Name != "gs-2" || protocol != transport.ProtocolBackhaul || f.Now() < toTime(5) || f.Now() > toTime(20))
	}
	for _, step := range []struct {
		seconds    float64
		isExpected bool
	}{{8, true}, {13, false}, {20, false}, {21.5, true}} {
		if f.runUntil(step.seconds); gateway.IsStationReachable("gs-2") != step.isExpected || gateway.IsInContact(2) != step.isExpected {
			t.Errorf("at %g s IsStationReachable is %t and IsInContact %t", step.seconds, gateway.IsStationReachable("gs-2"), gateway.IsInContact(2))
		}
	}
}
