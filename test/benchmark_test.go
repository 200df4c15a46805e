package test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/check"
	"github.com/kovarra-orbital/passvpn/internal/bench/generate"
	"github.com/kovarra-orbital/passvpn/internal/bench/runner"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// TestScenariosKeepPromises checks the history of each short scenario. It has no
// speed target, so it accepts a run that is invalid only because the machine was slow.
func TestScenariosKeepPromises(t *testing.T) {
	executable := getExecutable(t)
	// A light scenario mostly waits for its passes. A heavy one can use two cores.
	heavyNames := []string{"standard", "field", "mass-los", "overfull-queue", "link-fast", "ingest", "overload"}
	coreCount := min(runtime.GOMAXPROCS(0), 12)
	heavySlots, lightSlots := make(chan struct{}, max(coreCount/2, 1)), make(chan struct{}, coreCount)
	var scenarios sync.WaitGroup
	for _, scenario := range generate.ListScenarios() {
		slots := lightSlots
		if slices.Contains(heavyNames, scenario.Name) {
			slots = heavySlots
		}
		scenarios.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			t.Run(scenario.Name, func(t *testing.T) { checkWorkload(t, executable, buildShortWorkload(t, scenario.Name)) })
		})
	}
	scenarios.Wait()
}

func TestGroundNetworkImpairsEveryPath(t *testing.T) {
	t.Parallel()
	source := &workload.Workload{
		Scenario: workload.Scenario{Duration: 5, GatewayCount: 3},
		Contacts: []workload.Contact{{Station: "gs-01", Spacecraft: "sat-001", End: 600, UplinkBPS: 2e6, DownlinkBPS: 10e6}},
		Network: workload.Network{
			{A: "gs-01", B: workload.Gateways, End: 5, DelayMS: 5, Loss: 0.02},
			{A: workload.Engineers, B: workload.Gateways, End: 5, DelayMS: 40},
			{A: workload.Gateways, B: workload.Gateways, End: 5, DelayMS: 20},
		},
	}
	for _, row := range []workload.Traffic{
		{Kind: workload.KindCommand, Bytes: 200}, {Kind: workload.KindFile, Bytes: 1e6}, {Kind: workload.KindPush, Bytes: 1e6, RateBPS: 160, WriteBytes: 1},
	} {
		row.Start, row.Customer, row.Engineer, row.Spacecraft, row.Priority, row.Lifetime = 0.5, "cust-001", "eng-0001", "sat-001", "normal", 86400
		source.Traffic = append(source.Traffic, row)
	}
	report := checkWorkload(t, getExecutable(t), source)
	if report.Network.DroppedCount == 0 || report.Totals.OutcomeCounts["delivered"] != 2 {
		t.Errorf("network is %+v and totals are %+v, expected dropped packets and 2 delivered streams", report.Network, report.Totals)
	}
	if latencies := report.Worst["save_latency"]; len(latencies) != 1 || latencies[0].Value < 0.12 {
		t.Errorf("save latencies are %+v, expected one of at least the 0.12 s of the two round trips", latencies)
	}
}

func buildShortWorkload(t *testing.T, name string) *workload.Workload {
	options := generate.DefaultOptions()
	options.IsShort = true
	source, err := generate.BuildWorkload(name, options)
	requireSuccess(t, err)
	return source
}

// runInOwnProcess runs source through passvpn-bench, because a ground network needs a process with a network namespace of its own.
func runInOwnProcess(ctx context.Context, t *testing.T, executable string, source *workload.Workload, outputDirectory string) {
	device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	skipUnless(t, err == nil && device.Close() == nil, "/dev/net/tun")
	workloadDirectory, benchPath := t.TempDir(), filepath.Join(t.TempDir(), "passvpn-bench")
	requireSuccess(t, generate.WriteWorkload(source, workloadDirectory))
	if output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", benchPath, "../cmd/passvpn-bench").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	hasBucket := source.RecorderLimitBytes > 0 // The other workloads test the inbox.
	run := exec.CommandContext(ctx, benchPath, "run", workloadDirectory, "--output", outputDirectory, "--binary", executable, fmt.Sprint("--bucket=", hasBucket))
	run.Stderr = t.Output()
	_ = run.Run() // The caller judges the history.
}

func runWorkload(t *testing.T, executable string, source *workload.Workload) *check.Report {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	outputDirectory := t.TempDir()
	if len(source.Network) > 0 {
		runInOwnProcess(ctx, t, executable, source, outputDirectory)
	} else {
		requireSuccess(t, runner.Run(ctx, runner.Options{
			Workload: source, OutputDirectory: outputDirectory, Executable: executable, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}))
	}
	report, err := check.WriteReport(outputDirectory)
	requireSuccess(t, err)
	return report
}

func checkWorkload(t *testing.T, executable string, source *workload.Workload) *check.Report {
	report := runWorkload(t, executable, source)
	t.Logf("valid %t, totals %+v", report.IsValid, report.Totals)
	for _, violation := range report.Violations {
		t.Errorf("%s: %s", violation.Promise, violation.Detail)
	}
	for _, reason := range report.InvalidReasons {
		if !strings.HasPrefix(reason, "saturation") && !strings.HasSuffix(reason, " s late") {
			t.Errorf("the run is invalid: %s", reason)
		}
	}
	if len(source.Contacts) == 0 { // Only the drain delivers, and UplinkBytes excludes it.
		if report.Totals.SavedBytes == 0 || report.Totals.OutcomeCounts["delivered"] != len(source.Traffic) {
			t.Errorf("totals are %+v, expected %d delivered streams", report.Totals, len(source.Traffic))
		}
	} else if report.Totals.UplinkBytes == 0 || report.Totals.OutcomeCounts["delivered"] == 0 {
		t.Errorf("totals are %+v, expected delivered bytes and streams", report.Totals)
	}
	return report
}
