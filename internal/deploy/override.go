package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

// reservedEpochCount covers the epochs that replicas count above the requested one: each starts above those that have answered it.
const reservedEpochCount = 8

// overrideRecord is not part of secrets.json, because earlier releases refuse unknown fields there,
// and a command that waits for the blocked cluster may hold the directory's lock.
type overrideRecord struct {
	// UnusedEpoch is above the epoch of every recovery override that was run from the directory.
	UnusedEpoch uint64 `json:"unused_epoch"`
}

func (d *Directory) getOverridePath() string { return filepath.Join(d.path, "override.json") }

// readUnusedEpoch returns 0 before the first override.
func (d *Directory) readUnusedEpoch() (uint64, error) {
	var record overrideRecord
	if err := node.ReadJSONFile(d.getOverridePath(), &record); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return record.UnusedEpoch, nil
}

// ReserveOverrideEpoch durably reserves an epoch of at least minEpoch that is above every earlier override and restore of the directory.
func (d *Directory) ReserveOverrideEpoch(minEpoch uint64) (uint64, error) {
	lock := flock.New(d.getOverridePath() + ".lock")
	if err := lock.Lock(); err != nil {
		return 0, err
	}
	defer func() { _ = lock.Close() }()
	unusedEpoch, err := d.readUnusedEpoch()
	if err != nil {
		return 0, err
	}
	epoch := max(minEpoch, unusedEpoch, fleet.ComputeFirstEpoch(fleet.GetGeneration(max(d.Records.Version, d.RestoredVersion))))
	if epoch > fleet.MaxOverrideEpoch {
		return 0, fmt.Errorf("epoch is %d, expected at most %d; check the gateway's clock", epoch, uint64(fleet.MaxOverrideEpoch))
	}
	return epoch, WriteJSONFile(d.getOverridePath(), overrideRecord{UnusedEpoch: epoch + reservedEpochCount})
}
