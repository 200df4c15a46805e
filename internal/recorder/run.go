package recorder

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/site"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Config is a recorder's configuration file. Its peers are gateways.
type Config struct {
	node.Config
	// LimitBytes is the disk space for segments. With 0, only the free space of the disk limits them.
	LimitBytes uint64 `json:"limit_bytes,omitempty"`
}

// Validate reports the first missing or invalid setting.
func (c *Config) Validate() error {
	switch {
	case c.ListenAddress == "":
		return errors.New("listen_address is missing")
	case len(c.Peers) == 0:
		return errors.New("peers is empty, expected at least one gateway")
	}
	return nil
}

// Run runs a recorder until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	runtime, err := node.NewRuntime(config.Config, fleet.RoleRecorder)
	if err != nil {
		return err
	}
	defer runtime.Close()
	follower, clusterClock, err := site.StartServices(runtime, &config.Config, nil)
	if err != nil {
		return err
	}
	directory, err := vfs.OpenDirectory(filepath.Join(config.DataDirectory, "segments"))
	if err != nil {
		return fmt.Errorf("data_dir: %w", err)
	}
	defer directory.Close()
	core, err := NewCore(CoreConfig{
		Name: config.Name, Loop: runtime.Loop, Network: runtime.Network, Clock: clusterClock, Control: follower, FS: directory, LimitBytes: config.LimitBytes, Logger: runtime.Logger,
		ListConnectedPeers: runtime.Transport.ListConnectedPeers,
	})
	if err != nil {
		return fmt.Errorf("data_dir: %w", err)
	}
	if err := runtime.ServeMetrics(config.MetricsAddress, func(set *metrics.Set) {
		set.AddCounters("recorder", &core.Counters)
		set.AddCounters("store", &core.Store.Counters)
		set.AddCounters("holder", &core.Holder.Counters)
		set.AddGauge("held_memory_bytes", "Memory that downlink segments take.", float64(core.Store.CountMemoryBytes()), nil)
	}); err != nil {
		return err
	}
	runtime.Run(ctx)
	follower.FlushView()
	return nil
}
