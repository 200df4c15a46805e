package gateway

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// startupState is what a gateway knows of its cluster without its data directory. The fields are as in CoreConfig.
type startupState struct {
	seed           *control.Seed
	restoredKeys   map[fleet.GroupID][]custody.KeyRecord
	isSeedUsed     bool
	membership     control.Membership
	generationFile controlplane.Store
	onlyCopyMarker replication.MarkerFile
}

// readStartupState reads bootstrap_file and generation_file.
func readStartupState(config *Config) (startupState, error) {
	state, err := readBootstrap(config.BootstrapFile)
	if err != nil || config.GenerationFile == "" {
		return state, err
	}
	state.generationFile, state.onlyCopyMarker = vfs.FilePath(config.GenerationFile), vfs.FilePath(config.GenerationFile+".only-copy")
	recorded, isFound, err := loadGenerationFile(state.generationFile)
	if err != nil && hasLog(config.DataDirectory) {
		slog.Warn("ignoring an unreadable generation_file, since data_dir has a log", "path", config.GenerationFile, "error", err)
		state.isSeedUsed = true
		return state, nil
	} else if err != nil {
		return state, fmt.Errorf("generation_file %s: %w", config.GenerationFile, err)
	}
	state.isSeedUsed = state.isSeedUsed || isFound && recorded.generation >= fleet.GetGeneration(state.seed.Records.Version)
	if recorded.membership.Version > state.membership.Version {
		state.membership = recorded.membership
	}
	return state, nil
}

func hasLog(dataDirectory string) bool {
	segments, _ := fs.Glob(os.DirFS(dataDirectory), "*.log") // Only a pattern can be invalid.
	return len(segments) > 0
}

func readBootstrap(path string) (state startupState, err error) {
	var bootstrap control.Bootstrap
	if err := node.ReadJSONFile(path, &bootstrap); err != nil {
		return state, err
	}
	var keys []custody.KeyRecord
	state.seed, err = control.PrepareSeed(bootstrap)
	if err == nil && bootstrap.IdempotencyKeys != nil {
		err = json.Unmarshal(bootstrap.IdempotencyKeys, &keys)
	}
	if err != nil {
		return state, fmt.Errorf("%s: %w", path, err)
	}
	state.restoredKeys = server.GroupKeysByShard(keys, fleet.NewRegistry(state.seed.Records))
	state.seed.Records.Recovery.RestoredKeyCounts = map[fleet.GroupID]int{}
	for group, records := range state.restoredKeys {
		state.seed.Records.Recovery.RestoredKeyCounts[group] = len(records)
	}
	if bootstrap.HasOnlyPeers() {
		state.isSeedUsed, state.membership = true, control.ExtractMembership(&bootstrap.Records)
	}
	return state, nil
}

// getRestoredKeys implements server.Config.GetRestoredKeys. It ignores a bootstrap file from which this cluster did not start.
func (c *Core) getRestoredKeys(group fleet.GroupID) (keys server.RestoredKeys, isKnown bool) {
	return selectRestoredKeys(&c.config, c.Control.GetRegistry(), group)
}

func selectRestoredKeys(config *CoreConfig, registry *fleet.Registry, group fleet.GroupID) (keys server.RestoredKeys, isKnown bool) {
	keys.ExpectedCount = registry.Recovery.RestoredKeyCounts[group]
	if fleet.GetGeneration(registry.Version) == fleet.GetGeneration(config.Seed.Records.Version) {
		keys.Records = config.RestoredKeys[group]
	}
	return keys, registry.Version != 0
}
