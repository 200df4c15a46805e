package filecmd_test

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

// queueCancelledJob returns the ID of a job that reaches the payload after later ones, once it is retried. It needs a gap.
func queueCancelledJob(t *testing.T, line string) string {
	t.Helper()
	return runForJob(t, "job cancel "+runForJob(t, line, "queued").ID, "cancelled").ID
}

// writeImageArchive writes a docker archive as pzstd does, with a skippable frame first.
func writeImageArchive(name string) {
	output := bytes.NewBufferString("\x50\x2a\x4d\x18\x04\x00\x00\x00size")
	encoder := clitest.RequireResult(zstd.NewWriter(output))
	archive := tar.NewWriter(encoder)
	clitest.RequireSuccess(archive.AddFS(fstest.MapFS{
		"layer.tar":     {Data: []byte("layer")},
		"config.json":   {Data: fmt.Appendf(nil, `{"rootfs":{"type":"layers","diff_ids":["sha256:%x"]}}`, sha256.Sum256([]byte("layer")))},
		"manifest.json": {Data: []byte(`[{"Config":"config.json","Layers":["layer.tar"]}]`)},
	}))
	clitest.RequireSuccess(errors.Join(archive.Close(), encoder.Close()))
	clitest.RequireSuccess(os.WriteFile(name, output.Bytes(), 0o600))
}

func TestSupersededDirectorySendsNoCommand(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("old/main", 10, 1)
	writeRandomFile("new/main", 10, 2)
	earlierID := queueCancelledJob(t, "push old sat-001:app --then 9001=activate")
	f.SetContact(true)
	runForJob(t, "push new sat-001:app --wait", "installed")
	clitest.RunCases(t,
		clitest.Case{Line: "job retry --wait " + earlierID, Code: session.ExitFailure, Stdout: "superseded"},
		clitest.Case{Line: "file list sat-001:app/main --cached", Stdout: "push_directory  superseded", Stderr: "the listing is incomplete"},
	)
}

func TestFailedJobSupersedesNothing(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("tree/data", 10, 1)
	writeRandomFile("payload/data/old", 10, 2)
	deletionID, pushID := queueCancelledJob(t, "file delete -r sat-001:data"), queueCancelledJob(t, "push tree/data sat-001:data --priority bulk")
	f.SetContact(true)
	for _, line := range []string{"push tree/data sat-001:data", "push tree/. sat-001:", "file delete sat-001:data"} {
		clitest.RunCases(t, clitest.Case{Line: line + " --wait", Code: session.ExitFailure, Stdout: "failed"})
	}
	runForJob(t, "job retry --wait "+deletionID, "completed")
	runForJob(t, "job retry --wait "+pushID, "installed")
	expectFileContent(t, "payload/data", content)
}

func TestImageReplacesEarlierContent(t *testing.T) {
	f := startTransferFixture(t)
	writeImageArchive("image.tar.zst")
	for _, name := range []string{"release/second/index.json", "payload/images/first", "payload/images/second/archive"} {
		writeRandomFile(name, 10, 1)
	}
	earlierID := queueCancelledJob(t, "push release sat-001:images")
	f.SetContact(true)
	runForJob(t, "push image.tar.zst sat-001:images/first --wait", "installed")
	runForJob(t, "push image.tar.zst sat-001:images/second --wait", "installed")
	clitest.RunCases(t, clitest.Case{Line: "job retry --wait " + earlierID, Code: session.ExitFailure, Stdout: "superseded"})
	expectFileContent(t, "payload/images/second/index.json", clitest.RequireResult(os.ReadFile("payload/images/first/index.json")))
	waitForFileCount(t, "payload/images/second/*", 4)
	expectFileContent(t, "payload/images/second/archive", clitest.RequireResult(os.ReadFile("release/second/index.json")))
	t.Chdir("payload/images/first")
	if job := runForJob(t, "push . sat-001:copies/ --dry-run", "planned"); job.Path != "copies/first" {
		t.Errorf("path is %q, expected copies/first", job.Path)
	}
}

func TestOrdinaryDirectoryIsPushedBelowItsPath(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("project/build/main", 10, 1)
	clitest.RequireSuccess(errors.Join(os.WriteFile("project/manifest.json", []byte(`[{"config":"camera.json"}]`), 0o600), os.WriteFile("project/camera.json", []byte("{}"), 0o600)))
	runForJob(t, "push project/build/.. sat-001:releases/v2/ --wait", "installed")
	expectFileContent(t, "payload/releases/v2/project/build/main", content)
}

