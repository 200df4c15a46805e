package filecmd_test

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestPushQueuesInGapAndSendsDeltas(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("firmware", 1<<20, 1)
	runForJob(t, "push firmware sat-*:bin/ --dry-run", "planned")
	clitest.RunCases(t, clitest.Case{Line: "stream list --json", Stdout: `"streams": []`}, clitest.Case{Line: "job list --json", Stdout: `"jobs": []`})
	first := runForJob(t, "push firmware sat-*:bin/", "queued")
	if repeat := runForJob(t, "push firmware sat-001,demo-payload:/bin/firmware", "queued"); repeat.StreamID != first.StreamID || first.UplinkBytes > first.FileBytes*101/100 {
		t.Fatalf("push is %+v and its repeat %+v, expected one stream with under 1 %% overhead", first, repeat)
	}
	f.SetContact(true)
	runForJob(t, "job show --wait "+first.ID, "installed")
	expectFileContent(t, "payload/bin/firmware", content)
	if mode := clitest.RequireResult(os.Stat("payload/bin/firmware")).Mode(); mode&0o100 == 0 {
		t.Errorf("mode is %s, expected an executable", mode)
	}

	clitest.RequireSuccess(os.Remove("payload/bin/firmware"))
	content = slices.Insert(content, 5000, 1, 2, 3)
	clitest.RequireSuccess(os.WriteFile("firmware", content, 0))
	if job := runForJob(t, "push firmware sat-001:bin/ --wait", "installed"); job.UplinkBytes > 1000 {
		t.Errorf("uplink_bytes is %d, expected a delta", job.UplinkBytes)
	}
	expectFileContent(t, "payload/bin/firmware", content)

	writeRandomFile("payload/bin/firmware", 100, 2)
	clitest.RequireSuccess(os.WriteFile("firmware", content[1:], 0))
	if job := runForJob(t, "push firmware sat-001:bin/ --wait", "installed"); job.Targets[0].IsDelta {
		t.Error("a delta was installed without its base")
	}
	expectFileContent(t, "payload/bin/firmware", content[1:])
}

func TestPushResumesAfterReset(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	content := writeRandomFile("firmware", 6<<20, 1)
	f.bytesUntilReset.Store(4 << 20)
	runForJob(t, "push firmware sat-001: --wait", "installed")
	expectFileContent(t, "payload/firmware", content)
	if byteCount := f.agentBytes.Load(); byteCount > int64(len(content))+2000 {
		t.Errorf("the agent exchanged %d bytes for a file of %d", byteCount, len(content))
	}
	waitForFileCount(t, "payload/.passvpn/partial/*", 0)
}

func TestRetryDoesNotReplaceLaterPush(t *testing.T) {
	f := startTransferFixture(t)
	writeRandomFile("old", 1000, 1)
	content := writeRandomFile("new", 0, 2)
	first, other := runForJob(t, "push old sat-001:firmware", "queued"), runForJob(t, "push old sat-001:other", "queued")
	runForJob(t, "job cancel "+first.ID, "cancelled")
	runForJob(t, "job cancel "+other.ID, "cancelled")
	clitest.RunCases(t, clitest.Case{Line: "push old sat-001:late --lifetime 1s --wait", Code: session.ExitExpired, Stdout: "expired"})
	f.SetContact(true)
	runForJob(t, "push new sat-001:firmware --wait", "installed")
	runForJob(t, "job retry --wait "+other.ID, "installed")
	clitest.RunCases(t, clitest.Case{Line: "job retry --wait " + first.ID, Code: session.ExitFailure, Stdout: "superseded"})
	expectFileContent(t, "payload/firmware", content)
}

