package gateway

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
)

// restoredKeyIndex locates the idempotency keys and jobs of a bootstrap file, which can exceed the memory.
type restoredKeyIndex struct {
	file io.ReaderAt
	// byShard keeps the file's order, on which custody.RestoreKeys.Offset depends.
	byShard map[fleet.GroupID][]keyLocation
}

type keyLocation struct {
	offset int64
	length int
	// checksum reveals a file that was overwritten while the gateway runs.
	checksum   uint32
	spacecraft fleet.SpacecraftID
}

func locateKey(element []byte, offset int64) (keyLocation, error) {
	var record custody.KeyRecord
	err := json.Unmarshal(element, &record)
	return keyLocation{offset, len(element), crc32.ChecksumIEEE(element), record.Stream.ID.Spacecraft}, err
}

// newRestoredKeyIndex omits the keys of the spacecraft that registry does not know.
func newRestoredKeyIndex(file io.ReaderAt, locations []keyLocation, registry *fleet.Registry) restoredKeyIndex {
	index := restoredKeyIndex{file, map[fleet.GroupID][]keyLocation{}}
	view := protocol.RegistryView{GetRegistry: func() *fleet.Registry { return registry }}
	for _, location := range locations {
		if shard := view.FindShard(location.spacecraft); shard != 0 {
			index.byShard[shard] = append(index.byShard[shard], location)
		}
	}
	return index
}

func (i restoredKeyIndex) readRecords(locations []keyLocation) ([]custody.KeyRecord, error) {
	records := make([]custody.KeyRecord, len(locations))
	for index, location := range locations {
		element := make([]byte, location.length)
		if _, err := i.file.ReadAt(element, location.offset); err != nil {
			return nil, fmt.Errorf("read bootstrap_file at byte %d: %w", location.offset, err)
		}
		if crc32.ChecksumIEEE(element) != location.checksum {
			return nil, fmt.Errorf("bootstrap_file has changed at byte %d; install that of the restore, and restart the gateway", location.offset)
		}
		if err := json.Unmarshal(element, &records[index]); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// getRestoredKeys implements server.Config.GetRestoredKeys. It ignores a bootstrap file from which this cluster did not start.
func (c *Core) getRestoredKeys(group fleet.GroupID) (keys server.RestoredKeys, isKnown bool) {
	return selectRestoredKeys(&c.config, c.Control.GetRegistry(), group)
}

func selectRestoredKeys(config *CoreConfig, registry *fleet.Registry, group fleet.GroupID) (keys server.RestoredKeys, isKnown bool) {
	keys.ExpectedCount = registry.Recovery.RestoredKeyCounts[group]
	if fleet.GetGeneration(registry.Version) == fleet.GetGeneration(config.Seed.Records.Version) {
		locations := config.restoredKeys.byShard[group]
		keys.Count = len(locations)
		keys.ReadRecords = func(start, end int) ([]custody.KeyRecord, error) {
			return config.restoredKeys.readRecords(locations[start:end])
		}
	}
	return keys, registry.Version != 0
}
