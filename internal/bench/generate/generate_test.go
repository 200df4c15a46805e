package generate

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

func buildForm(t *testing.T, name string, isShort bool, seed uint64) *workload.Workload {
	t.Helper()
	options := DefaultOptions()
	options.IsShort, options.Seed = isShort, seed
	built, err := BuildWorkload(name, options)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func TestEveryScenarioLoadsAsGenerated(t *testing.T) {
	for _, scenario := range ListScenarios() {
		for _, isShort := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s short=%t", scenario.Name, isShort), func(t *testing.T) {
				t.Parallel()
				outputDirectory := t.TempDir()
				if err := WriteWorkload(buildForm(t, scenario.Name, isShort, 1), outputDirectory); err != nil {
					t.Fatal(err)
				}
				loaded, err := workload.Load(outputDirectory)
				if err != nil {
					t.Fatal(err)
				}
				if !reflect.DeepEqual(formatTables(loaded), formatTables(buildForm(t, scenario.Name, isShort, 1))) {
					t.Error("the loaded workload differs from one with the same seed")
				}
				if slices.Equal(loaded.Traffic, buildForm(t, scenario.Name, isShort, 2).Traffic) {
					t.Error("another seed gives the same traffic")
				}
				expectWithinDuration(t, scenario.Name, loaded)
			})
		}
	}
}

func expectWithinDuration(t *testing.T, name string, w *workload.Workload) {
	t.Helper()
	for _, row := range w.Traffic {
		if row.Start < 0 || row.Start >= w.Duration || row.Bytes < 1 {
			t.Fatalf("row %+v is empty or outside the duration of %g s", row, w.Duration)
		}
	}
	undoneAt := map[string]float64{}
	for _, fault := range w.Faults {
		target := fault.Target
		if strings.HasPrefix(target, "gateway") && name != "quorum-loss" && name != "power-loss" {
			target = "any gateway"
		} else if fault.Action == payloadOff.action {
			target = "the payload of " + target
		}
		if fault.At < undoneAt[target] || fault.At+fault.Duration > w.Duration {
			t.Fatalf("fault %+v overlaps another on %s, or the end at %g s", fault, target, w.Duration)
		}
		undoneAt[target] = fault.At + fault.Duration
	}
}

func TestShortFormsAreSmall(t *testing.T) {
	for _, scenario := range ListScenarios() {
		for seed := range uint64(20) {
			built := buildForm(t, scenario.Name, true, seed)
			expectWithinDuration(t, scenario.Name, built)
			if stations, spacecraft := built.ListNodes(); built.Duration > 30 || len(spacecraft) > 8 || len(stations) > 6 {
				t.Errorf("%s has %g s, %d spacecraft and %d stations", scenario.Name, built.Duration, len(spacecraft), len(stations))
			}
		}
	}
}

func TestStandardFollowsOptions(t *testing.T) {
	built, err := BuildWorkload("standard", Options{Scale: 2, GatewayCount: 5, DownlinkShare: 0.5})
	if err != nil {
		t.Fatal(err)
	}
	pulled := map[string]bool{}
	for _, row := range built.Traffic {
		if row.Kind == workload.KindPull {
			pulled[row.Spacecraft] = true
		}
	}
	stations, spacecraft := built.ListNodes()
	actual := []int{built.GatewayCount, len(stations), len(spacecraft), len(built.Contacts), len(pulled)}
	if expected := []int{5, 48, 600, 78, 35}; !slices.Equal(actual, expected) {
		t.Errorf("gateways, stations, spacecraft, contacts and saturated downlinks are %v, expected %v", actual, expected)
	}
}

func TestMassLOSEndsPassesTogether(t *testing.T) {
	built := buildForm(t, "mass-los", false, 1)
	for window, expected := range map[interval]int{{60, 120}: 15, {180, 240}: 24, {300, 301}: 15, {360, 361}: 24} {
		count := 0
		for _, contact := range built.Contacts {
			if window.start <= contact.End && contact.End <= window.end {
				count++
			}
		}
		if count != expected {
			t.Errorf("%d contacts end in %v, expected %d", count, window, expected)
		}
	}
}

