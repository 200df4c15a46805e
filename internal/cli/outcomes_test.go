package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestSendRejectsOtherContentForADeliveredKey(t *testing.T) {
	startAPICluster(t, apitest.Engineer).SetContact(true)
	const line = "send sat-001:7 --idempotency-key valve --wait --json"
	runCommandCases(t, commandCase{line: line, stdin: "valve=open", stdout: `"delivered"`})
	for _, content := range []string{"valve=shut", "valve=", "valve=opened", ""} {
		output := runCommandCases(t, commandCase{line: line, stdin: content, code: exitFailure, stdout: "content_mismatch", stderr: "other content"})
		if strings.Contains(output, "delivered") {
			t.Errorf("the result for %q is %s, expected no state", content, output)
		}
	}
	runCommandCases(t, commandCase{line: line, stdin: "valve=open", stdout: `"is_repeat": true`})
}

func TestStreamThatIsRefusedMidwayEndsTruncated(t *testing.T) {
	cluster := startAPICluster(t, apitest.Engineer)
	runCommandCases(t, commandCase{line: "send sat-001:7", stdin: strings.Repeat("x", apitest.QueueLimitBytes), code: exitRefused, stderr: "truncated"})
	cluster.SetContact(true)
	runCommandCases(t,
		commandCase{line: "stream show --wait 1-2", code: exitFailure, stdout: "truncated (sender_aborted)"},
		commandCase{line: "events", stdout: "passvpn stream cancel 1-2"})
}

func TestFileThatCanNeverFitGetsNoRetryTime(t *testing.T) {
	startAPICluster(t, apitest.Engineer)
	path := filepath.Join(t.TempDir(), "large")
	if err := os.WriteFile(path, make([]byte, apitest.QueueLimitBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	output := runCommandCases(t, commandCase{line: "send --json sat-001:7 " + path, code: exitRefused, stdout: `"saved_bytes": 0`, stderr: "a retry cannot succeed"})
	if strings.Contains(output, "retry_at") {
		t.Errorf("the result is %s, expected no retry_at", output)
	}
}

func TestCancelAndRetryTakeFilters(t *testing.T) {
	cluster := startAPICluster(t, apitest.Engineer)
	for _, content := range []string{"c", "dd"} {
		refused := runForStreamID(t, "send sat-001:9 --label refused", content)
		cluster.SetContact(true)
		runCommandCases(t, commandCase{line: "stream show --wait " + refused, code: exitFailure, stdout: "failed", stderr: "connection_refused"})
		cluster.SetContact(false)
	}
	first, kept := runForStreamID(t, "send sat-001:7 --label first", "a"), runForStreamID(t, "send sat-001:7", "b")
	for _, content := range []string{"c", "dd"} {
		runForStreamID(t, "send sat-001:7 --label later --after "+first, content)
	}
	runCommandCases(t, []commandCase{
		{line: "stream cancel", code: exitUsage, stderr: "either"},
		{line: "stream cancel --all", code: exitUsage, stderr: "either"},
		{line: "stream retry --label later " + first, code: exitUsage, stderr: "either"},
		{line: "stream cancel --port 8", stderr: "changed: 0"},
		{line: "stream cancel --pending --all", code: exitFailure, stderr: "other engineers"},
		{line: "stream cancel --label first --target demo-payload", stdout: "cancelled", stderr: "changed: 1"},
		{line: "stream show " + kept, stdout: "queued"},
		{line: "stream list --state failed", stdout: "dependency_not_delivered"},
		{line: "stream retry --label refused", stdout: "queued", stderr: "changed: 2"},
		{line: "stream read --undelivered 1-10", stdout: "dd"},
		{line: "stream retry --label refused", stderr: "changed: 0"},
		{line: "stream retry --label later", code: exitFailure, stderr: "2 selected streams were not retried"},
	}...)
}
