package update

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// requireTrueOutcome checks the slot that runs against receipt, also after a further power loss.
func (m *machine) requireTrueOutcome(s *sender, receipt protocol.Receipt, previous, next []byte, random *rand.Rand) {
	m.t.Helper()
	expected := previous
	if receipt.Status == protocol.StatusOK {
		expected = next
	} else if slices.Contains(m.history, sha256.Sum256(next)) {
		m.t.Fatalf("the status is %d (%s), although the new slot has run", receipt.Status, receipt.Message)
	}
	if m.trialCount > 2 || receipt.Status == protocol.StatusOK && m.trialErr != nil {
		m.t.Fatalf("the status is %d after %d trials of 2 updates, with the result %v", receipt.Status, m.trialCount, m.trialErr)
	}
	if first := slices.Index(m.history, sha256.Sum256(next)); first >= 0 && slices.Contains(m.history[first:], sha256.Sum256(previous)) {
		m.t.Fatal("the previous slot has run after the new one, whose data it may not read")
	}
	m.disk.Memory = m.disk.CloneAfterCrash(random)
	m.startProcess(CauseStart)
	m.requireOutcome(s, receipt.Status, expected)
}

func TestPowerLossAtEachStepGivesTrueOutcome(t *testing.T) {
	previous := generateBytes(1, 50_000)
	next := slices.Concat(previous, generateBytes(2, 3*chunkBytes))
	first, second := newSender(t, 1, previous, nil, ""), newSender(t, 2, next, previous, runningConfig)
	countByStatus := map[protocol.Status]int{}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		for changeIndex, hasLostPower := 0, true; hasLostPower; changeIndex++ {
			m, s := newMachine(t), *second
			m.requireOutcome(new(*first), protocol.StatusOK, previous)
			if seed%3 == 2 {
				m.trialErr = errors.New("no handshake")
			}
			if hasLostPower = m.losePowerAt(changeIndex, random, func() { m.finishUpdate(&s) }); hasLostPower {
				m.losePowerAt(random.IntN(8), random, func() { m.startProcess(CauseStart) })
				m.startProcess(CauseStart)
			}
			receipt := m.finishUpdate(&s)
			if countByStatus[receipt.Status]++; receipt.Status != protocol.StatusOK && receipt.Status != protocol.StatusRolledBack {
				t.Fatalf("seed %d, change %d: the status is %d (%s)", seed, changeIndex, receipt.Status, receipt.Message)
			}
			m.requireTrueOutcome(&s, receipt, previous, next, random)
			m.trialErr = nil
			m.requireOutcome(newSender(t, 3, previous[1:], nil, ""), protocol.StatusOK, previous[1:])
		}
	}
	if countByStatus[protocol.StatusOK] < 50 || countByStatus[protocol.StatusRolledBack] < 50 {
		t.Errorf("the counts by status are %v, expected at least 50 of both outcomes", countByStatus)
	}
}

func TestDiskErrorAtEachStepGivesTrueOutcome(t *testing.T) {
	next := generateBytes(2, 2*chunkBytes)
	for changeIndex, hasFailed := 0, true; hasFailed; changeIndex++ {
		m, remainingCount := newMachine(t), changeIndex
		m.disk.beforeChange = func() error {
			if remainingCount--; remainingCount == -1 {
				return errDisk
			}
			return nil
		}
		var expected fleet.Digest
		if receipt := m.finishUpdate(newSender(t, 1, next, nil, "")); receipt.Status == protocol.StatusOK {
			expected = sha256.Sum256(next)
		}
		hasFailed, remainingCount = remainingCount < 0, -1
		if m.startProcess(CauseStart); slices.ContainsFunc(m.history[len(m.history)-2:], func(actual fleet.Digest) bool { return actual != expected }) {
			t.Fatalf("change %d: the executables were %v, expected %s before and after the last start", changeIndex, m.history, expected)
		}
		m.requireOutcome(newSender(t, 2, next[1:], nil, ""), protocol.StatusOK, next[1:])
	}
}

func TestBodyResumesAfterRestart(t *testing.T) {
	next := generateBytes(1, 10*chunkBytes)
	m, s := newMachine(t), newSender(t, 1, next, nil, "")
	m.receiver.AnswerRequest(t.Context(), bytes.NewReader(append(protocol.EncodeMessage(s.request), s.body[:8*chunkBytes]...)))
	m.startProcess(CauseStart)
	s.request.Offset = s.request.BodyBytes
	if m.requireOutcome(s, protocol.StatusOK, next); s.sentBytes > 4*chunkBytes {
		t.Errorf("the repeat took %d bytes, expected at most %d", s.sentBytes, 4*chunkBytes)
	}
}

