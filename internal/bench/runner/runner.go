// Package runner drives a workload through a real local cluster, and records
// the history that package history specifies. It judges nothing: package check does.
//
// Nodes are separate processes. Engineers and payloads are user-space IP hosts
// in the calling process, so all observations share one monotonic clock. Each
// row has its own goroutines; concurrent calls of Run share no state.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/ground"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// The subdirectories of a run's output directory.
const (
	LogDirectoryName     = "logs"
	ProfileDirectoryName = "profiles"
)

// Options describe a run. Workload and OutputDirectory are required.
type Options struct {
	Workload        *workload.Workload
	OutputDirectory string
	// Part and NetworkPart, if set, limit the run to one machine's nodes. See LoadPart.
	Part        *cluster.Part
	NetworkPart *ground.Part
	// DataDirectory gets a temporary subdirectory for the nodes' data. It defaults to OutputDirectory.
	DataDirectory string
	// SpacecraftDataDirectory is the same for the spacecraft alone. It defaults to DataDirectory.
	SpacecraftDataDirectory string
	// Executable provides the node commands. It defaults to the running program.
	Executable string
	// NodeCPUs gives, by node name, the CPUs to which a node is pinned.
	NodeCPUs map[string][]int
	// HasBucket gives the customers a bucket for their files.
	HasBucket bool
	// IsProfiled saves CPU and heap profiles of the gateways.
	IsProfiled bool
	// Logger gets progress. It defaults to slog.Default.
	Logger *slog.Logger
}

type runner struct {
	Options
	*recorder
	cluster      *cluster.Cluster
	network      *ground.Network // Nil without network.csv.
	hasStartTime atomic.Bool
	rows         *rowTable
	files        fileTable
	tunnels      *tunnelPool
	stacks       stackPool
	isPayloadOff sync.Map    // Node name to bool.
	usage        usageTotals // Only a gateway part reads it.
	// loadReportSocket is nil unless the run is a part with network.csv.
	loadReportSocket *net.UDPConn
}

// Run writes the history and the nodes' logs into the output directory, replacing those of an earlier run.
// A broken promise is not an error. After an error the history has no end record, so it is invalid.
func Run(ctx context.Context, options Options) (err error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.DataDirectory = cmp.Or(options.DataDirectory, options.OutputDirectory)
	description, rows, err := buildFleet(options.Workload)
	if options.IsGatewayPart() {
		description.Stations = nil
	}
	if options.HasBucket && options.Part != nil && len(options.Workload.Network) == 0 {
		return errors.New("a bucket on separate machines needs a workload with network.csv, because a slice has no open port")
	}
	if err := errors.Join(err, validateFaults(options.Workload)); err != nil {
		return err
	}
	if err := prepareOutputDirectory(options.OutputDirectory); err != nil {
		return err
	}
	clusterDirectory, err := createTemporaryDirectory(options.DataDirectory, "cluster-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(clusterDirectory)) }()
	var spacecraftDirectory string
	if options.SpacecraftDataDirectory != "" {
		if spacecraftDirectory, err = createTemporaryDirectory(options.SpacecraftDataDirectory, "spacecraft-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(spacecraftDirectory)) }()
	}
	r := &runner{Options: options, rows: rows, files: fileTable{collectorSlots: make(chan struct{}, maxCollectorCount)}}
	if r.recorder, err = createRecorder(options); err != nil {
		return err
	}
	err = r.runCluster(ctx, cluster.Options{
		Directory: clusterDirectory, Fleet: description, Part: r.Part, Executable: r.Executable, AttachPayload: r.attachPayload,
		IsFirstRelease:  r.Executable != "" && exec.CommandContext(ctx, r.Executable, "version").Run() != nil, // It had no such command.
		IsRadioRecorded: true, IsPprofEnabled: r.IsProfiled, Logger: r.Logger, SpacecraftDirectory: spacecraftDirectory,
		PowerLossNodes: listPowerLossNodes(r.Workload), NodeCPUs: r.NodeCPUs,
	})
	return errors.Join(cmp.Or(r.closeHistory(), err),
		copyDirectory(filepath.Join(clusterDirectory, "logs"), filepath.Join(r.OutputDirectory, LogDirectoryName)))
}

// createTemporaryDirectory also creates parent, and returns an absolute path.
func createTemporaryDirectory(parent, prefix string) (string, error) {
	parent, err := filepath.Abs(parent)
	if err := errors.Join(err, os.MkdirAll(parent, 0o755)); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, prefix)
}

func buildFleet(source *workload.Workload) (*cluster.Fleet, *rowTable, error) {
	description := cluster.BuildWorkloadFleet(source)
	description.Contacts = append(listEarlierContacts(source), source.Contacts...)
	if needsSpareStation(source) {
		description.Stations = append(description.Stations, spareStation)
	}
	rows, err := newRowTable(source.Traffic, description.Customers)
	return description, rows, err
}

// prepareOutputDirectory removes subdirectories only where a history shows that an earlier run made them.
func prepareOutputDirectory(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, history.FileName)); err != nil {
		return os.MkdirAll(directory, 0o755)
	}
	var err error
	for _, name := range []string{LogDirectoryName, ProfileDirectoryName, history.ReportFileName} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	return err
}

