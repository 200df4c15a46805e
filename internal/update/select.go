package update

import (
	"fmt"
	"log/slog"
	"time"
)

// A confirmed slot that no request reaches is given up after this many starts of the installed executable.
const maxConfirmedStartCount = 3

// Selector is the part of the installed executable that decides which slot runs.
type Selector struct {
	Store
	// Installed has the zero digest for a file that is known not to have been replaced.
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
)

// SelectSlot returns the state, whose current slot is to run. It never fails, because no operator can reach a spacecraft that does not start.
func (s *Selector) SelectSlot(cause Cause) State {
	state, err := s.LoadState()
	if err != nil {
		s.Logger.Error("running the installed files", "error", err)
	}
	if state.Serial == 0 {
		return state
	}
	s.repairCopies(&state)
	if s.hasNewInstalledFile(&state) {
		s.commitChange(&state, s.applyInstalledFiles)
	}
	switch {
	case state.Phase == phaseTrial && cause == CauseSwitch:
		s.commitChange(&state, s.tryCandidate)
	case state.Phase == phaseTrial:
		s.commitChange(&state, func(next *State) {
			s.rejectUpdate(next, "the spacecraft restarted before the ground confirmed the update")
		})
	case state.Phase == phaseConfirmed && state.StartCount >= maxConfirmedStartCount:
		s.commitChange(&state, func(next *State) {
			if next.StartCount = 1; s.canRun(state.Other, state.TrialTimeout) {
				s.returnToSlot(next, state.Other, fmt.Sprintf("the spacecraft restarted %d times before a request reached it", state.StartCount))
			}
		})
	case state.Phase == phaseConfirmed:
		s.commitChange(&state, func(next *State) { next.StartCount++ })
	}
	return state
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

// canRun is false of a slot that cannot read what a later one has written.
func (s *Selector) canRun(slot Slot, timeout time.Duration) bool {
	err := errDamaged
	if s.hasExecutable(slot.Executable) {
		err = s.CheckData(slot, timeout)
	}
	if err != nil {
		s.Logger.Error("an earlier slot has failed its check", "sha256", slot.Executable, "error", err)
	}
	return err == nil
}

func (s *Selector) returnToSlot(state *State, slot Slot, cause string) {
	state.Current = slot
	s.rejectUpdate(state, "the ground confirmed the update, but "+cause)
}
