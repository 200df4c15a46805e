package update

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// startSupervisor runs the supervisor for a minute, and gives the receiver to the slot that then runs.
func (m *machine) startSupervisor(behaviors map[fleet.Digest]behavior) Launch {
	launches := m.superviseFor(time.Minute, behaviors)
	last := launches[len(launches)-1]
	m.startReceiver(last.Slot)
	return last
}

// installConfig replaces the installed configuration by hand.
func (m *machine) installConfig(text string) {
	m.found.ConfigStamp, m.found.ConfigText = m.found.ConfigStamp+" replaced", text
	m.files.Config[0]++
}

func TestDamagedInstalledFileReplacesNothing(t *testing.T) {
	for name, damage := range map[string]func(*machine){
		"executable":           func(m *machine) { m.files.Executable[0]++ },
		"configuration":        func(m *machine) { m.files.Config[0]++; m.found.ConfigText = "damaged" },
		"absent configuration": func(m *machine) { m.files.Config, m.found.ConfigStamp, m.found.ConfigText = fleet.Digest{}, "", "" },
		"one written byte":     func(m *machine) { m.installConfig(strings.Replace(runningConfig, "secret", "sebret", 1)) },
	} {
		m, _ := newUpdatedMachine(t, true)
		expected := m.startSupervisor(nil)
		damage(m)
		if actual := m.startSupervisor(nil); actual != expected {
			t.Errorf("after damage to the %s the launch is %+v, expected %+v", name, actual, expected)
		}
		m.requireOutcome(newSender(t, 3, []byte("three"), nil, ""), protocol.StatusOK, []byte("three"))
		if actual := m.startSupervisor(nil); actual.Config != expected.Config {
			t.Errorf("after damage to the %s and an update the configuration is %s, expected %s", name, actual.Config, expected.Config)
		}
	}
}

func TestCopyStandsForDamagedConfigurationBeforeFirstUpdate(t *testing.T) {
	m := newMachine(t)
	m.startSupervisor(nil)
	m.found.ConfigText = "damaged"
	if launch := m.startSupervisor(nil); launch.Config != runningConfig {
		t.Errorf("the configuration is %q, expected %s", launch.Config, runningConfig)
	}
	m.installConfig(strings.Replace(runningConfig, "first", "firsu", 1))
	if launch := m.startSupervisor(nil); launch != (Launch{}) {
		t.Errorf("the launch is %+v, expected the edited file", launch)
	}
}

func TestFileInstalledByHandFallsBackToThatOfTheUpdate(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	updated := m.startSupervisor(nil)
	m.found.ExecutableStamp, m.files.Executable = "replaced", fleet.Digest{9}
	requireExecutables(t, m.superviseFor(time.Minute, map[fleet.Digest]behavior{{}: crashing}), fleet.Digest{}, secondDigest)

	m, _ = newUpdatedMachine(t, true)
	m.startSupervisor(nil)
	m.installConfig(strings.Replace(runningConfig, "first", "mistyped", 1))
	m.behaviorsByConfigText = map[string]behavior{"mistyped": silent}
	launches := m.superviseFor(80*time.Hour, nil)
	if len(launches) != 2 || launches[0].Config != "" || launches[1].Slot != updated.Slot || launches[1].FallbackCause == "" {
		t.Errorf("the launches are %+v, expected the installed configuration, and then a fallback to %+v", launches, updated.Slot)
	}
}

func TestSilenceUndoesLinkSettingsAndKeepsPayloads(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	m.requireOutcome(newSender(t, 3, []byte("one"), nil, `{"data_dir":"/data","id":1,"payloads":["added"],"radio":"third"}`), protocol.StatusOK, []byte("one"))
	m.startSupervisor(nil)
	m.behaviorsByConfigText = map[string]behavior{"third": silent}
	launches := m.superviseFor(120*time.Hour, nil)
	expected := Slot{firstDigest, `{"data_dir":"/data","id":1,"link_private_key":"secret","payloads":["added"],"radio":"second"}`}
	if last := launches[len(launches)-1]; last.Slot != expected || len(launches) != 4 {
		t.Errorf("the launches are %+v, expected the other executable in the second turn, and %+v in the fourth", launches, expected)
	}
}

