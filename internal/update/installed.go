package update

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file tells a file that was installed by hand, which replaces an update's, from a damaged one, which replaces nothing.

// Installation describes the installed files. A stamp changes when its file is replaced, but not when the disk damages it.
// The fields of a file that cannot be read are empty.
type Installation struct {
	ExecutableStamp, ConfigStamp string
	ConfigText                   string
}

// acceptInstallation returns found without the changes that are damage. It sets the digests of the replaced files in s.Installed.
func (s *Supervisor) acceptInstallation(found Installation, state State) Installation {
	accepted := s.record.Installation
	isExecutableNew := found.ExecutableStamp != "" && found.ExecutableStamp != accepted.ExecutableStamp
	isConfigNew := found.ConfigStamp != "" && found.ConfigStamp != accepted.ConfigStamp
	// Such an edit of a file that an update has replaced would undo every update of the configuration.
	if state.Current.Config != "" && differsInOneByte(found.ConfigText, accepted.ConfigText) {
		isConfigNew = false
	}
	if s.Installed = (InstalledFiles{}); state.Serial != 0 && (isExecutableNew || isConfigNew) {
		s.Installed = s.HashInstalled()
	}
	if isExecutableNew {
		accepted.ExecutableStamp = found.ExecutableStamp
	} else {
		s.Installed.Executable = fleet.Digest{}
	}
	if isConfigNew {
		accepted.ConfigStamp, accepted.ConfigText = found.ConfigStamp, found.ConfigText
	} else {
		s.Installed.Config = fleet.Digest{}
	}
	if accepted.ConfigText != found.ConfigText {
		s.Logger.Error("the installed configuration is missing or damaged, so its copy stands for it; to replace it, change more than one character")
	}
	return accepted
}

func differsInOneByte(first, second string) bool {
	differenceCount := 0
	for index := range min(len(first), len(second)) {
		if first[index] != second[index] {
			differenceCount++
		}
	}
	return len(first) == len(second) && differenceCount == 1
}

// hasNewInstalledFile reports whether state still has to take a file that was installed by hand.
func (s *Selector) hasNewInstalledFile(state *State) bool {
	next := *state
	s.applyInstalledFiles(&next)
	return state.Serial != 0 && next.Installed != state.Installed
}

// applyInstalledFiles lets a file that was installed by hand replace that of an earlier update, which becomes its fallback.
func (s *Selector) applyInstalledFiles(state *State) {
	replaced := state.Current
	if digest := s.Installed.Executable; digest != state.Installed.Executable && !digest.IsZero() {
		if state.Other.Executable == state.Current.Executable { // An update of the configuration keeps the executable.
			state.Other.Executable = fleet.Digest{}
		}
		state.Current.Executable, state.Installed.Executable = fleet.Digest{}, digest
	}
	if digest := s.Installed.Config; digest != state.Installed.Config && !digest.IsZero() {
		state.Current.Config, state.Installed.Config = "", digest
	}
	if state.Phase == phaseSettled && state.Current != replaced {
		state.Other = replaced
	}
}
