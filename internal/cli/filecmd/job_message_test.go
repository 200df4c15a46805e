package filecmd_test

import (
	"os"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRunWithoutItsSeparatorIsAUsageError(t *testing.T) {
	startTransferFixture(t)
	clitest.RunCases(t, clitest.Case{Line: "run sat-001 --wait df -h", Code: session.ExitUsage, Stderr: "then --"}, clitest.Case{Line: "run sat-001 -h", Stdout: "Usage"})
}

func TestRepeatedAppendingPullUsesTheDirectoryThatItCreated(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	for _, byteCount := range []int{1000, 1009, 1018} {
		content := writeRandomFile("payload/logs/camera.log", byteCount, 1)
		clitest.RunCases(t, clitest.Case{Line: "pull sat-001:logs mirror --append"})
		expectFileContent(t, "mirror/camera.log", content)
	}
	if _, err := os.Stat("mirror/logs"); err == nil {
		t.Error("mirror/logs exists, expected one copy")
	}
}

func TestDependencyOfSeveralSpacecraftIsExplained(t *testing.T) {
	f := startTransferFixture(t)
	clitest.RequireResult(f.NewClient(apitest.Operator).AddPayload(t.Context(), api.Payload{Name: "second", Spacecraft: "sat-002", Customer: "demo"}))
	first := runForJob(t, "file delete sat-001:old", "queued")
	clitest.RunCases(t, clitest.Case{Line: "run sat-001,second --after " + first.StreamID + " -- true", Code: session.ExitFailure, Stderr: "one job for each spacecraft"})
}

func TestPullCreatesADestinationThatEndsWithASlash(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	for _, byteCount := range []int{1000, 1009} {
		content := writeRandomFile("payload/logs/camera.log", byteCount, 1)
		clitest.RunCases(t, clitest.Case{Line: "pull sat-001:logs mirror/ --append"})
		expectFileContent(t, "mirror/logs/camera.log", content)
	}
}
