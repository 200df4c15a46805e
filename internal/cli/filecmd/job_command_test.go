package filecmd_test

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// recordCommands serves port 9001 of the payload. The result returns the lines so far.
func recordCommands(t *testing.T, f *transferFixture) (listCommands func() []string) {
	listener := clitest.RequireResult(f.host.ListenTCP(9001))
	t.Cleanup(func() { _ = listener.Close() })
	var mutex sync.Mutex
	var lines []string
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			text, _ := io.ReadAll(connection)
			mutex.Lock()
			lines = append(lines, strings.Fields(string(text))...)
			mutex.Unlock()
			_ = connection.Close()
		}
	}()
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(lines)
	}
}

// queueJob accepts any state.
func queueJob(t *testing.T, line string) (job api.Job) {
	t.Helper()
	clitest.RequireSuccess(json.Unmarshal([]byte(clitest.RunCases(t, clitest.Case{Line: line + " --json"})), &job))
	return job
}

// outlastPush runs a push, and returns its job once its lifetime has ended. On a slow machine, that happens before the push exits.
func outlastPush(t *testing.T, f *transferFixture, line string) api.Job {
	cli.Run(t.Context(), strings.Fields(line+" --lifetime 2s"), nil, io.Discard, io.Discard)
	time.Sleep(2100 * time.Millisecond)
	return waitForJobTarget(t, f, func(api.JobTarget) bool { return true })
}

// resetCommands serves port 9001 of the payload, and fails every command.
func resetCommands(f *transferFixture) {
	listener := clitest.RequireResult(f.host.ListenTCP(9001))
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = io.ReadAll(connection)
			connection.(*tunnel.TCPConn).Abort()
		}
	}()
}

func expectCommands(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("the server got the commands %q, expected %q", actual, expected)
	}
}

func TestCommandsWaitInOrderForALateServer(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	var jobIDs []string
	for index, name := range []string{"a", "b", "c", "a"} {
		writeRandomFile(name, 10, byte(index))
		jobIDs = append(jobIDs, queueJob(t, "push "+name+" sat-001: --then 9001="+name+string(rune('1'+index))).ID)
		waitForFileCount(t, "payload/"+name, 1)
	}
	clitest.RunCases(t, clitest.Case{Line: "job show --wait " + jobIDs[0], Code: session.ExitFailure, Stdout: "superseded"})
	listCommands := recordCommands(t, f)
	for _, id := range jobIDs[1:] {
		runForJob(t, "job show --wait "+id, "installed")
	}
	expectCommands(t, listCommands(), "b2", "c3", "a4")
}

func TestBusyAgentSendsNoCommandAfterItsLifetime(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	writeRandomFile("firmware", 10, 1)
	listCommands, slowListener := recordCommands(t, f), clitest.RequireResult(f.host.ListenTCP(9002))
	queueJob(t, "push firmware sat-001:other --then 9002=slow")
	slowConnection := clitest.RequireResult[net.Conn](slowListener.Accept())
	job := outlastPush(t, f, "push firmware sat-001: --then 9001=late")
	_ = slowConnection.Close()
	// On a slow machine, the stream itself expires.
	if target := waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State.IsFinal() }).Targets[0]; target.State == api.JobInstalled {
		t.Errorf("job %s is installed, expected an unsent command", job.ID)
	}
	expectCommands(t, listCommands())
}

// editBaseOfTable leaves the payload in a gap, and a local table whose delta has no base on board.
func editBaseOfTable(t *testing.T, f *transferFixture) {
	f.SetContact(true)
	content := writeRandomFile("table", 100_000, 1)
	runForJob(t, "push table sat-001: --wait", "installed")
	f.SetContact(false)
	writeRandomFile("payload/table", 10, 2)
	clitest.RequireSuccess(os.WriteFile("table", append(content, 2), 0))
}

func TestOnlyARetryGivesAJobANewLifetime(t *testing.T) {
	f := startTransferFixture(t)
	listCommands := recordCommands(t, f)
	editBaseOfTable(t, f)
	job := outlastPush(t, f, "push table sat-001: --then 9001=fire")
	f.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "job show --wait " + job.ID, Code: session.ExitExpired, Stdout: "expired"})
	expectCommands(t, listCommands())
	cli.Run(t.Context(), []string{"job", "retry", job.ID}, nil, io.Discard, io.Discard)
	if actual := waitForJobTarget(t, f, func(api.JobTarget) bool { return true }).Targets[0].Deadline; !actual.After(job.Targets[0].Deadline) {
		t.Errorf("the retry has the deadline %s, expected one after %s", actual, job.Targets[0].Deadline)
	}
}

