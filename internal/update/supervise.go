package update

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file is what the installed executable does while a slot carries traffic. It relies on nothing in that slot but its heartbeats.

const (
	// HeartbeatInterval is the time between the heartbeats of a slot's process.
	HeartbeatInterval = time.Second
	minHangTimeout    = 3 * HeartbeatInterval
	restartDelay      = time.Second
	// A slot is replaced after maxFailureCount crashes or hangs, unless it has run for stableUptime between them.
	maxFailureCount, stableUptime = 3, 10 * time.Minute
	// It is also replaced after maxSilentHours of uptime without contact. Each start counts as an hour, since the slot may reboot the machine.
	maxSilentHours = 24
	// Rescue mode lasts as long as the failures before it, within these limits. The lower one doubles with the timeout.
	minRescueTime, maxRescueTime = 30 * time.Second, 2 * time.Hour
)

var errSilence, errDamaged = fmt.Errorf("had no contact in %d hours or starts", maxSilentHours), errors.New("has a damaged executable")

// Launch is what the installed executable passes to a slot's process.
type Launch struct {
	Slot
	// FallbackCause is empty unless Slot runs instead of the current one.
	FallbackCause string
	// Rescued, unless nil, is the current slot, and Slot is to run in rescue mode: it opens no saved data, and takes only updates of that slot.
	Rescued *Slot `cbor:"-"`
}

// supervision is the content of its file. It is valid for one value of Serial and Installed, and its loss costs only time.
type supervision struct {
	Serial    int64
	Installed InstalledFiles
	Launch
	SilentHours int
}

// Supervisor runs the selected slot, and replaces it if it keeps failing.
type Supervisor struct {
	*Selector
	// RunSlot returns when the process has ended. It stops the process when ctx ends, and kills it when kill ends.
	// It sends each heartbeat, which is true during a contact, unless the channel is full.
	RunSlot func(ctx, kill context.Context, launch Launch, heartbeats chan<- bool) error

	state  State
	record supervision
}

// Run takes the result of SelectSlot. It returns when ctx has ended, or when the process must restart with CauseSwitch.
func (s *Supervisor) Run(ctx context.Context, state State) {
	s.state = state
	s.loadRecord()
	timeoutFactor, failingSince := time.Duration(1), time.Now()
	for failureCount := 0; ; {
		timeout := timeoutFactor * max(s.state.TrialTimeout, minHangTimeout)
		if s.state.Phase != phaseConfirmed { // TrialTimeout may be that of another slot.
			timeout = max(timeout, timeoutFactor*DefaultTrialTimeout)
		}
		uptime, err := s.watchProcess(ctx, s.record.Launch, timeout)
		if s.reloadState() || ctx.Err() != nil {
			return
		}
		s.Logger.Error("the slot has failed", "sha256", s.record.Executable, "cause", err)
		if uptime >= stableUptime {
			failureCount, timeoutFactor, failingSince = 0, 1, time.Now()
		}
		if failureCount++; failureCount == maxFailureCount || errors.Is(err, errSilence) || errors.Is(err, errDamaged) {
			if s.replaceSlot(ctx, err, timeout) {
				if s.runRescue(ctx, err, max(time.Since(failingSince), timeoutFactor*minRescueTime)) {
					return
				}
				if failingSince = time.Now(); timeout < MaxTrialTimeout {
					timeoutFactor *= 2 // A slow machine would otherwise prevent every start.
				}
			}
			failureCount, s.record.SilentHours = 0, 0
		}
		if sleep.For(ctx, restartDelay) != nil {
			return
		}
	}
}

// reloadState follows the end of a process, whose receiver may have changed the state.
func (s *Supervisor) reloadState() (isSwitchDue bool) {
	latest, err := s.LoadState()
	if err == nil && latest.Serial == s.state.Serial {
		s.state = latest
	}
	return latest.Phase == phaseTrial && latest.Serial != s.state.Serial
}

