// Package knownbugs has an expected-failure script for each known issue of the README that no Go test can show.
//
// A row of cases.tsv has the bug's ID, its set and a command. The set "slow" has the scripts that take minutes or
// the whole machine, or depend on timing. A script runs the executable in $PASSVPN as separate processes,
// and most need root. It exits 1 if the bug shows, 0 if the promise holds, and 2 if its set-up failed.
// With --control it leaves the trigger out. harness/ has the shared set-up.
//
// A fix deletes its bug's rows, scripts and known issue, and adds its own test and a file in journal/bugs.
package knownbugs

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var selectedSet = flag.String("set", "", "run the scripts of this set of cases.tsv, quick or slow, on the executable in $PASSVPN")

var timeoutBySet = map[string]time.Duration{"quick": 6 * time.Minute, "slow": 30 * time.Minute}

var resultPattern = regexp.MustCompile(`(?m)^(OK|BUG): (.*)`)

// bugCase is a row of cases.tsv.
type bugCase struct{ id, set, command string }

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(content))
}

func readCases(t *testing.T) (cases []bugCase) {
	for line := range strings.SplitSeq(readFile(t, "cases.tsv"), "\n") {
		fields := strings.Split(line, "\t")
		if len(fields) != 3 || timeoutBySet[fields[1]] == 0 {
			t.Fatalf("cases.tsv has the row %q, expected an ID, quick or slow, and a command", line)
		}
		cases = append(cases, bugCase{fields[0], fields[1], fields[2]})
	}
	return cases
}

// listGoTestIDs returns the bugs that the repository's tests pass to skiptest.ExpectFailure.
func listGoTestIDs(t *testing.T) (ids []string) {
	call := regexp.MustCompile(`skiptest\.ExpectFailure\(\w+, "([^"]+)"`)
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			for _, match := range call.FindAllStringSubmatch(readFile(t, path), -1) {
				ids = append(ids, match[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return ids
}

func TestKnownIssuesMatchTests(t *testing.T) {
	_, section, _ := strings.Cut(readFile(t, "../../README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n### ")
	var listedIDs []string
	for _, match := range regexp.MustCompile("(?m)^- `([^`]+)`:").FindAllStringSubmatch(section, -1) {
		listedIDs = append(listedIDs, match[1])
	}
	testedIDs := listGoTestIDs(t)
	for _, bug := range readCases(t) {
		testedIDs = append(testedIDs, bug.id)
		if _, err := os.Stat(strings.Fields(bug.command)[0]); err != nil {
			t.Error(err)
		}
	}
	for _, id := range testedIDs {
		if !slices.Contains(listedIDs, id) {
			t.Errorf("the README has no known issue %s", id)
		}
	}
	for _, id := range listedIDs {
		if !slices.Contains(testedIDs, id) {
			t.Errorf("neither cases.tsv nor a call of skiptest.ExpectFailure has the known issue %s", id)
		}
	}
}

// TestKnownBugs prints one result for each script. It fails if a script has no result, or if a quick one passes.
func TestKnownBugs(t *testing.T) {
	if *selectedSet == "" {
		t.Skip("make test-known-bugs runs it")
	}
	if signal.Ignored(os.Interrupt) { // A background job ignores SIGINT, and the commands under test would inherit that.
		signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	}
	for _, bug := range readCases(t) {
		if bug.set == *selectedSet {
			t.Run(bug.id, func(t *testing.T) {
				t.Parallel()
				runScript(t, bug)
			})
		}
	}
}

func runScript(t *testing.T, bug bugCase) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeoutBySet[bug.set])
	defer cancel()
	command := exec.CommandContext(ctx, "python3", append([]string{"-B", "-u"}, strings.Fields(bug.command)...)...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 30*time.Second
	startedAt := time.Now()
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)

	// Python also exits 1 after an uncaught exception, so a result needs its line too.
	output := readFile(t, log.Name())
	lines := strings.Split(output, "\n")
	lastLines := strings.Join(lines[max(len(lines)-12, 0):], "\n")
	exitCode, match := command.ProcessState.ExitCode(), resultPattern.FindStringSubmatch(output)
	switch {
	case ctx.Err() != nil:
		t.Fatalf("%s timed out after %s:\n%s", bug.command, timeoutBySet[bug.set], lastLines)
	case match == nil || exitCode != slices.Index([]string{"OK", "BUG"}, match[1]):
		t.Fatalf("%s failed in its set-up, with exit code %d:\n%s", bug.command, exitCode, lastLines)
	}
	result := [...]string{"UNEXPECTED PASS", "expected failure"}[exitCode]
	fmt.Printf("%s\t%s\t%s\t%.0f s\t%.1000s\n", result, bug.id, bug.command, time.Since(startedAt).Seconds(), match[2])
	if exitCode == 0 && bug.set == "quick" {
		t.Errorf("%s no longer shows; delete its script and its known issue", bug.id)
	}
}
