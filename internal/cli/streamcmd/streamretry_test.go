package streamcmd_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRetryOfAStreamInDoubtNeedsItsFlag(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	id := clitest.RunForStreamID(t, fmt.Sprintf("send sat-001:%d --label command", apitest.InDoubtPort), "fire thruster")
	cluster.SetContact(true)
	clitest.RunCases(t,
		clitest.Case{Line: "stream show --wait " + id, Code: session.ExitFailure, Stdout: "failed", Stderr: "connection_reset"},
		clitest.Case{Line: "stream retry " + id, Code: session.ExitFailure, Stderr: "13 bytes in doubt"},
		clitest.Case{Line: "stream retry --label command", Code: session.ExitFailure, Stderr: "--in-doubt"},
		clitest.Case{Line: "stream retry --label command --in-doubt", Stderr: "changed: 1"})
}

// waitForFailure returns the ID of the stream that line saves, once that has failed.
func waitForFailure(t *testing.T, line string) string {
	id := clitest.RunForStreamID(t, line, "")
	clitest.RunCases(t, clitest.Case{Line: "stream show --wait " + id, Code: session.ExitFailure, Stdout: "failed"})
	return id
}

func TestSecondRetryReportsThatTheFirstHasFailed(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	id := clitest.RunForStreamID(t, fmt.Sprintf("send sat-001:%d", apitest.InDoubtPort), "command")
	cluster.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "stream show --wait " + id, Code: session.ExitFailure, Stdout: "failed"})
	retryID := waitForFailure(t, "stream retry --in-doubt "+id)
	clitest.RunCases(t, clitest.Case{Line: "stream retry --in-doubt " + id, Code: session.ExitFailure, Stderr: "passvpn stream retry " + retryID})
}

func TestFilteredRetryKeepsTheOrderOfTheFirstAttempts(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	sendLine := fmt.Sprintf("send sat-001:%d --label ", apitest.InDoubtPort)
	firstID, secondID := clitest.RunForStreamID(t, sendLine+"first", "a"), clitest.RunForStreamID(t, sendLine+"second", "b")
	cluster.SetContact(true)
	for _, id := range []string{firstID, secondID} {
		clitest.RunCases(t, clitest.Case{Line: "stream show --wait " + id, Code: session.ExitFailure, Stdout: "failed"})
	}
	for range 2 {
		firstID = waitForFailure(t, "stream retry --in-doubt "+firstID)
	}
	cluster.SetContact(false)
	clitest.RunCases(t, clitest.Case{Line: "stream retry --in-doubt --target sat-001", Stderr: "changed: 2"})
	if output := clitest.RunCases(t, clitest.Case{Line: "stream list --pending"}); strings.Index(output, "second") > strings.Index(output, "first") {
		t.Errorf("the retries are, newest first:\n%s\nexpected second before first", output)
	}
}
