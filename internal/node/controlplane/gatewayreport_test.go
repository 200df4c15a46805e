package controlplane

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestGatewayRepeatsItsReportOnlyWhileItIsAwaited(t *testing.T) {
	cluster, reportCount := newTestCluster(t), 0
	cluster.leader.config.Membership.LastChangeVersion = 7
	cluster.leader.distributor.submitChange = func(change control.RegistryChange, done func()) {
		if reportCount++; change.Recovery.Gateway != leaderName || change.Recovery.KnownVersion != 7 {
			t.Errorf("the step is %+v, expected Gateway %s and KnownVersion 7", change.Recovery, leaderName)
		}
		done()
	}
	if cluster.publishChange(fleet.Recovery{AwaitedGateways: []string{leaderName, outsideName}}); reportCount < 2 {
		t.Errorf("the awaited gateway sent %d reports, expected at least 2", reportCount)
	}
	reportCount = 0
	if cluster.publishChange(fleet.Recovery{AwaitedGateways: []string{outsideName}}); reportCount != 0 {
		t.Errorf("the gateway sent %d reports while another was awaited, expected 0", reportCount)
	}
}
