package filecmd_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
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
	transfers := clitest.RequireResult(filetransfer.NewClient(f.NewClient(apitest.Engineer), t.TempDir()))
	t.Cleanup(func() { _ = transfers.Close() })
	return testPull{f, transfers, path}
}

// errNotStored stands for a result that names a file that is not stored.
var errNotStored = errors.New("a file is not stored")

// runWithOptions interrupts the pull once mustStop returns true. After an error, the result has the latest stream.
func (p testPull) runWithOptions(ctx context.Context, open api.OpenStreamRequest, mustStop func(filetransfer.PullProgress) bool) (download filetransfer.Download, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	open.Target = cmp.Or(open.Target, "sat-001")
	sources := []filetransfer.PullSource{{RemotePath: p.path, LocalName: filepath.Base(p.path)}}
	downloads, err := p.transfers.Pull(ctx, open, sources, filepath.Dir(p.path), func(progress filetransfer.PullProgress) {
		if download.Stream = progress.Stream; mustStop != nil && mustStop(progress) {
			cancel()
		}
	}, hasNoOthers)
	if err != nil {
		return download, err
	} else if len(downloads[0].Failed) > 0 {
		return downloads[0], fmt.Errorf("%w: %v", errNotStored, downloads[0].Failed)
	}
	return downloads[0], nil
}

func (p testPull) runUntil(t *testing.T, mustStop func(filetransfer.PullProgress) bool) (filetransfer.Download, error) {
	return p.runWithOptions(t.Context(), api.OpenStreamRequest{}, mustStop)
}

func stopAtOnce(filetransfer.PullProgress) bool { return true }

// queueReply interrupts the pull in a gap, and has its whole reply come down in a pass.
func (p testPull) queueReply(t *testing.T) (streamID string) {
	p.SetContact(false)
	download, _ := p.runUntil(t, stopAtOnce)
	p.SetContact(true)
	clitest.RequireResult(p.NewClient(apitest.Engineer).ReadReply(t.Context(), download.Stream.ID, 0, io.Discard))
	return download.Stream.ID
}

func TestOverlappingPullIsRefused(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	_, _ = p.runUntil(t, func(filetransfer.PullProgress) bool {
		if _, err := p.runUntil(t, stopAtOnce); err == nil || !strings.Contains(err.Error(), "another pull") {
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
	clitest.RequireResult(p.runUntil(t, nil))
	if expectFileContent(t, "settings", content); clitest.RequireResult(os.Stat("settings")).Mode()&0o100 == 0 {
		t.Error("the pulled file is not executable")
	}
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:settings demo-payload:settings", Code: session.ExitUsage, Stderr: "local directory"})
}

func TestRepeatedPullOfADirectoryChecksTheFilesThatItSkips(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	writeRandomFile("payload/logs/a", 10, 1)
	kept := writeRandomFile("payload/logs/b", 10, 2)
	writeRandomFile("payload/logs/z", 1<<20, 3)
	clitest.RequireSuccess(os.MkdirAll("logs/z/conflict", 0o700))
	failure := clitest.Case{Line: "pull sat-001:logs .", Code: session.ExitFailure, Stderr: "rename"}
	clitest.RunCases(t, failure)
	clitest.RequireSuccess(os.Remove("logs/a"))
	clitest.RunCases(t, failure)
	waitForFileCount(t, "logs/a", 1)
	changed := writeRandomFile("payload/logs/a", 10, 4)
	clitest.RequireSuccess(os.RemoveAll("logs/z"))
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:logs .", Stdout: "3 files"})
	expectFileContent(t, "logs/a", changed)
	expectFileContent(t, "logs/b", kept)
}

func TestPullOfADirectoryOmitsSpecialEntries(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("payload/logs/run/camera", 10, 1)
	clitest.RequireSuccess(errors.Join(os.Symlink("run", "payload/logs/latest"), os.Symlink("absent", "payload/logs/dangling")))
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:logs", Stdout: "1 file", Stderr: "skipped demo-payload:logs/latest"})
	expectFileContent(t, "logs/run/camera", content)
}

func TestRepeatedPullContinuesAPartlyFreedReply(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	content := writeRandomFile("payload/scene", 8<<20, 1)
	p.SetContact(true)
	first, _ := p.runUntil(t, func(progress filetransfer.PullProgress) bool { return progress.WrittenBytes > 1<<20 })
	clitest.RequireSuccess(p.NewClient(apitest.Engineer).AcknowledgeReply(t.Context(), first.Stream.ID, 1000))
	if repeat := clitest.RequireResult(p.runUntil(t, nil)); repeat.Stream.ID != first.Stream.ID {
		t.Errorf("the repeat used stream %s, expected %s", repeat.Stream.ID, first.Stream.ID)
	}
	expectFileContent(t, "scene", content)
}

func TestRepeatedPullReadsAgainWhatThisMachineHasLost(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	content := writeRandomFile("payload/scene", 8<<20, 1)
	p.queueReply(t)
	p.SetContact(false)
	_, _ = p.runUntil(t, func(progress filetransfer.PullProgress) bool { return progress.WrittenBytes > 1<<20 })
	for _, name := range clitest.RequireResult(filepath.Glob(".passvpn-*")) {
		clitest.RequireSuccess(os.Remove(name))
	}
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "scene", content)
}

func TestRepeatedPullReplacesARemovedDirectoryWhoseReplyIsPartlyFreed(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scenes")
	first, second := writeRandomFile("payload/scenes/a", 10, 1), writeRandomFile("payload/scenes/b", 8<<20, 2)
	p.SetContact(true)
	interrupted, _ := p.runUntil(t, func(progress filetransfer.PullProgress) bool { return progress.WrittenBytes > 1<<20 })
	clitest.RequireSuccess(errors.Join(p.NewClient(apitest.Engineer).AcknowledgeReply(t.Context(), interrupted.Stream.ID, 1000), os.RemoveAll("scenes")))
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "scenes/a", first)
	expectFileContent(t, "scenes/b", second)
}

func TestRepeatedPullIgnoresAnEarlierError(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "table")
	p.queueReply(t)
	content := writeRandomFile("payload/table", 10, 1)
	p.planContact(t)
	if _, err := p.runUntil(t, nil); err != nil {
		t.Fatal(err)
	}
	expectFileContent(t, "table", content)
}

