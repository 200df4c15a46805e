package command

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/runner"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

func TestGatewayCPUsTakesSeveralLists(t *testing.T) {
	const expected = "run --gateway-cpus 0 --gateway-cpus 1-2,5 --gateway-cpus 3 workload --heap-mib 4 7"
	if actual := strings.Join(repeatGatewayCPUsFlag(strings.Fields("run --gateway-cpus 0 1-2,5 3 workload --heap-mib 4 7")), " "); actual != expected {
		t.Errorf("the arguments are %q, expected %q", actual, expected)
	}
}

func TestBadGatewayCPUsAreNamed(t *testing.T) {
	options := &runner.Options{Workload: &workload.Workload{Scenario: workload.Scenario{GatewayCount: 2}}}
	for expected, lists := range map[string][]string{"has 1 lists, expected one for each of 2": {"0"}, `CPU list is "3-1"`: {"0", "3-1"}} {
		if err := pinGateways(options, lists); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
