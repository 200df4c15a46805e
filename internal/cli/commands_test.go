package cli_test

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestUsageErrorsExitWith2(t *testing.T) {
	t.Setenv(session.ProfileVariable, "")
	clitest.RunCases(t, clitest.Case{Line: "status", Code: session.ExitUsage, Stderr: session.ProfileVariable})
	clitest.StartAPICluster(t, apitest.Engineer)
	for _, line := range []string{
		"sned", "stream", "stream lsit", "fleet device", "send", "send sat-001", "send sat-001:0", "send sat-001:7 a b", "status --bogus",
		"send sat-001:7 --priority urgent", "send sat-001:7 --lifetime 90", "send sat-001:7 --lifetime 0s", "send sat-001:7 --lifetime xd",
		"proxy sat-001 ssh", "stream priority 1-2 high", "plan show latest", "connect --forward 22", "connect --socks x", "connect --tun --socks 0",
		"fleet spacecraft add a b --queue-limit 1,5GiB",
	} {
		clitest.RunCases(t, clitest.Case{Line: line, Code: session.ExitUsage, Stderr: "--help"})
	}
}

func TestPlanAndStatusCommands(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Operator)
	const header = "station,spacecraft,start,end,uplink_bps,downlink_bps\n"
	const first = header + "gs-01,sat-001,2100-01-01T00:00:00Z,2100-01-01T00:05:00Z,2000000,50000000\n"
	second := strings.ReplaceAll(first, "-01T", "-02T")
	shown := clitest.RunCases(t, []clitest.Case{
		{Line: "plan diff -", Stdin: first, Stdout: "against version 1: 1 added"},
		{Line: "plan apply - --comment initial", Stdin: first, Stdout: "plan version 2: 1 added"},
		{Line: "plan apply -", Stdin: header + "gs-01,sat-001,soon,later,1,1\n", Code: session.ExitFailure, Stderr: "line 2"},
		{Line: "plan apply -", Stdin: second, Code: session.ExitFailure, Stderr: "--force"},
		{Line: "plan apply - --merge --expected-version 1", Stdin: second, Code: session.ExitFailure, Stderr: "version"},
		{Line: "plan apply - --merge", Stdin: second, Stdout: "plan version 3: 1 added"},
		{Line: "plan apply - --merge", Stdin: strings.ReplaceAll(first, "2100", "2020"), Stderr: "1 of the file's 1 contacts have already ended"},
		{Line: "plan rollback", Stdout: "plan version 4: 0 added, 0 modified, 1 removed"},
		{Line: "plan history", Stdout: "initial"},
		{Line: "passes sat-001", Stdout: "2100-01-01T00:05:00Z"},
		{Line: "status", Stdout: "unreachable: gs-01"},
		{Line: "route explain sat-001", Stdout: "selected"},
		{Line: "route list --json", Stdout: `"station": "gs-02"`},
		{Line: "connect --socks 0", Code: session.ExitFailure, Stderr: "engineer's profile"},
		{Line: "plan show"},
	}...)
	for _, content := range []string{shown, clitest.RunCases(t, clitest.Case{Line: "plan show --json"})} {
		clitest.RunCases(t, clitest.Case{Line: "plan diff -", Stdin: content, Stdout: "0 added, 0 modified, 0 removed"})
	}
	clitest.SelectProfile(t, cluster, apitest.Engineer)
	clitest.RunCases(t,
		clitest.Case{Line: "plan rollback", Code: session.ExitFailure, Stderr: "expected operator"},
		clitest.Case{Line: "send sat-001:7", Stdin: "x", Code: session.ExitRefused, Stderr: "contact_volume"})
}
