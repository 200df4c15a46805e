package gateway

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file carries cluster time across a restart of the process, on the kernel's boot clock, which nobody can set.

const (
	bootIDPath        = "/proc/sys/kernel/random/boot_id"
	timeCheckInterval = 500 * time.Millisecond
	// firstTimeCheckInterval applies until the clock has started.
	firstTimeCheckInterval = 10 * time.Millisecond
	// maxStoredTimeError is well below clock.AgreementBound.
	maxStoredTimeError = 20 * time.Millisecond
	// timestampLease is how far the stored TimestampLimit is ahead. It is renewed when half of that remains.
	timestampLease = 2 * time.Minute
)

// storedTime has cluster time minus loop.ReadBootTime, during one boot of the machine.
type storedTime struct {
	BootID string
	Offset time.Duration
	// State stays valid after a reboot.
	State clock.State `cbor:",omitzero"`
}

type timeFile struct {
	file vfs.AtomicFile
	// bootID is empty if the kernel gives none.
	bootID string
}

func newTimeFile(directory vfs.FS) timeFile {
	bootID, _ := os.ReadFile(bootIDPath) // Without it, only wall clocks give the time at a start.
	return timeFile{vfs.AtomicFile{FS: directory, Name: "time"}, string(bootID)}
}

// loadStoredTime returns the zero value if the file is missing or damaged.
func (f timeFile) loadStoredTime() (stored storedTime) {
	if data, err := f.file.Load(); err != nil || wire.DecodeFile(data, &stored) != nil {
		return storedTime{}
	}
	return stored
}

// readResumedTime returns 0 if the file is missing, damaged or from another boot.
func (f timeFile) readResumedTime() fleet.Time {
	stored := f.loadStoredTime()
	if f.bootID == "" || stored.BootID != f.bootID {
		return 0
	}
	return fleet.Time(loop.ReadBootTime() + stored.Offset)
}

func (f timeFile) saveOffset(offset time.Duration, state clock.State) error {
	return f.file.Save(wire.EncodeFile(storedTime{f.bootID, offset, state}))
}

// coversState reports whether saved is good for another half of timestampLease.
func coversState(saved, current clock.State) bool {
	return saved.Epoch == current.Epoch && saved.TimestampFloor == current.TimestampFloor && saved.TimestampLimit.Sub(current.TimestampLimit) > timestampLease/2
}

// followClock keeps the file within maxStoredTimeError of clusterClock, and ahead of its timestamps, until ctx ends.
func (f timeFile) followClock(ctx context.Context, clusterClock *clock.Clock, logger *slog.Logger) {
	var savedOffset time.Duration
	var savedState clock.State
	var lastErr error
	for interval := firstTimeCheckInterval; sleep.For(ctx, interval) == nil; {
		state, now := clusterClock.GetState(), clusterClock.Now()
		offset := time.Duration(now) - loop.ReadBootTime()
		if state.TimestampLimit == 0 || (offset-savedOffset).Abs() <= maxStoredTimeError && coversState(savedState, state) {
			continue
		}
		state.TimestampLimit = state.TimestampLimit.Add(timestampLease)
		err := f.saveOffset(offset, state)
		if interval = timeCheckInterval; err == nil {
			savedOffset, savedState = offset, state
		} else if lastErr == nil {
			logger.Warn("cannot save cluster time", "error", err)
		}
		lastErr = err
	}
}
