// Package command implements passvpn-bench. Results go to stdout and progress to stderr.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/bench/generate"
	"github.com/kovarra-orbital/passvpn/internal/bench/runner"
	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/ground"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// The exit codes.
const (
	exitSuccess = iota
	exitFailure
	exitUsage
)

var nodeRoles = []fleet.Role{fleet.RoleGateway, fleet.RoleStation, fleet.RoleRecorder, fleet.RoleSpacecraft, fleet.RoleRadio}

// Run executes one command line and returns its exit code. It also accepts the
// node commands of passvpn, so that a run needs no second program.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	if len(arguments) > 0 && slices.Contains(nodeRoles, fleet.Role(arguments[0])) {
		return cli.Run(ctx, arguments, stdin, stdout, stderr)
	}
	isParsed := false
	root := &cobra.Command{
		Use: "passvpn-bench", Short: "Measure a local passvpn cluster, and check its promises", SilenceErrors: true, SilenceUsage: true,
		PersistentPreRun: func(command *cobra.Command, _ []string) { isParsed = command.ValidateRequiredFlags() == nil },
	}
	root.AddCommand(newRunCommand(), newCheckCommand(), newGenerateCommand(), newPrepareCommand(), newRunPartCommand())
	root.SetArgs(repeatGatewayCPUsFlag(arguments))
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	} else if request, isRequest := errors.AsType[isolationRequest](err); isRequest {
		return request.runIsolated(ctx, arguments, stdout, stderr)
	}
	fmt.Fprintln(stderr, "passvpn-bench:", err)
	if isParsed {
		return exitFailure
	}
	fmt.Fprintf(stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
	return exitUsage
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print the whole report as JSON")
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run WORKLOAD_DIRECTORY --output DIRECTORY",
		Short: "Drive a workload through a real cluster; fail on any violation",
		Args:  cobra.ExactArgs(1),
	}
	configureRun(command, func(options *runner.Options, arguments []string) (err error) {
		options.Workload, err = workload.Load(arguments[0])
		return err
	})
	return command
}

// configureRun gives command the flags and the action of a run. loadWorkload completes the options from the arguments.
func configureRun(command *cobra.Command, loadWorkload func(options *runner.Options, arguments []string) error) {
	var options runner.Options
	flags, isJSON := command.Flags(), addJSONFlag(command)
	flags.StringVar(&options.OutputDirectory, "output", "", "`directory` for history.jsonl, report.json and logs")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` under which the nodes keep their data during the run (default: the output directory)")
	flags.StringVar(&options.SpacecraftDataDirectory, "spacecraft-data-dir", "", "`directory` for the data of the spacecraft (default: --data-dir)")
	flags.StringVar(&options.Executable, "binary", "", "passvpn `program` that the nodes run (default: this program)")
	flags.BoolVar(&options.IsProfiled, "pprof", false, "save CPU and heap profiles of the gateways every 10 s, and a CPU profile of the runner")
	flags.BoolVar(&options.HasBucket, "bucket", false, "send files on to a verifying S3 server in the runner")
	cpuLists := flags.StringArray(gatewayCPUsFlag, nil, "`LIST...` of CPUs, such as 0-3,8, for each gateway; the rest of the run uses the others")
	// It is off because it costs that memory, and needed from about ten saturated passes on 8 cores. See journal/scaling.md.
	heapMiB := flags.Uint16("heap-mib", 0, "memory that the runner takes at its start, so that garbage collection does not stall it")
	_ = command.MarkFlagRequired("output") // The flag exists.
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if err := loadWorkload(&options, arguments); err != nil {
			return err
		}
		if len(options.Workload.Network) > 0 && !ground.IsIsolated() {
			return requestIsolation(command.Context(), options)
		}
		if err := pinGateways(&options, *cpuLists); err != nil {
			return err
		}
		if options.Executable != "" {
			if options.Executable, err = exec.LookPath(options.Executable); err != nil {
				return fmt.Errorf("--binary: %w", err)
			}
		}
		if *heapMiB > 0 {
			defer reserveHeap(uint64(*heapMiB) << 20)()
		}
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		if err := runner.Run(command.Context(), options); errors.Is(err, context.Canceled) {
			return errors.New("the run was interrupted, and has no report")
		} else if err != nil || options.IsGatewayPart() {
			return err
		}
		return checkHistory(command.OutOrStdout(), options.OutputDirectory, *isJSON)
	}
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check DIRECTORY", Short: "Check the history of a run again, and rewrite its report", Args: cobra.ExactArgs(1)}
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return checkHistory(command.OutOrStdout(), arguments[0], *isJSON)
	}
	return command
}

func newGenerateCommand() *cobra.Command {
	options := generate.DefaultOptions()
	command := &cobra.Command{
		Use:   "generate SCENARIO DIRECTORY",
		Short: "Write a scenario's workload",
		Long:  "Write a scenario's workload. The scenarios are:\n",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			built, err := generate.BuildWorkload(arguments[0], options)
			if err != nil {
				return err
			}
			return generate.WriteWorkload(built, arguments[1])
		},
	}
	for _, scenario := range generate.ListScenarios() {
		command.Long += fmt.Sprintf("\n  %-20s %s", scenario.Name, scenario.Summary)
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the random data")
	flags.IntVar(&options.Scale, "scale", options.Scale, "multiple of the scenario's fleet")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.Float64Var(&options.DownlinkShare, "downlink-share", options.DownlinkShare, "share of passes whose downlink is saturated")
	flags.IntVar(&options.HeldStreamCount, "held-streams", 0, "further streams of each fleet that stay open until the drain, in standard, field, mass-los and overfull-queue")
	flags.IntVar(&options.SmallWriteStreamCount, "small-write-streams", 0, "like --held-streams, but each keeps writing until the end")
	flags.Int64Var(&options.WriteBytes, "write-bytes", options.WriteBytes, "size of each write of --small-write-streams, and of overload")
	flags.Int64Var(&options.WritesPerSecond, "writes-per-second", options.WritesPerSecond, "write rate of each stream that makes such writes")
	flags.IntVar(&options.BaseWriteRate, "base-write-rate", 0, "writes a second that the gateways can serve, of which overload offers multiples (default 20000; 500 with --short)")
	flags.BoolVar(&options.HasZipfCustomers, "zipf-customers", false, "give a few customers payloads on many spacecraft")
	flags.BoolVar(&options.HasLiveCommands, "live-commands", false, "expedite the commands that are sent during a pass, so that their delay is scored")
	flags.BoolVar(&options.HasRecorders, "recorders", options.HasRecorders, "give the stations of imaging recorders")
	flags.BoolVar(&options.HasRecorderFaults, "recorder-faults", options.HasRecorderFaults, "apply every fault to those recorders")
	flags.BoolVar(&options.IsShort, "short", false, "write the form of at most 30 s, which fits two cores")
	return command
}
