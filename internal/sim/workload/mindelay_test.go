package workload

import "testing"

func TestMinDelayCoversEveryPathAndTime(t *testing.T) {
	base := Network{{A: Engineers, B: Gateways, End: 10, DelayMS: 20}, {A: Gateways, B: Gateways, End: 10, DelayMS: 15}}
	for _, test := range []struct {
		network         Network
		expectedDelayMS float64
	}{
		{base, 12},
		{base[:1], 0},
		{append(base[:2:2], Path{A: "gs-01", B: Gateways, End: 10, DelayMS: 50}), 15},
		{append(base[:2:2], Path{A: "gs-01", B: Gateways, End: 9, DelayMS: 50}), 12},
		{append(base[:2:2], Path{A: "gs-01", B: Gateways, End: 10, Loss: 1}), 15},
		{append(base[:2:2], Path{A: "gateway-2", B: "gs-01", Start: 3, End: 4, DelayMS: 7}), 7},
	} {
		source := Workload{Scenario: Scenario{Duration: 10, GatewayCount: 3, BackhaulDelayMS: 12}, Network: test.network, Contacts: []Contact{{Station: "gs-01"}}}
		if actual := source.FindMinDelayMS(); actual != test.expectedDelayMS {
			t.Errorf("the shortest delay of %v is %g ms, expected %g", test.network, actual, test.expectedDelayMS)
		}
	}
}
