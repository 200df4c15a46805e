package client_test

import (
	"context"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// A cancelled context stands for a round trip that is longer than IsGatewayFailing waits.
func TestFailedProbeCountsWhileTheNextIsUnfinished(t *testing.T) {
	cluster := apitest.Start(t)
	c := cluster.NewClient(apitest.Operator)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	cluster.Gateways[0].Kill()
	for index, expected := range []bool{true, false} {
		if err := c.CheckGateway(t.Context(), index); c.IsGatewayFailing(cancelled, index) != expected {
			t.Errorf("after a probe of gateway %d gave %v, IsGatewayFailing is %t, expected %t", index, err, !expected, expected)
		}
	}
}

func TestStatusPollLeavesAGatewayWithoutQuorum(t *testing.T) {
	cluster := apitest.Start(t)
	c := cluster.NewClient(apitest.Operator)
	for _, hasNoQuorum := range []bool{false, true} {
		cluster.Gateways[0].HasNoQuorum.Store(hasNoQuorum)
		if status, err := c.GetStatus(t.Context()); err != nil || !status.Stations[1].IsReachable {
			t.Errorf("with hasNoQuorum %t, GetStatus returned %+v and %v, expected the stations of a gateway that reaches gs-02", hasNoQuorum, status.Stations, err)
		}
	}
}