func TestRefusedUpdateHasNoTrial(t *testing.T) {
	next := generateBytes(1, 1000)
	for name, test := range map[string]struct {
		config   string
		change   func(*machine, *sender)
		expected protocol.Status
	}{
		"signature":        {"", func(_ *machine, s *sender) { s.request.Update.Signature[0]++ }, protocol.StatusFailed},
		"other spacecraft": {"", func(m *machine, _ *sender) { m.receiver.LinkPublicKey[0]++ }, protocol.StatusFailed},
		"no authority":     {"", func(m *machine, _ *sender) { m.receiver.AuthorityPublicKey = fleet.Key{} }, protocol.StatusFailed},
		"full disk":        {"", func(m *machine, _ *sender) { m.disk.SetCapacity(reserveBytes) }, protocol.StatusFailed},
		"missing base":     {"", func(_ *machine, s *sender) { s.request.Base = fleet.Digest{1} }, protocol.StatusBaseMissing},
		"other data_dir":   {`{"id":1,"data_dir":"/other"}`, func(*machine, *sender) {}, protocol.StatusFailed},
		"other authority":  {`{"id":1,"data_dir":"/data","link_authority_public_key":"other"}`, func(*machine, *sender) {}, protocol.StatusFailed},
		"folded data_dir":  {`{"id":1,"data_dir":"/data","data_Dir":"/other"}`, func(*machine, *sender) {}, protocol.StatusFailed},
		"other content": {"", func(_ *machine, s *sender) {
			other := newSender(t, 1, generateBytes(2, 1000), nil, "")
			s.body, s.request.File = other.body, protocol.File{Digest: sha256.Sum256(generateBytes(2, 1000)), Bytes: 1000}
		}, protocol.StatusCorrupt},
		"deadline": {"", func(m *machine, _ *sender) {
			m.receiver.WaitForPass = func(context.Context, fleet.Time, time.Duration) error { return ErrExpired }
		}, protocol.StatusExpired},
	} {
		t.Run(name, func(t *testing.T) {
			m, s := newMachine(t), newSender(t, 1, next, nil, test.config)
			test.change(m, s)
			if m.requireOutcome(s, test.expected, nil); m.trialCount != 0 {
				t.Errorf("there were %d trials", m.trialCount)
			}
		})
	}
}

func TestReplayedUpdateHasNoTrial(t *testing.T) {
	m := newMachine(t)
	m.requireOutcome(newSender(t, 2, []byte("two"), nil, ""), protocol.StatusOK, []byte("two"))
	m.trialErr = errors.New("crashed")
	m.requireOutcome(newSender(t, 3, []byte("three"), nil, ""), protocol.StatusRolledBack, []byte("two"))
	m.trialErr = nil
	m.requireOutcome(newSender(t, 4, []byte("four"), nil, ""), protocol.StatusOK, []byte("four"))
	m.requireOutcome(newSender(t, 1, []byte("one"), nil, ""), protocol.StatusSuperseded, []byte("four"))
	m.requireOutcome(newSender(t, 2, []byte("two"), nil, ""), protocol.StatusOK, []byte("four"))
	m.requireOutcome(newSender(t, 3, []byte("three"), nil, ""), protocol.StatusRolledBack, []byte("four"))
	if m.trialCount != 3 {
		t.Errorf("there were %d trials, expected 3", m.trialCount)
	}
	for serial := range int64(maxOutcomeCount) {
		m.requireOutcome(newSender(t, 5+serial, nil, nil, runningConfig), protocol.StatusOK, []byte("four"))
	}
	m.requireOutcome(newSender(t, 4, []byte("four"), nil, ""), protocol.StatusFailed, []byte("four"))
}

func TestConfirmedSlotThatGetsNoRequestReturnsOnlyIfPreviousReadsTheData(t *testing.T) {
	for _, checkErr := range []error{nil, errors.New("unknown format")} {
		m, s := newMachine(t), newSender(t, 1, []byte("next"), nil, "")
		m.checkErr = checkErr
		m.sendAttempt(s)
		for range maxConfirmedStartCount {
			m.startProcess(CauseStart)
		}
		if checkErr == nil {
			m.requireOutcome(s, protocol.StatusRolledBack, nil)
		} else {
			m.requireOutcome(s, protocol.StatusOK, []byte("next"))
		}
	}
}

