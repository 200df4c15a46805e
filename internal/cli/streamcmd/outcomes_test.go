package streamcmd_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestSendRejectsOtherContentForADeliveredKey(t *testing.T) {
	clitest.StartAPICluster(t, apitest.Engineer).SetContact(true)
	const line = "send sat-001:7 --idempotency-key valve --wait --json"
	clitest.RunCases(t, clitest.Case{Line: line, Stdin: "valve=open", Stdout: `"delivered"`})
	for _, content := range []string{"valve=shut", "valve=", "valve=opened", ""} {
		output := clitest.RunCases(t, clitest.Case{Line: line, Stdin: content, Code: session.ExitFailure, Stdout: "content_mismatch", Stderr: "other content"})
		if strings.Contains(output, "delivered") {
			t.Errorf("the result for %q is %s, expected no state", content, output)
		}
	}
	clitest.RunCases(t, clitest.Case{Line: line, Stdin: "valve=open", Stdout: `"is_repeat": true`})
}

func TestStreamThatIsRefusedMidwayEndsTruncated(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	clitest.RunCases(t, clitest.Case{Line: "send sat-001:7", Stdin: strings.Repeat("x", apitest.QueueLimitBytes), Code: session.ExitRefused, Stderr: "truncated"})
	cluster.SetContact(true)
	clitest.RunCases(t,
		clitest.Case{Line: "stream show --wait 1-2", Code: session.ExitFailure, Stdout: "truncated (sender_aborted)"},
		clitest.Case{Line: "events", Stdout: "passvpn stream cancel 1-2"})
}

func TestFileThatCanNeverFitGetsNoRetryTime(t *testing.T) {
	clitest.StartAPICluster(t, apitest.Engineer)
	path := filepath.Join(t.TempDir(), "large")
	if err := os.WriteFile(path, make([]byte, apitest.QueueLimitBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	output := clitest.RunCases(t, clitest.Case{Line: "send --json sat-001:7 " + path, Code: session.ExitRefused, Stdout: `"saved_bytes": 0`, Stderr: "a retry cannot succeed"})
	if strings.Contains(output, "retry_at") {
		t.Errorf("the result is %s, expected no retry_at", output)
	}
}

func TestCancelAndRetryTakeFilters(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	for _, content := range []string{"c", "dd"} {
		refused := clitest.RunForStreamID(t, "send sat-001:9 --label refused", content)
		cluster.SetContact(true)
		clitest.RunCases(t, clitest.Case{Line: "stream show --wait " + refused, Code: session.ExitFailure, Stdout: "failed", Stderr: "connection_refused"})
		cluster.SetContact(false)
	}
	first, kept := clitest.RunForStreamID(t, "send sat-001:7 --label first", "a"), clitest.RunForStreamID(t, "send sat-001:7", "b")
	for _, content := range []string{"c", "dd"} {
		clitest.RunForStreamID(t, "send sat-001:7 --label later --after "+first, content)
	}
	clitest.RunCases(t, []clitest.Case{
		{Line: "stream cancel", Code: session.ExitUsage, Stderr: "either"},
		{Line: "stream cancel --all", Code: session.ExitUsage, Stderr: "either"},
		{Line: "stream retry --label later " + first, Code: session.ExitUsage, Stderr: "either"},
		{Line: "stream cancel --port 8", Stderr: "changed: 0"},
		{Line: "stream cancel --pending --all", Code: session.ExitFailure, Stderr: "other engineers"},
		{Line: "stream cancel --label first --target demo-payload", Stdout: "cancelled", Stderr: "changed: 1"},
		{Line: "stream show " + kept, Stdout: "queued"},
		{Line: "stream list --state failed", Stdout: "dependency_not_delivered"},
		{Line: "stream retry --label refused", Stdout: "queued", Stderr: "changed: 2"},
		{Line: "stream read --undelivered 1-10", Stdout: "dd"},
		{Line: "stream retry --label refused", Stderr: "changed: 0"},
		{Line: "stream retry --label later", Code: session.ExitFailure, Stderr: "2 selected streams were not retried"},
	}...)
}
