package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRetryOfAStreamInDoubtNeedsItsFlag(t *testing.T) {
	cluster := startAPICluster(t, apitest.Engineer)
	id := runForStreamID(t, fmt.Sprintf("send sat-001:%d --label command", apitest.InDoubtPort), "fire thruster")
	cluster.SetContact(true)
	runCommandCases(t,
		commandCase{line: "stream show --wait " + id, code: exitFailure, stdout: "failed", stderr: "connection_reset"},
		commandCase{line: "stream retry " + id, code: exitFailure, stderr: "13 bytes in doubt"},
		commandCase{line: "stream retry --label command", code: exitFailure, stderr: "--in-doubt"},
		commandCase{line: "stream retry --label command --in-doubt", stderr: "changed: 1"})
}

// waitForFailure returns the ID of the stream that line saves, once that has failed.
func waitForFailure(t *testing.T, line string) string {
	id := runForStreamID(t, line, "")
	runCommandCases(t, commandCase{line: "stream show --wait " + id, code: exitFailure, stdout: "failed"})
	return id
}

func TestSecondRetryReportsThatTheFirstHasFailed(t *testing.T) {
	cluster := startAPICluster(t, apitest.Engineer)
	id := runForStreamID(t, fmt.Sprintf("send sat-001:%d", apitest.InDoubtPort), "command")
	cluster.SetContact(true)
	runCommandCases(t, commandCase{line: "stream show --wait " + id, code: exitFailure, stdout: "failed"})
	retryID := waitForFailure(t, "stream retry --in-doubt "+id)
	runCommandCases(t, commandCase{line: "stream retry --in-doubt " + id, code: exitFailure, stderr: "passvpn stream retry " + retryID})
}

func TestFilteredRetryKeepsTheOrderOfTheFirstAttempts(t *testing.T) {
	cluster := startAPICluster(t, apitest.Engineer)
	sendLine := fmt.Sprintf("send sat-001:%d --label ", apitest.InDoubtPort)
	firstID, secondID := runForStreamID(t, sendLine+"first", "a"), runForStreamID(t, sendLine+"second", "b")
	cluster.SetContact(true)
	for _, id := range []string{firstID, secondID} {
		runCommandCases(t, commandCase{line: "stream show --wait " + id, code: exitFailure, stdout: "failed"})
	}
	for range 2 {
		firstID = waitForFailure(t, "stream retry --in-doubt "+firstID)
	}
	cluster.SetContact(false)
	runCommandCases(t, commandCase{line: "stream retry --in-doubt --target sat-001", stderr: "changed: 2"})
	if output := runCommandCases(t, commandCase{line: "stream list --pending"}); strings.Index(output, "second") > strings.Index(output, "first") {
		t.Errorf("the retries are, newest first:\n%s\nexpected second before first", output)
	}
}
