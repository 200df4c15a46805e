package filecmd_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// appendByte returns the new content of a local file.
func appendByte(name string) []byte {
	content := append(clitest.RequireResult(os.ReadFile(name)), 1)
	clitest.RequireSuccess(os.WriteFile(name, content, 0))
	return content
}

// countPinnedMiB collects every blob of the customer that nothing pins.
func countPinnedMiB(t *testing.T, f *transferFixture) uint64 {
	time.Sleep(2 * time.Millisecond)
	clitest.RequireSuccess(f.Blobs.CollectGarbage(t.Context(), 1, 0))
	return clitest.RequireResult(f.NewClient(apitest.Engineer).GetBlobUsage(t.Context())).UsedBytes >> 20
}

func expectDelta(t *testing.T, job api.Job) {
	t.Helper()
	if target := job.Targets[0]; !target.IsDelta || target.UplinkBytes > 1000 {
		t.Errorf("the target is %+v, expected a short delta", target)
	}
}

func TestPushUploadsOnlyWhatTheStoreLacks(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("firmware", 1<<20, 1)
	for index, step := range []struct {
		account    string
		isUploaded bool
	}{{apitest.Engineer, true}, {apitest.Engineer, false}, {apitest.OtherCustomer, true}} {
		t.Setenv(session.StateVariable, t.TempDir())
		clitest.SelectProfile(t, f.Cluster, step.account)
		if job := runForJob(t, fmt.Sprint("push firmware sat-001:copy-", index), "queued"); (*job.UploadedBytes >= 1<<20) != step.isUploaded || *job.UploadedBytes > 1<<20+1000 {
			t.Errorf("%+v uploaded %d bytes", step, *job.UploadedBytes)
		}
	}
}

func TestMachineWithoutStateSendsADeltaFromAnyPinnedVersion(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	writeRandomFile("app/main", 1<<20, 1)
	runForJob(t, "push app sat-001:app --wait", "installed")
	writeRandomFile("table", 10, 2)
	for range 2 { // The base is a file of the directory, and then that file's own push.
		for index := range 17 {
			runForJob(t, fmt.Sprint("push table sat-001:table-", index, " --wait"), "installed")
		}
		countPinnedMiB(t, f)
		t.Setenv(session.StateVariable, t.TempDir())
		content := appendByte("app/main")
		expectDelta(t, runForJob(t, "push app/main sat-001:app/ --wait", "installed"))
		expectFileContent(t, "payload/app/main", content)
	}
}

func TestVersionsThatAreQueuedTogetherAreDeltasOfEachOther(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("firmware", 2<<20, 1)
	jobs := []api.Job{runForJob(t, "push firmware sat-001:", "queued")}
	for range 2 {
		content = appendByte("firmware")
		jobs = append(jobs, runForJob(t, "push firmware sat-001:", "queued"))
	}
	f.SetContact(true)
	for index, job := range jobs {
		if job = runForJob(t, "job show --wait "+job.ID, "installed"); index > 0 {
			expectDelta(t, job)
		}
	}
	expectFileContent(t, "payload/firmware", content)
}

func TestGatewaysFallBackWithoutAClient(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	writeRandomFile("firmware", 1<<20, 1)
	runForJob(t, "push firmware sat-001: --wait", "installed")
	for _, hasConfirmedBase := range []bool{true, false} {
		f.SetContact(false)
		appendByte("firmware")
		cancelled := runForJob(t, "push firmware sat-001:", "queued")
		content := appendByte("firmware")
		expectDelta(t, runForJob(t, "push firmware sat-001:", "queued"))
		runForJob(t, "job cancel "+cancelled.ID, "cancelled")
		if !hasConfirmedBase {
			writeRandomFile("payload/firmware", 10, 2)
		}
		f.SetContact(true)
		target := waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State.IsFinal() }).Targets[0]
		if target.State != api.JobInstalled || target.IsDelta != hasConfirmedBase || target.IsDelta && target.UplinkBytes > 2000 {
			t.Errorf("with hasConfirmedBase %t, the target is %+v", hasConfirmedBase, target)
		}
		expectFileContent(t, "payload/firmware", content)
	}
}

