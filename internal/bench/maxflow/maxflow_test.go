package maxflow

import (
	"math"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// buildWorkload has a pass of 100 MB until second 10, a backhaul of 1 MB/s until second 100, and a recorder of 50 MB.
func buildWorkload() *workload.Workload {
	return &workload.Workload{
		Scenario: workload.Scenario{Duration: 100, GatewayCount: 3, RecorderLimitBytes: 50e6},
		Contacts: []workload.Contact{{Station: "gs-01", Spacecraft: "sat-001", End: 10, DownlinkBPS: 80e6}},
		Network:  workload.Network{{A: "gs-01", B: workload.Gateways, End: 100, RateBPS: 8e6}},
		Traffic:  []workload.Traffic{{Spacecraft: "sat-001", Kind: workload.KindFile, Bytes: 200e6}},
	}
}

func TestEachLimitBoundsTheFlow(t *testing.T) {
	addFault := func(action, target string, at, duration float64) func(*workload.Workload) {
		return func(w *workload.Workload) {
			w.Faults = []workload.Fault{{Action: action, Target: target, At: at, Duration: duration}}
		}
	}
	for name, test := range map[string]struct {
		modify     func(*workload.Workload)
		expectedMB float64
	}{
		"recorder":      {func(*workload.Workload) {}, 60},
		"no recorder":   {func(w *workload.Workload) { w.RecorderLimitBytes = 0 }, 10},
		"duration":      {func(w *workload.Workload) { w.Duration = 30.5 }, 30.5},
		"offered bytes": {func(w *workload.Workload) { w.Traffic[0].Bytes = 7e6 }, 7},
		"late offer":    {func(w *workload.Workload) { w.Traffic[0].Start = 8 }, 20},
		"radio loss": {func(w *workload.Workload) {
			w.Radio = []workload.Radio{{Station: "gs-01", Spacecraft: "sat-001", End: 10, Loss: 0.6}}
		}, 40},
		"wipe":             {addFault(history.ActionWipe, "gs-01-recorder", 20, 1), 20},
		"stopped recorder": {addFault(history.ActionKill, "gs-01-recorder", 20, 70), 30},
		"stopped station":  {addFault(history.ActionKill, "gs-01", 2, 90), 20},
		"late return":      {addFault(history.ActionPartition, "gs-01", 0, 75), 25},
		"second site": {func(w *workload.Workload) {
			w.Contacts = append(w.Contacts, workload.Contact{Station: "gs-02", Spacecraft: "sat-001", Start: 50, End: 70, DownlinkBPS: 80e6})
		}, 200},
		"overlap": {func(w *workload.Workload) {
			w.Contacts = append(w.Contacts, workload.Contact{Station: "gs-02", Spacecraft: "sat-001", End: 10, DownlinkBPS: 80e6})
		}, 100},
	} {
		w := buildWorkload()
		test.modify(w)
		if actualMB := ComputeBytes(w) / 1e6; math.Abs(actualMB-test.expectedMB) > 1e-6 {
			t.Errorf("%s: the flow is %g MB, expected %g", name, actualMB, test.expectedMB)
		}
	}
}
