package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/edge"
	"github.com/kovarra-orbital/passvpn/internal/fileservice"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/renewal"
	"github.com/kovarra-orbital/passvpn/internal/oidc"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	handoverTimeout      = 2 * time.Second
	demotionTimeout      = 3 * time.Second
	handoverPollInterval = 20 * time.Millisecond
	// clientHandoverDelay keeps the tunnel serving while clients and a floating address react to the failing health check.
	clientHandoverDelay = 1500 * time.Millisecond
	// flushTimeout bounds the wait for the last datagrams and their events.
	flushTimeout = time.Second
	// refusalDelay lets gateways that start together elect a leader before tunnel clients are refused.
	refusalDelay = 5 * time.Second
)

// Run runs a gateway until ctx ends, and then hands over its leadership and its clients.
func Run(ctx context.Context, config Config) error {
	bootstrapFile, err := os.Open(config.BootstrapFile)
	if err != nil {
		return err
	}
	defer bootstrapFile.Close()
	startup, err := readStartupState(&config, bootstrapFile)
	if err != nil {
		return err
	}
	lifetime, err := pki.ParseLifetime(config.CertificateLifetimeSeconds)
	if err != nil {
		return err
	}
	memoryLimitBytes, err := findMemoryLimit(config.MemoryLimitBytes)
	if err != nil {
		return err
	}
	go adjustMemoryLimit(ctx, memoryLimitBytes)
	go collapseHeap(ctx)
	readProcessorTime := buildProcessorClock()
	runtime, err := node.NewRuntime(config.Config, fleet.RoleGateway)
	if err != nil {
		return err
	}
	defer runtime.Close()
	runtime.Loop.NeverYields = countDataLoops() >= minCoresWithoutYield
	directory, err := vfs.OpenDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := checkFileFormats(directory, config.DataDirectory); err != nil {
		return err
	}
	witness, closeWitness := node.OpenWitness(config.DataDirectory, runtime.Logger)
	defer closeWitness()
	loopContext, stopLoop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopLoop(nil)
	ctx, startShutdown := context.WithCancel(ctx)
	defer startShutdown()
	var hangErr error // It belongs to the main loop.
	restartGateway := func(err error) {
		if hangErr == nil {
			var stacks strings.Builder
			_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // A strings.Builder does not fail.
			runtime.Logger.Error("exiting, to be restarted", "error", err, "stacks", stacks.String())
			hangErr = err
			startShutdown()
		}
	}
	clockFile := newTimeFile(directory)
	core, err := NewCore(CoreConfig{
		Sleep: time.Sleep,
		Name:  config.Name, Loop: runtime.Loop, DataLoops: runtime.AddLoops(countDataLoops()), Network: runtime.Network, FS: directory, ReadWallClock: runtime.ReadWallClock,
		Random: node.NewRandom(), Entropy: rand.Reader, Logger: runtime.Logger, Seed: startup.seed, LinkPrivateKey: config.LinkPrivateKey, OnFatal: stopLoop, OnHungLoop: restartGateway,
		StagingLead: config.getStagingLead(), StreamLimit: cmp.Or(int(config.StreamLimit), computeStreamLimit(memoryLimitBytes)), OpenHistoryTable: config.openHistoryTable, LinkCertificate: config.LinkCertificate,
		IsSeedUsed: startup.isSeedUsed, IsUpgraded: !startup.seedCreatedAt.IsZero(), restoredKeys: startup.restoredKeys, Membership: startup.membership, GenerationFile: startup.generationFile, OnlyCopyMarker: startup.onlyCopyMarker,
		ResumedTime: clockFile.readResumedTime(), StoredTime: clockFile.loadStoredTime().Time, OnStepBack: restartGateway,
		ListIncompatiblePeers: runtime.Transport.ListIncompatiblePeers, ReadProcessorTime: readProcessorTime, Witness: witness, ReadBootTime: loop.ReadBootTime,
	})
	if err != nil {
		return err
	}
	core.Shards.SetMemoryLimit(memoryLimitBytes)
	core.renewal = renewal.StartOnRuntime(runtime, config.DataDirectory, core.Clock, renewal.Config{Control: core.Control, HasQuorum: core.HasQuorum, Lifetime: lifetime})
	core.Control.EnableStationWait(core.listSoleCommits, stopLoop)
	core.Control.StartChangeLog(pki.GeneratePrivateKey())
	guard := &rollbackGuard{name: config.Name, onFatal: stopLoop}
	core.followPeers(runtime.Transport, config.Peers, guard)
	if guard.isSingleGateway(core.Control.GetRegistry()) { // An empty disk may be that of a reinstalled machine.
		time.Sleep(peerDialWindow)
	}
	stopServices, err := core.startServices(ctx, &config, runtime, countEdgeLoops(memoryLimitBytes), stopLoop)
	if err != nil {
		return err
	}
	go adjustParallelism(ctx, config.MinimizeCPU)
	go clockFile.followClock(ctx, core.Clock, runtime.Logger)
	go core.runPlacement(ctx, cmp.Or(time.Duration(config.DeadGatewayTimeoutSeconds)*time.Second, defaultDeadGatewayTimeout))
	context.AfterFunc(ctx, func() {
		core.isStopping.Store(true)
		clientDeadline := time.Now().Add(clientHandoverDelay)
		core.Shards.DrainDatagrams()
		if core.waitForGroups(loopContext, handoverTimeout, core.Replication.TransferLeadership); core.HasQuorum() {
			time.Sleep(time.Until(clientDeadline))
			core.waitForGroups(loopContext, demotionTimeout, core.Replication.CountPendingDemotions)
		}
		// The services wait for calls that a stalled data loop never finishes.
		for stopped := node.StartTask(stopServices); !node.WaitForTask(stopped, loop.StallTimeout) && !core.hasStalledLoop(); {
			continue
		}
		core.Shards.AnnounceShutdown()
		flushContext, cancel := context.WithTimeout(loopContext, flushTimeout)
		defer cancel()
		core.Shards.FlushDatagrams(flushContext)
		stopLoop(nil)
	})
	runtime.Run(loopContext)
	if err := context.Cause(loopContext); !errors.Is(err, context.Canceled) {
		return err
	}
	return hangErr
}

