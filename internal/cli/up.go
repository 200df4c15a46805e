package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/plancmd"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

type upFlags struct {
	directory, fleet, workload, plan string
	forwards                         []string
	isPprofEnabled, isJSON           bool
}

func newUpCommand() *cobra.Command {
	var flags upFlags
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster with a simulated fleet on this machine",
		Long: "Run every node as a process on loopback, until SIGINT or SIGTERM. When the cluster is ready,\n" +
			"cluster.json in the data directory describes it. On the same directory, it resumes with all data.",
		Example: "  passvpn up --data-dir cluster --forward sat-001:22=127.0.0.1:22",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runUp(command, flags) },
	}
	command.Flags().StringVar(&flags.directory, "data-dir", "", "the cluster's `directory` (default: a temporary one, deleted on exit)")
	command.Flags().StringVar(&flags.fleet, "fleet", "", "small or kovarra (default: the fleet in the data directory, or small)")
	command.Flags().StringVar(&flags.workload, "workload", "", "take the fleet, plan, radio and limits from a workload `directory`")
	command.Flags().StringVar(&flags.plan, "plan", "", "take the fleet and schedule from a plan `file`, shifted so that its first contact starts now")
	command.Flags().StringArrayVar(&flags.forwards, "forward", nil, "hand a payload's TCP port to a local server: `SPACECRAFT:PORT=HOST:PORT`")
	command.Flags().BoolVar(&flags.isPprofEnabled, "pprof", false, "make each node serve pprof on a loopback port, which it logs")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print the content of cluster.json when ready")
	command.MarkFlagsMutuallyExclusive("fleet", "workload", "plan")
	return command
}

func runUp(command *cobra.Command, flags upFlags) (err error) {
	session.IgnoreClosedLog()
	ctx, began := command.Context(), time.Now()
	stdout, stderr := session.GuardBlockedWrites(ctx, command.OutOrStdout()), session.GuardBlockedWrites(ctx, command.ErrOrStderr())
	logger := slog.New(slog.NewTextHandler(session.GuardBlockedWrites(ctx, command.ErrOrStderr()), nil)) // A guard is not safe for concurrent use.
	options := cluster.Options{Directory: flags.directory, IsPprofEnabled: flags.isPprofEnabled, Logger: logger}
	for _, text := range flags.forwards {
		forward, err := parsePayloadForward(text)
		if err != nil {
			return err
		}
		options.Forwards = append(options.Forwards, forward)
	}
	if options.Fleet, err = selectFleet(&session.Session{Context: ctx, Stdin: command.InOrStdin(), Stderr: stderr}, flags); err != nil {
		return err
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "passvpn-cluster-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	fmt.Fprintf(stderr, "Starting the cluster in %s\n", options.Directory)
	running, err := cluster.Start(ctx, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer running.Close()
	manifest := running.BuildManifest()
	fmt.Fprintf(stderr, "%d nodes are ready after %.1f s. Press Ctrl-C to stop them.\n", len(manifest.Nodes), time.Since(began).Seconds())
	if !flags.isJSON {
		printManifest(stdout, manifest)
	} else if err := json.NewEncoder(stdout).Encode(manifest); err != nil {
		return err
	}
	<-ctx.Done()
	fmt.Fprintln(stderr, "Stopping the cluster")
	return nil
}

// selectFleet returns nil if the flags name no fleet.
func selectFleet(s *session.Session, flags upFlags) (*cluster.Fleet, error) {
	switch {
	case flags.plan != "":
		return readPlanFleet(s, flags.plan)
	case flags.workload != "":
		source, err := workload.Load(flags.workload)
		if err != nil {
			return nil, err
		}
		result := cluster.BuildWorkloadFleet(source)
		result.AddDemoCustomer()
		return result, nil
	case flags.fleet == "":
		return nil, nil
	case strings.EqualFold(flags.fleet, "small"):
		return cluster.BuildSmallFleet(), nil
	case strings.EqualFold(flags.fleet, "kovarra"):
		return cluster.BuildKovarraFleet(), nil
	}
	return nil, session.NewUsageError("--fleet is %q, expected small or kovarra", flags.fleet)
}

func readPlanFleet(s *session.Session, path string) (result *cluster.Fleet, err error) {
	err = s.ParseInput(path, func(input io.Reader) error {
		file, notices, err := planfile.ImportPlan(input, planfile.Options{Format: "native", UplinkBPS: fleet.DefaultUplinkBPS, DownlinkBPS: fleet.DefaultDownlinkBPS})
		if err != nil || len(file.Contacts) == 0 {
			return cmp.Or(err, errors.New("the plan has no contacts, so it names no fleet"))
		}
		plancmd.PrintImportNotices(s, notices)
		result = cluster.BuildPlanFleet(file.Contacts)
		return nil
	})
	return result, err
}

func parsePayloadForward(text string) (cluster.Forward, error) {
	source, destination, _ := strings.Cut(text, "=")
	spacecraft, port, sourceErr := session.ParseTargetPort(source)
	_, destinationPort, _ := net.SplitHostPort(destination)
	if _, destinationErr := session.ParsePort(destinationPort); sourceErr != nil || destinationErr != nil {
		return cluster.Forward{}, session.NewUsageError("--forward is %q, expected SPACECRAFT:PORT=HOST:PORT", text)
	}
	return cluster.Forward{Spacecraft: spacecraft, Port: port, Destination: destination}, nil
}

func printManifest(output io.Writer, manifest cluster.Manifest) {
	fmt.Fprintf(output, "Description       %s\nDashboard         %s\nSOCKS5 proxy      %s\nEngineer profile  %s\nOperator profile  %s\nWireGuard config  %s\n",
		filepath.Join(filepath.Dir(manifest.OperatorProfile), cluster.ManifestFile), manifest.DashboardURL,
		manifest.SOCKSAddress, manifest.EngineerProfile, manifest.OperatorProfile, manifest.WireGuardConfig)
	if len(manifest.Spacecraft) > 0 {
		fmt.Fprintf(output, `
Try, in another terminal:
  export PASSVPN_PROFILE='%s'
  passvpn passes %[2]s
  echo hello | passvpn send %[2]s:7 --wait
  curl -x socks5h://%[3]s -T README.md http://%[2]s/files/README.md
`, strings.ReplaceAll(manifest.EngineerProfile, "'", `'\''`), manifest.Spacecraft[0].Name, manifest.SOCKSAddress)
	}
}
