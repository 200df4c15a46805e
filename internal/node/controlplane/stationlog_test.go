package controlplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// publishChange makes the leader publish the next registry version, with one more logged change.
func (c *testCluster) publishChange(recovery fleet.Recovery) {
	view := c.leader.GetView()
	records := view.Registry.Records
	records.Version++
	records.Recovery = recovery
	records.ChangeLog = []fleet.SealedChange{{Version: records.Version, Ciphertext: make([]byte, 4*maxUndelayedBytes)}}
	c.leader.publishView(control.View{Registry: fleet.NewRegistry(records), Plan: view.Plan})
	c.RunFor(2 * time.Second)
}

func TestStationStoresEachLoggedChangeWithoutDelay(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.publishChange(fleet.Recovery{})
	cluster.publishChange(fleet.Recovery{})
	cluster.restartStation()
	if actual, expected := cluster.station.GetRegistry().GetLastChange().Version, cluster.leader.GetRegistry().Version; actual != expected {
		t.Fatalf("the stored log ends at version %d, expected %d", actual, expected)
	}
}

func TestSuspendedClusterNeitherUpdatesNorHearsAStationThatHasReported(t *testing.T) {
	for _, suspension := range []fleet.Suspension{fleet.SuspensionReplaying, fleet.SuspensionReview, ""} {
		t.Run(fmt.Sprint("suspension=", suspension), func(t *testing.T) {
			cluster, isHeard := newTestCluster(t), false
			cluster.leader.FilterStations(cluster.leader.config.Network).SetHandler(transport.ProtocolClock, func(transport.Peer, []byte) { isHeard = true })
			cluster.publishChange(fleet.Recovery{Suspension: suspension})
			cluster.station.config.Network.Send(leaderName, transport.ProtocolClock, transport.ClassUrgent, []byte{1})
			cluster.RunFor(time.Second)
			if isUpdated, expected := len(cluster.station.GetRegistry().ChangeLog) > 0, suspension == ""; isUpdated != expected || isHeard != expected {
				t.Fatalf("isUpdated is %t and isHeard is %t, expected both %t", isUpdated, isHeard, expected)
			}
		})
	}
}
