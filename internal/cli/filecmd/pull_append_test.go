package filecmd_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/filecmd"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func runAppendingPull(t *testing.T, arguments string) (result filecmd.DownloadResult) {
	t.Helper()
	clitest.RequireSuccess(json.Unmarshal([]byte(clitest.RunCases(t, clitest.Case{Line: "pull --append --json " + arguments})), &result))
	return result
}

func TestAppendingPullFetchesOnlyNewBytes(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	for _, step := range []struct{ fileBytes, newBytes int }{{0, 0}, {500_000, 500_000}, {500_005, 5}, {500_005, 0}, {900_000, 399_995}} {
		content := writeRandomFile("payload/logs/a.log", step.fileBytes, 1)
		f.agentBytes.Store(0)
		result := runAppendingPull(t, "sat-001:logs/a.log")
		if expectFileContent(t, "a.log", content); *result.NewBytes != int64(step.newBytes) || f.agentBytes.Load() > int64(step.newBytes+2000) || result.Replaced != nil {
			t.Fatalf("%d new bytes took %d on the link, and replaced %v; expected %d", *result.NewBytes, f.agentBytes.Load(), result.Replaced, step.newBytes)
		}
	}
}

func TestAppendingPullKeepsALogThatChangedOnBoard(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	previous := writeRandomFile("payload/logs/a.log", 1000, 1)
	writeRandomFile("payload/logs/deep/unchanged.log", 300_000, 2)
	runAppendingPull(t, "sat-001:logs")
	for _, change := range []func() []byte{
		func() []byte { return previous[:500] },
		func() []byte { return slices.Concat(previous[:250], []byte{^previous[250]}, previous[251:]) },
		func() []byte { return writeRandomFile("rotated", 2000, 3) },
		func() []byte { return nil },
	} {
		content := change()
		clitest.RequireSuccess(os.WriteFile("payload/logs/a.log", content, 0o644))
		f.agentBytes.Store(0)
		result := runAppendingPull(t, "sat-001:logs")
		if len(result.Replaced) != 1 || result.Replaced[0].Path != "logs/a.log" || *result.NewBytes != int64(len(content)) || f.agentBytes.Load() > 5000 {
			t.Fatalf("result is %+v after %d bytes on the link, expected only a.log to be replaced", result, f.agentBytes.Load())
		}
		expectFileContent(t, "logs/a.log", content)
		expectFileContent(t, filepath.Join("logs", result.Replaced[0].KeptAs), previous)
		previous = content
	}
}

func TestAppendingPullContinuesAfterAReset(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	writeRandomFile("a.log", 3<<20, 1)
	content := writeRandomFile("payload/a.log", 5<<20, 1)
	f.bytesUntilReset.Store(1 << 20)
	result := runAppendingPull(t, "sat-001:a.log")
	if expectFileContent(t, "a.log", content); f.bytesUntilReset.Load() > 0 || f.agentBytes.Load() > 4<<20 || result.Replaced != nil {
		t.Fatalf("result is %+v after %d bytes on the link, expected none of the local 3 MiB", result, f.agentBytes.Load())
	}
}

func TestPullFromAListOfTargetsUsesTheirDirectories(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	content := writeRandomFile("payload/logs/a.log", 10, 1)
	clitest.RunCases(t,
		clitest.Case{Line: "pull demo-pay*:logs/a.log new --json", Stdout: `"files": [`},
		clitest.Case{Line: "pull sat-001 demo-payload:logs new"},
		clitest.Case{Line: "pull sat-001,demo-payload:logs payload/logs/a.log", Code: session.ExitUsage, Stderr: "local directory"},
		clitest.Case{Line: "pull missing-*:logs", Code: session.ExitFailure, Stderr: "matches no payload"})
	expectFileContent(t, "new/demo-payload/a.log", content)
	expectFileContent(t, "new/demo-payload/logs/a.log", content)
}