func TestTransfersStayInAgentDirectory(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	writeRandomFile("outside/secret", 10, 1)
	writeRandomFile("payload/directory/file", 10, 1)
	writeRandomFile("large", apitest.QueueLimitBytes, 1)
	clitest.RequireSuccess(os.Symlink("../outside", "payload/link"))
	clitest.RunCases(t,
		clitest.Case{Line: "push outside/secret sat-001:../copy", Code: session.ExitUsage, Stderr: "inside the agent's directory"},
		clitest.Case{Line: "push outside/secret sat-001:.passvpn/copy", Code: session.ExitUsage, Stderr: "reserved"},
		clitest.Case{Line: "push outside/secret sat-001", Code: session.ExitUsage, Stderr: "TARGET:PATH"},
		clitest.Case{Line: "push payload/link/secret outside/secret sat-001:", Code: session.ExitFailure, Stderr: "two sources"},
		clitest.Case{Line: "push outside/secret other-*:", Code: session.ExitFailure, Stderr: "matches no payload"},
		clitest.Case{Line: "push large sat-001:", Code: session.ExitRefused, Stderr: "queue_full"},
		clitest.Case{Line: "push outside/secret sat-001:link/copy --wait", Code: session.ExitFailure, Stdout: "escapes"},
		clitest.Case{Line: "push outside/secret sat-001:directory --wait", Code: session.ExitFailure, Stdout: "failed"},
		clitest.Case{Line: "pull sat-001:link/secret", Code: session.ExitFailure, Stderr: "escapes"},
		clitest.Case{Line: "pull sat-001:a sat-001:b", Code: session.ExitUsage, Stderr: "local directory"},
		clitest.Case{Line: "pull sat-001:a/x sat-001:b/x .", Code: session.ExitUsage, Stderr: "two sources"},
		clitest.Case{Line: "receive gs://bucket/x", Code: session.ExitUsage, Stderr: "expected s3://"},
		clitest.Case{Line: "receive s3:/bucket/x", Code: session.ExitUsage, Stderr: "expected s3://"},
		clitest.Case{Line: "pull sat-001:absent", Code: session.ExitFailure, Stderr: "no such file"},
		clitest.Case{Line: "job show ../index", Code: session.ExitFailure, Stderr: "job list"},
	)
	waitForFileCount(t, "outside/*", 1)
	waitForFileCount(t, ".passvpn*", 0)
}

// cancellingWriter cancels a command when it prints a line with the given text.
type cancellingWriter struct {
	text   string
	cancel func()
}

func (w cancellingWriter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.cancel()
	}
	return len(line), nil
}

func TestPullResumesAfterClientExitAndReset(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("payload/scene", 24<<20, 1)
	ctx, cancel := context.WithCancel(t.Context())
	if code := cli.Run(ctx, []string{"pull", "sat-001:scene"}, nil, io.Discard, cancellingWriter{"request saved", cancel}); code != session.ExitFailure {
		t.Fatalf("exit code is %d, expected %d", code, session.ExitFailure)
	}
	f.bytesUntilReset.Store(20 << 20)
	f.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:scene", Stdout: "scene: 24 MiB"})
	expectFileContent(t, "scene", content)
	if byteCount := f.agentBytes.Load(); byteCount > 40<<20 {
		t.Errorf("the agent exchanged %d bytes for a file of %d", byteCount, len(content))
	}
}

func TestOutboxReachesCustomerInbox(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	first := writeRandomFile("payload/outbox/day/scene.raw", 1<<20, 1)
	writeRandomFile("payload/outbox/.unfinished", 10, 1)
	waitForFileCount(t, "payload/outbox/day/*", 0)
	clitest.SelectProfile(t, f.Cluster, apitest.OtherCustomer)
	clitest.RunCases(t, clitest.Case{Line: "receive other --json", Stdout: `"files": []`})
	clitest.SelectProfile(t, f.Cluster, apitest.Operator)
	clitest.RunCases(t, clitest.Case{Line: "receive operator", Code: session.ExitFailure, Stderr: "belongs to"})
	clitest.SelectProfile(t, f.Cluster, apitest.Colleague)
	clitest.RunCases(t, clitest.Case{Line: "receive colleague", Stdout: "scene.raw"}, clitest.Case{Line: "receive colleague --json", Stdout: `"files": []`})
	clitest.SelectProfile(t, f.Cluster, apitest.Engineer)
	clitest.RunCases(t, clitest.Case{Line: "receive inbox --remove", Stdout: "scene.raw"}, clitest.Case{Line: "receive empty --json", Stdout: `"files": []`})

	writeRandomFile("payload/outbox/day/scene.raw", 0, 2)
	waitForFileCount(t, "payload/outbox/day/*", 0)
	clitest.RunCases(t, clitest.Case{Line: "receive inbox", Stdout: "scene.e3b0c44298fc1c14.raw"})
	expectFileContent(t, "inbox/demo-payload/day/scene.raw", first)
	expectFileContent(t, "colleague/demo-payload/day/scene.raw", first)
	waitForFileCount(t, "payload/outbox/.unfinished", 1)
}

