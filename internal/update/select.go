package update

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// A confirmed slot that no request reaches is given up after this many starts, or this much uptime.
	maxConfirmedStartCount = 3
	RequestTimeout         = 24 * time.Hour
)

// Selector is the part of the installed executable that decides which slot runs.
type Selector struct {
	Store
	Installed InstalledFiles
	// RunTrial returns nil once slot has read the saved data, and the ground has confirmed its handshake. It changes no saved data.
	RunTrial func(slot Slot, timeout time.Duration) error
	// CheckData is RunTrial without the handshake.
	CheckData func(slot Slot, timeout time.Duration) error
	Logger    *slog.Logger
}

// Cause is why the installed executable has started.
type Cause uint8

// The causes.
const (
	CauseStart Cause = iota
	// CauseSwitch follows Receiver.Serve.
	CauseSwitch
	// CauseRequestTimeout follows RequestTimeout of a process with State.IsAwaitingRequest.
	CauseRequestTimeout
)

// SelectSlot returns the slot to run. It never fails, because no operator can reach a spacecraft that does not start.
func (s *Selector) SelectSlot(cause Cause) Slot {
	state, err := s.LoadState()
	if err != nil {
		s.Logger.Error("running the installed files", "error", err)
	}
	if state.Serial == 0 {
		return Slot{}
	}
	if s.Installed != state.Installed {
		s.commitChange(&state, s.applyInstalledFiles)
	}
	switch {
	case state.Phase == phaseTrial && cause == CauseSwitch:
		s.commitChange(&state, s.tryCandidate)
	case state.Phase == phaseTrial:
		s.commitChange(&state, func(next *State) {
			s.rejectUpdate(next, "the spacecraft restarted before the ground confirmed the update")
		})
	case state.Phase == phaseConfirmed && cause == CauseRequestTimeout:
		s.commitChange(&state, func(next *State) { s.returnToPrevious(next, fmt.Sprint("no request reached it in ", RequestTimeout)) })
	case state.Phase == phaseConfirmed && state.StartCount >= maxConfirmedStartCount:
		s.commitChange(&state, func(next *State) {
			s.returnToPrevious(next, fmt.Sprintf("it ended %d times before a request reached it", next.StartCount))
		})
	case state.Phase == phaseConfirmed:
		s.commitChange(&state, func(next *State) { next.StartCount++ })
	}
	if !s.hasExecutable(state.Current.Executable) {
		s.replaceDamagedExecutable(&state)
		s.commitChange(&state, func(*State) {})
	}
	return state.Current
}

// commitChange leaves state as it is unless the change is stored.
func (s *Selector) commitChange(state *State, change func(next *State)) {
	next := *state
	change(&next)
	if err := s.saveState(&next); err != nil {
		s.Logger.Error("keeping the current slot", "error", err)
		return
	}
	*state = next
}

// applyInstalledFiles lets a file that was installed by hand replace that of an earlier update.
func (s *Selector) applyInstalledFiles(state *State) {
	if digest := s.Installed.Executable; digest != state.Installed.Executable && !digest.IsZero() {
		state.Current.Executable, state.Installed.Executable = fleet.Digest{}, digest
	}
	if digest := s.Installed.Config; digest != state.Installed.Config && !digest.IsZero() {
		state.Current.Config, state.Installed.Config = "", digest
	}
}

func (s *Selector) tryCandidate(state *State) {
	s.Logger.Info("trying an update", "serial", state.Serial, "timeout", state.TrialTimeout)
	if err := s.RunTrial(state.Other, state.TrialTimeout); err != nil {
		s.rejectUpdate(state, err.Error())
		return
	}
	s.Logger.Info("the ground has confirmed the update", "serial", state.Serial)
	state.Current, state.Other, state.Phase, state.StartCount = state.Other, state.Current, phaseConfirmed, 1
}

func (s *Selector) rejectUpdate(state *State, failure string) {
	s.Logger.Error("returning to the previous slot", "serial", state.Serial, "cause", failure)
	state.Other = state.Current
	state.settleUpdate(failure)
}

// returnToPrevious keeps the current slot if the previous one cannot read what it has written.
func (s *Selector) returnToPrevious(state *State, cause string) {
	if err := s.CheckData(state.Other, state.TrialTimeout); err != nil {
		s.Logger.Error("the previous slot cannot read the saved data, so the confirmed one stays", "cause", cause, "error", err)
		state.StartCount = 1
		return
	}
	state.Current = state.Other
	s.rejectUpdate(state, "the ground confirmed the update, but "+cause)
}

// replaceDamagedExecutable takes an earlier one, which refuses data of a later format instead of changing it.
func (s *Selector) replaceDamagedExecutable(state *State) {
	s.Logger.Error("the current slot's executable is damaged", "sha256", state.Current.Executable)
	if state.Current = state.Other; !s.hasExecutable(state.Other.Executable) {
		state.Current.Executable = fleet.Digest{}
	}
	if state.Phase == phaseConfirmed {
		s.rejectUpdate(state, "its executable was damaged on board")
	}
}
