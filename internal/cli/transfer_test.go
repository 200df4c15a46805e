package cli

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

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestPushQueuesInGapAndSendsDeltas(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("firmware", 1<<20, 1)
	runForJob(t, "push firmware sat-*:bin/ --dry-run", "planned")
	runCommandCases(t, commandCase{line: "stream list --json", stdout: `"streams": []`}, commandCase{line: "job list --json", stdout: `"jobs": []`})
	first := runForJob(t, "push firmware sat-*:bin/", "queued")
	if repeat := runForJob(t, "push firmware sat-001,demo-payload:/bin/firmware", "queued"); repeat.StreamID != first.StreamID || first.UplinkBytes > first.FileBytes*101/100 {
		t.Fatalf("push is %+v and its repeat %+v, expected one stream with under 1 %% overhead", first, repeat)
	}
	f.SetContact(true)
	runForJob(t, "job show --wait "+first.ID, "installed")
	expectFileContent(t, "payload/bin/firmware", content)
	if mode := requireResult(os.Stat("payload/bin/firmware")).Mode(); mode&0o100 == 0 {
		t.Errorf("mode is %s, expected an executable", mode)
	}

	requireSuccess(os.Remove("payload/bin/firmware"))
	content = slices.Insert(content, 5000, 1, 2, 3)
	requireSuccess(os.WriteFile("firmware", content, 0))
	if job := runForJob(t, "push firmware sat-001:bin/ --wait", "installed"); job.UplinkBytes > 1000 {
		t.Errorf("uplink_bytes is %d, expected a delta", job.UplinkBytes)
	}
	expectFileContent(t, "payload/bin/firmware", content)

	writeRandomFile("payload/bin/firmware", 100, 2)
	requireSuccess(os.WriteFile("firmware", content[1:], 0))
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
	runCommandCases(t, commandCase{line: "push old sat-001:late --lifetime 1s --wait", code: exitExpired, stdout: "expired"})
	f.SetContact(true)
	runForJob(t, "push new sat-001:firmware --wait", "installed")
	runForJob(t, "job retry --wait "+other.ID, "installed")
	runCommandCases(t, commandCase{line: "job retry --wait " + first.ID, code: exitFailure, stdout: "superseded"})
	expectFileContent(t, "payload/firmware", content)
}

func TestTransfersStayInAgentDirectory(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	writeRandomFile("outside/secret", 10, 1)
	writeRandomFile("payload/directory/file", 10, 1)
	writeRandomFile("large", apitest.QueueLimitBytes, 1)
	requireSuccess(os.Symlink("../outside", "payload/link"))
	runCommandCases(t,
		commandCase{line: "push outside/secret sat-001:../copy", code: exitUsage, stderr: "inside the agent's directory"},
		commandCase{line: "push outside/secret sat-001:.passvpn/copy", code: exitUsage, stderr: "reserved"},
		commandCase{line: "push outside/secret sat-001", code: exitUsage, stderr: "TARGET:PATH"},
		commandCase{line: "push payload/link/secret outside/secret sat-001:", code: exitFailure, stderr: "two sources"},
		commandCase{line: "push outside/secret other-*:", code: exitFailure, stderr: "matches no payload"},
		commandCase{line: "push large sat-001:", code: exitRefused, stderr: "queue_full"},
		commandCase{line: "push outside/secret sat-001:link/copy --wait", code: exitFailure, stdout: "escapes"},
		commandCase{line: "push outside/secret sat-001:directory --wait", code: exitFailure, stdout: "failed"},
		commandCase{line: "pull sat-001:link/secret", code: exitFailure, stderr: "escapes"},
		commandCase{line: "pull sat-001:a sat-001:b", code: exitUsage, stderr: "local directory"},
		commandCase{line: "pull sat-001:a/x sat-001:b/x .", code: exitUsage, stderr: "two sources"},
		commandCase{line: "receive gs://bucket/x", code: exitUsage, stderr: "expected s3://"},
		commandCase{line: "receive s3:/bucket/x", code: exitUsage, stderr: "expected s3://"},
		commandCase{line: "pull sat-001:absent", code: exitFailure, stderr: "no such file"},
		commandCase{line: "job show ../index", code: exitFailure, stderr: "job list"},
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
	if code := Run(ctx, []string{"pull", "sat-001:scene"}, nil, io.Discard, cancellingWriter{"request saved", cancel}); code != exitFailure {
		t.Fatalf("exit code is %d, expected %d", code, exitFailure)
	}
	f.bytesUntilReset.Store(20 << 20)
	f.SetContact(true)
	runCommandCases(t, commandCase{line: "pull sat-001:scene", stdout: "scene: 24 MiB"})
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
	selectProfile(t, f.Cluster, apitest.OtherCustomer)
	runCommandCases(t, commandCase{line: "receive other --json", stdout: `"files": []`})
	selectProfile(t, f.Cluster, apitest.Operator)
	runCommandCases(t, commandCase{line: "receive operator", code: exitFailure, stderr: "belongs to"})
	selectProfile(t, f.Cluster, apitest.Colleague)
	runCommandCases(t, commandCase{line: "receive colleague", stdout: "scene.raw"}, commandCase{line: "receive colleague --json", stdout: `"files": []`})
	selectProfile(t, f.Cluster, apitest.Engineer)
	runCommandCases(t, commandCase{line: "receive inbox --remove", stdout: "scene.raw"}, commandCase{line: "receive empty --json", stdout: `"files": []`})

	writeRandomFile("payload/outbox/day/scene.raw", 0, 2)
	waitForFileCount(t, "payload/outbox/day/*", 0)
	runCommandCases(t, commandCase{line: "receive inbox", stdout: "scene.e3b0c44298fc1c14.raw"})
	expectFileContent(t, "inbox/demo-payload/day/scene.raw", first)
	expectFileContent(t, "colleague/demo-payload/day/scene.raw", first)
	waitForFileCount(t, "payload/outbox/.unfinished", 1)
}

func TestReceiveDiscardsCopyOfStoppedAgent(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	connection := requireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, protocol.Port)))
	requireResult(connection.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "scene", Bytes: 10}})))
	requireSuccess(connection.CloseWrite())
	requireResult(io.ReadAll(connection))
	runCommandCases(t, commandCase{line: "receive inbox", stderr: "discarded"}, commandCase{line: "stream list --all --pending --json", stdout: `"streams": []`})
	waitForFileCount(t, "inbox/*", 0)
}