func TestEmptyTransferFlagsAreUsageErrors(t *testing.T) {
	startTransferFixture(t)
	writeRandomFile("table", 10, 1)
	for _, line := range []string{"push table sat-001: --after=", "push table sat-001: --then=", "push table sat-001: --base=", "receive inbox --remove --target="} {
		clitest.RunCases(t, clitest.Case{Line: line, Code: session.ExitUsage, Stderr: "is empty"})
	}
}

func TestRepeatedPullStoresTheReplyOfARemovedFile(t *testing.T) {
	for name, expectedErr := range map[string]error{"gap": nil, "contact": errNotStored} {
		t.Run(name, func(t *testing.T) {
			p := newTestPull(t, startTransferFixture(t), "scene")
			content := writeRandomFile("payload/scene", 10, 1)
			if p.queueReply(t); expectedErr != nil {
				p.planContact(t)
			}
			clitest.RequireSuccess(os.Remove("payload/scene"))
			if download, err := p.runUntil(t, nil); !errors.Is(err, expectedErr) || download.IsEarlierReply != (expectedErr == nil) {
				t.Fatalf("the repeat gave %+v and %v, expected %v", download, err, expectedErr)
			}
			expectFileContent(t, "scene", content)
		})
	}
}

// planContact makes the plan have a contact now, whatever the state of the link.
func (p testPull) planContact(t *testing.T) {
	start := time.Now().Add(-time.Minute).Truncate(time.Second)
	clitest.RequireResult(p.NewClient(apitest.Operator).ApplyPlan(t.Context(), api.PlanRequest{IsForced: true, Contacts: []api.Contact{
		{Station: "gs-01", Spacecraft: "sat-001", Start: start, End: start.Add(time.Hour), UplinkBPS: 1e8, DownlinkBPS: 1e8},
	}}))
}

func TestRepeatedPullStoresTheEarlierReplyBeforeItAsksAgain(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scene")
	earlier := writeRandomFile("payload/scene", 10, 1)
	p.queueReply(t)
	content := writeRandomFile("payload/scene", 10, 2)
	p.SetContact(false) // The request waits, although the plan has a contact.
	p.planContact(t)
	if _, err := p.runWithOptions(t.Context(), api.OpenStreamRequest{LifetimeSeconds: 1}, nil); !errors.Is(err, filetransfer.ErrExpired) {
		t.Fatalf("the repeat gave %v, expected it to wait until its request expires", err)
	}
	expectFileContent(t, "scene", earlier)
	p.SetContact(true)
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "scene", content)
}

// waitForReplies returns once the gateways have the whole reply of each of the engineer's streams.
func (f *transferFixture) waitForReplies(t *testing.T) {
	engineer := f.NewClient(apitest.Engineer)
	for _, stream := range clitest.RequireResult(engineer.ListStreams(t.Context(), client.StreamFilter{})).Streams {
		clitest.RequireResult(engineer.ReadReply(t.Context(), stream.ID, 0, io.Discard))
	}
}
