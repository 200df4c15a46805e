package station

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
	"github.com/kovarra-orbital/passvpn/internal/node/renewal"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// GenerationFileName is an optional file beside certificate_file, with controlplane.FollowerConfig.RestoredGeneration.
// It is not a setting, because a station of an earlier release refuses an unknown one.
const GenerationFileName = "restored_generation.json"

// Config is a station's configuration file.
type Config struct {
	node.Config
	// Radios names the peers that provide modems. Every other peer is a gateway.
	Radios []string `json:"radios"`
	// SpoolLimitBytes is the memory for staged segments. 0 means 512 MiB.
	SpoolLimitBytes uint32 `json:"spool_limit_bytes,omitempty"`
	// MaxAutonomySeconds is how long the station transmits without a gateway. It bounds how late a cancellation or
	// a plan change takes effect. 0 means 24 hours.
	MaxAutonomySeconds uint32 `json:"max_autonomy_s,omitempty"`
}

// Validate reports the first missing or invalid setting.
func (c *Config) Validate() error {
	for _, name := range c.Radios {
		if c.Peers[name] == "" {
			return fmt.Errorf("radios has %q, which has no address in peers", name)
		}
	}
	switch {
	case len(c.Radios) == 0:
		return errors.New("radios is missing")
	case len(c.listGateways()) == 0:
		return errors.New("peers has only radios, expected at least one gateway")
	}
	return nil
}

func (c *Config) listGateways() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.Peers)), func(name string) bool { return slices.Contains(c.Radios, name) })
}

// Run runs a station until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	runtime, err := node.NewRuntime(config.Config, fleet.RoleStation)
	if err != nil {
		return err
	}
	defer runtime.Close()
	view := vfs.FilePath(filepath.Join(config.DataDirectory, "view"))
	if err := node.FindUnknownFormats(map[string]error{"view": controlplane.CheckStoredView(view), "lease": renewal.CheckStoredLease(config.DataDirectory)}); err != nil {
		return err
	}
	var restoredGeneration uint64
	if err := node.ReadJSONFile(filepath.Join(filepath.Dir(config.CertificateFile), GenerationFileName), &restoredGeneration); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	follower := controlplane.NewFollower(controlplane.FollowerConfig{
		Name: config.Name, Loop: runtime.Loop, Network: runtime.Network, Logger: runtime.Logger,
		Store: view, MarkStore: vfs.FilePath(filepath.Join(config.DataDirectory, "mark")),
		Gateways: config.listGateways(), RestoredGeneration: restoredGeneration,
	})
	followPeers := func() {
		registry, addresses := follower.GetRegistry(), map[string]string{}
		isRemoved := func(name string) bool {
			return follower.IsRemoved(name) && !slices.Contains(config.Radios, name)
		}
		for _, gateway := range registry.Gateways {
			addresses[gateway.Name] = gateway.NodeAddress
		}
		maps.Copy(addresses, config.Peers)
		maps.DeleteFunc(addresses, func(name, _ string) bool { return isRemoved(name) })
		runtime.Transport.SetPeerAddresses(addresses)
		runtime.Transport.SetAuthorizer(func(peer transport.Peer) bool { return !isRemoved(peer.Name) })
	}
	follower.OnChange(followPeers)
	followPeers()
	clusterClock := clock.New(clock.Config{
		Name: config.Name, Loop: runtime.Loop, Network: runtime.Network, Logger: runtime.Logger, ListSources: follower.ListSources, GetUTCOffset: follower.GetUTCOffset,
	})
	renewal.StartOnRuntime(runtime, config.DataDirectory, clusterClock, renewal.Config{Control: follower})
	// Without a limit, the collector lets the heap grow to twice the full spools.
	const workingBytes = 192 << 20
	debug.SetMemoryLimit(int64(max(config.SpoolLimitBytes, DefaultSpoolLimitBytes)) + workingBytes)
	core := NewCore(CoreConfig{
		Name: config.Name, Loop: runtime.Loop, Network: runtime.Network, Logger: runtime.Logger,
		Clock: clusterClock, Control: follower, Radios: config.Radios, Incarnation: rand.Uint64(), Entropy: cryptorand.Reader,
		SpoolLimitBytes: int(min(config.SpoolLimitBytes, math.MaxInt32)), MaxAutonomy: time.Duration(config.MaxAutonomySeconds) * time.Second,
	})
	if err := runtime.ServeMetrics(config.MetricsAddress, func(set *metrics.Set) {
		set.AddCounters("station", new(core.GetCounters()))
		set.AddCounters("spool", &core.RelayCounters.Spool)
		set.AddGauge("spool_memory_bytes", "Memory that the spools take.", float64(core.CountSpoolBytes()), nil)
		set.AddCounters("hop", &core.RelayCounters.Hop)
	}); err != nil {
		return err
	}
	runtime.Run(ctx)
	follower.FlushView()
	return nil
}
