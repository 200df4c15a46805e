package spacecraft

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file carries the ground's time across a restart of the process, on the kernel's boot clock.

const (
	// The file is replaced when its time is off by maxStoredTimeError, or else once in maxStoredTimeAge of a pass.
	maxStoredTimeError = 100 * time.Millisecond
	maxStoredTimeAge   = time.Minute
)

type storedTime struct {
	MachineBootID string
	State         clock.OnboardState
}

type timeFile struct {
	environment *CoreConfig
	file        vfs.AtomicFile
	saved       clock.OnboardState
	isSaving    bool
}

// openClock returns a clock that has the time of an earlier process of this boot of the machine, or else none.
func openClock(environment *CoreConfig) *clock.Onboard {
	f, onboard := &timeFile{environment: environment, file: vfs.AtomicFile{FS: environment.FS, Name: "time"}}, clock.NewOnboard(environment.Loop)
	if environment.MachineBootID == "" {
		return onboard
	}
	var stored storedTime
	if data, err := f.file.Load(); err == nil && wire.DecodeCheckedFile(data, &stored) == nil && stored.MachineBootID == environment.MachineBootID {
		f.saved = stored.State
		onboard.Resume(stored.State)
	}
	onboard.OnSetTime = f.saveIfOutdated
	return onboard
}

// saveIfOutdated leaves a failed or concurrent write to the ground's next time.
func (f *timeFile) saveIfOutdated(state clock.OnboardState) {
	if f.isSaving || (state.GetOffset()-f.saved.GetOffset()).Abs() < maxStoredTimeError && state.ReceivedAt-f.saved.ReceivedAt < maxStoredTimeAge {
		return
	}
	var err error
	f.isSaving = true
	f.environment.Loop.RunInBackground(func() { err = f.file.Save(wire.EncodeCheckedFile(storedTime{f.environment.MachineBootID, state})) }, func() {
		if f.isSaving = false; err == nil {
			f.saved = state
		} else {
			f.environment.Logger.Warn("cannot save the time", "error", err)
		}
	})
}
