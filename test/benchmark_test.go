package test

import (
	"context"
	"log/slog"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"passvpn/internal/bench/check"
	"passvpn/internal/bench/generate"
	"passvpn/internal/bench/runner"
)

// TestScenariosKeepPromises checks the history of each short scenario. It has no
// speed target, so it accepts a run that is invalid only because the machine was slow.
func TestScenariosKeepPromises(t *testing.T) {
	executable := getExecutable(t)
	// A scenario mostly waits for its passes, so more of them fit than t.Parallel would run.
	var scenarios errgroup.Group
	scenarios.SetLimit(min(runtime.GOMAXPROCS(0)+1, 6))
	for _, scenario := range generate.ListScenarios() {
		scenarios.Go(func() error {
			t.Run(scenario.Name, func(t *testing.T) { checkScenario(t, executable, scenario.Name) })
			return nil
		})
	}
	requireSuccess(t, scenarios.Wait())
}

func checkScenario(t *testing.T, executable, name string) {
	options := generate.DefaultOptions()
	options.IsShort = true
	source, err := generate.BuildWorkload(name, options)
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	outputDirectory := t.TempDir()
	requireSuccess(t, runner.Run(ctx, runner.Options{
		Workload: source, OutputDirectory: outputDirectory, Executable: executable, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}))
	report, err := check.WriteReport(outputDirectory)
	requireSuccess(t, err)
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
}