func TestDependentPushWaitsForTheWholeFile(t *testing.T) {
	f := startTransferFixture(t)
	listCommands := recordCommands(t, f)
	editBaseOfTable(t, f)
	writeRandomFile("program", 10, 3)
	first := runForJob(t, "push table sat-001: --then 9001=load", "queued")
	second := runForJob(t, "push program sat-001: --then 9001=start --after "+first.StreamID, "queued")
	f.SetContact(true)
	waitForJobTarget(t, f, func(target api.JobTarget) bool {
		return target.State.IsFinal() || strings.Contains(target.Message, first.ID)
	})
	runForJob(t, "job show --wait "+first.ID, "installed")
	runForJob(t, "job show --wait "+second.ID, "installed")
	expectCommands(t, listCommands(), "load", "start")
}

func TestDependentPushFailsUnlessItsDependencyIsInstalled(t *testing.T) {
	for state, queueDependency := range map[string]func(*testing.T) api.Job{
		"command_failed": func(t *testing.T) api.Job { return runForJob(t, "push table sat-001: --then 9001=load", "queued") },
		"superseded": func(t *testing.T) api.Job {
			job := runForJob(t, "push table sat-001: --then 9002=load", "queued") // The closed port keeps it without an outcome.
			runForJob(t, "file delete sat-001:table", "queued")
			return job
		},
	} {
		t.Run(state, func(t *testing.T) {
			f := startTransferFixture(t)
			resetCommands(f)
			writeRandomFile("table", 10, 1)
			writeRandomFile("program", 10, 2)
			first := queueDependency(t)
			second := runForJob(t, "push program sat-001: --after "+first.StreamID, "queued")
			f.SetContact(true)
			for _, verb := range []string{"show", "retry"} {
				clitest.RunCases(t, clitest.Case{Line: "job " + verb + " --wait " + second.ID, Code: session.ExitFailure, Stdout: first.ID + " ended " + state})
			}
			if _, err := os.Stat("payload/program"); !os.IsNotExist(err) {
				t.Errorf("stat of the dependent file returned %v, expected that it does not exist", err)
			}
			runForJob(t, "push program sat-001: --wait", "installed")
		})
	}
}

func TestOvertakenDirectorySendsNoCommandAlthoughItsFilesAreEqual(t *testing.T) {
	f := startTransferFixture(t)
	listCommands := recordCommands(t, f)
	writeRandomFile("release/program", 10, 1)
	firstIDs := []string{queueCancelledJob(t, "push release sat-001:release --then 9001=first"), queueCancelledJob(t, "push release sat-001:apps/release --then 9001=first")}
	writeRandomFile("release/patch", 10, 2)
	writeRandomFile("settings", 10, 3)
	f.SetContact(true)
	runForJob(t, "push release sat-001:release --then 9001=second --wait", "installed")
	runForJob(t, "push release settings sat-001:apps/ --then 9001=enclosing --wait", "installed")
	for _, id := range firstIDs {
		clitest.RunCases(t, clitest.Case{Line: "job retry --wait " + id, Code: session.ExitFailure, Stdout: "superseded"})
	}
	expectCommands(t, listCommands(), "second", "enclosing")
}

func TestDirectoryPushKeepsOnlyLinksThatStayInside(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	content := writeRandomFile("tree/v1/file", 10, 1)
	secretPath := clitest.RequireResult(os.Getwd()) + "/secret"
	writeRandomFile(secretPath, 10, 2)
	links := map[string]string{"current": "v1", "dangling": "absent", "v1/self": "../v1/file"}
	for name, target := range links {
		clitest.RequireSuccess(os.Symlink(target, "tree/"+name))
	}
	for _, target := range []string{"../secret", secretPath, "current/../../secret", "current/.."} {
		clitest.RequireSuccess(os.Symlink(target, "tree/outside"))
		clitest.RunCases(t, clitest.Case{Line: "push tree sat-001:tree", Code: session.ExitFailure, Stderr: "outside is a symbolic link"})
		clitest.RequireSuccess(os.Remove("tree/outside"))
	}
	runForJob(t, "push tree sat-001:tree --wait", "installed")
	for name, expected := range links {
		if actual, err := os.Readlink("payload/tree/" + name); actual != expected {
			t.Errorf("%s is a link to %q with error %v, expected %q", name, actual, err, expected)
		}
	}
	clitest.RequireSuccess(os.Remove("tree/current"))
	replacement := writeRandomFile("tree/current/file", 10, 3)
	runForJob(t, "push tree sat-001:tree --wait", "installed")
	expectFileContent(t, "payload/tree/current/file", replacement)
	expectFileContent(t, "payload/tree/v1/file", content)
}

func TestJobSearchPrecedesTheLimit(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("Firmware", 10, 1)
	queueCancelledJob(t, "push Firmware sat-001:")
	expected := runForJob(t, "push Firmware sat-001:", "queued")
	queueCancelledJob(t, "push Firmware sat-001:old/")
	runForJob(t, "push Firmware sat-001:table", "queued")
	jobs := clitest.RequireResult(f.NewClient(apitest.Engineer).ListJobs(t.Context(), client.JobFilter{Search: "firm QUEUED", Limit: 1})).Jobs
	if len(jobs) != 1 || jobs[0].ID != expected.ID {
		t.Errorf("the search found %+v, expected %s", jobs, expected.ID)
	}
}
