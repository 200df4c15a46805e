// Package cluster runs a whole fleet on one machine: every node as a process on
// loopback, and the simulated payloads and a SOCKS proxy in the calling process.
//
// It never restarts a node by itself, and its nodes die with the calling
// process. A Cluster is safe for concurrent use.
package cluster

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/connect"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// Options describe a cluster. Only Directory is required.
type Options struct {
	Directory string
	// SpacecraftDirectory, if set, holds the data of the spacecraft in place of Directory.
	SpacecraftDirectory string
	// Fleet defaults to that of the cluster in Directory, or else to the small fleet.
	Fleet *Fleet
	// Part, if set, needs a new Directory and a Fleet.
	Part *Part
	// Network defaults to loopback. Another one needs a new Directory.
	Network Network
	// LeadTime delays second 0 of a new cluster, for contacts that come before it.
	LeadTime time.Duration
	// Executable provides the node commands. It defaults to the running program.
	Executable string
	Forwards   []Forward
	// TUNNames gives, by payload name, a TUN interface to create in place of the simulated payload.
	TUNNames map[string]string
	// AttachPayload replaces the simulated payloads. The cluster closes the result and the device.
	AttachPayload func(payload fleet.Payload, device *tunnel.Socket) (io.Closer, error)
	// ConfigureAgent, unless nil, changes the configuration of each simulated payload's file agent.
	ConfigureAgent func(*agent.Config)
	// TrickleInterval, if not 0, is each spacecraft's trickle_interval_ms.
	TrickleInterval time.Duration
	// PowerLossNodes names the nodes for which DiscardUnsyncedBytes works. Each of their fsync calls takes longer.
	PowerLossNodes []string
	// NodeCPUs gives, by node name, the CPUs to which a node is pinned from its start.
	NodeCPUs map[string][]int
	// IsFirstRelease leaves out the settings that an Executable of release 0.1 rejects.
	IsFirstRelease bool
	// IsRadioRecorded makes the radios write ListRadioRecordFiles, which grow without limit.
	IsRadioRecorded bool
	// IsPprofEnabled makes each node serve pprof on a loopback port, which it logs.
	IsPprofEnabled bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Cluster is a running local cluster.
type Cluster struct {
	options         Options
	state           state
	forwards        map[string]map[uint16]string // By payload name and port.
	payloadHosts    sync.Map                     // A *tunnel.Host for each payload name.
	registry        *fleet.Registry
	operator        *client.Client
	proxy           *connect.Session // Nil without the demo engineer.
	socketDirectory string
	dashboardURL    string
	processes       []*process
	closers         []io.Closer
	stopPlanner     context.CancelFunc
	planner         sync.WaitGroup
	closeOnce       sync.Once
	manifestMutex   sync.Mutex
}

// Start creates or resumes a cluster, and returns when it is ready. ctx limits
// only the start. The caller must call Close.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Network = cmp.Or[Network](options.Network, loopback{})
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	lock, err := node.LockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	plannerCtx, stopPlanner := context.WithCancel(context.Background())
	c := &Cluster{options: options, closers: []io.Closer{lock}, stopPlanner: stopPlanner}
	for _, step := range []func() error{
		c.removeManifest, c.loadState, c.createOperatorClient, c.resolveForwards, c.saveState,
		c.createSocketDirectory, c.writeConfigs, c.startProcesses, c.startPayloads,
		func() error { return c.WaitUntilReady(ctx) }, c.startSOCKSProxy, c.startDashboard,
		func() error { return c.startPlan(ctx) }, c.writeManifest,
	} {
		if err := cmp.Or(step(), ctx.Err()); err != nil {
			c.Close()
			return nil, err
		}
	}
	c.planner.Go(func() { c.maintainPlan(plannerCtx) })
	if options.AttachPayload == nil {
		c.planner.Go(func() { c.startAddedPayloads(plannerCtx) })
	}
	return c, nil
}

func (c *Cluster) createOperatorClient() (err error) {
	c.registry = fleet.NewRegistry(c.state.Deployment.Records)
	c.operator, err = client.New(c.BuildProfile(Operator))
	return err
}

// Close stops the nodes that the cluster started, and keeps the directory.
func (c *Cluster) Close() {
	c.closeOnce.Do(func() {
		c.stopPlanner()
		c.planner.Wait()
		if c.proxy != nil { // It needs the gateways to save its tools' last bytes, and to list their replies.
			if err := c.proxy.Close(); err != nil {
				c.options.Logger.Warn("the SOCKS proxy had open connections", "error", err)
			}
		}
		var stopping sync.WaitGroup
		for _, process := range c.processes {
			stopping.Go(process.terminate)
		}
		stopping.Wait()
		if c.operator != nil {
			c.operator.Close()
		}
		if err := cmp.Or(c.removeManifest(), os.RemoveAll(c.socketDirectory)); err != nil {
			c.options.Logger.Warn("cleanup failed", "error", err)
		}
		closeAll(c.closers)
	})
}

// GetRegistry returns the registry as it was when the cluster was created.
func (c *Cluster) GetRegistry() *fleet.Registry { return c.registry }

// GetOperatorClient returns the API client of the account Operator.
func (c *Cluster) GetOperatorClient() *client.Client { return c.operator }

// GetStartTime returns second 0 of the fleet's schedule. A resumed cluster keeps it.
func (c *Cluster) GetStartTime() time.Time { return c.state.StartTime }

// BuildProfile returns the profile of an account's first device, or nil for an unknown account.
func (c *Cluster) BuildProfile(account string) *api.Profile {
	credentials := c.state.Deployment.Credentials[account]
	if len(credentials) == 0 {
		return nil
	}
	return c.state.Deployment.BuildProfile(credentials[profileDeviceIndex])
}
