package update

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// FallbackCause is empty unless Slot runs instead of the current one, or of a confirmed update.
	FallbackCause string
	// Rescued, unless nil, is the current slot, and Slot is to run in rescue mode: it opens no saved data, and takes only updates of that slot.
	Rescued *Slot `cbor:"-"`
	// StorePath is the directory of the store. If it is empty, that is the one beside the configuration. For the step run, only release 0.4 leaves it so.
	StorePath string `cbor:"-"`
	// IsStoreWritable says that it was when the parent selected it, and that the parent selects again if the process ends after it has failed.
	IsStoreWritable bool `cbor:"-"`
}

// supervision is the content of its file, which only the installed executable reads.
type supervision struct {
	// Serial and Installed are those of the state for which Launch and the counts hold.
	Serial    int64
	Installed InstalledFiles
	Launch
	SilentHours int
	// FailureCount counts the crashes and hangs of Launch in a row, and SilentFallbackCount the fallbacks since the last contact.
	FailureCount, SilentFallbackCount int
	// Installation describes the installed files as they were before any damage.
	Installation Installation
	// LastReached had the last contact outside rescue mode, or before any contact, was the first that a new configuration replaced.
	// It has the text of its configuration.
	LastReached *Slot
}

// Supervisor runs the selected slot, and replaces it if it keeps failing.
type Supervisor struct {
	*Selector
	HashInstalled func() InstalledFiles
	// RunSlot returns when the process has ended. It stops the process when ctx ends, and kills it when kill ends.
	// It sends each heartbeat, which is true during a contact, unless the channel is full.
	RunSlot func(ctx, kill context.Context, launch Launch, heartbeats chan<- bool) error

	state  State
	record supervision
	// configCopy is empty unless the installed configuration is damaged.
	configCopy string
}

// Run selects a slot, and returns when ctx has ended, or when the process must restart with CauseSwitch.
func (s *Supervisor) Run(ctx context.Context, cause Cause, found Installation) {
	s.selectLaunch(cause, found)
	for timeoutFactor, failingSince := time.Duration(1), time.Now(); ctx.Err() == nil; _ = sleep.For(ctx, restartDelay) {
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
			timeoutFactor, failingSince = 1, time.Now()
		}
		if s.record.FailureCount++; s.record.FailureCount >= maxFailureCount || errors.Is(err, errSilence) {
			needsRescue := s.replaceSlot(ctx, err, timeout)
			if ctx.Err() != nil {
				return
			}
			s.record.FailureCount, s.record.SilentHours = 0, 0
			if needsRescue {
				if s.runRescue(ctx, err, max(time.Since(failingSince), timeoutFactor*minRescueTime)) {
					return
				}
				if failingSince, s.record.SilentHours = time.Now(), 0; timeout < MaxTrialTimeout {
					timeoutFactor *= 2 // A slow machine would otherwise prevent every start.
				}
			}
		}
		s.saveRecord()
	}
}

// selectLaunch sets state and record. A fallback lasts until an update is confirmed, or a file is installed by hand.
func (s *Supervisor) selectLaunch(cause Cause, found Installation) {
	data, err := vfs.AtomicFile{FS: s.FS, Name: supervisionName}.Load()
	if err != nil || wire.DecodeCheckedFile(data, &s.record) != nil {
		s.record = supervision{}
	}
	stored, _ := s.LoadState() // SelectSlot logs the error.
	accepted := s.acceptInstallation(found, stored)
	if accepted.ConfigText != found.ConfigText {
		s.configCopy = accepted.ConfigText
	}
	if previousText := s.record.Installation.ConfigText; s.record.LastReached == nil && previousText != "" && previousText != accepted.ConfigText {
		s.record.LastReached = &Slot{stored.Current.Executable, s.getConfigText(stored.Current)}
	}
	s.state = s.SelectSlot(cause)
	isReinstalled := s.record.Installed != s.state.Installed || s.state.Serial == 0 && accepted != s.record.Installation
	if isReinstalled || s.state.hasConfirmedUpdateAfter(s.record.Serial) {
		s.record = supervision{Installed: s.state.Installed, Installation: s.record.Installation, LastReached: s.record.LastReached}
	}
	if s.record.Serial = s.state.Serial; s.record.FallbackCause == "" || s.state.Phase == phaseConfirmed {
		s.record.Launch = Launch{Slot: s.state.Current}
	}
	if stored.Phase == phaseConfirmed && s.state.Phase == phaseSettled {
		s.recordReturn()
	}
	if !s.hasNewInstalledFile(&s.state) { // Otherwise the state could not be saved, and the next start must find the file new again.
		s.record.Installation = accepted
	}
}

