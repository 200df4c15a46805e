package cli

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"
)

// queueCancelledJob returns the ID of a job that reaches the payload after later ones, once it is retried. It needs a gap.
func queueCancelledJob(t *testing.T, line string) string {
	t.Helper()
	return runForJob(t, "job cancel "+runForJob(t, line, "queued").ID, "cancelled").ID
}

// writeImageArchive writes a docker archive as pzstd does, with a skippable frame first.
func writeImageArchive(name string) {
	output := bytes.NewBufferString("\x50\x2a\x4d\x18\x04\x00\x00\x00size")
	encoder := requireResult(zstd.NewWriter(output))
	archive := tar.NewWriter(encoder)
	requireSuccess(archive.AddFS(fstest.MapFS{
		"layer.tar":     {Data: []byte("layer")},
		"config.json":   {Data: fmt.Appendf(nil, `{"rootfs":{"type":"layers","diff_ids":["sha256:%x"]}}`, sha256.Sum256([]byte("layer")))},
		"manifest.json": {Data: []byte(`[{"Config":"config.json","Layers":["layer.tar"]}]`)},
	}))
	requireSuccess(errors.Join(archive.Close(), encoder.Close()))
	requireSuccess(os.WriteFile(name, output.Bytes(), 0o600))
}

func TestSupersededDirectorySendsNoCommand(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("old/main", 10, 1)
	writeRandomFile("new/main", 10, 2)
	earlierID := queueCancelledJob(t, "push old sat-001:app --then 9001=activate")
	f.SetContact(true)
	runForJob(t, "push new sat-001:app --wait", "installed")
	runCommandCases(t,
		commandCase{line: "job retry --wait " + earlierID, code: exitFailure, stdout: "superseded"},
		commandCase{line: "file list sat-001:app/main --cached", stderr: "the listing is incomplete"},
	)
}

func TestFailedJobSupersedesNothing(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("tree/data", 10, 1)
	writeRandomFile("payload/data/old", 10, 2)
	deletionID, pushID := queueCancelledJob(t, "file delete -r sat-001:data"), queueCancelledJob(t, "push tree/data sat-001:data --priority bulk")
	f.SetContact(true)
	for _, line := range []string{"push tree/data sat-001:data", "push tree/. sat-001:", "file delete sat-001:data"} {
		runCommandCases(t, commandCase{line: line + " --wait", code: exitFailure, stdout: "failed"})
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
	runCommandCases(t, commandCase{line: "job retry --wait " + earlierID, code: exitFailure, stdout: "superseded"})
	expectFileContent(t, "payload/images/second/index.json", requireResult(os.ReadFile("payload/images/first/index.json")))
	waitForFileCount(t, "payload/images/second/*", 4)
	expectFileContent(t, "payload/images/second/archive", requireResult(os.ReadFile("release/second/index.json")))
	t.Chdir("payload/images/first")
	if job := runForJob(t, "push . sat-001:copies/ --dry-run", "planned"); job.Path != "copies/first" {
		t.Errorf("path is %q, expected copies/first", job.Path)
	}
}

func TestOrdinaryDirectoryIsPushedBelowItsPath(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("project/build/main", 10, 1)
	requireSuccess(errors.Join(os.WriteFile("project/manifest.json", []byte(`[{"config":"camera.json"}]`), 0o600), os.WriteFile("project/camera.json", []byte("{}"), 0o600)))
	runForJob(t, "push project/build/.. sat-001:releases/v2/ --wait", "installed")
	expectFileContent(t, "payload/releases/v2/project/build/main", content)
}

func TestShortestKnownBaseIsUsed(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("app/main", 1<<20, 1)
	runForJob(t, "push app/main sat-001:app/ --wait", "installed")
	content[0]++
	requireSuccess(os.WriteFile("second", content, 0o600))
	if job := runForJob(t, "push second sat-001:app/main --wait", "installed"); job.UplinkBytes > 2000 {
		t.Errorf("uplink_bytes is %d, expected a delta", job.UplinkBytes)
	}
	t.Setenv(stateVariable, t.TempDir())
	for index := 0; index < len(content); index += 200 {
		content[index]++
	}
	requireSuccess(os.WriteFile("third", content, 0o600))
	fromSignature := runForJob(t, "push third sat-001:app/main --dry-run", "planned")
	if job := runForJob(t, "push third sat-001:app/main --base second --wait", "installed"); job.UplinkBytes > fromSignature.UplinkBytes/10 {
		t.Errorf("uplink_bytes is %d with --base, and %d without", job.UplinkBytes, fromSignature.UplinkBytes)
	}
}

func TestFilesOfADirectoryAreNotBases(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	writeRandomFile("app/main", 1<<20, 1)
	runForJob(t, "push app sat-001:app --wait", "installed")
	if job := runForJob(t, "push app/main sat-001:app/ --dry-run", "planned"); job.Targets[0].IsDelta {
		t.Error("the push is a delta from a file that the payload can change in place")
	}
	installed := requireResult(os.Stat("payload/app/main"))
	for _, name := range requireResult(filepath.Glob("payload/.passvpn/*/*")) {
		if info, err := os.Stat(name); err == nil && os.SameFile(installed, info) {
			t.Errorf("%s is a hard link of the installed file, so a deletion frees no space", name)
		}
	}
}
