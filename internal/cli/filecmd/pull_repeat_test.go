package filecmd_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRepeatedPullCompletesTheDirectoryThatItCreated(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("payload/scenes/a", 10, 1)
	const omitted = "payload/scenes/outside"
	clitest.RequireSuccess(os.Symlink("../../outside", omitted))
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:scenes copy", Code: session.ExitFailure, Stderr: "scenes/outside is not stored"})
	clitest.RequireSuccess(os.Remove(omitted))
	added := writeRandomFile("payload/scenes/b", 10, 3)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:scenes copy", Stdout: "copy: "})
	expectFileContent(t, "copy/a", content)
	expectFileContent(t, "copy/b", added)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:scenes copy", Stdout: "2 files"})
	expectFileContent(t, "copy/scenes/b", added)
}

func TestReplyOutlastsAFailureBeforeItsRename(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	content := writeRandomFile("payload/scene", 10, 1)
	p.SetContact(true)
	clitest.RequireSuccess(os.MkdirAll("scene/conflict", 0o700))
	if _, err := p.runUntil(t, nil); !errors.Is(err, errNotStored) {
		t.Fatalf("the pull gave %v, expected the rename to fail", err)
	}
	clitest.RequireSuccess(errors.Join(os.RemoveAll("scene"), os.Remove("payload/scene")))
	if _, err := p.runUntil(t, nil); !errors.Is(err, errNotStored) {
		t.Fatalf("the repeat gave %v, expected the payload's error", err)
	}
	expectFileContent(t, "scene", content)
}

func TestRepeatedPullKeepsATransmittedRequest(t *testing.T) {
	f := startTransferFixture(t)
	apiClient := f.NewClient(apitest.OtherCustomer) // Nothing on its spacecraft reports a delivery, as in an uplink-only pass.
	transfers := clitest.RequireResult(filetransfer.NewClient(apiClient, t.TempDir()))
	defer transfers.Close()
	p, open := testPull{f, transfers, "scene"}, api.OpenStreamRequest{Target: "sat-002"}
	first, _ := p.runWithOptions(t.Context(), open, stopAtOnce)
	f.SetContact(true)
	for deadline := time.Now().Add(time.Minute); clitest.RequireResult(apiClient.GetStream(t.Context(), first.Stream.ID)).State == api.StateQueued && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if repeat, _ := p.runWithOptions(t.Context(), open, stopAtOnce); repeat.Stream.ID != first.Stream.ID || repeat.Stream.DeliveredBytes != 0 {
		t.Errorf("the repeat of a transmitted request gave %+v, expected stream %s without a delivery", repeat, first.Stream.ID)
	}
}

func TestPullWritesBelowADirectoryThatItDidNotCreate(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("payload/scenes/a", 10, 1)
	const omitted = "payload/scenes/outside"
	clitest.RequireSuccess(os.Symlink("../../outside", omitted))
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:scenes copy", Code: session.ExitFailure, Stderr: "scenes/outside is not stored"})
	clitest.RequireSuccess(errors.Join(os.Remove(omitted), os.RemoveAll("copy")))
	ownContent := writeRandomFile("copy/a", 10, 3)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:scenes copy", Stdout: "1 file"})
	expectFileContent(t, "copy/a", ownContent)
	expectFileContent(t, "copy/scenes/a", content)
}

func TestRepeatedPullChangesThePriorityOfAnUndeliveredRequest(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	writeRandomFile("payload/scene", 10, 1)
	startPull := func(priority string) api.Stream {
		download, _ := p.runWithOptions(t.Context(), api.OpenStreamRequest{Priority: priority}, stopAtOnce)
		return download.Stream
	}
	first := startPull("bulk")
	for _, priority := range []string{"expedited", ""} {
		if repeat := startPull(priority); repeat.ID != first.ID || repeat.Priority != "expedited" {
			t.Errorf("priority %q gave stream %s as %q, expected %s as expedited", priority, repeat.ID, repeat.Priority, first.ID)
		}
	}
	p.SetContact(true)
	clitest.RequireResult(p.NewClient(apitest.Engineer).WaitForOutcome(t.Context(), first.ID))
	if repeat := startPull("normal"); repeat.ID != first.ID {
		t.Errorf("the repeat of a delivered request gave stream %q, expected %s", repeat.ID, first.ID)
	}
}