// runRescue keeps the spacecraft reachable for a limited time, since the cause of failure may end by itself.
// It prefers the previous slot, which was the last to carry an update. The installed executable may be too old for the ground.
func (s *Supervisor) runRescue(ctx context.Context, failure error, duration time.Duration) (isSwitchDue bool) {
	if duration = min(duration, maxRescueTime); errors.Is(failure, errSilence) {
		duration = maxRescueTime
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	slots := s.state.listSlots()
	for _, slot := range append(slots[1:], slots[0]) {
		if ctx.Err() != nil {
			break
		}
		s.Logger.Error("running in rescue mode", "sha256", slot.Executable, "duration", duration)
		s.record.SilentHours = 0 // After a reboot, the slot has its turn.
		_, err := s.watchProcess(ctx, Launch{Slot: slot, FallbackCause: fmt.Sprint("it ", failure), Rescued: new(s.state.Current)}, DefaultTrialTimeout)
		if s.reloadState() {
			return true
		}
		s.Logger.Warn("rescue mode has ended", "cause", err)
	}
	return false
}

func (s *Supervisor) loadRecord() {
	data, err := vfs.AtomicFile{FS: s.FS, Name: supervisionName}.Load()
	if err != nil || wire.DecodeCheckedFile(data, &s.record) != nil || s.record.Serial != s.state.Serial || s.record.Installed != s.state.Installed {
		s.record = supervision{Serial: s.state.Serial, Installed: s.state.Installed}
	}
	if s.record.FallbackCause == "" || s.state.Phase == phaseConfirmed {
		s.record.Launch = Launch{Slot: s.state.Current}
	}
}

func (s *Supervisor) saveSilentHours(hourCount int) {
	s.record.SilentHours = hourCount
	if err := (vfs.AtomicFile{FS: s.FS, Name: supervisionName}).Save(wire.EncodeCheckedFile(s.record)); err != nil {
		s.Logger.Warn("cannot save the time without contact", "error", err)
	}
}

// watchProcess runs the slot once, and returns the time until its last heartbeat. It counts ticks, so a suspended machine is no hang.
func (s *Supervisor) watchProcess(ctx context.Context, launch Launch, hangTimeout time.Duration) (uptime time.Duration, _ error) {
	if !s.hasExecutable(launch.Executable) {
		return 0, errDamaged
	} else if s.isSilent() {
		return 0, errSilence
	}
	s.saveSilentHours(s.record.SilentHours + 1)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	killContext, kill := context.WithCancel(context.WithoutCancel(ctx))
	defer kill()
	heartbeats, result := make(chan bool, 1), make(chan error, 1)
	go func() { result <- s.RunSlot(ctx, killContext, launch, heartbeats) }()
	ticker := time.NewTicker(HeartbeatInterval)
	defer ticker.Stop()
	for elapsed := time.Duration(0); ; {
		select {
		case err := <-result:
			if cause := context.Cause(ctx); cause != nil {
				err = cause
			}
			return uptime, err
		case hasContact := <-heartbeats:
			if uptime = elapsed; hasContact && s.record.SilentHours > 0 {
				if latest, _ := s.LoadState(); latest.Phase != phaseConfirmed { // Only a request shows that custody works too.
					s.saveSilentHours(0)
				}
			}
		case <-ticker.C:
			if elapsed += HeartbeatInterval; elapsed-uptime > hangTimeout {
				stop(fmt.Errorf("hung for %s", hangTimeout))
				kill()
			} else if elapsed%time.Hour == 0 {
				if s.saveSilentHours(s.record.SilentHours + 1); s.isSilent() {
					stop(errSilence)
				}
			}
		}
	}
}

// isSilent is false without a replacement, because a restart would only cost the uplink-only passes that follow.
func (s *Supervisor) isSilent() bool {
	return s.record.SilentHours > maxSilentHours && len(s.listReplacements(errSilence)) > 0
}

// listReplacements returns the slots to try after failure, in order. They form a cycle, because the cause may lie outside the slot.
func (s *Supervisor) listReplacements(failure error) []Slot {
	slots := s.state.listSlots()
	if errors.Is(failure, errSilence) && s.state.Phase != phaseConfirmed {
		// The spacecraft may have had no pass, and the ground may accept only the current slot. So that gets every second turn.
		if s.record.Slot != s.state.Current {
			return slots[:1]
		}
		return slices.DeleteFunc(slots, func(slot Slot) bool { return slot.Executable == s.state.Current.Executable })
	}
	index := slices.Index(slots, s.record.Slot)
	return slices.Concat(slots[index+1:], slots[:max(index, 0)])
}

// replaceSlot takes the first replacement that reads the saved data. It reports whether none does, or each has failed in its turn.
func (s *Supervisor) replaceSlot(ctx context.Context, failure error, timeout time.Duration) (needsRescue bool) {
	cause := fmt.Sprint("it ", failure)
	for _, slot := range s.listReplacements(failure) {
		if ctx.Err() != nil || !s.canRun(slot, timeout) {
			continue
		}
		switch {
		case s.state.Phase == phaseConfirmed:
			s.commitChange(&s.state, func(next *State) { s.returnToSlot(next, slot, cause) })
			s.record.Launch = Launch{Slot: s.state.Current}
		case slot == s.state.Current:
			s.record.Launch, needsRescue = Launch{Slot: slot}, !errors.Is(failure, errSilence)
		default:
			s.Logger.Error("running a fallback slot", "sha256", slot.Executable, "cause", cause)
			s.record.Launch = Launch{Slot: slot, FallbackCause: cause}
		}
		return needsRescue
	}
	return true
}

// listSlots returns the current slot, and then its fallbacks. An earlier configuration may lack a payload, so those come last.
// An update that has no outcome yet is undone as a whole if possible.
func (s *State) listSlots() (slots []Slot) {
	candidates := []Slot{s.Current, {s.Other.Executable, s.Current.Config}, {Config: s.Current.Config}, s.Other, {}}
	switch s.Phase {
	case phaseTrial: // Other has not been confirmed.
		return []Slot{s.Current}
	case phaseConfirmed:
		candidates = []Slot{s.Current, s.Other, {Config: s.Other.Config}}
	}
	for _, slot := range candidates {
		if !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}