func TestSpacecraftWithoutUpdatesHasRescueMode(t *testing.T) {
	launches := newMachine(t).superviseFor(time.Minute, map[fleet.Digest]behavior{{}: crashing})
	if index := slices.IndexFunc(launches, isRescue); index != maxFailureCount {
		t.Errorf("launch %d is the first in rescue mode, expected launch %d", index, maxFailureCount)
	}
}

func TestFailureCountSurvivesRestartOfSupervisor(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	var launches []Launch
	for range maxFailureCount + 1 { // Each run ends between a crash and the restart.
		launches = append(launches, m.superviseFor(30*time.Second+restartDelay/2, map[fleet.Digest]behavior{secondDigest: {crashTime: 30 * time.Second}})...)
	}
	requireExecutables(t, launches, secondDigest, firstDigest)
}

func TestDamagedExecutableKeepsConfigurationAndIsReported(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	expected := Launch{Slot: Slot{firstDigest, m.receiver.Running.Config}, FallbackCause: "it has a damaged executable"}
	m.disk.ModifyFile(GetExecutableName(secondDigest), func(data []byte) []byte { return append(data, 0) })
	if actual := m.startSupervisor(nil); actual != expected {
		t.Fatalf("the launch is %+v, expected %+v", actual, expected)
	}
	m.requireOutcome(newSender(t, 3, nil, nil, runningConfig), protocol.StatusFailed, []byte("one"))
	m.requireOutcome(newSender(t, 4, []byte("two"), nil, runningConfig), protocol.StatusOK, []byte("two"))
}

func TestUpdateAfterFallbackChangesOnlyWhatItNames(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	config := m.receiver.Running.Config
	m.behaviorsByConfigText = map[string]behavior{"second": crashing}
	m.startSupervisor(nil)
	m.behaviorsByConfigText = nil
	if m.requireOutcome(newSender(t, 3, []byte("three"), nil, ""), protocol.StatusOK, []byte("three")); m.receiver.Running.Config != config {
		t.Errorf("the configuration is %s, expected %s", m.receiver.Running.Config, config)
	}

	m, _ = newUpdatedMachine(t, true)
	fallback := m.startSupervisor(map[fleet.Digest]behavior{secondDigest: crashing})
	m.trialErr = errDisk
	m.requireOutcome(newSender(t, 3, []byte("three"), nil, ""), protocol.StatusRolledBack, []byte("two"))
	if actual := m.startSupervisor(nil); actual != fallback {
		t.Errorf("after a failed trial the launch is %+v, expected %+v", actual, fallback)
	}
	m.trialErr = nil
	m.requireOutcome(newSender(t, 4, nil, nil, runningConfig), protocol.StatusOK, []byte("two"))
}

func TestReturnFromUpdateWithoutJobIsReported(t *testing.T) {
	m, _ := newUpdatedMachine(t, false)
	for range maxConfirmedStartCount {
		m.startSupervisor(nil)
	}
	if launch := m.startSupervisor(nil); launch.Executable != firstDigest || !strings.Contains(launch.FallbackCause, "restarted") {
		t.Errorf("the launch is %+v, expected the previous executable with the restarts as its cause", launch)
	}
}

func TestRescueModeUsesTheConfigurationOfTheLastContact(t *testing.T) {
	m := newMachine(t)
	m.requireOutcome(newSender(t, 1, nil, nil, `{"data_dir":"/data","id":1,"radio":"second"}`), protocol.StatusOK, nil)
	reached := m.startSupervisor(nil)
	m.checkErr = errDisk
	launches := m.superviseFor(time.Minute, map[fleet.Digest]behavior{{}: crashing})
	if index := slices.IndexFunc(launches, isRescue); index < 0 || launches[index].Slot != reached.Slot {
		t.Errorf("the launches are %+v, expected %+v as the first in rescue mode", launches, reached.Slot)
	}
}
