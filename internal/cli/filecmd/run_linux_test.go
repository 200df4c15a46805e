package filecmd_test

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// runOnPayload returns the JSON of `run sat-001 OPTIONS -- arguments`.
func runOnPayload(t *testing.T, expectedCode int, options string, arguments ...string) (report filetransfer.RunReport) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	if code := cli.Run(t.Context(), append(strings.Fields("run sat-001 --json "+options+" --"), arguments...), nil, &stdout, &stderr); code != expectedCode {
		t.Fatalf("%q exited with %d, expected %d: %s%s", arguments, code, expectedCode, &stdout, &stderr)
	}
	clitest.RequireSuccess(json.Unmarshal(stdout.Bytes(), &report))
	return report
}

func TestLinuxRunKeepsArgumentsAndBytes(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	result := runOnPayload(t, session.ExitSuccess, "--wait", "printf", "%s|", "a b", "", "$HOME;*", "--wait", "--", "é\n").Targets[0]
	if result.Stdout != "a b||$HOME;*|--wait|--|é\n|" || result.RawStdout != nil || *result.ExitCode != 0 || result.State != api.JobCompleted {
		t.Errorf("result is %+v, expected each argument unchanged", result)
	}
	report := runOnPayload(t, session.ExitFailure, "--wait", "sh", "-c", `printf '\377\033[2J\302\233\n'; head -c 30000 /dev/zero >&2; exit 7`)
	if result = report.Targets[0]; string(result.RawStdout) != "\xff\x1b[2J\u009b\n" || result.OmittedStderrBytes != 30000-protocol.MaxOutputBytes || *result.ExitCode != 7 {
		t.Errorf("stdout is %q with %d omitted bytes of stderr, and exit code %d", result.RawStdout, result.OmittedStderrBytes, *result.ExitCode)
	}
	clitest.RunCases(t,
		clitest.Case{Line: "job output " + report.ID, Stdout: `demo-payload stdout: \xff\x1b[2J\u009b` + "\n"},
		clitest.Case{Line: "job output " + report.ID, Stdout: "stderr is truncated; 5424 more bytes were discarded\ndemo-payload: command_failed, exit code 7\n"},
		clitest.Case{Line: "job output --json " + report.ID, Stdout: `\u001b[2J\u009b\n"`},
		clitest.Case{Line: "job show " + report.ID, Stdout: `run "sh" "-c" "printf`},
		clitest.Case{Line: "job output --wait " + report.ID, Code: session.ExitFailure, Stderr: "did not succeed on 1 of 1 targets (1 command_failed)"})
}

func TestLinuxRunOutcomes(t *testing.T) {
	f := startTransferFixture(t)
	expired := runOnPayload(t, session.ExitExpired, "--wait --lifetime 300ms", "touch", "late")
	cancelled := runOnPayload(t, session.ExitSuccess, "", "touch", "cancelled")
	runForJob(t, "job cancel "+cancelled.ID, "cancelled")
	first := runOnPayload(t, session.ExitSuccess, "", "sh", "-c", "sleep 0.3; echo first >order")
	second := runOnPayload(t, session.ExitSuccess, "--after "+first.StreamID, "cat", "order")
	f.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "job output --wait " + second.ID, Stdout: "stdout: first\n"})
	if result := runOnPayload(t, session.ExitFailure, "--wait --timeout 100ms", "sleep", "600").Targets[0]; result.Ending != api.EndingTimedOut || result.ExitCode != nil {
		t.Errorf("result is %+v, expected a timeout", result)
	}
	missing := runOnPayload(t, session.ExitFailure, "--wait", "./tool")
	clitest.RequireSuccess(os.Symlink("/bin/true", "payload/tool"))
	runForJob(t, "job retry --wait "+missing.ID, "completed")
	waitForFileCount(t, "payload/[lc]a*", 0)
	runForJob(t, "job retry --wait "+expired.ID, "completed")
	waitForFileCount(t, "payload/late", 1)
}

func TestLinuxRunRejectsBadInput(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	clitest.RunCases(t,
		clitest.Case{Line: "run sat-001 true", Code: session.ExitUsage, Stderr: "then --"},
		clitest.Case{Line: "run sat-001 --", Code: session.ExitUsage, Stderr: "then --"},
		clitest.Case{Line: "run -- true", Code: session.ExitUsage, Stderr: "then --"},
		clitest.Case{Line: "run sat-001:a -- true", Code: session.ExitUsage, Stderr: "expected names or patterns"},
		clitest.Case{Line: "run sat-001 -- echo \xff", Code: session.ExitUsage, Stderr: "not UTF-8"},
		clitest.Case{Line: "run sat-001 --timeout 25h -- true", Code: session.ExitUsage, Stderr: "at most 24h"},
		clitest.Case{Line: "run sat-001 -- echo " + strings.Repeat("a", protocol.MaxCommandBytes), Code: session.ExitUsage, Stderr: "push a script"},
		clitest.Case{Line: "run sat-001,missing -- true", Code: session.ExitFailure, Stderr: "missing"},
		clitest.Case{Line: "job output " + queueJob(t, "file delete sat-001:a").ID, Code: session.ExitFailure, Stderr: "expected run"})
	engineer, operator := clitest.RequireResult(client.New(f.NewProfile(apitest.Engineer))), clitest.RequireResult(client.New(f.NewProfile(apitest.Operator)))
	defer engineer.Close()
	defer operator.Close()
	createJob := func(fields string) error {
		request := api.CreateJobRequest{ID: "a", Targets: []string{"sat-001"}}
		clitest.RequireSuccess(json.Unmarshal([]byte("{"+fields+"}"), &request))
		_, err := engineer.CreateJob(t.Context(), request)
		return err
	}
	for _, fields := range []string{
		`"operation": "run"`, `"operation": "run", "arguments": ["a\u0000b"]`, `"operation": "run", "arguments": ["a"], "timeout_s": 1e300`,
		`"operation": "run", "arguments": ["a"], "timeout_s": -1`, `"operation": "run", "arguments": ["a"], "path": "b"`,
		`"operation": "run", "arguments": ["a"], "is_dry_run": true`, `"operation": "delete", "path": "/"`, `"operation": "list", "arguments": ["a"]`,
	} {
		if err := createJob(fields); !client.HasCode(err, api.CodeInvalidRequest) {
			t.Errorf("%s gave %v, expected invalid_request", fields, err)
		}
	}
	for range 2 {
		clitest.RequireSuccess(createJob(`"operation": "run", "arguments": ["sh", "-c", "echo secret >>count"]`))
		cli.Run(t.Context(), strings.Fields("job output --wait a"), nil, io.Discard, io.Discard)
	}
	expectFileContent(t, "payload/count", []byte("secret\n"))
	for _, fields := range []string{`"operation": "run", "arguments": ["true"]`, `"operation": "delete", "path": "count"`} {
		if err := createJob(fields); !client.HasCode(err, api.CodeContentMismatch) {
			t.Errorf("%s with a used job_id gave %v, expected content_mismatch", fields, err)
		}
	}
	if _, err := operator.GetRunResult(t.Context(), "a", "demo-payload"); !client.HasCode(err, api.CodeForbidden) || clitest.RequireResult(operator.GetJob(t.Context(), "a")).Arguments != nil {
		t.Errorf("an operator's request for the output gave %v, expected forbidden, and no arguments", err)
	}
}
