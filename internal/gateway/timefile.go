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
	// maxStoredTimeAge is how far cluster time can fall back if no clock keeps running, and the wall clocks are set back.
	maxStoredTimeAge = 10 * time.Second
)

// storedTime has cluster time minus loop.ReadBootTime, during one boot of the machine.
type storedTime struct {
	BootID string
	Offset time.Duration
	// Time is that of the save. It stays a lower bound after a reboot.
	Time fleet.Time `cbor:",omitempty"`
	// State is written only by release 0.3, and has no effect.
	State any `cbor:",omitempty"`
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

func (f timeFile) saveOffset(offset time.Duration, now fleet.Time) error {
	return f.file.Save(wire.EncodeFile(storedTime{BootID: f.bootID, Offset: offset, Time: now}))
}

// followClock keeps the file within maxStoredTimeError and maxStoredTimeAge of clusterClock until ctx ends.
func (f timeFile) followClock(ctx context.Context, clusterClock *clock.Clock, logger *slog.Logger) {
	var savedOffset time.Duration
	var savedAt fleet.Time
	var lastErr error
	for interval := firstTimeCheckInterval; sleep.For(ctx, interval) == nil; {
		now := clusterClock.Now()
		offset := time.Duration(now) - loop.ReadBootTime()
		if now == 0 || (offset-savedOffset).Abs() <= maxStoredTimeError && now.Sub(savedAt) < maxStoredTimeAge {
			continue
		}
		err := f.saveOffset(offset, now)
		if interval = timeCheckInterval; err == nil {
			savedOffset, savedAt = offset, now
		} else if lastErr == nil {
			logger.Warn("cannot save cluster time", "error", err)
		}
		lastErr = err
	}
}