// recordReturn follows the end of a confirmed update. Its job may be gone, as after a restore, so the version must name that.
func (s *Supervisor) recordReturn() {
	s.record.Launch = Launch{Slot: s.state.Current, FallbackCause: s.state.Outcomes[len(s.state.Outcomes)-1].Failure}
}

// ResolveConfig gives a slot whose configuration is the installed one the text of its copy, if that file is damaged.
func (s *Supervisor) ResolveConfig(slot Slot) Slot {
	slot.Config = cmp.Or(slot.Config, s.configCopy)
	return slot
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
func (s *Supervisor) runRescue(ctx context.Context, failure error, duration time.Duration) (isSwitchDue bool) {
	if duration = min(duration, maxRescueTime); errors.Is(failure, errSilence) {
		duration = maxRescueTime
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for _, slot := range s.listRescueSlots(failure) {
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

func (s *Supervisor) saveRecord() {
	if err := (vfs.AtomicFile{FS: s.FS, Name: supervisionName}).Save(wire.EncodeCheckedFile(s.record)); err != nil {
		s.Logger.Warn("cannot save the counts of failures and of hours without contact", "error", err)
	}
}

func (s *Supervisor) countSilentHour() {
	s.record.SilentHours++
	s.saveRecord()
}

// recordHeartbeat resets the counts that a heartbeat after uptime has ended.
func (s *Supervisor) recordHeartbeat(launch Launch, uptime time.Duration, hasContact bool) {
	previous := s.record
	if uptime >= stableUptime {
		s.record.FailureCount = 0
	}
	if hasContact && s.record.SilentHours > 0 {
		if latest, _ := s.LoadState(); latest.Phase != phaseConfirmed { // Only a request shows that custody works too.
			if s.record.SilentHours = 0; launch.Rescued == nil {
				s.record.SilentFallbackCount, s.record.LastReached = 0, &Slot{launch.Executable, s.getConfigText(launch.Slot)}
			}
		}
	}
	if s.record != previous {
		s.saveRecord()
	}
}

// watchProcess runs the slot once, and returns the time until its last heartbeat. It counts ticks, so a suspended machine is no hang.
func (s *Supervisor) watchProcess(ctx context.Context, launch Launch, hangTimeout time.Duration) (uptime time.Duration, _ error) {
	if !s.hasExecutable(launch.Executable) {
		return 0, errDamaged
	} else if s.isSilent() {
		return 0, errSilence
	}
	s.countSilentHour()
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
			uptime = elapsed
			s.recordHeartbeat(launch, uptime, hasContact)
		case <-ticker.C:
			if elapsed += HeartbeatInterval; elapsed-uptime > hangTimeout {
				stop(fmt.Errorf("hung for %s", hangTimeout))
				kill()
			} else if elapsed%time.Hour == 0 {
				if s.countSilentHour(); s.isSilent() {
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
			if s.state.Phase == phaseSettled {
				s.recordReturn()
			}
		case slot == s.state.Current:
			s.record.Launch, needsRescue = Launch{Slot: slot}, !errors.Is(failure, errSilence)
		default:
			s.Logger.Error("running a fallback slot", "sha256", slot.Executable, "cause", cause)
			if s.record.Launch = (Launch{Slot: slot, FallbackCause: cause}); errors.Is(failure, errSilence) {
				s.record.SilentFallbackCount++
			}
		}
		return needsRescue
	}
	return true
}
