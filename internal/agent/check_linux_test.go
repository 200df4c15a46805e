package agent

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func newCheckingAgent(t *testing.T, directory string) *agent {
	root, err := os.OpenRoot(directory)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = root.Close() })
	for _, name := range []string{partialDirectory, baseDirectory, versionDirectory} {
		requireSuccess(t, root.MkdirAll(name, 0o755))
	}
	config := Config{Directory: directory, BaseLimitBytes: defaultBaseLimitBytes, IsExecutionAllowed: true, DialUDP: dialClock(1), Logger: slog.New(slog.DiscardHandler)}
	return &agent{Config: config, root: root, pushes: map[string]*activePush{}, pendingCommands: map[protocol.Request]bool{}, codecSlots: make(chan struct{}, 1)}
}

// encodeBatch takes NAME=CONTENT for a file, and NAME>TARGET for a symbolic link.
func encodeBatch(entries ...string) []byte {
	var batch bytes.Buffer
	for _, entry := range entries {
		index, mode := strings.IndexAny(entry, "=>"), fs.FileMode(0o644)
		if entry[index] == '>' {
			mode |= fs.ModeSymlink
		}
		content := []byte(entry[index+1:])
		file := protocol.File{Path: entry[:index], Bytes: int64(len(content)), Digest: sha256.Sum256(content), Mode: mode}
		batch.Write(append(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: file}), content...))
	}
	return append(batch.Bytes(), protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})...)
}

func encodeImage(t *testing.T, layer string) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, name := range []string{"oci-layout", "blobs/sha256/" + protocol.Digest(sha256.Sum256([]byte(layer))).String(), "index.json"} {
		requireSuccess(t, writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(layer))}))
		_, _ = writer.Write([]byte(layer))
	}
	requireSuccess(t, writer.Close())
	return archive.Bytes()
}

// describeTree returns the content of each name outside the agent's state.
func describeTree(t *testing.T, directory string) map[string]string {
	tree := map[string]string{}
	requireSuccess(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == protocol.StateDirectory {
			return fs.SkipDir
		}
		target, _ := os.Readlink(filepath.Join(directory, name))
		content, _ := os.ReadFile(filepath.Join(directory, name))
		tree[name] = entry.Type().String() + target + string(content)
		return err
	}))
	return tree
}

type testPush struct {
	operation protocol.Operation
	content   []byte
}

func (p testPush) send(t *testing.T, a *agent, version int64, check protocol.Check) protocol.Receipt {
	t.Helper()
	request, connection := encodePush(t, p.operation, "app/current", version, nil, p.content)
	request.Check, request.Deadline = check, runDeadline
	receipt, err := a.receivePush(t.Context(), connection, request)
	requireSuccess(t, err)
	return receipt
}

func TestLinuxRollbackRestoresTheTreeAlsoAfterACrash(t *testing.T) {
	file := func(content string) *testPush { return &testPush{protocol.OperationPush, []byte(content)} }
	directory := func(entries ...string) *testPush {
		return &testPush{protocol.OperationPushDirectory, encodeBatch(entries...)}
	}
	image := func(layer string) *testPush { return &testPush{protocol.OperationPushImage, encodeImage(t, layer)} }
	for name, test := range map[string]struct{ previous, next *testPush }{
		"file":                 {file("1"), file("2")},
		"new file":             {nil, file("2")},
		"directory":            {directory("same=0", "changed=1", "sub/kept=1"), directory("same=0", "changed=2", "sub/added=2", "new/deep/added=2")},
		"new directory":        {nil, directory("a/b=2")},
		"link to directory":    {directory("v1/main=1", "lib>v1"), directory("lib/main=2", "lib/added=2")},
		"file to link":         {directory("main=1", "other=0"), directory("main>other")},
		"image":                {image("1"), image("2")},
		"new image":            {nil, image("2")},
		"image replacing file": {file("1"), image("2")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, crashed := newCheckingAgent(t, t.TempDir()), filepath.Join(t.TempDir(), "copy")
			if test.previous != nil {
				test.previous.send(t, a, 1, protocol.Check{})
			}
			expected := describeTree(t, a.Directory)
			check := protocol.Check{Command: "cp -a . " + crashed + "; echo unhealthy >&2; exit 3"}
			if receipt := test.next.send(t, a, 3, check); receipt.Status != protocol.StatusRolledBack || !strings.Contains(receipt.Message, "exit code 3") || string(receipt.CommandReply) != "unhealthy\n" {
				t.Fatalf("the receipt is %+v, expected a rollback with the exit code and output", receipt)
			}
			installed, restarted := describeTree(t, crashed), newCheckingAgent(t, crashed)
			if name := restarted.getBirthMarkerName(); name != "" { // The copy stands for the original after a crash.
				requireSuccess(t, restarted.root.WriteFile(name, nil, 0o600))
			}
			var interrupted snapshot
			encoded, err := restarted.root.ReadFile(snapshotName)
			requireSuccess(t, errors.Join(err, wire.DecodeFile(encoded, &interrupted)))
			requireSuccess(t, restarted.restoreSnapshot(&interrupted)) // A second crash follows this.
			restarted.rollBackInterruptedPush()
			for _, a := range []*agent{a, restarted} {
				if receipt := test.next.send(t, a, 3, protocol.Check{Command: "true"}); receipt.Status != protocol.StatusRolledBack {
					t.Errorf("a repeat gave %+v, expected the receipt of the rollback", receipt)
				}
				if difference := cmp.Diff(expected, describeTree(t, a.Directory)); difference != "" || a.isDirectory(snapshotDirectory) {
					t.Fatalf("expected no snapshot, and the tree before the push (-expected +actual):\n%s", difference)
				}
				if test.previous != nil && test.previous.send(t, a, 2, protocol.Check{}).Status != protocol.StatusOK {
					t.Error("the rolled back version has superseded an earlier one")
				}
				receipt := test.next.send(t, a, 3, protocol.Check{Command: "true", Round: 1})
				a.rollBackInterruptedPush()
				if difference := cmp.Diff(installed, describeTree(t, a.Directory)); difference != "" || receipt.Status != protocol.StatusOK || cmp.Equal(installed, expected) {
					t.Errorf("a retry gave %+v, expected the new tree (-expected +actual):\n%s", receipt, difference)
				}
			}
		})
	}
}

