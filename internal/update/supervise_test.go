package update

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// behavior is what a slot's process does. It has a heartbeat from startTime on, and crashes at crashTime unless that is zero.
type behavior struct {
	startTime, crashTime time.Duration
	hasContact           bool
}

var (
	healthy, crashing, hanging, silent = behavior{hasContact: true}, behavior{crashTime: time.Second}, behavior{startTime: 1000 * time.Hour}, behavior{}
	firstDigest, secondDigest          = fleet.Digest(sha256.Sum256([]byte("one"))), fleet.Digest(sha256.Sum256([]byte("two")))
)

func (b behavior) runProcess(ctx context.Context, heartbeats chan<- bool) error {
	interval := min(30*time.Second, cmp.Or(b.crashTime, time.Hour)) // That is within the timeout, and shortens the test.
	for elapsed := time.Duration(0); sleep.For(ctx, interval) == nil; {
		if elapsed += interval; elapsed == b.crashTime {
			return errors.New("crashed")
		} else if elapsed >= b.startTime {
			heartbeats <- b.hasContact
		}
	}
	return ctx.Err()
}

// superviseFor powers the machine for duration, and returns each launch. Unlisted executables are healthy.
func (m *machine) superviseFor(duration time.Duration, behaviors map[fleet.Digest]behavior) (launches []Launch) {
	synctest.Test(m.t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var supervisor Supervisor
		supervisor = Supervisor{
			HashInstalled: func() InstalledFiles { return m.files },
			Selector:      &Selector{Store: Store{m.disk}, Logger: slog.New(slog.DiscardHandler), CheckData: func(Slot, time.Duration) error { return m.checkErr }},
			RunSlot: func(ctx, _ context.Context, launch Launch, heartbeats chan<- bool) error {
				launch.Slot = supervisor.ResolveConfig(launch.Slot)
				launches = append(launches, launch)
				selected, isListed := behaviors[launch.Executable]
				if !isListed {
					selected = healthy
				}
				for text, configured := range m.behaviorsByConfigText {
					if strings.Contains(cmp.Or(launch.Config, m.found.ConfigText), text) {
						selected = configured
					}
				}
				return selected.runProcess(ctx, heartbeats)
			},
		}
		supervisor.Run(ctx, CauseStart, m.found)
	})
	return launches
}

// newUpdatedMachine has installed the executable "one", and confirmed "two". With isSettled, that is installed too.
func newUpdatedMachine(t *testing.T, isSettled bool) (*machine, *sender) {
	m, s := newMachine(t), newSender(t, 2, []byte("two"), nil, `{"data_dir":"/data","id":1,"radio":"second"}`)
	m.requireOutcome(newSender(t, 1, []byte("one"), nil, ""), protocol.StatusOK, []byte("one"))
	if m.sendAttempt(s); isSettled {
		m.requireOutcome(s, protocol.StatusOK, []byte("two"))
	}
	return m, s
}

func requireExecutables(t *testing.T, launches []Launch, expected ...fleet.Digest) {
	t.Helper()
	var actual []fleet.Digest
	for _, launch := range launches {
		actual = append(actual, launch.Executable)
	}
	if actual = slices.Compact(actual); !slices.Equal(actual, expected) {
		t.Fatalf("the executables were %v, expected %v", actual, expected)
	}
}

func TestConfirmedSlotThatFailsReturnsOnlyIfPreviousReadsTheData(t *testing.T) {
	for _, test := range []struct {
		behavior behavior
		duration time.Duration
	}{{crashing, time.Minute}, {hanging, 4 * time.Minute}, {healthy, 25 * time.Hour}} { // No request reaches the healthy one.
		behaviors := map[fleet.Digest]behavior{secondDigest: test.behavior}
		m, s := newUpdatedMachine(t, false)
		requireExecutables(t, m.superviseFor(test.duration, behaviors), secondDigest, firstDigest)
		m.startProcess(CauseStart)
		m.requireOutcome(s, protocol.StatusRolledBack, []byte("one"))

		m, _ = newUpdatedMachine(t, false)
		m.checkErr = errors.New("unknown format")
		requireExecutables(t, slices.DeleteFunc(m.superviseFor(test.duration, behaviors), isRescue), secondDigest)
	}
}