// followPeers dials the registry's gateways, and admits only registered nodes once the registry is current.
func (c *Core) followPeers(network *transport.TLS, configured map[string]string, guard *rollbackGuard) {
	update := func() {
		// A sole voter that waits for the stations has applied its whole log.
		registry, isCurrent, addresses := c.Control.GetRegistry(), c.Control.IsCurrent() || c.Control.GetStationWait() != nil, map[string]string{}
		for _, gateway := range registry.Gateways {
			addresses[gateway.Name] = gateway.NodeAddress
		}
		maps.Copy(addresses, configured)
		delete(addresses, c.config.Name)
		network.SetPeerAddresses(addresses)
		network.SetAuthorizer(guard.buildAuthorizer(registry, isCurrent))
	}
	c.Control.OnChange(update)
	update()
}

// isPeerAdmitted accepts an unknown name while registry is not current, since the node may be new.
func isPeerAdmitted(peer transport.Peer, registry *fleet.Registry, isCurrent bool) bool {
	mayBeNew := !isCurrent && !slices.Contains(registry.RetiredNames, peer.Name)
	return mayBeNew && peer.Role.HasLease() || registry.HasGroundNode(peer.Role, peer.Name)
}

// GetCurrentRegistry returns nil while the edge must not act on the registry.
func (c *Core) GetCurrentRegistry() *fleet.Registry {
	if !c.Control.IsCurrent() || c.Control.GetRegistry().Recovery.IsSuspended() {
		return nil
	}
	return c.Control.GetRegistry()
}