// A crash during the check leaves the new files in place. If the snapshot is lost with it, a repeat pins those as the previous version.
func TestLinuxRepeatReportsNoRollbackWhileTheNewFilesAreInPlace(t *testing.T) {
	for operation, versions := range map[protocol.Operation][2][]byte{
		protocol.OperationPush:          {[]byte("1"), []byte("2")},
		protocol.OperationPushDirectory: {encodeBatch("same=0", "changed=1"), encodeBatch("same=0", "changed=2")},
		protocol.OperationPushImage:     {encodeImage(t, "1"), encodeImage(t, "2")},
	} {
		for _, state := range []string{"lost", "older"} {
			t.Run(operation.GetName()+" "+state, func(t *testing.T) {
				t.Parallel()
				a, older, crashed := newCheckingAgent(t, t.TempDir()), filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "copy")
				a.detectNewState()
				testPush{operation, versions[0]}.send(t, a, 1, protocol.Check{Command: "cp -a " + protocol.StateDirectory + " " + older + "; rm -r " + older + "/snapshot"})
				testPush{operation, versions[1]}.send(t, a, 2, protocol.Check{Command: "cp -a . " + crashed + "; false"})
				requireSuccess(t, os.RemoveAll(filepath.Join(crashed, protocol.StateDirectory)))
				if state == "older" {
					requireSuccess(t, os.Rename(older, filepath.Join(crashed, protocol.StateDirectory)))
				}
				restarted := newCheckingAgent(t, crashed)
				restarted.detectNewState()
				restarted.rollBackInterruptedPush()
				if receipt := (testPush{operation, versions[1]}).repeatWithFailingCheck(t, restarted); receipt.Status != protocol.StatusFailed || !strings.Contains(receipt.Message, "may still be in place") {
					t.Errorf("the repeat gave %+v, expected a failure that names the new files", receipt)
				}
			})
		}
	}
}

func (p testPush) repeatWithFailingCheck(t *testing.T, a *agent) protocol.Receipt {
	t.Helper()
	request, connection := encodePush(t, p.operation, "app/current", time.Hour.Microseconds(), nil, p.content)
	request.Check.Command, request.Deadline, request.IsRepeat = "false", runDeadline, true
	receipt, err := a.receivePush(t.Context(), connection, request)
	requireSuccess(t, err)
	return receipt
}

func TestLinuxRepeatReportsTheRollbackOfAFileThatHadOtherContent(t *testing.T) {
	for _, hasPrevious := range []bool{false, true} {
		a := newCheckingAgent(t, t.TempDir())
		if hasPrevious {
			testPush{protocol.OperationPush, []byte("1")}.send(t, a, 1, protocol.Check{})
		}
		expected := describeTree(t, a.Directory)
		if receipt := (testPush{protocol.OperationPush, []byte("2")}).repeatWithFailingCheck(t, a); receipt.Status != protocol.StatusRolledBack || !maps.Equal(describeTree(t, a.Directory), expected) {
			t.Errorf("the repeat gave %+v and the tree %v, expected a rollback to %v", receipt, describeTree(t, a.Directory), expected)
		}
	}
}