func (r *runner) runCluster(ctx context.Context, options cluster.Options) (err error) {
	r.Logger.Info("starting the cluster", "gateways", options.Fleet.GatewayCount, "stations", len(options.Fleet.Stations),
		"spacecraft", len(options.Fleet.Spacecraft), "engineers", len(options.Fleet.Accounts))
	defer r.stacks.closeStacks()
	if len(r.Workload.Network) > 0 {
		if err := r.startNetwork(options.Fleet); err != nil {
			return err
		}
		defer r.network.Close()
		options.Network = r.network
	}
	if r.network != nil && r.Part != nil {
		if err := r.listenForLoadReports(); err != nil {
			return err
		}
		defer r.loadReportSocket.Close()
	}
	earlier := listEarlierContacts(r.Workload)
	if len(earlier) > 0 {
		options.LeadTime = workload.ToDuration(-earlier[0].Start)
	}
	if r.cluster, err = cluster.Start(ctx, options); err != nil {
		return err
	}
	r.setOrigin(r.cluster.GetStartTime())
	r.hasStartTime.Store(true)
	if len(earlier) > 0 && r.readClock() > (earlier[0].Start+earlier[0].End)/2 {
		r.recordNow(history.Record{Type: history.TypeSaturation, Detail: fmt.Sprintf("the cluster was not ready for the earlier contacts at %g s", earlier[0].Start)})
	}
	r.Logger.Info("the cluster is ready", "at_s", math.Round(r.readClock()))
	r.rows.resolveAddresses(r.cluster.GetRegistry())
	err = r.runWorkload(ctx)
	endTime := r.readClock()
	r.cluster.Close()
	if err != nil {
		return err
	}
	for _, path := range r.cluster.ListRadioRecordFiles() {
		if err := r.convertRadioFile(path); err != nil {
			return fmt.Errorf("%s: %w", filepath.Base(path), err)
		}
	}
	r.writer.Write(history.Record{Type: history.TypeEnd, Time: endTime})
	return nil
}

func (r *runner) runWorkload(parent context.Context) (err error) {
	if r.tunnels, err = newTunnelPool(r.cluster, r.network, r.startEngineerHost); err != nil {
		return err
	}
	if r.HasBucket && !r.IsGatewayPart() {
		stopBucket, err := r.startBucket(parent)
		if err != nil {
			return err
		}
		defer stopBucket()
	}
	ctx, cancel := context.WithCancel(parent)
	var tasks, faults sync.WaitGroup
	defer func() {
		r.stopObserving()
		cancel()
		r.tunnels.closeTunnels()
		r.stacks.closeStacks()
		tasks.Wait()
	}()
	observers := []func(context.Context){r.sampleUsage, r.sampleCPULoad, r.collectProfiles}
	if !r.IsGatewayPart() {
		observers = append(observers, r.tunnels.followGateways, r.followEvents, r.pollInbox, r.pollLeaders, r.sampleSites, r.detectSaturation, r.logProgress, r.recordLoadReports)
	}
	for _, task := range observers {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Go(func() { // A full disk ends the run at once; closeHistory returns the error.
		for sleep.For(ctx, time.Second) == nil {
			if r.writer.Flush() != nil {
				cancel()
			}
		}
	})
	r.startFaults(ctx, &faults)
	pacingCtx, endPacing := context.WithCancel(ctx)
	defer endPacing()
	for _, row := range r.rows.byStart {
		if !r.sleepUntil(ctx, row.Start) {
			break
		}
		tasks.Go(func() { r.runRow(ctx, pacingCtx, row) })
	}
	r.sleepUntil(ctx, r.Workload.Duration)
	faults.Wait()
	endPacing()
	r.endImpairment()
	if ctx.Err() == nil && r.IsGatewayPart() {
		r.serveDrain(ctx)
		return nil
	}
	if ctx.Err() == nil {
		r.drainQueues(ctx)
	}
	return ctx.Err()
}