func TestJobsAndConfirmedVersionsPinTheirContent(t *testing.T) {
	f := startTransferFixture(t)
	expectPinnedMiB := func(description string, expected uint64) {
		t.Helper()
		if actual := countPinnedMiB(t, f); actual != expected {
			t.Fatalf("%s, %d MiB are pinned, expected %d", description, actual, expected)
		}
	}
	writeRandomFile("firmware", 1<<20, 1)
	runForJob(t, "push firmware sat-001: --dry-run", "planned")
	expectPinnedMiB("after a dry run", 0)
	job := runForJob(t, "push firmware sat-001:", "queued")
	expectPinnedMiB("with a queued job", 1)
	runForJob(t, "job cancel "+job.ID, "cancelled")
	expectPinnedMiB("with a retryable job", 1)
	runForJob(t, "job cancel --discard "+job.ID, "cancelled")
	expectPinnedMiB("with a discarded job", 0)
	f.SetContact(true)
	if retried := runForJob(t, "job retry --wait "+job.ID, "installed"); *retried.UploadedBytes < 1<<20 {
		t.Errorf("the retry uploaded %d bytes, expected this machine's copy", *retried.UploadedBytes)
	}
	expectPinnedMiB("with an installed version", 1)
	writeRandomFile("firmware", 2<<20, 2)
	runForJob(t, "push firmware sat-001: --wait", "installed")
	expectPinnedMiB("with its replacement", 2)
	runForJob(t, "file delete sat-001:firmware --wait", "completed")
	expectPinnedMiB("after the deletion", 0)
}

func TestPushIsRefusedAtItsRealSize(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("first", apitest.QueueLimitBytes/2, 1)
	content := writeRandomFile("second", apitest.QueueLimitBytes/2, 2)
	first := runForJob(t, "push first sat-001:", "queued")
	clitest.RunCases(t, clitest.Case{Line: "push second sat-001: --json", Code: session.ExitRefused, Stdout: `"reason": "queue_full"`, Stderr: "job retry"})
	clitest.RequireSuccess(os.WriteFile("zeros", make([]byte, 2*apitest.QueueLimitBytes), 0o600))
	runForJob(t, "push zeros sat-001:", "queued")
	runForJob(t, "job cancel "+first.ID, "cancelled")
	f.SetContact(true)
	waitForFileCount(t, "payload/zeros", 1)
	waitForFileCount(t, "payload/second", 0) // A refused push does not run later.
	if job := runForJob(t, "push second sat-001: --wait", "installed"); job.Targets[0].Attempt == 0 || *job.UploadedBytes > 0 {
		t.Errorf("the repeat is %+v, expected it to continue the refused job without an upload", job)
	}
	expectFileContent(t, "payload/second", content)
}

func TestFullBlobQuotaRefusesThePush(t *testing.T) {
	f := startTransferFixture(t)
	clitest.RequireResult(f.NewClient(apitest.Operator).SetQuota(t.Context(), "demo", api.Quota{BlobBytes: 1 << 20}))
	writeRandomFile("firmware", 2<<20, 1)
	clitest.RunCases(t, clitest.Case{Line: "push firmware sat-001:", Code: session.ExitRefused, Stderr: "blob_quota"}, clitest.Case{Line: "job list --json", Stdout: `"jobs": []`})
}

func uploadBlob(t *testing.T, engineer *client.Client, content []byte) string {
	digest := fmt.Sprintf("%x", sha256.Sum256(content))
	clitest.RequireResult(engineer.UploadBlob(t.Context(), digest, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil))
	return digest
}

func TestConcurrentUploadsOfOneBlobSucceed(t *testing.T) {
	engineer := startTransferFixture(t).NewClient(apitest.Engineer)
	for round := range 100 {
		content := fmt.Appendf(nil, "content %d", round)
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				source := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
				if _, err := engineer.UploadBlob(t.Context(), fmt.Sprintf("%x", sha256.Sum256(content)), source, nil); err != nil {
					t.Errorf("an upload of round %d gave %v, expected success", round, err)
				}
			})
		}
		group.Wait()
	}
}

