package update

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// The state has a copy, because the installed files may be unable to read the saved data.
	stateName, stateCopyName = "state", "state-copy"
	supervisionName          = "supervision"
	maxOutcomeCount          = 16
)

// Slot is an executable with its configuration. A zero field stands for the installed file.
type Slot struct {
	Executable fleet.Digest
	Config     string
}

// GetExecutableName returns the name of a slot's executable in the store.
func GetExecutableName(digest fleet.Digest) string { return "executable-" + digest.String() }

// InstalledFiles identifies the files that were installed by hand.
type InstalledFiles struct{ Executable, Config fleet.Digest }

type phase uint8

const (
	phaseSettled phase = iota
	// In phaseTrial, the candidate is Other, and has written nothing.
	phaseTrial
	// In phaseConfirmed, the candidate is Current, and has yet to receive a request.
	phaseConfirmed
)

// outcome is that of a trial. Failure is empty if the update is installed.
type outcome struct {
	Serial  int64
	Failure string
	// IsKept says that the update has failed, and could not be rolled back.
	IsKept bool `cbor:",omitempty"`
}

// State is the content of the state file. The installed executable must read what every later one writes, so no field may be added.
type State struct {
	// Other is the candidate during a trial, and the previous slot after its confirmation.
	Current, Other Slot
	Phase          phase
	// Serial, TrialTimeout and Installed are those of the latest trial.
	Serial       int64
	TrialTimeout time.Duration
	Installed    InstalledFiles
	// StartCount counts the starts in phaseConfirmed.
	StartCount int
	Outcomes   []outcome
}

func (s *State) settleUpdate(failure string) {
	s.Phase, s.StartCount = phaseSettled, 0
	s.Outcomes = append(s.Outcomes[max(len(s.Outcomes)+1-maxOutcomeCount, 0):], outcome{Serial: s.Serial, Failure: protocol.BuildFailure(errors.New(failure)).Message})
}

// IsTrialDue reports whether a slot has stored an update that the installed executable has yet to try.
func (s *State) IsTrialDue() bool { return s.Phase == phaseTrial }

// hasConfirmedUpdateAfter reports whether the slot of an update with a higher serial has become the current one.
func (s *State) hasConfirmedUpdateAfter(serial int64) bool {
	return s.Phase == phaseConfirmed && s.Serial > serial || slices.ContainsFunc(s.Outcomes, func(known outcome) bool {
		return known.Serial > serial && (known.Failure == "" || known.IsKept)
	})
}

// Store is the directory of the slots.
type Store struct{ FS vfs.FS }

// LoadState returns the zero state before the first update.
func (s Store) LoadState() (State, error) {
	var failure error
	for _, name := range []string{stateName, stateCopyName} {
		var state State
		data, err := vfs.AtomicFile{FS: s.FS, Name: name}.Load()
		if err == nil {
			err = wire.DecodeCheckedFile(data, &state)
		}
		if err == nil {
			return state, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = fmt.Errorf("read the state of the slots: %w", err)
		}
	}
	return State{}, failure
}

// saveState fails only if the next LoadState returns the previous state.
func (s Store) saveState(state *State) error {
	file, data := vfs.AtomicFile{FS: s.FS, Name: stateName}, wire.EncodeCheckedFile(state)
	if err := file.Save(data); err != nil {
		if stored, _ := file.Load(); !bytes.Equal(stored, data) {
			return fmt.Errorf("write the state of the slots: %w", err)
		}
	}
	s.repairCopies(state)
	return nil
}

// RewriteState shows whether the file of the state can be replaced. It does nothing unless a state can be read.
func (s Store) RewriteState() error {
	if state, err := s.LoadState(); err == nil && state.Serial != 0 {
		return vfs.AtomicFile{FS: s.FS, Name: stateName}.Save(wire.EncodeCheckedFile(&state))
	}
	return nil
}

// repairCopies writes state, which must be the stored one, to each file that differs. The next start repeats a failed write.
func (s Store) repairCopies(state *State) {
	data := wire.EncodeCheckedFile(state)
	for _, name := range []string{stateName, stateCopyName} {
		file := vfs.AtomicFile{FS: s.FS, Name: name}
		if stored, _ := file.Load(); !bytes.Equal(stored, data) {
			_ = file.Save(data)
		}
	}
}

// openExecutable returns nil unless the store has an undamaged executable with digest.
func (s Store) openExecutable(digest fleet.Digest) vfs.Reader {
	reader, size, err := s.FS.OpenReader(GetExecutableName(digest))
	return verifyReader(reader, size, err, digest)
}

func verifyReader(reader vfs.Reader, size int64, openErr error, digest fleet.Digest) vfs.Reader {
	if openErr != nil {
		return nil
	}
	if actual, _, err := protocol.CopyWithDigest(io.Discard, io.NewSectionReader(reader, 0, size)); err != nil || actual != digest {
		_ = reader.Close()
		return nil
	}
	return reader
}

// hasExecutable is true of the zero digest.
func (s Store) hasExecutable(digest fleet.Digest) bool {
	if digest.IsZero() {
		return true
	}
	reader := s.openExecutable(digest)
	return reader != nil && reader.Close() == nil
}

// removeOtherFiles keeps the state and names. A file that stays costs only space.
func (s Store) removeOtherFiles(names ...string) {
	existing, _ := s.FS.ListFiles()
	names = append(names, stateName, stateCopyName, supervisionName)
	for _, name := range existing {
		if !slices.Contains(names, name) {
			_ = s.FS.Remove(name)
		}
	}
}

// CopyTo copies the state, and the executables that are intact, into target. The state comes last.
func (s Store) CopyTo(target Store) error {
	state, err := s.LoadState()
	if err != nil || state.Serial == 0 {
		return nil // A state that cannot be read is lost in both stores.
	}
	for _, slot := range []Slot{state.Current, state.Other} {
		reader, size, err := s.FS.OpenReader(GetExecutableName(slot.Executable))
		if reader = verifyReader(reader, size, err, slot.Executable); reader == nil {
			continue
		}
		err = vfs.AtomicFile{FS: target.FS, Name: GetExecutableName(slot.Executable)}.SaveFrom(func(writer io.Writer) error {
			_, err := io.Copy(writer, io.NewSectionReader(reader, 0, size))
			return err
		})
		if err = errors.Join(err, reader.Close()); err != nil {
			return err
		}
	}
	return target.saveState(&state)
}
