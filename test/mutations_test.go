package test

import (
	"encoding/json"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/check"
)

var hasMutations = flag.Bool("mutations", false, "run the scenarios on builds with planted bugs")

// mutation is a planted bug: statements that run first in one function of a package in internal/.
type mutation struct {
	name, packagePath, function, statements string
	// The short form of scenario must violate promise, with a detail that contains expectedDetail.
	scenario, promise, expectedDetail string
}

var mutations = []mutation{
	{
		"no fsync", "vfs", "(w *fileWriter) Sync", "return w.flushBuffer()",
		"power-loss", check.PromiseP1, "lost bytes",
	},
	{
		"the station repeats each write 3 s later", "radio", "(m *StationModem) SendFrames", `
		if lock := m.locks[contact]; lock != nil {
			frames, copied := Frames{Contact: contact, Incarnation: lock.status.Incarnation}, slices.Clone(batch)
			m.config.Loop.NewTimer(func() {
				frames.SentAt = m.config.Loop.Now()
				SendMessage(m.config.Network, lock.radio, frames.EncodeHeader(), copied)
			}).Reset(3 * time.Second)
		}`,
		"mass-los", check.PromiseP2, "after LOS",
	},
	{
		"every second refused event is dropped", "custody/statemachine", "(t *transaction) addEvent",
		"if event.Kind == custody.EventRefused && event.DeviceAddress.Port()%2 == 0 { return }",
		"overfull-queue", check.PromiseP3, "without a refused event",
	},
	{
		"the queue has no limit", "admission", "(q Queue) CountFreeBytes", "return 1 << 40",
		"overfull-queue", check.PromiseP3, "over its limit",
	},
	{
		"a transmitted datagram stays queued", "custody/statemachine", "(t *transaction) takeDatagrams",
		"if t.index%2 == 0 { defer t.queue.setDatagrams(command.Class, t.queue.datagrams[command.Class]); defer func() { t.result.FreedBodies = nil }() }",
		"handover-chain", check.PromiseP4, "times",
	},
	{
		"every datagram is discarded", "custody/statemachine", "(t *transaction) saveDatagram", "return",
		"mass-los", check.PromiseP5, "datagrams that met no fault",
	},
	{
		"most datagram expiries have no event", "custody/statemachine", "(t *transaction) addEvent",
		"if event.Kind == custody.EventDatagramExpired && event.DeviceAddress.Port()%4 != 0 { return }",
		"wrong-plan", check.PromiseP5, "without a datagram_expired event",
	},
	{
		"an expired stream is reported as delivered", "custody/statemachine", "(t *transaction) setState", "if state == custody.StateExpired { state = custody.StateDelivered }",
		"wrong-plan", check.PromiseOutcome, "was reported delivered",
	},
	{
		"bulk traffic is always refused", "admission", "(q Queue) CountFreeBytes", "if !mayUseReserve { return 0 }",
		"link-120ms", check.PromiseRefusal, "with quorum, queue space and contact volume",
	},
	{
		"a new dial overtakes the waiting ones", "edge/dialorder", "(q *Queue) AppendDial",
		"if q.first != nil && q.first.stage <= stageDialling { dial.next, q.first.previous, q.first = q.first, dial, dial; return }",
		"payload-outages", check.PromiseSYNOrder, "before",
	},
}

// writeOverlay returns the path of a build overlay, which leaves the source tree unchanged.
func writeOverlay(t *testing.T, planted mutation) string {
	directory, replacements := t.TempDir(), map[string]string{}
	pattern, err := filepath.Abs(filepath.Join("../internal", planted.packagePath, "*.go"))
	requireSuccess(t, err)
	paths, err := filepath.Glob(pattern)
	requireSuccess(t, err)
	declaration := regexp.MustCompile(`(?m)^func ` + regexp.QuoteMeta(planted.function) + `\(.*? \{`)
	for _, path := range paths {
		source := readFile(t, path)
		if match := declaration.FindIndex(source); match != nil {
			mutated := slices.Concat(source[:match[1]], []byte(planted.statements+"\n"), source[match[1]:])
			replacements[path] = writeFile(t, directory, filepath.Base(path), mutated)
		}
	}
	if len(replacements) != 1 {
		t.Fatalf("%d files of %s declare %s, expected 1", len(replacements), planted.packagePath, planted.function)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireSuccess(t, err)
	return writeFile(t, directory, "overlay.json", overlay)
}

func buildMutant(t *testing.T, planted mutation) string {
	executable := filepath.Join(t.TempDir(), "passvpn")
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", writeOverlay(t, planted), "-o", executable, "../cmd/passvpn")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return executable
}

func TestScenariosDetectPlantedBugs(t *testing.T) {
	if !*hasMutations {
		t.Skip("make test-mutations runs this test")
	}
	// No scenario has a station that replays staged segments, so a test of package link must detect this one.
	t.Run("P1 the spacecraft keeps no tombstones", func(t *testing.T) {
		t.Parallel()
		overlay := writeOverlay(t, mutation{packagePath: "link/inbound", function: "(t *Tombstones) RecordCloses", statements: "return"})
		output, err := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "../internal/link", "-run", "^TestP1").CombinedOutput()
		if !strings.Contains(string(output), "--- FAIL: TestP1ReplayedOpeningCreatesNothing") {
			t.Errorf("go test ended with %v, expected a replayed opening to be detected:\n%s", err, output)
		}
	})
	for _, planted := range mutations {
		t.Run(planted.promise+" "+planted.name, func(t *testing.T) {
			t.Parallel()
			report := runWorkload(t, buildMutant(t, planted), buildShortWorkload(t, planted.scenario))
			t.Logf("violation counts are %v", report.ViolationCounts)
			if !slices.ContainsFunc(report.Violations, func(violation check.Violation) bool {
				return violation.Promise == planted.promise && strings.Contains(violation.Detail, planted.expectedDetail)
			}) {
				t.Errorf("%s has no %s violation with %q; invalid reasons are %q", planted.scenario, planted.promise, planted.expectedDetail, report.InvalidReasons)
			}
		})
	}
}
