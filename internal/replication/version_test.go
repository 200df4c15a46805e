package replication

import (
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestGatewayOfAnotherReleaseIsReportedUntilItIsUpgradedOrStopped(t *testing.T) {
	// This envelope of 73b1aa6 would be valid in today's layout.
	oldEnvelope := []byte{1, 7, 0, 0, 0, 0, 0, 0}
	c := startCluster(t, 1, 1)
	host, sender := c.nodes[0].host, transport.Peer{Name: "old", Role: fleet.RoleGateway}
	for index, endMismatch := range []func(){
		func() { host.handleDisconnect(sender) },
		func() { host.receiveEnvelope(sender, encodeEnvelope(&envelope{})) },
	} {
		host.receiveEnvelope(sender, oldEnvelope)
		host.receiveEnvelope(sender, oldEnvelope)
		logCount := strings.Count(c.logOutput.String(), "another release")
		if actual := host.ListIncompatiblePeers(); !slices.Equal(actual, []string{"old"}) || logCount != index+1 || host.DroppedMessageCount != uint64(2*logCount) {
			t.Fatalf("%v are listed, with %d log lines and %d dropped messages, expected [old], %d and %d", actual, logCount, host.DroppedMessageCount, index+1, 2*index+2)
		}
		if endMismatch(); len(host.ListIncompatiblePeers()) > 0 {
			t.Fatalf("%v are still listed", host.ListIncompatiblePeers())
		}
	}
}

func TestGatewayThatLacksCommandRevision5IsRefused(t *testing.T) {
	host, oldEnvelope := startCluster(t, 1, 1).nodes[0].host, encodeEnvelope(&envelope{})
	oldEnvelope[0] = 2
	host.receiveEnvelope(transport.Peer{Name: "old", Role: fleet.RoleGateway}, oldEnvelope)
	if actual := host.ListIncompatiblePeers(); !slices.Equal(actual, []string{"old"}) || host.DroppedMessageCount != 1 {
		t.Errorf("%v are listed, with %d dropped messages, expected [old] and 1", actual, host.DroppedMessageCount)
	}
}