func TestLinuxRollbackKeepsFilesThatThePushDidNotWrite(t *testing.T) {
	a := newCheckingAgent(t, t.TempDir())
	testPush{protocol.OperationPushDirectory, encodeBatch("main=1")}.send(t, a, 1, protocol.Check{Command: "echo data >app/current/log; false"})
	if tree := describeTree(t, a.Directory); tree["app/current/main"] != "" || !strings.HasSuffix(tree["app/current/log"], "data\n") {
		t.Errorf("the tree is %v, expected only the log", tree)
	}
}

func TestLinuxCheckThatCannotPassChangesNothingAndSendsNoCommand(t *testing.T) {
	for expected, check := range map[string]protocol.Check{"timeout": {Command: "sleep 60", Timeout: time.Second}, "allow_exec": {Command: "true"}, "exit code 127": {Command: "./absent"}} {
		a := newCheckingAgent(t, t.TempDir()) // It has no Dial, so a command would panic.
		request, connection := encodePush(t, protocol.OperationPush, "main", 1, nil, []byte("1"))
		request.Check, request.Deadline, request.Command, a.IsExecutionAllowed = check, runDeadline, protocol.Command{Port: 9001}, expected != "allow_exec"
		if receipt, err := a.receivePush(t.Context(), connection, request); err != nil || !strings.Contains(receipt.Message, expected) || len(describeTree(t, a.Directory)) != 1 {
			t.Errorf("the push gave %+v and error %v, expected %q and no file", receipt, err, expected)
		}
	}
}

func TestLinuxCheckStartsOnlyBeforeItsDeadline(t *testing.T) {
	for _, now := range []fleet.Time{runDeadline, runDeadline - 1} { // The second passes during the installation.
		a, next, check := newCheckingAgent(t, t.TempDir()), testPush{protocol.OperationPush, []byte("2")}, protocol.Check{Command: "touch checked"}
		testPush{protocol.OperationPush, []byte("1")}.send(t, a, 1, protocol.Check{})
		expected := describeTree(t, a.Directory)
		a.DialUDP = dialClock(now, 1)
		if receipt := next.send(t, a, 2, check); receipt.Status != protocol.StatusExpired || receipt.Offset == 0 || !maps.Equal(describeTree(t, a.Directory), expected) {
			t.Fatalf("the push gave %+v and the tree %v, expected an expiry that keeps the body, and %v", receipt, describeTree(t, a.Directory), expected)
		}
		if receipt := next.send(t, a, 2, check); receipt.Status != protocol.StatusOK {
			t.Errorf("the retry gave %+v, expected an installation", receipt)
		}
	}
}

func TestLinuxPushOfAFileNamesTheDirectoryAtItsPath(t *testing.T) {
	a := newCheckingAgent(t, t.TempDir())
	requireSuccess(t, a.root.MkdirAll("app/current", 0o755))
	request, connection := encodePush(t, protocol.OperationPush, "app", 1, nil, []byte("1"))
	if _, err := a.receivePush(t.Context(), connection, request); err == nil || !strings.Contains(err.Error(), "app: is a directory") {
		t.Errorf("the error is %v, expected it to name the directory", err)
	}
}

func TestLinuxRollbackNeedsNoFreeSpace(t *testing.T) {
	a, previous := newSmallDiskAgent(t), []byte(rand.Text())
	directory, err := a.root.Open(".") // The file system is detached, so it has no other path.
	requireSuccess(t, err)
	defer directory.Close()
	a.IsExecutionAllowed, a.DialUDP, a.Directory = true, dialClock(1), fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), directory.Fd())
	testPush{protocol.OperationPushDirectory, encodeBatch("main=" + string(previous))}.send(t, a, 1, protocol.Check{})
	next, check := testPush{protocol.OperationPushDirectory, encodeBatch("main=2", "added=2")}, protocol.Check{Command: "head -c 100000000 /dev/zero >log"}
	for range 2 {
		receipt := next.send(t, a, 2, check)
		if actual, _ := a.root.ReadFile("app/current/main"); receipt.Status != protocol.StatusRolledBack || !strings.Contains(string(receipt.CommandReply), "space") || !bytes.Equal(actual, previous) {
			t.Fatalf("the push gave %+v and the content %q, expected a rollback on a full disk", receipt, actual)
		}
	}
}

func TestLinuxDirectoryWithACheckIsNotInstalledInPart(t *testing.T) {
	a := newCheckingAgent(t, t.TempDir())
	testPush{protocol.OperationPushDirectory, encodeBatch("a=1", "b/c=1")}.send(t, a, 1, protocol.Check{})
	expected := describeTree(t, a.Directory)
	request, connection := encodePush(t, protocol.OperationPushDirectory, "app/current", 2, nil, encodeBatch("a=2", "b=2"))
	request.Check.Command, request.Deadline = "true", runDeadline
	if _, err := a.receivePush(t.Context(), connection, request); err == nil || !cmp.Equal(expected, describeTree(t, a.Directory)) {
		t.Errorf("a file over a directory gave error %v and the tree %v, expected an error and %v", err, describeTree(t, a.Directory), expected)
	}
}
