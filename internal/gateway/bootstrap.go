package gateway

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire/jsonarray"
)

// startupState is what a gateway knows of its cluster without its data directory. The fields are as in CoreConfig.
type startupState struct {
	seed           *control.Seed
	restoredKeys   restoredKeyIndex
	seedCreatedAt  time.Time
	isFileUsed     bool
	isSeedUsed     bool
	membership     control.Membership
	generationFile controlplane.Store
	onlyCopyMarker replication.MarkerFile
}

// readStartupState reads bootstrap_file and generation_file.
func readStartupState(config *Config, bootstrapFile *os.File) (startupState, error) {
	state, err := readBootstrap(bootstrapFile)
	if err != nil || config.GenerationFile == "" {
		return state, err
	}
	state.seed.RequireConfirmation(state.seedCreatedAt, time.Now(), state.isFileUsed)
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

// DecodeBootstrapFile returns a bootstrap file without its idempotency keys, which it passes to visitKey.
func DecodeBootstrapFile(file *os.File, visitKey jsonarray.Visitor) (bootstrap control.Bootstrap, err error) {
	remainder, _, err := jsonarray.SplitDocument(file, control.BootstrapKeysPath, visitKey)
	if err == nil {
		err = node.DecodeJSON(remainder, &bootstrap)
	}
	if err != nil {
		return bootstrap, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return bootstrap, nil
}

// readBootstrap keeps file in the result, to read the keys later.
func readBootstrap(file *os.File) (state startupState, err error) {
	var locations []keyLocation
	bootstrap, err := DecodeBootstrapFile(file, func(element []byte, offset int64) error {
		location, err := locateKey(element, offset)
		locations = append(locations, location)
		return err
	})
	if err != nil {
		return state, err
	}
	if state.seed, err = control.PrepareSeed(bootstrap); err != nil {
		return state, fmt.Errorf("%s: %w", file.Name(), err)
	}
	state.seedCreatedAt, state.isFileUsed = bootstrap.CreatedAt, bootstrap.IsUsed
	state.restoredKeys = newRestoredKeyIndex(file, locations, fleet.NewRegistry(state.seed.Records))
	state.seed.Records.Recovery.RestoredKeyCounts = map[fleet.GroupID]int{}
	for group, keys := range state.restoredKeys.byShard {
		state.seed.Records.Recovery.RestoredKeyCounts[group] = len(keys)
	}
	if bootstrap.HasOnlyPeers() {
		state.isSeedUsed, state.membership = true, control.ExtractMembership(&bootstrap.Records)
	}
	return state, nil
}
