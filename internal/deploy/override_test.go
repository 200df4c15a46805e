package deploy

import (
	"os"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOverridesAndRestoresAreOrderedDespiteTheClocks(t *testing.T) {
	path := t.TempDir()
	d, err := initializeExample(t, path, "", "")
	requireSuccess(t, err)
	last, err := d.ReserveOverrideEpoch(fleet.ComputeOverrideEpoch(time.Now().Add(time.Hour), 0))
	requireSuccess(t, err)
	for index, isRestore := range []bool{false, true, false, false, true, true, false} {
		d, err = OpenDirectory(path)
		requireSuccess(t, err)
		var next uint64
		if isRestore {
			err = d.RestoreBackup("", nil)
			next = fleet.CombineEpoch(fleet.GetGeneration(d.RestoredVersion), 0)
		} else {
			next, err = d.ReserveOverrideEpoch(fleet.ComputeOverrideEpoch(time.Now(), 0))
		}
		if requireSuccess(t, err); next <= last {
			t.Fatalf("step %d (isRestore %t) has epoch %d, expected more than %d", index, isRestore, next, last)
		}
		last = next
	}
}

func TestOverrideEpochIsNotReservedAboveTheLimitOrAfterDamage(t *testing.T) {
	d, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	if _, err := d.ReserveOverrideEpoch(1 << 32); err == nil {
		t.Error("an epoch of 33 bits was reserved")
	}
	if epoch, err := d.ReserveOverrideEpoch(1 << 27); epoch != 1<<27 || err != nil {
		t.Errorf("ReserveOverrideEpoch = %d, %v after a refusal, expected %d", epoch, err, 1<<27)
	}
	requireSuccess(t, os.WriteFile(d.getOverridePath(), []byte("{"), 0o600))
	if _, err := d.ReserveOverrideEpoch(1 << 27); err == nil {
		t.Error("an epoch was reserved although override.json is damaged")
	}
}
