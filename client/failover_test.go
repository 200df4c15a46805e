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
