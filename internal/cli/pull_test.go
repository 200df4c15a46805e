package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// testPull is one pull that a test repeats, with one state directory.
type testPull struct {
	*transferFixture
	transfers *filetransfer.Client
	path      string
}

func newTestPull(t *testing.T, f *transferFixture, path string) testPull {
	transfers := requireResult(filetransfer.NewClient(f.NewClient(apitest.Engineer), t.TempDir()))
	t.Cleanup(func() { _ = transfers.Close() })
	return testPull{f, transfers, path}
}

// runUntil interrupts the pull once mustStop returns true.
func (p testPull) runUntil(t *testing.T, mustStop func(filetransfer.Download) bool) (filetransfer.Download, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return p.transfers.Pull(ctx, api.OpenStreamRequest{Target: "sat-001"}, p.path, p.path, func(download filetransfer.Download) {
		if mustStop != nil && mustStop(download) {
			cancel()
		}
	})
}

// queueReply interrupts the pull in a gap, and has its whole reply come down in a pass.
func (p testPull) queueReply(t *testing.T) (streamID string) {
	p.SetContact(false)
	download, _ := p.runUntil(t, func(filetransfer.Download) bool { return true })
	p.SetContact(true)
	requireResult(p.NewClient(apitest.Engineer).ReadReply(t.Context(), download.Stream.ID, 0, io.Discard))
	return download.Stream.ID
}

func TestOverlappingPullIsRefused(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	_, _ = p.runUntil(t, func(filetransfer.Download) bool {
		if _, err := p.runUntil(t, func(filetransfer.Download) bool { return true }); err == nil || !strings.Contains(err.Error(), "another pull") {
			t.Errorf("the second pull gave %v, expected a refusal", err)
		}
		return true
	})
}

func TestRepeatedPullSeesALaterPush(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "settings")
	writeRandomFile("payload/settings", 10, 1)
	p.queueReply(t)
	content := writeRandomFile("pushed", 10, 2)
	runForJob(t, "push pushed sat-001:settings --wait", "installed")
	requireResult(p.runUntil(t, nil))
	if expectFileContent(t, "settings", content); requireResult(os.Stat("settings")).Mode()&0o100 == 0 {
		t.Error("the pulled file is not executable")
	}
	runCommandCases(t, commandCase{line: "pull sat-001:settings demo-payload:settings", code: exitUsage, stderr: "local directory"})
}

func TestRepeatedPullOfADirectoryChecksTheFilesThatItSkips(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	writeRandomFile("payload/logs/a", 10, 1)
	kept := writeRandomFile("payload/logs/b", 10, 2)
	writeRandomFile("payload/logs/z", 1<<20, 3)
	requireSuccess(os.MkdirAll("logs/z/conflict", 0o700))
	failure := commandCase{line: "pull sat-001:logs .", code: exitFailure, stderr: "rename"}
	runCommandCases(t, failure)
	requireSuccess(os.Remove("logs/a"))
	runCommandCases(t, failure)
	waitForFileCount(t, "logs/a", 1)
	changed := writeRandomFile("payload/logs/a", 10, 4)
	requireSuccess(os.RemoveAll("logs/z"))
	runCommandCases(t, commandCase{line: "pull sat-001:logs .", stdout: "3 files"})
	expectFileContent(t, "logs/a", changed)
	expectFileContent(t, "logs/b", kept)
}

func TestPullOfADirectoryOmitsSpecialEntries(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("payload/logs/run/camera", 10, 1)
	requireSuccess(errors.Join(os.Symlink("run", "payload/logs/latest"), os.Symlink("absent", "payload/logs/dangling")))
	runCommandCases(t, commandCase{line: "pull sat-001:logs", stdout: "1 file"})
	expectFileContent(t, "logs/run/camera", content)
}

func TestRepeatedPullContinuesAPartlyFreedReply(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	content := writeRandomFile("payload/scene", 8<<20, 1)
	p.SetContact(true)
	download, _ := p.runUntil(t, func(download filetransfer.Download) bool { return download.WrittenBytes > 1<<20 })
	requireSuccess(p.NewClient(apitest.Engineer).AcknowledgeReply(t.Context(), download.Stream.ID, 1000))
	var firstStreamBytes int64
	requireResult(p.runUntil(t, func(latest filetransfer.Download) bool {
		if latest.Stream.ID == download.Stream.ID {
			firstStreamBytes = latest.WrittenBytes
		}
		return false
	}))
	if expectFileContent(t, "scene", content); firstStreamBytes != int64(len(content)) {
		t.Errorf("the first reply gave %d bytes, expected all %d", firstStreamBytes, len(content))
	}
}

