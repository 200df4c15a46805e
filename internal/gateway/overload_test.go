package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestSilenceAllowanceFollowsRecentLateness(t *testing.T) {
	var allowance silenceAllowance
	for index, step := range []struct{ now, lateness, expected time.Duration }{
		{0, minLateness / 2, 0},
		{time.Second, minLateness, latenessFactor * minLateness},
		{2 * time.Second, time.Minute, maxSilenceAllowance},
		{latenessMemory, minLateness, maxSilenceAllowance},
		{latenessMemory + 2*time.Second, 0, 0},
	} {
		if allowance.addLateness(step.now, step.lateness); allowance.getDuration(step.now) != step.expected {
			t.Errorf("step %d: the allowance is %s, expected %s", index, allowance.getDuration(step.now), step.expected)
		}
	}
}

func TestStatusNamesTheCustomersThatAGatewayRefuses(t *testing.T) {
	var status api.Status
	routeReports{"gateway-1": {}, "gateway-2": {OverloadedCustomers: []string{"alpha", "beta"}}}.describeOverload(&status)
	if len(status.Problems) != 1 || status.Problems[0].Code != "gateway_overloaded" || !strings.Contains(status.Problems[0].Message, "gateway-2 refuses traffic of alpha, beta") {
		t.Errorf("the problems are %+v, expected one for gateway-2", status.Problems)
	}
}
