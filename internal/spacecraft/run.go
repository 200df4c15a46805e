package spacecraft

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

// At a stop, handshakeTimeout bounds the wait for the handshakes in progress, flushTimeout that for the last datagrams and their events, and shutdownTimeout that for the last commit.
const handshakeTimeout, flushTimeout, shutdownTimeout = time.Second, 10 * time.Second, 20 * time.Second

// runSlot runs a slot until ctx ends, or until the trial of an update is due, which the parent then finds in the state.
func (c *Command) runSlot(ctx context.Context, config Config, launch update.Launch) error {
	if launch.Rescued != nil {
		return c.serveTraffic(ctx, config, launch, &slotRun{abandoned: context.Background()})
	}
	rescue := diskRescue{probeDisks: config.probeDisks, sendHeartbeat: func() { writeHeartbeat(heartbeatAlive) }, logger: c.logger}
	rescue.serve = func(ctx context.Context, run *slotRun, rescueCause error) error {
		selected := launch
		if rescueCause != nil {
			selected.Rescued, selected.FallbackCause = &launch.Slot, rescueCause.Error()
		}
		return c.serveTraffic(ctx, config, selected, run)
	}
	needsRestart, err := rescue.runSlot(ctx)
	if !needsRestart || ctx.Err() != nil {
		return err
	}
	if state, _ := loadStoredState(c.storePath); state.IsTrialDue() { // It was stored while rescue mode stopped.
		return err
	}
	c.logger.Info("rescue mode has ended")
	return restartChild(launch)
}

// serveTraffic opens the saved data and serves the payloads, or with launch.Rescued only updates.
func (c *Command) serveTraffic(ctx context.Context, config Config, launch update.Launch, run *slotRun) error {
	startedAt := time.Now()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	configText, err := json.Marshal(config)
	if err != nil {
		return err
	}
	launch.Config = string(configText)
	common, isRescue := selectIdentity(config.Config, c.storePath, c.logger), launch.Rescued != nil
	if isRescue { // It must start although any of these cannot be opened. The payloads' bytes would be acknowledged, but not saved.
		common.DataDirectory, common.PprofAddress, config.MetricsAddress, config.Payloads = "", "", "", nil
	}
	finishLock := run.activity.trackOperation()
	runtime, err := node.NewRuntime(common, fleet.RoleSpacecraft)
	if finishLock(); err != nil {
		return err
	}
	defer runtime.Close()
	defer context.AfterFunc(run.abandoned, runtime.Transport.Close)() // Rescue mode needs the modem, although this call may be blocked on the disk.
	go saveIdentityCopy(common, c.storePath, c.logger)
	var files savedFiles
	if isRescue {
		files = config.openRescueFiles()
	} else if files, err = config.openSavedFiles(&run.activity, runtime.Logger); err != nil {
		return err
	}
	defer files.close()
	machineBootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, each process waits for the ground's time.
	loopContext, stopLoop := context.WithCancel(run.abandoned)
	defer stopLoop()
	var fatalErr error
	core, err := NewCore(CoreConfig{
		Config: &config, Loop: runtime.Loop, Network: runtime.Network, FS: files.data, CounterFile: files.counter, Witness: files.witness, MachineBootID: string(machineBootID),
		Random: node.NewRandom(), Entropy: rand.Reader, Logger: runtime.Logger, WaitForDisk: buildDiskWait(ctx, runtime.Logger),
		SoftwareVersion: describeVersion(launch), HasEarlierSupervisor: launch.StorePath == "", isRescue: isRescue,
		OnFatal: func(err error) {
			fatalErr = err
			stopLoop()
		},
	})
	if err := cmp.Or(err, run.abandoned.Err()); err != nil {
		return err
	}
	if err := runtime.ServeMetrics(config.MetricsAddress, core.addCounters); err != nil {
		return err
	}
	devices, err := config.openDevices()
	if err != nil {
		return err
	}
	updates := updateHost{command: c, config: &config, running: launch, core: core, runtime: runtime, startDuration: time.Since(startedAt), stop: stop}
	if devices[fleet.GetUpdateAddress(config.Prefix)], err = updates.startReceiver(ctx); err != nil {
		return err
	}
	timing := timeouts.NewTiming()
	timing.TrickleInterval = cmp.Or(time.Duration(config.TrickleIntervalMS)*time.Millisecond, timing.TrickleInterval)
	payloadEdge, err := edge.ServeSpacecraft(core.Shards, devices, edge.SpacecraftConfig{
		Config: edge.Config{Timing: timing}, GetClusterTime: core.Shards.GetClusterTime, Receipts: &core.Shards.Receipts,
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() {
		core.Shards.DrainDatagrams()
		handshakes, cancel := context.WithTimeout(loopContext, handshakeTimeout)
		defer cancel()
		payloadEdge.StopDialling(handshakes)
		time.AfterFunc(shutdownTimeout, stopLoop)
		_ = payloadEdge.Close() // Its delivery progress precedes the last commit. Run returns the error.
		runtime.Loop.Post(func() { core.Link.Stop(config.ID) })
		flushContext, cancelFlush := context.WithTimeout(loopContext, flushTimeout)
		defer cancelFlush()
		core.Shards.FlushDatagrams(flushContext)
		runtime.Loop.Post(func() { core.Shards.PrepareShutdown(config.ID, stopLoop) })
	})()
	go run.sendHeartbeats(loopContext, runtime.Loop, func() *coreState { return core.sampleState(isRescue) })
	runtime.Run(loopContext)
	return errors.Join(fatalErr, payloadEdge.Close())
}

func (c *Core) addCounters(set *metrics.Set) {
	set.AddCounter("modem", "dropped_message", c.modem.CountDroppedMessages())
	set.AddCounters("link", &c.Link.Counters)
	set.AddCounters("hop", &c.Link.HopCounters)
	set.AddCounters("shard", &c.Shards.Counters)
}

func (c *Config) openDevices() (_ map[netip.Addr]tunnel.Device, err error) {
	devices := map[netip.Addr]tunnel.Device{}
	for _, payload := range c.Payloads {
		if devices[payload.Address], err = payload.openDevice(); err != nil {
			return nil, fmt.Errorf("attach payload %s: %w", payload.Address, err)
		}
	}
	return devices, nil
}

func (p *PayloadConfig) openDevice() (tunnel.Device, error) {
	if p.TUNName != "" {
		return tunnel.OpenTUN(p.TUNName)
	}
	return tunnel.ListenSocket(p.SocketPath)
}