// startServices starts the edge and the API. When ctx ends, the edge leaves new connections to the next owner of each device.
func (c *Core) startServices(ctx context.Context, config *Config, runtime *node.Runtime, edgeLoopCount int, onFatal func(error)) (stop func(), err error) {
	tunnelAddress, err := net.ResolveUDPAddr("udp", config.WireGuardListenAddress)
	if err != nil {
		return nil, fmt.Errorf("wireguard_listen_address: %w", err)
	}
	startedAt := time.Now()
	getStaleRegistry := func() *fleet.Registry {
		if c.Control.IsCurrent() || time.Since(startedAt) < refusalDelay || c.Router.GetLeader(fleet.ControlGroup) != "" {
			return nil
		}
		return c.Control.GetRegistry()
	}
	server, err := tunnel.NewServer(tunnel.ServerConfig{
		PrivateKey: config.WireGuardPrivateKey, PreviousPrivateKey: config.PreviousWireGuardPrivateKey,
		Registry: c.GetCurrentRegistry, GetStaleRegistry: getStaleRegistry, Clock: c.Clock, FloatingAddress: config.FloatingAddress, WorkerCount: edgeLoopCount,
		ListenAddress: netip.AddrPortFrom(cmp.Or(tunnelAddress.AddrPort().Addr().Unmap(), netip.IPv4Unspecified()), uint16(tunnelAddress.Port)),
	})
	if err != nil {
		return nil, fmt.Errorf("wireguard_listen_address: %w", err)
	}
	customerEdge, err := edge.ServeGateway(c.Shards, server, edge.GatewayConfig{
		Name: config.Name, MainLoop: c.config.Loop, GetSilenceAllowance: c.getSilenceAllowance, Logger: runtime.Logger,
		Registry: c.GetCurrentRegistry, Limiter: c.Limiter, CheckHealth: func() error { return c.CheckHealth(ctx) },
	})
	if err != nil {
		return nil, err
	}
	for index, worker := range customerEdge.Workers {
		c.load.watchEdge(index, worker.Loop, server.GetBacklogAge)
	}
	context.AfterFunc(ctx, func() { customerEdge.StopDialling(ctx) }) // The handover outlasts the handshakes in progress.
	listener, err := net.Listen("tcp", config.APIListenAddress)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("api_listen_address: %w", err), customerEdge.Close())
	}
	filesContext, stopFiles := context.WithCancel(context.Background())
	files := fileservice.Start(filesContext, fileservice.Config{
		Shards: c.Shards, GetRegistry: c.GetCurrentRegistry, Clock: c.Clock, BucketNetworks: config.BucketNetworks, BucketKey: config.BucketKey, Logger: runtime.Logger,
	})
	blobs := blob.Start(filesContext, blob.Config{Shards: c.Shards, Limiter: c.Limiter, GetRegistry: c.GetCurrentRegistry, Clock: c.Clock, Logger: runtime.Logger})
	bodies, err := encoder.Start(encoder.Config{
		Store: blobs, Directory: filepath.Join(config.DataDirectory, "encoding"), GetFreeBytes: c.Replication.GetFreeBytes,
		RunWorker: encoder.NewProcessRunner(encoder.WorkerCommand), Logger: runtime.Logger,
	})
	if err != nil {
		stopFiles()
		return nil, errors.Join(err, listener.Close(), customerEdge.Close())
	}
	jobs := job.Start(filesContext, job.Config{Shards: c.Shards, Limiter: c.Limiter, Blobs: blobs, Encoder: bodies, GetRegistry: c.GetCurrentRegistry, Clock: c.Clock, Logger: runtime.Logger})
	apiServer := httpapi.NewServer(httpapi.NewHandler(httpapi.Config{
		Gateway: config.Name, Limiter: c.Limiter, Shards: c.Shards, Blobs: blobs, Jobs: jobs, Files: files, Control: c.Control, Monitor: c, Clock: fleet.ClockFunc(c.Clock.ReadSettledTime), Logger: runtime.Logger, RequiresRecoveryKey: config.Simulation.ControlSocket == "",
		InstallKeys: config.installKeys, WireGuardPublicKey: pki.DerivePublicKey(config.WireGuardPrivateKey), LinkPublicKey: pki.DerivePublicKey(config.LinkPrivateKey),
		AuthorityCertificate: runtime.Identity.AuthorityCertificate, Verifier: oidc.NewVerifier(config.BucketNetworks, runtime.Logger),
		ReadCounters: func(ctx context.Context) (metrics.Set, error) {
			edgeCounters, err := customerEdge.GetCounters(ctx)
			if err != nil {
				return metrics.Set{}, err
			}
			edgeCounters.Totals["previous_key_sessions"] = server.CountPreviousKeySessions()
			return c.readCounters(ctx, edgeCounters, runtime.Transport.GetCounters())
		},
	}), runtime.Identity.BuildAPITLSConfig())
	go func() {
		if err := httpapi.Serve(apiServer, listener); !errors.Is(err, http.ErrServerClosed) {
			onFatal(err)
		}
	}()
	return func() {
		stopFiles()
		if err := errors.Join(apiServer.Close(), customerEdge.Close()); err != nil {
			runtime.Logger.Warn("shutdown failed", "error", err)
		}
	}, nil
}

// waitForGroups polls countGroups on the loop until it returns 0, quorum is lost, or timeout has passed.
func (c *Core) waitForGroups(ctx context.Context, timeout time.Duration, countGroups func() int) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for c.HasQuorum() {
		if count, err := loop.Call(ctx, c.config.Loop, countGroups); err != nil || count == 0 {
			return
		}
		time.Sleep(handoverPollInterval)
	}
}