func TestInstalledSlotThatFailsIsReplacedByFallback(t *testing.T) {
	for cause, test := range map[string]struct {
		behavior behavior
		duration time.Duration
	}{"crashed": {crashing, time.Minute}, "hung": {hanging, 4 * time.Minute}, "no contact": {silent, 25 * time.Hour}} {
		m, _ := newUpdatedMachine(t, true)
		behaviors := map[fleet.Digest]behavior{secondDigest: test.behavior}
		launches := m.superviseFor(test.duration, behaviors)
		requireExecutables(t, launches, secondDigest, firstDigest)
		if last := launches[len(launches)-1]; last.Config != launches[0].Config || !strings.Contains(last.FallbackCause, cause) {
			t.Errorf("the fallback is %+v, expected the current configuration and the cause %q", last, cause)
		}
		requireExecutables(t, m.superviseFor(time.Minute, behaviors), firstDigest)
		m.requireOutcome(newSender(t, 3, []byte("two"), nil, ""), protocol.StatusOK, []byte("two"))
		requireExecutables(t, m.superviseFor(time.Minute, nil), secondDigest)
	}
}

func TestFallbacksFormCycleUntilOneHasContact(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	launches := m.superviseFor(time.Minute, map[fleet.Digest]behavior{secondDigest: crashing, firstDigest: crashing})
	requireExecutables(t, launches, secondDigest, firstDigest, fleet.Digest{})
	m.behaviorsByConfigText = map[string]behavior{"first": crashing}
	launches = m.superviseFor(time.Minute, map[fleet.Digest]behavior{firstDigest: crashing, {}: crashing})
	requireExecutables(t, slices.DeleteFunc(slices.Clone(launches), isRescue), fleet.Digest{}, secondDigest, firstDigest, fleet.Digest{}, secondDigest)
	if last := launches[len(launches)-1]; last.FallbackCause != "" {
		t.Errorf("the current slot has the fallback cause %q", last.FallbackCause)
	}
}

func TestSpacecraftWithoutPassesAlternatesAndKeepsItsConfiguration(t *testing.T) {
	behaviors := map[fleet.Digest]behavior{secondDigest: silent, firstDigest: silent, {}: silent}
	listLaunches := func(m *machine) (launches []Launch) {
		for range 3 * maxSilentHours {
			launches = append(launches, m.superviseFor(time.Minute, behaviors)...)
		}
		if slices.ContainsFunc(launches, func(launch Launch) bool { return launch.Config != launches[0].Config || isRescue(launch) }) {
			t.Errorf("the launches are %v, expected one configuration and no rescue mode", launches)
		}
		return launches
	}
	m, _ := newUpdatedMachine(t, true)
	requireExecutables(t, listLaunches(m), secondDigest, firstDigest, secondDigest)
	m = newMachine(t)
	m.requireOutcome(newSender(t, 1, nil, nil, `{"data_dir":"/data","id":1,"payloads":["added"],"radio":"first"}`), protocol.StatusOK, nil)
	requireExecutables(t, listLaunches(m), fleet.Digest{})
	if launches := m.superviseFor(26*time.Hour, behaviors); len(launches) != 1 {
		t.Errorf("there were %d starts, expected that silence does not restart the only executable", len(launches))
	}
}

func TestTimeWithoutContactSurvivesPowerCycles(t *testing.T) {
	for selected, expected := range map[behavior][]fleet.Digest{silent: {secondDigest, firstDigest}, healthy: {secondDigest}} {
		m, _ := newUpdatedMachine(t, true)
		var launches []Launch
		for range maxSilentHours + 2 {
			launches = append(launches, m.superviseFor(time.Minute, map[fleet.Digest]behavior{secondDigest: selected})...)
		}
		requireExecutables(t, launches, expected...)
	}
}

