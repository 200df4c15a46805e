package streamcmd_test

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestSendAndStreamCommands(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	id := clitest.RunForStreamID(t, "send sat-001:7 --lifetime 1.5d --label a\x1b[2Jb", "hello")
	cancelled := clitest.RunForStreamID(t, "send sat-001:7", "x")
	clitest.RunCases(t, []clitest.Case{
		{Line: "stream show --json " + id, Stdout: `"saved_bytes": 5`},
		{Line: "stream list --pending", Stdout: `a\x1b[2Jb`},
		{Line: "stream priority " + id + " bulk", Stdout: "bulk"},
		{Line: "stream read --undelivered " + id, Stdout: "hello"},
		{Line: "stream cancel " + cancelled, Stdout: "cancelled"},
		{Line: "stream read " + cancelled, Code: session.ExitFailure, Stderr: "cancelled"},
		{Line: "stream show ..", Code: session.ExitFailure, Stderr: "stream ID"},
		{Line: "queue list", Stdout: "5 B"},
		{Line: "send \u202esat-009:7", Code: session.ExitFailure, Stderr: "not found"},
		{Line: "send sat-001:7 " + t.TempDir(), Code: session.ExitFailure, Stderr: "directory"},
		{Line: "send sat-001:7 --lifetime 500ms --wait", Stdin: "x", Code: session.ExitExpired, Stderr: "expired"},
		{Line: "proxy sat-001 7 --lifetime 1s", Stdin: "x", Code: session.ExitExpired, Stderr: "out of contact"},
		{Line: "send sat-001:9 --json", Stdin: strings.Repeat("x", apitest.QueueLimitBytes+1), Code: session.ExitRefused, Stdout: "queue_full", Stderr: "retry at"},
		{Line: "events", Stdout: "refused demo-payload:9 (queue_full)"},
	}...)
	cluster.SetContact(true)
	clitest.RunCases(t,
		clitest.Case{Line: "stream read --release --offset 2 " + id, Code: session.ExitUsage, Stderr: "unprinted bytes"},
		clitest.Case{Line: "stream read --release " + id, Stdout: "hello"},
		clitest.Case{Line: "stream show --wait --json " + id, Stdout: `"reply_delivered_bytes": 5`})
}

func TestSendReportsARepeatedIdempotencyKey(t *testing.T) {
	clitest.StartAPICluster(t, apitest.Engineer)
	const line = "send sat-001:7 --idempotency-key command-1 --json"
	if output := clitest.RunCases(t, clitest.Case{Line: line, Stdin: "hello"}); strings.Contains(output, "is_repeat") {
		t.Errorf("the first send printed %s, expected no is_repeat", output)
	}
	clitest.RunCases(t, clitest.Case{Line: line, Stdin: "hello", Stdout: `"is_repeat": true`})
}

func TestRepliesAndFailuresInContact(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	failed := clitest.RunForStreamID(t, "send sat-001:9", "command")
	cluster.SetContact(true)
	for _, line := range []string{"send sat-001:7 --wait", "proxy demo-payload 7"} {
		for _, content := range []string{"", "\x00\xffbinary"} {
			if output := clitest.RunCases(t, clitest.Case{Line: line, Stdin: content}); output != content {
				t.Errorf("%s printed %q, expected %q", line, output, content)
			}
		}
	}
	clitest.RunCases(t, []clitest.Case{
		{Line: "send sat-001:7 --wait --json", Stdin: "hi", Stdout: `"reply": "hi"`},
		{Line: "send sat-001:7 --wait --json", Stdin: "\xff", Stdout: `"reply_base64": "/w=="`},
		{Line: "proxy sat-001 8", Stdin: "prefix", Code: session.ExitFailure, Stdout: "prefix", Stderr: "cut"},
		{Line: "proxy sat-001 9", Stdin: "x", Code: session.ExitFailure, Stderr: "connection_refused"},
		{Line: "send sat-001:9 --wait", Stdin: "x", Code: session.ExitFailure, Stderr: "connection_refused"},
		{Line: "stream show --wait " + failed, Code: session.ExitFailure, Stdout: "connection_refused"},
	}...)
	if retried := clitest.RunForStreamID(t, "stream retry "+failed, ""); retried == failed {
		t.Errorf("retry returned the failed stream %s", failed)
	}
}