func TestConfigUpdateDoesNotHideExecutableInstalledByHand(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	m.files.Executable = fleet.Digest{2}
	m.requireOutcome(newSender(t, 3, nil, nil, runningConfig), protocol.StatusOK, nil)
}

func TestDamageToOneCopyOfTheStateChangesNothing(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	for _, name := range []string{stateName, stateCopyName, stateName} {
		m.disk.ModifyFile(name, func(data []byte) []byte { return append(data, 0) })
		m.startProcess(CauseStart)
		m.requireOutcome(newSender(t, 1, []byte("one"), nil, ""), protocol.StatusOK, []byte("two"))
	}
}

func TestInstalledFileReplacesThatOfEarlierUpdate(t *testing.T) {
	m := newMachine(t)
	m.requireOutcome(newSender(t, 1, slices.Concat(m.installed, []byte("next")), m.installed, `{"data_dir":"/data","id":1,"radio":"second"}`), protocol.StatusOK, slices.Concat(m.installed, []byte("next")))
	updated := m.receiver.Running
	if expected := strings.Replace(runningConfig, "first", "second", 1); updated.Config != expected {
		t.Fatalf("the configuration is %s, expected %s", updated.Config, expected)
	}
	for _, step := range []struct {
		files    InstalledFiles
		expected Slot
	}{
		{InstalledFiles{}, updated}, // They are unreadable.
		{m.files, updated},
		{InstalledFiles{m.files.Executable, fleet.Digest{2}}, Slot{updated.Executable, runningConfig}},
		{InstalledFiles{fleet.Digest{2}, fleet.Digest{2}}, Slot{Config: runningConfig}},
	} {
		m.files = step.files
		if m.startProcess(CauseStart); m.receiver.Running != step.expected {
			t.Fatalf("with the files %v the slot is %v, expected %v", step.files, m.receiver.Running, step.expected)
		}
	}
}

func TestDamagedFileLeavesSlotThatTakesUpdates(t *testing.T) {
	for name, expected := range map[string]fleet.Digest{GetExecutableName(sha256.Sum256([]byte("two"))): sha256.Sum256([]byte("one")), stateName: {}} {
		m := newMachine(t)
		m.requireOutcome(newSender(t, 1, []byte("one"), nil, ""), protocol.StatusOK, []byte("one"))
		m.requireOutcome(newSender(t, 2, []byte("two"), nil, ""), protocol.StatusOK, []byte("two"))
		m.disk.ModifyFile(name, func(data []byte) []byte { return append(data, 0) })
		m.disk.ModifyFile(stateCopyName, func(data []byte) []byte { return append(data, 0) })
		if m.startSupervisor(nil); m.receiver.Running.Executable != expected {
			t.Errorf("after damage to %s the executable is %s, expected %s", name, m.receiver.Running.Executable, expected)
		}
		m.requireOutcome(newSender(t, 3, []byte("two"), nil, ""), protocol.StatusOK, []byte("two"))
	}
}

// An installed executable is never updated, so it has to read the state that every later one writes.
func TestStateFormatIsFixed(t *testing.T) {
	state := State{
		Current: Slot{fleet.Digest{1}, "{}"}, Other: Slot{fleet.Digest{2}, "{ }"}, Phase: phaseConfirmed, Serial: 3, TrialTimeout: time.Minute,
		Installed: InstalledFiles{fleet.Digest{4}, fleet.Digest{5}}, StartCount: 1, Outcomes: []outcome{{Serial: 2, Failure: "failure"}},
	}
	expected, err := os.ReadFile("testdata/state")
	if actual := wire.EncodeCheckedFile(state); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the state is %x, expected %x (%v)", actual, expected, err)
	}
}

func FuzzRequestWithoutSignatureChangesNothing(f *testing.F) {
	f.Add(`{"serial":1,"config":{},"trial_timeout_ns":1000000000}`, []byte("signature"), []byte("body"))
	f.Fuzz(func(t *testing.T, manifest string, signature, body []byte) {
		_, _ = ParseManifest(manifest)
		m, request := newMachine(t), protocol.Request{BodyBytes: int64(len(body)), Update: protocol.Update{Manifest: manifest}}
		copy(request.Update.Signature[:], signature)
		for _, input := range [][]byte{body, append(protocol.EncodeMessage(request), body...)} {
			receipt := m.receiver.AnswerRequest(t.Context(), bytes.NewReader(input))
			if names, _ := m.disk.ListFiles(); len(names) > 0 || receipt.Status != protocol.StatusFailed && receipt.Status != protocol.StatusIncomplete {
				t.Fatalf("the status is %d, and the files are %q", receipt.Status, names)
			}
		}
	})
}