func TestRepeatedPullIgnoresAnEarlierError(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "table")
	p.queueReply(t)
	content := writeRandomFile("payload/table", 10, 1)
	if _, err := p.runUntil(t, nil); err != nil {
		t.Fatal(err)
	}
	expectFileContent(t, "table", content)
}

func TestEmptyTransferFlagsAreUsageErrors(t *testing.T) {
	startTransferFixture(t)
	writeRandomFile("table", 10, 1)
	for _, line := range []string{"push table sat-001: --after=", "push table sat-001: --then=", "push table sat-001: --base=", "receive inbox --remove --target="} {
		runCommandCases(t, commandCase{line: line, code: exitUsage, stderr: "is empty"})
	}
}

func TestRepeatedPullStoresTheReplyOfARemovedFile(t *testing.T) {
	for name, expectedErr := range map[string]error{"gap": nil, "contact": filetransfer.ErrUnconfirmedReply} {
		t.Run(name, func(t *testing.T) {
			p := newTestPull(t, startTransferFixture(t), "scene")
			content := writeRandomFile("payload/scene", 10, 1)
			if p.queueReply(t); expectedErr != nil {
				p.planContact(t)
			}
			requireSuccess(os.Remove("payload/scene"))
			if download, err := p.runUntil(t, nil); !errors.Is(err, expectedErr) || !download.IsEarlierReply {
				t.Fatalf("the repeat gave %+v and %v, expected the earlier reply and %v", download, err, expectedErr)
			}
			expectFileContent(t, "scene", content)
		})
	}
}

// planContact makes the plan have a contact now, whatever the state of the link.
func (p testPull) planContact(t *testing.T) {
	start := time.Now().Add(-time.Minute).Truncate(time.Second)
	requireResult(p.NewClient(apitest.Operator).ApplyPlan(t.Context(), api.PlanRequest{IsForced: true, Contacts: []api.Contact{
		{Station: "gs-01", Spacecraft: "sat-001", Start: start, End: start.Add(time.Hour), UplinkBPS: 1e8, DownlinkBPS: 1e8},
	}}))
}

func TestRepeatedPullDoesNotWaitForASpacecraftThatIsDown(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	content := writeRandomFile("payload/scene", 10, 1)
	p.queueReply(t)
	p.SetContact(false)
	p.planContact(t)
	for _, gateway := range p.Gateways {
		gateway.Routes.Store(&[]api.Route{{Spacecraft: "sat-001", Station: "gs-01", UplinkBPS: 1e8, IsSilent: true}})
	}
	p.transfers.RevalidationTimeout = time.Millisecond
	if download, err := p.runUntil(t, nil); !errors.Is(err, filetransfer.ErrUnconfirmedReply) || !download.IsEarlierReply {
		t.Fatalf("the repeat gave %+v and %v, expected the earlier reply and ErrUnconfirmedReply", download, err)
	}
	expectFileContent(t, "scene", content)
}

func TestEarlierReplyOutlastsAnInterruptedRevalidation(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	content := writeRandomFile("payload/scene", 10, 1)
	streamID := p.queueReply(t)
	p.planContact(t)
	requireSuccess(os.Remove("payload/scene"))
	if _, err := p.runUntil(t, func(download filetransfer.Download) bool { return download.Stream.ID != streamID }); err == nil {
		t.Fatal("the interrupted repeat succeeded")
	}
	if download, err := p.runUntil(t, nil); !errors.Is(err, filetransfer.ErrUnconfirmedReply) || download.Stream.ID != streamID {
		t.Fatalf("the second repeat gave %+v and %v, expected ErrUnconfirmedReply and the reply of stream %s", download, err, streamID)
	}
	expectFileContent(t, "scene", content)
}

func TestRepeatedPullBehindABacklogDoesNotStoreOldContent(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	writeRandomFile("payload/scene", 10, 1)
	p.queueReply(t)
	content := writeRandomFile("payload/scene", 10, 2)
	p.SetContact(false) // The request waits, although the route works.
	p.planContact(t)
	p.transfers.RevalidationTimeout = time.Millisecond
	open := api.OpenStreamRequest{Target: "sat-001", LifetimeSeconds: 1}
	if _, err := p.transfers.Pull(t.Context(), open, p.path, p.path, func(filetransfer.Download) {}); !errors.Is(err, filetransfer.ErrExpired) {
		t.Fatalf("the repeat gave %v, expected it to wait until its request expires", err)
	}
	p.SetContact(true)
	requireResult(p.runUntil(t, nil))
	expectFileContent(t, "scene", content)
}
