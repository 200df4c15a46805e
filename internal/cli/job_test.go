package cli

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestPushResumesWithoutItsSender(t *testing.T) {
	f := startTransferFixture(t)
	// The queue has no room for a second copy of the remainder.
	content := writeRandomFile("firmware", 11<<20, 1)
	job := runForJob(t, "push firmware sat-001:", "queued")
	t.Setenv(stateVariable, t.TempDir())
	selectProfile(t, f.Cluster, apitest.OtherCustomer)
	runCommandCases(t, commandCase{line: "job show " + job.ID, code: exitFailure, stderr: "not found"})
	selectProfile(t, f.Cluster, apitest.Colleague)
	runCommandCases(t, commandCase{line: "job cancel " + job.ID, code: exitFailure, stderr: "belongs to"})
	f.bytesUntilReset.Store(4 << 20)
	f.SetContact(true)
	waitForFileCount(t, "payload/firmware", 1)
	expectFileContent(t, "payload/firmware", content)
	if byteCount := f.agentBytes.Load(); byteCount > int64(len(content))+2000 {
		t.Errorf("the agent exchanged %d bytes for a file of %d", byteCount, len(content))
	}
	runForJob(t, "job show --wait "+job.ID, "installed")

	selectProfile(t, f.Cluster, apitest.Engineer)
	content = slices.Insert(content, 5000, 1, 2, 3)
	requireSuccess(os.WriteFile("firmware", content, 0))
	if job := runForJob(t, "push firmware sat-001: --wait", "installed"); job.UplinkBytes > 4000 {
		t.Errorf("uplink_bytes is %d without local state, expected a delta", job.UplinkBytes)
	}
	expectFileContent(t, "payload/firmware", content)
	runCommandCases(t, commandCase{line: "push firmware sat-001:firmware/nested --wait", code: exitFailure, stdout: "failed"})
	if events := runCommandCases(t, commandCase{line: "events --all", stdout: "job_failed"}); strings.Count(events, job.ID) != 1 || strings.Count(events, " installed ") != 2 {
		t.Errorf("the events are %s, expected one outcome for each job", events)
	}
	colleague := f.NewClient(apitest.Colleague)
	for deadline := time.Now().Add(time.Minute); len(requireResult(colleague.ListQueues(t.Context())).Queues) > 0; time.Sleep(10 * time.Millisecond) {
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
	runCommandCases(t,
		commandCase{line: "push tables sat-001 demo-payload:", code: exitUsage, stderr: "both a local path and a target"},
		commandCase{line: "push tables settings ./sat-001 sat-001: --wait", stdout: "installed"},
		commandCase{line: "file list sat-001:tables --wait", stdout: "tables/day/large"},
	)
	for name, content := range contents {
		expectFileContent(t, "payload/"+name, content)
	}
	if job := runForJob(t, "push tables sat-001:copy --wait", "installed"); job.UplinkBytes > 2000 {
		t.Errorf("uplink_bytes is %d, expected a delta", job.UplinkBytes)
	}
	expectFileContent(t, "payload/copy/day/large", contents["tables/day/large"])
	runCommandCases(t,
		commandCase{line: "file delete sat-001:/", code: exitUsage, stderr: "inside the agent's directory"},
		commandCase{line: "file delete sat-001:.passvpn -r", code: exitUsage, stderr: "reserved"},
		commandCase{line: "file delete sat-001:tables --wait", code: exitFailure, stdout: "is a directory"},
		commandCase{line: "file delete sat-001:tables -r --wait", stdout: "completed"},
		commandCase{line: "push settings sat-001:later --wait", stdout: "installed"},
	)
	waitForFileCount(t, "payload/tables", 0)
	f.SetContact(false)
	output := runCommandCases(t, commandCase{line: "file list sat-001 --cached --json", stdout: `"age_s"`})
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
	runCommandCases(t, commandCase{line: "job retry --wait " + first.ID, code: exitFailure, stdout: "superseded"})
	runForJob(t, "job retry --wait "+deletion.ID, "completed")
	expectFileContent(t, "payload/tables/kept", kept)
	expectFileContent(t, "payload/other/kept", kept)
	expectFileContent(t, "payload/tables/added", added)
	waitForFileCount(t, "payload/tables/*", 2)
}
