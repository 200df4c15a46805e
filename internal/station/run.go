package station

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/site"
)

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
	case len(site.ListGateways(&c.Config, c.Radios)) == 0:
		return errors.New("peers has only radios, expected at least one gateway")
	}
	return nil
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
	follower, clusterClock, err := site.StartServices(runtime, &config.Config, config.Radios)
	if err != nil {
		return err
	}
	core := NewCore(CoreConfig{
		Name: config.Name, Loop: runtime.Loop, Network: runtime.Network, Logger: runtime.Logger,
		Clock: clusterClock, Control: follower, Radios: config.Radios, Incarnation: rand.Uint64(), Entropy: cryptorand.Reader,
		SpoolLimitBytes: int(min(config.SpoolLimitBytes, math.MaxInt32)), MaxAutonomy: time.Duration(config.MaxAutonomySeconds) * time.Second,
	})
	// Without a limit, the collector lets the heap grow to twice the full spools.
	limitMemory := func() {
		const workingBytes = 192 << 20
		debug.SetMemoryLimit(int64(max(config.SpoolLimitBytes, DefaultSpoolLimitBytes)) + workingBytes + 2*int64(core.CountHeldBytes()))
	}
	limitMemory()
	loop.StartTicker(runtime.Loop, time.Second, limitMemory)
	if err := runtime.ServeMetrics(config.MetricsAddress, func(set *metrics.Set) {
		set.AddCounters("station", new(core.GetCounters()))
		set.AddCounters("spool", &core.RelayCounters.Spool)
		set.AddGauge("spool_memory_bytes", "Memory that the spools take.", float64(core.CountSpoolBytes()), nil)
		set.AddCounters("holder", &core.holder.Counters)
		set.AddGauge("held_memory_bytes", "Memory that downlink segments take.", float64(core.CountHeldBytes()), nil)
		set.AddCounters("hop", &core.RelayCounters.Hop)
	}); err != nil {
		return err
	}
	runtime.Run(ctx)
	follower.FlushView()
	return nil
}
