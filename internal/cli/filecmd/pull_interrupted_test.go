package filecmd_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

func TestFinishedTargetSendsNothingAgainAfterAnotherHasNotFinished(t *testing.T) {
	for _, isInterrupted := range []bool{true, false} {
		p := newTestPull(t, startTransferFixture(t), "scene")
		p.SetContact(true)
		content := writeRandomFile("payload/scene", 1<<20, 1)
		ctx, interrupt := context.WithCancel(t.Context())
		waitForOthers := func() bool {
			if isInterrupted {
				interrupt()
			}
			return false
		}
		sources := []filetransfer.PullSource{{RemotePath: "scene", LocalName: "scene"}}
		clitest.RequireResult(p.transfers.Pull(ctx, api.OpenStreamRequest{Target: "sat-001"}, sources, ".", func(filetransfer.PullProgress) {}, waitForOthers))
		interrupt()
		p.SetContact(!isInterrupted) // After an interruption, the repeat needs no pass.
		p.agentBytes.Store(0)
		repeat := clitest.RequireResult(p.runUntil(t, nil))
		if expectFileContent(t, "scene", content); p.agentBytes.Load() > 2000 || repeat.IsEarlierReply != isInterrupted {
			t.Errorf("with isInterrupted %t, the repeat gave %+v after %d bytes on the link", isInterrupted, repeat, p.agentBytes.Load())
		}
	}
}

func TestRepeatedPullAsksAgainIfAPushFollowsItsQueuedRequest(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "settings")
	writeRandomFile("payload/settings", 10, 1)
	first, _ := p.runUntil(t, stopAtOnce)
	writeRandomFile("pushed", 10, 2)
	clitest.RunCases(t, clitest.Case{Line: "push pushed sat-001:settings"})
	repeat := clitest.RequireResult(p.runUntil(t, func(filetransfer.PullProgress) bool {
		p.SetContact(true)
		return false
	}))
	if repeat.Stream.ID == first.Stream.ID {
		t.Errorf("the result is that of stream %s, expected one of a request after the push", first.Stream.ID)
	}
}

func TestAppendingPullOfOverlappingSourcesStoresBoth(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	content := writeRandomFile("payload/logs/a.log", 2000, 1)
	writeRandomFile("copy/logs/a.log", 1000, 1)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:logs sat-001:logs/a.log copy --append"})
	expectFileContent(t, "copy/logs/a.log", content)
	expectFileContent(t, "copy/a.log", content)
}

func TestRepeatOfAppendingPullKeepsRotatedLogWithoutTheFlag(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "a.log")
	previous := writeRandomFile("a.log", 1000, 1)
	writeRandomFile("payload/a.log", 500, 2)
	ctx, interrupt := context.WithCancel(t.Context())
	sources := []filetransfer.PullSource{{RemotePath: "a.log", LocalName: "a.log", IsAppending: true}}
	if _, err := p.transfers.Pull(ctx, api.OpenStreamRequest{Target: "sat-001"}, sources, ".", func(filetransfer.PullProgress) { interrupt() }, hasNoOthers); err == nil {
		t.Fatal("the pull has succeeded in a gap")
	}
	p.SetContact(true)
	clitest.RequireResult(p.runUntil(t, nil))
	if paths, _ := filepath.Glob("a.log.until-*"); len(paths) != 1 || string(clitest.RequireResult(os.ReadFile(paths[0]))) != string(previous) {
		t.Errorf("the kept files are %q, expected one with the earlier content", paths)
	}
}

func hasNoOthers() bool { return true }