func TestOverfullQueueOffers56GB(t *testing.T) {
	var offeredBytes int64
	for _, row := range buildForm(t, "overfull-queue", false, 1).Traffic {
		if row.Spacecraft == "sat-001" {
			offeredBytes += row.Bytes
		}
	}
	if offeredBytes/1e9 != 56 {
		t.Errorf("sat-001 is offered %d bytes, expected 56 GB", offeredBytes)
	}
}

func TestEveryRoleGetsEveryAction(t *testing.T) {
	const roleCount, actionCount = 3, 11
	for _, isShort := range []bool{false, true} {
		pairs := map[string]bool{}
		for _, name := range []string{"gateway-faults", "gateway-disk-faults", "station-faults", "spacecraft-faults"} {
			for _, fault := range buildForm(t, name, isShort, 1).Faults {
				role, _, _ := strings.Cut(fault.Target, "-")
				pairs[role+" "+fault.Action] = true
			}
		}
		if len(pairs) != roleCount*actionCount {
			t.Errorf("short=%t covers %v, expected %d pairs", isShort, pairs, roleCount*actionCount)
		}
	}
}

func TestBadOptionsAreNamed(t *testing.T) {
	for expected, options := range map[string]Options{
		"expected one of standard": DefaultOptions(),
		"scale is 0":               {},
		"gateway count is 1":       {Scale: 1, GatewayCount: 1},
		"downlink share is NaN":    {Scale: 1, GatewayCount: 3, DownlinkShare: math.NaN()},
	} {
		if _, err := BuildWorkload("other", options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestSlicesAreEvenInNodesRowsAndContacts(t *testing.T) {
	for _, test := range []struct{ scale, sliceCount int }{{1, 4}, {3, 3}, {3, 8}} {
		options := DefaultOptions()
		options.Scale, options.DownlinkShare, options.SmallWriteStreamCount = test.scale, 1, 10_000
		whole, err := BuildWorkload("field", options)
		if err != nil {
			t.Fatal(err)
		}
		parts, err := whole.SplitFleet(test.sliceCount)
		if err != nil {
			t.Fatal(err)
		}
		countLoad := func(w *workload.Workload) []int {
			return []int{len(slices.Concat(w.ListNodes())), len(w.Traffic), len(w.Contacts)}
		}
		for index, part := range parts {
			for dimension, total := range countLoad(whole) {
				if actual := countLoad(part); float64(actual[dimension]*test.sliceCount) > 1.35*float64(total) {
					t.Errorf("slice %d of %+v has %v nodes, rows and contacts of %v", index+1, test, actual, countLoad(whole))
				}
			}
		}
	}
}

func TestImagingRadiosOutrunTheirBackhauls(t *testing.T) {
	for _, isShort := range []bool{false, true} {
		built, actions := buildForm(t, "imaging", isShort, 1), map[string]bool{}
		for _, contact := range built.Contacts {
			if ratio := float64(contact.DownlinkBPS) / float64(built.Network.FindPath(contact.Station, "gateway-1", 0, 0).RateBPS); ratio < 3 || ratio > 6 {
				t.Errorf("%+v is %g times as fast as its backhaul, expected 3 to 6", contact, ratio)
			}
		}
		for _, fault := range built.Faults {
			if slices.Contains(built.ListRecorders(), fault.Target) {
				actions[fault.Action] = true
			}
		}
		if len(actions) != 13 {
			t.Errorf("the recorders get the actions %v, expected 13", actions)
		}
	}
}

func TestOverloadMultipliesTheBaseRate(t *testing.T) {
	built := buildForm(t, "overload", false, 1)
	for index, multiple := range []float64{0.1, 1, 2, 4, 4, 4, 0.1} {
		phase, writeRate := built.Phases[index], 0.0
		middle := (phase.Start + phase.End) / 2
		for _, row := range built.Traffic {
			if row.WriteBytes > 0 && row.Start <= middle && middle < row.Start+8*float64(row.Bytes)/float64(row.RateBPS) {
				writeRate += float64(row.RateBPS) / 8 / float64(row.WriteBytes)
			}
		}
		if math.Abs(writeRate-multiple*defaultBaseWriteRate) > 2 {
			t.Errorf("phase %q offers %g writes a second, expected %g", phase.Name, writeRate, multiple*defaultBaseWriteRate)
		}
	}
}
