package filecmd_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestPushResumesWithoutItsSender(t *testing.T) {
	f := startTransferFixture(t)
	// The queue has no room for a second copy of the remainder.
	content := writeRandomFile("firmware", 11<<20, 1)
	job := runForJob(t, "push firmware sat-001:", "queued")
	t.Setenv(session.StateVariable, t.TempDir())
	clitest.SelectProfile(t, f.Cluster, apitest.OtherCustomer)
	clitest.RunCases(t, clitest.Case{Line: "job show " + job.ID, Code: session.ExitFailure, Stderr: "not found"})
	clitest.SelectProfile(t, f.Cluster, apitest.Colleague)
	clitest.RunCases(t, clitest.Case{Line: "job cancel " + job.ID, Code: session.ExitFailure, Stderr: "belongs to"})
	f.bytesUntilReset.Store(4 << 20)
	f.SetContact(true)
	waitForFileCount(t, "payload/firmware", 1)
	expectFileContent(t, "payload/firmware", content)
	if byteCount := f.agentBytes.Load(); byteCount > int64(len(content))+2000 {
		t.Errorf("the agent exchanged %d bytes for a file of %d", byteCount, len(content))
	}
	runForJob(t, "job show --wait "+job.ID, "installed")

	clitest.SelectProfile(t, f.Cluster, apitest.Engineer)
	content = slices.Insert(content, 5000, 1, 2, 3)
	clitest.RequireSuccess(os.WriteFile("firmware", content, 0))
	if job := runForJob(t, "push firmware sat-001: --wait", "installed"); job.UplinkBytes > 4000 {
		t.Errorf("uplink_bytes is %d without local state, expected a delta", job.UplinkBytes)
	}
	expectFileContent(t, "payload/firmware", content)
	clitest.RunCases(t, clitest.Case{Line: "push firmware sat-001:firmware/nested --wait", Code: session.ExitFailure, Stdout: "failed"})
	if events := clitest.RunCases(t, clitest.Case{Line: "events --all", Stdout: "job_failed"}); strings.Count(events, job.ID) != 1 || strings.Count(events, " installed ") != 2 {
		t.Errorf("the events are %s, expected one outcome for each job", events)
	}
	colleague := f.NewClient(apitest.Colleague)
	for deadline := time.Now().Add(time.Minute); len(clitest.RequireResult(colleague.ListQueues(t.Context())).Queues) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("finished jobs still hold bytes")
		}
	}
}

func TestDirectoriesArePushedListedAndDeleted(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	contents := map[string][]byte{}
	for index, name := range []string{"tables/.hidden", "tables/day/large", "tables/empty", "settings", "sat-001"} {
		contents[name] = writeRandomFile(name, []int{10, 1 << 20, 0, 100, 1}[index], byte(index))
	}
	clitest.RunCases(t,
		clitest.Case{Line: "push tables sat-001 demo-payload:", Code: session.ExitUsage, Stderr: "both a local path and a target"},
		clitest.Case{Line: "push tables settings ./sat-001 sat-001: --wait", Stdout: "installed"},
		clitest.Case{Line: "file list sat-001:tables --wait", Stdout: "tables/day/large"},
	)
	for name, content := range contents {
		expectFileContent(t, "payload/"+name, content)
	}
	if job := runForJob(t, "push tables sat-001:copy --wait", "installed"); job.UplinkBytes > 2000 {
		t.Errorf("uplink_bytes is %d, expected a delta", job.UplinkBytes)
	}
	expectFileContent(t, "payload/copy/day/large", contents["tables/day/large"])
	clitest.RunCases(t,
		clitest.Case{Line: "file delete sat-001:/", Code: session.ExitUsage, Stderr: "inside the agent's directory"},
		clitest.Case{Line: "file delete sat-001:.passvpn -r", Code: session.ExitUsage, Stderr: "reserved"},
		clitest.Case{Line: "file delete sat-001:tables --wait", Code: session.ExitFailure, Stdout: "is a directory"},
		clitest.Case{Line: "file delete sat-001:tables -r --wait", Stdout: "completed"},
		clitest.Case{Line: "push settings sat-001:later --wait", Stdout: "installed"},
	)
	waitForFileCount(t, "payload/tables", 0)
	f.SetContact(false)
	output := clitest.RunCases(t, clitest.Case{Line: "file list sat-001 --cached --json", Stdout: `"age_s"`})
	if files, jobs, _ := strings.Cut(output, "later_jobs"); !strings.Contains(files, "tables/day/large") || !strings.Contains(jobs, `"delete"`) || !strings.Contains(jobs, `"later"`) {
		t.Errorf("the manifest is %s, expected the stored listing, followed by the deletion and the push", output)
	}
}

func TestRetryDoesNotUndoLaterDirectoryJobs(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("old/kept", 10, 1)
	writeRandomFile("old/deleted", 10, 1)
	added, kept := writeRandomFile("old/added", 10, 2), writeRandomFile("new/kept", 10, 3)
	first := runForJob(t, "push old sat-001:tables", "queued")
	runForJob(t, "job cancel "+first.ID, "cancelled")
	deletion := runForJob(t, "file delete sat-001:other -r", "queued")
	runForJob(t, "job cancel "+deletion.ID, "cancelled")
	f.SetContact(true)
	runForJob(t, "push new sat-001:tables --wait", "installed")
	runForJob(t, "push new sat-001:other --wait", "installed")
	runForJob(t, "file delete sat-001:tables/deleted --wait", "completed")
	clitest.RunCases(t, clitest.Case{Line: "job retry --wait " + first.ID, Code: session.ExitFailure, Stdout: "superseded"})
	runForJob(t, "job retry --wait "+deletion.ID, "completed")
	expectFileContent(t, "payload/tables/kept", kept)
	expectFileContent(t, "payload/other/kept", kept)
	expectFileContent(t, "payload/tables/added", added)
	waitForFileCount(t, "payload/tables/*", 2)
}