func TestProgramPushesAnUncompressedBlob(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	engineer, content := f.NewClient(apitest.Engineer), bytes.Repeat([]byte("firmware"), 100_000)
	request := api.CreateJobRequest{ID: "job-1", Targets: []string{"sat-001", "demo-payload"}, Path: "/bin/main", Content: &api.JobContent{Blob: uploadBlob(t, engineer, content)}}
	if job := clitest.RequireResult(engineer.CreateJob(t.Context(), request)); len(job.Targets) != 1 || job.Targets[0].State == api.JobSaving || job.UplinkBytes > 1000 {
		t.Errorf("the job is %+v, expected one admitted target with a compressed body", job)
	}
	runForJob(t, "job show --wait job-1", "installed")
	expectFileContent(t, "payload/bin/main", content)
	if _, err := f.NewClient(apitest.OtherCustomer).CreateJob(t.Context(), request); !client.HasCode(err, api.CodeBlobMissing) {
		t.Errorf("another customer's push of the blob gave %v, expected blob_missing", err)
	}
	other := &api.JobContent{Blob: uploadBlob(t, engineer, []byte("other"))}
	if _, err := engineer.RetryJob(t.Context(), "job-1", api.RetryJobRequest{Content: other}); !client.HasCode(err, api.CodeContentMismatch) {
		t.Errorf("a retry with other content gave %v, expected content_mismatch", err)
	}
}

func TestBlobThatIsNotItsContentFailsAfterOneRepeat(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	engineer := f.NewClient(apitest.Engineer)
	content := &api.JobContent{Blob: uploadBlob(t, engineer, []byte("no zstd")), IsCompressed: true, SHA256: strings.Repeat("1", 64), Bytes: 5}
	clitest.RequireResult(engineer.CreateJob(t.Context(), api.CreateJobRequest{ID: "job-1", Targets: []string{"sat-001"}, Path: "main", Content: content}))
	if target := waitForJobTarget(t, f, func(target api.JobTarget) bool { return target.State.IsFinal() }).Targets[0]; target.State != api.JobFailed || target.Attempt != 2 {
		t.Errorf("the target is %+v, expected it to fail after two attempts", target)
	}
	waitForFileCount(t, "payload/main", 0)
}

// failingReader calls fail before each read.
type failingReader struct {
	io.ReaderAt
	fail func(offset int64)
}

func (r failingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.fail(offset)
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestBlobUploadContinuesOnAnotherGateway(t *testing.T) {
	f := startTransferFixture(t)
	content, kill := writeRandomFile("blob", 20<<20, 1), sync.OnceFunc(f.Gateways[0].Kill)
	source := failingReader{bytes.NewReader(content), func(offset int64) {
		if offset > 15<<20 {
			kill()
		}
	}}
	engineer, digest := f.NewClient(apitest.Engineer), fmt.Sprintf("%x", sha256.Sum256(content))
	uploadedBytes, err := engineer.UploadBlob(t.Context(), digest, io.NewSectionReader(source, 0, int64(len(content))), nil)
	if stored := clitest.RequireResult(engineer.GetBlob(t.Context(), digest)); err != nil || !stored.IsComplete || uploadedBytes > 28<<20 {
		t.Errorf("the upload sent %d bytes with error %v, and the blob is %+v; expected it to resume", uploadedBytes, err, stored)
	}
	if _, err := engineer.UploadBlob(t.Context(), strings.Repeat("1", 64), io.NewSectionReader(source, 0, 1000), nil); !client.HasCode(err, api.CodeContentMismatch) {
		t.Errorf("an upload under another digest gave %v, expected content_mismatch", err)
	}
}

func TestJobIDOfAnotherPushIsRejected(t *testing.T) {
	f := startTransferFixture(t)
	engineer := f.NewClient(apitest.Engineer)
	first := api.CreateJobRequest{ID: "job-1", Targets: []string{"sat-001"}, Path: "main", Content: &api.JobContent{Blob: uploadBlob(t, engineer, []byte("first"))}}
	clitest.RequireResult(engineer.CreateJob(t.Context(), first))
	for name, change := range map[string]func(*api.CreateJobRequest){
		"content": func(request *api.CreateJobRequest) {
			request.Content = &api.JobContent{Blob: uploadBlob(t, engineer, []byte("other"))}
		},
		"path":    func(request *api.CreateJobRequest) { request.Path = "other" },
		"command": func(request *api.CreateJobRequest) { request.Command = &api.JobCommand{Port: 7, Text: "run"} },
	} {
		request := first
		change(&request)
		if _, err := engineer.CreateJob(t.Context(), request); !client.HasCode(err, api.CodeContentMismatch) {
			t.Errorf("the request with another %s gave %v, expected content_mismatch", name, err)
		}
	}
	if job := clitest.RequireResult(engineer.CreateJob(t.Context(), first)); len(job.Targets) != 1 || job.SHA256 != first.Content.Blob || job.Targets[0].Attempt != 0 {
		t.Errorf("the repeat gave %+v, expected the first job unchanged", job)
	}
}