func TestReceiveDiscardsCopyOfStoppedAgent(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	connection := clitest.RequireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, protocol.Port)))
	clitest.RequireResult(connection.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "scene", Bytes: 10}})))
	clitest.RequireSuccess(connection.CloseWrite())
	clitest.RequireResult(io.ReadAll(connection))
	clitest.RunCases(t, clitest.Case{Line: "receive inbox", Stderr: "discarded"}, clitest.Case{Line: "stream list --all --pending --json", Stdout: `"streams": []`})
	waitForFileCount(t, "inbox/*", 0)
}

func TestCommandFollowsInstallationOnce(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	clitest.RequireSuccess(os.WriteFile("firmware", []byte("version 2"), 0o600))
	listener := clitest.RequireResult(f.host.ListenTCP(9001))
	go func() {
		connection := clitest.RequireResult(listener.Accept())
		defer connection.Close()
		defer listener.Close()
		clitest.RequireResult(connection.Write(append(clitest.RequireResult(io.ReadAll(connection)), clitest.RequireResult(os.ReadFile("payload/firmware"))...)))
	}()
	job := runForJob(t, "push firmware sat-001: --then 9001=activate --wait", "installed")
	resetCommands(f)
	clitest.RunCases(t,
		clitest.Case{Line: "job retry --wait " + job.ID, Stdout: `activate\nversion 2`},
		clitest.Case{Line: "push firmware sat-001: --then 9001=activate --wait", Code: session.ExitFailure, Stdout: "command_failed"},
		clitest.Case{Line: "push firmware sat-001: --then activate", Code: session.ExitUsage, Stderr: "PORT=TEXT"},
	)
}

func TestOutboxAndPullKeepHiddenFilesAndModificationTimes(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	modifiedAt, contents := time.Unix(1_700_000_000, 123_456_000), map[string][]byte{}
	for index, name := range []string{"array/.zarray", "array/0.0", "array.json", "empty", "medium", "parts"} {
		for _, directory := range []string{"payload/outbox/.unfinished/", "payload/logs/"} {
			contents[name] = writeRandomFile(directory+name, []int{10, 4096, 10, 0, 1 << 20, 17 << 20}[index], byte(index))
			clitest.RequireSuccess(os.Chtimes(directory+name, modifiedAt, modifiedAt))
		}
	}
	clitest.RequireSuccess(os.Rename("payload/outbox/.unfinished", "payload/outbox/day"))
	waitForFileCount(t, "payload/outbox/day/*", 1)
	waitForFileCount(t, "payload/outbox/day/array/0.0", 0)
	clitest.RunCases(t, clitest.Case{Line: "receive inbox", Stderr: "received: 6"}, clitest.Case{Line: "pull sat-001:logs sat-001:logs/medium .", Stdout: "6 files"})
	expectFileContent(t, "medium", contents["medium"])
	for name, content := range contents {
		for _, directory := range []string{"inbox/demo-payload/day/", "logs/"} {
			expectFileContent(t, directory+name, content)
			if actual := clitest.RequireResult(os.Stat(directory + name)).ModTime(); !actual.Equal(modifiedAt) {
				t.Errorf("%s was modified at %s, expected %s", directory+name, actual, modifiedAt)
			}
		}
	}
}

func TestPullOfDirectoryResumesAfterReset(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	contents := map[string][]byte{}
	for index := range 24 {
		name := fmt.Sprintf("scenes/%d/%d", index%5, index)
		contents[name] = writeRandomFile("payload/"+name, 1<<20, byte(index))
	}
	f.bytesUntilReset.Store(20 << 20)
	clitest.RunCases(t, clitest.Case{Line: "pull sat-001:scenes", Stdout: "24 files"})
	for name, content := range contents {
		expectFileContent(t, name, content)
	}
	if byteCount := f.agentBytes.Load(); byteCount > 40<<20 {
		t.Errorf("the agent exchanged %d bytes for 24 MiB of files", byteCount)
	}
}