func TestRareCrashesAndSlowStartKeepTheSlot(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	requireExecutables(t, m.superviseFor(2*time.Hour, map[fleet.Digest]behavior{secondDigest: {crashTime: stableUptime + time.Minute, hasContact: true}}), secondDigest)
	m, _ = newUpdatedMachine(t, true)
	m.checkErr = errors.New("timeout")
	if launches := m.superviseFor(3*time.Hour, map[fleet.Digest]behavior{secondDigest: {startTime: 3 * time.Minute, hasContact: true}}); len(slices.DeleteFunc(launches, isRescue)) != 2*maxFailureCount+1 {
		t.Errorf("there were %d starts, expected that the one with four times the timeout succeeds", len(launches))
	}
}

func TestRescueModeAlternatesWithSlotThatHasConvertedTheData(t *testing.T) {
	for _, test := range []struct {
		behavior behavior
		duration time.Duration
	}{{crashing, time.Minute}, {hanging, 7 * time.Minute}, {silent, 27 * time.Hour}} {
		for _, isSettled := range []bool{false, true} {
			m, _ := newUpdatedMachine(t, isSettled)
			m.checkErr = errors.New("unknown format")
			launches := m.superviseFor(test.duration, map[fleet.Digest]behavior{secondDigest: test.behavior})
			index := slices.IndexFunc(launches, isRescue)
			if index < 0 || index == len(launches)-1 || launches[index].Executable != firstDigest || *launches[index].Rescued != launches[0].Slot || launches[index+1] != launches[0] {
				t.Errorf("%+v gives the launches %+v, expected the previous executable in rescue mode, and then the slot again", test.behavior, launches)
			}
		}
	}
}

func isRescue(launch Launch) bool { return launch.Rescued != nil }

func TestRescueModeTakesTheFirstExecutableThatRuns(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	m.checkErr = errors.New("unknown format")
	launches := m.superviseFor(20*time.Second, map[fleet.Digest]behavior{secondDigest: crashing, firstDigest: crashing})
	if last := launches[len(launches)-1]; !isRescue(last) || !last.Executable.IsZero() {
		t.Errorf("the last launch is %+v, expected the installed executable in rescue mode", last)
	}
}

func TestTimeoutDoublesIfEverySlotPassesItsCheckButStartsSlowly(t *testing.T) {
	m, _ := newUpdatedMachine(t, true)
	slow := behavior{startTime: 90 * time.Second, hasContact: true}
	behaviors := map[fleet.Digest]behavior{secondDigest: slow, firstDigest: slow, {}: slow}
	launches := m.superviseFor(2*time.Hour, behaviors)
	if last := launches[len(launches)-1]; last != launches[0] || !slices.ContainsFunc(launches, isRescue) || len(launches) > 10*maxFailureCount {
		t.Errorf("the last of %d launches is %+v, expected one cycle, rescue mode, and then the current slot", len(launches), last)
	}
}

func TestUpdateThatEndsInRescueModeIsReportedAsFailed(t *testing.T) {
	m, s := newUpdatedMachine(t, false)
	m.receiver.RescueCause = "it crashed"
	m.requireOutcome(s, protocol.StatusFailed, []byte("two"))
	m.startProcess(CauseStart)
	m.requireOutcome(s, protocol.StatusFailed, []byte("two"))
	m.requireOutcome(newSender(t, 3, []byte("three"), nil, ""), protocol.StatusOK, []byte("three"))
}

// The directory has the store of release 0.4 after newUpdatedMachine, and a fallback from "two" to "one".
func TestStoreOfEarlierReleaseKeepsItsSlotsAndOutcomes(t *testing.T) {
	const directory = "testdata/slots-0.4"
	m := newMachine(t)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		data, readErr := os.ReadFile(filepath.Join(directory, entry.Name()))
		err = errors.Join(err, readErr, vfs.AtomicFile{FS: m.disk, Name: entry.Name()}.Save(data))
	}
	if err != nil {
		t.Fatal(err)
	}
	requireExecutables(t, m.superviseFor(time.Minute, nil), firstDigest)
	m.startProcess(CauseStart)
	m.requireOutcome(newSender(t, 1, []byte("one"), nil, ""), protocol.StatusOK, []byte("two"))
	m.requireOutcome(newSender(t, 3, []byte("three"), []byte("two"), ""), protocol.StatusOK, []byte("three"))
}