func TestBaseOptionNamesAVersionThatNoPushHasSent(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("payload/main", 1<<20, 1)
	writeRandomFile("first", 1<<20, 1)
	content[0]++
	clitest.RequireSuccess(os.WriteFile("second", content, 0o600))
	whole := runForJob(t, "push second sat-001:main --dry-run", "planned")
	if job := runForJob(t, "push second sat-001:main --base first --wait", "installed"); whole.UplinkBytes < 1<<20 || job.UplinkBytes > 1000 {
		t.Errorf("uplink_bytes is %d with --base, and %d without", job.UplinkBytes, whole.UplinkBytes)
	}
	expectFileContent(t, "payload/main", content)
}

func TestFileOfADirectoryIsSentWholeIfThePayloadHasChangedIt(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("app/main", 1<<20, 1)
	runForJob(t, "push app sat-001:app --wait", "installed")
	installed := clitest.RequireResult(os.Stat("payload/app/main"))
	for _, name := range clitest.RequireResult(filepath.Glob("payload/.passvpn/*/*")) {
		if info, err := os.Stat(name); err == nil && os.SameFile(installed, info) {
			t.Errorf("%s is a hard link of the installed file, so a deletion frees no space", name)
		}
	}
	writeRandomFile("payload/app/main", 1<<20, 2) // The payload changes the file in place.
	bases := clitest.RequireResult(filepath.Glob("payload/.passvpn/base*/*"))
	if len(bases) != 1 {
		t.Fatalf("the agent keeps the bases %v, expected the batch", bases)
	}
	clitest.RequireSuccess(os.Remove(bases[0])) // The agent evicts the batch.
	content[0]++
	clitest.RequireSuccess(os.WriteFile("app/main", content, 0o600))
	if target := runForJob(t, "push app/main sat-001:app/ --wait", "installed").Targets[0]; target.UplinkBytes > int64(len(content))+2000 {
		t.Errorf("the target is %+v, expected a short delta and then the whole file", target)
	}
	expectFileContent(t, "payload/app/main", content)
}

func TestImageThatOvertakesJobsReplacesOnlyItsLayout(t *testing.T) {
	f := startTransferFixture(t)
	writeImageArchive("image.tar.zst")
	content := writeRandomFile("notes", 10, 1)
	for _, name := range []string{"payload/whole/old", "payload/whole/blobs/old", "payload/blobs/blobs/old"} {
		writeRandomFile(name, 10, 2)
	}
	deletionIDs := []string{queueCancelledJob(t, "file delete -r sat-001:whole"), queueCancelledJob(t, "file delete -r sat-001:blobs/blobs")}
	notesID, indexID := queueCancelledJob(t, "push notes sat-001:whole/notes"), queueCancelledJob(t, "push notes sat-001:whole/index.json")
	f.SetContact(true)
	runForJob(t, "push image.tar.zst sat-001:whole --wait", "installed")
	runForJob(t, "push image.tar.zst sat-001:blobs --wait", "installed")
	clitest.RunCases(t, clitest.Case{Line: "job retry --wait " + indexID, Code: session.ExitFailure, Stdout: "superseded"})
	for _, id := range deletionIDs {
		runForJob(t, "job retry --wait "+id, "completed")
	}
	for pattern, expectedCount := range map[string]int{"*/old": 0, "*/blobs/old": 0, "*/blobs/sha256/*": 6, "*/index.json": 2, "*/oci-layout": 2} {
		if names := clitest.RequireResult(filepath.Glob("payload/" + pattern)); len(names) != expectedCount {
			t.Errorf("%s matches %v, expected %d files", pattern, names, expectedCount)
		}
	}
	runForJob(t, "job retry --wait "+notesID, "installed")
	expectFileContent(t, "payload/whole/notes", content)
}

func TestDeletionKeepsTheFilesThatOvertookIt(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("payload/data/old", 10, 1)
	writeRandomFile("tree/leaf", 10, 2)
	deletionID := queueCancelledJob(t, "file delete -r sat-001:data")
	f.SetContact(true)
	runForJob(t, "push tree/leaf sat-001:data/single --wait", "installed")
	runForJob(t, "push tree sat-001:data/tree --wait", "installed")
	clitest.RunCases(t, clitest.Case{Line: "file list sat-001 --wait", Stdout: "data/old"})
	runForJob(t, "job retry --wait "+deletionID, "completed")
	listing := clitest.RunCases(t, clitest.Case{Line: "file list sat-001 --wait"})
	if !strings.Contains(listing, "data/single") || !strings.Contains(listing, "data/tree/leaf") || strings.Contains(listing, "data/old") {
		t.Errorf("the listing is %q, expected only data/single and data/tree/leaf", listing)
	}
}