func TestSSHConfigListsOwnPayloads(t *testing.T) {
	startAPICluster(t, apitest.Engineer)
	output := runCommandCases(t, commandCase{line: "ssh-config", stdout: "Host demo-payload demo-payload.passvpn.internal sat-001 sat-001.passvpn.internal\n"})
	if strings.Count(output, "Host ") != 1 || quoteProxyArgument("linux", "a'b%h") != `'a'\''b%%h'` {
		t.Errorf("configuration is %q, expected one host with quoted arguments", output)
	}
	runCommandCases(t, commandCase{line: "send sat-001.passvpn.internal:7", stdin: "x", stdout: "saved"})
}

func TestCommandFollowsInstallationOnce(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	requireSuccess(os.WriteFile("firmware", []byte("version 2"), 0o600))
	listener := requireResult(f.host.ListenTCP(9001))
	go func() {
		connection := requireResult(listener.Accept())
		defer connection.Close()
		defer listener.Close()
		requireResult(connection.Write(append(requireResult(io.ReadAll(connection)), requireResult(os.ReadFile("payload/firmware"))...)))
	}()
	job := runForJob(t, "push firmware sat-001: --then 9001=activate --wait", "installed")
	resetCommands(f)
	runCommandCases(t,
		commandCase{line: "job retry --wait " + job.ID, stdout: `activate\nversion 2`},
		commandCase{line: "push firmware sat-001: --then 9001=activate --wait", code: exitFailure, stdout: "command_failed"},
		commandCase{line: "push firmware sat-001: --then activate", code: exitUsage, stderr: "PORT=TEXT"},
	)
}

func TestOutboxAndPullKeepHiddenFilesAndModificationTimes(t *testing.T) {
	startTransferFixture(t).SetContact(true)
	modifiedAt, contents := time.Unix(1_700_000_000, 123_456_000), map[string][]byte{}
	for index, name := range []string{"array/.zarray", "array/0.0", "array.json", "empty", "medium", "parts"} {
		for _, directory := range []string{"payload/outbox/.unfinished/", "payload/logs/"} {
			contents[name] = writeRandomFile(directory+name, []int{10, 4096, 10, 0, 1 << 20, 17 << 20}[index], byte(index))
			requireSuccess(os.Chtimes(directory+name, modifiedAt, modifiedAt))
		}
	}
	requireSuccess(os.Rename("payload/outbox/.unfinished", "payload/outbox/day"))
	waitForFileCount(t, "payload/outbox/day/*", 1)
	waitForFileCount(t, "payload/outbox/day/array/0.0", 0)
	runCommandCases(t, commandCase{line: "receive inbox", stderr: "received: 6"}, commandCase{line: "pull sat-001:logs sat-001:logs/medium .", stdout: "6 files"})
	expectFileContent(t, "medium", contents["medium"])
	for name, content := range contents {
		for _, directory := range []string{"inbox/demo-payload/day/", "logs/"} {
			expectFileContent(t, directory+name, content)
			if actual := requireResult(os.Stat(directory + name)).ModTime(); !actual.Equal(modifiedAt) {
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
	runCommandCases(t, commandCase{line: "pull sat-001:scenes", stdout: "24 files"})
	for name, content := range contents {
		expectFileContent(t, name, content)
	}
	if byteCount := f.agentBytes.Load(); byteCount > 40<<20 {
		t.Errorf("the agent exchanged %d bytes for 24 MiB of files", byteCount)
	}
}
