package agent

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// modelNode is a file, a directory, or a symbolic link whose Content is its target.
type modelNode struct {
	Mode    fs.FileMode
	Content string
}

type modelTree map[string]modelNode

func generateTree(random *rand.Rand, directory string, depth int, tree modelTree) modelTree {
	for _, element := range []string{"a", "b", "c"} {
		switch name, choice := path.Join(directory, element), random.IntN(10); {
		case choice < 3:
		case choice < 6:
			tree[name] = modelNode{[]fs.FileMode{0o600, 0o644, 0o755}[random.IntN(3)], fmt.Sprint(random.IntN(2))}
		case choice < 7:
			tree[name] = modelNode{fs.ModeSymlink, []string{"a", "b", "c", "."}[random.IntN(4)]}
		case depth > 0:
			tree[name] = modelNode{Mode: fs.ModeDir | []fs.FileMode{0o700, 0o755}[random.IntN(2)]}
			generateTree(random, name, depth-1, tree)
		}
	}
	return tree
}

func encodeTree(t *testing.T, tree modelTree) []byte {
	var batch bytes.Buffer
	var directories []protocol.File
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		node := tree[name]
		file := protocol.File{Path: name, Mode: node.Mode, Bytes: int64(len(node.Content)), Digest: sha256.Sum256([]byte(node.Content))}
		if node.Mode.IsDir() {
			directories = append(directories, file)
		} else {
			requireSuccess(t, protocol.WriteBatchEntry(&batch, protocol.Receipt{Status: protocol.StatusOK, File: file}, strings.NewReader(node.Content)))
		}
	}
	requireSuccess(t, protocol.FinishTree(&batch, directories))
	return batch.Bytes()
}

func readTree(t *testing.T, a *agent) modelTree {
	tree := modelTree{}
	requireSuccess(t, fs.WalkDir(a.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == protocol.StateDirectory {
			return fs.SkipDir
		} else if name == "." || err != nil {
			return err
		}
		info, err := entry.Info()
		if target, linkErr := a.root.Readlink(name); linkErr == nil {
			tree[name] = modelNode{fs.ModeSymlink, target}
		} else if content, _ := a.root.ReadFile(name); err == nil {
			tree[name] = modelNode{info.Mode(), string(content)}
		}
		return err
	}))
	return tree
}

// applyToModel returns nil if a file or link would replace a directory. A directory that exists keeps its mode.
func applyToModel(before modelTree, directory string, source modelTree, permittedMode fs.FileMode) modelTree {
	after := maps.Clone(before)
	source = maps.Clone(source)
	source["."] = modelNode{Mode: fs.ModeDir | 0o755}
	for name, node := range source {
		name, node.Mode = path.Join(directory, name), node.Mode&(fs.ModeType|permittedMode)
		if !before[name].Mode.IsDir() {
			after[name] = node
		} else if !node.Mode.IsDir() {
			return nil
		}
	}
	return after
}

func pushContent(t *testing.T, a *agent, operation protocol.Operation, name string, version int64, content []byte) (protocol.Receipt, error) {
	request, connection := encodePush(t, operation, name, version, nil, content)
	return a.receivePush(t.Context(), connection, request)
}

func requireStatus(t *testing.T, a *agent, operation protocol.Operation, name string, version int64, content []byte, expected protocol.Status) {
	t.Helper()
	if receipt, err := pushContent(t, a, operation, name, version, content); receipt.Status != expected || err != nil {
		t.Fatalf("version %d of %s gave %+v, %v, expected status %d", version, name, receipt, err, expected)
	}
}

func requireContents(t *testing.T, a *agent, expected map[string]string) {
	t.Helper()
	for name, content := range expected {
		if actual, _ := a.root.ReadFile(name); string(actual) != content {
			t.Errorf("%s has %q, expected %q", name, actual, content)
		}
	}
}

func readRecords(t *testing.T, a *agent) map[string]string {
	return describeTree(t, filepath.Join(a.Directory, versionDirectory))
}

// Each push fails at its first step, then at its second, and so on until it passes. A fault is an I/O error, or a crash and a restart.
func TestLinuxDirectoryPushFollowsTheModelThroughDiskFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		random, a, model := rand.New(rand.NewPCG(seed, 1)), newMemoryAgent(t), modelTree{}
		permittedMode, err := a.getPermittedMode()
		requireSuccess(t, err)
		for version := int64(1); version <= 6; version++ {
			directory, source := "app", generateTree(random, ".", 2, modelTree{})
			if name := path.Join(directory, []string{"a", "b"}[random.IntN(2)]); model[name].Mode.IsDir() && random.IntN(2) == 0 {
				directory = name
			}
			expected, records := applyToModel(model, directory, source, permittedMode), readRecords(t, a)
			for faultIndex, isFinished := int32(1), false; !isFinished; faultIndex++ {
				var stepCount atomic.Int32
				isCrash := random.IntN(2) == 0
				a.injectDiskFault = func() error {
					if stepCount.Add(1) != faultIndex {
						return nil
					} else if _, err := a.root.Lstat(snapshotName); isCrash && err == nil {
						runtime.Goexit()
					}
					return &fs.PathError{Op: "write", Path: "disk", Err: syscall.EIO}
				}
				var receipt protocol.Receipt
				ended, err := make(chan struct{}), errors.New("crashed")
				go func() {
					defer close(ended)
					receipt, err = pushContent(t, a, protocol.OperationPushDirectory, directory, version, encodeTree(t, source))
				}()
				if <-ended; isCrash {
					a.rollBackInterruptedPush()
				}
				description := fmt.Sprintf("seed %d, version %d, fault %d: %+v, %v", seed, version, faultIndex, receipt, err)
				if isFinished = stepCount.Load() < faultIndex; (err == nil) != (isFinished && expected != nil) || err == nil && receipt.Status != protocol.StatusOK {
					t.Fatalf("%s, expected an error only after a fault or a conflict", description)
				} else if err == nil {
					model = expected
				} else if !maps.Equal(records, readRecords(t, a)) {
					t.Fatalf("%s has changed the versions", description)
				}
				if difference := cmp.Diff(model, readTree(t, a)); difference != "" {
					t.Fatalf("%s (-expected +actual):\n%s", description, difference)
				}
			}
		}
	}
}

// newMemoryAgent has its directory on a tmpfs, whose fsync takes no time.
func newMemoryAgent(t *testing.T) *agent {
	directory, err := os.MkdirTemp("/dev/shm", "passvpn-agent-test")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return newCheckingAgent(t, directory)
}

func TestLinuxFileAndImagePushChangeNothingAfterADiskFault(t *testing.T) {
	t.Parallel()
	for operation, versions := range map[protocol.Operation][2][]byte{
		protocol.OperationPush: {[]byte("1"), []byte("2")}, protocol.OperationPushImage: {encodeImage(t, "1"), encodeImage(t, "2")},
	} {
		a := newMemoryAgent(t)
		for index, content := range versions {
			before := readTree(t, a)
			for faultIndex := 1; ; faultIndex++ {
				stepCount := 0
				a.injectDiskFault = func() error {
					if stepCount++; stepCount == faultIndex {
						return &fs.PathError{Op: "write", Path: "disk", Err: syscall.EIO}
					}
					return nil
				}
				receipt, err := pushContent(t, a, operation, "app/main", int64(index+1), content)
				if isInstalled := receipt.Status == protocol.StatusOK; isInstalled != (stepCount < faultIndex) || isInstalled == maps.Equal(before, readTree(t, a)) {
					t.Fatalf("%s with fault %d gave %+v, %v, and changed %v to %v", operation.GetName(), faultIndex, receipt, err, before, readTree(t, a))
				} else if isInstalled {
					break
				}
			}
		}
	}
}

func TestLinuxDirectoryIsNotWrittenThroughTheLinkOfAnotherPath(t *testing.T) {
	a := newMemoryAgent(t)
	requireStatus(t, a, protocol.OperationPushDirectory, "release/app", 1, encodeBatch("ground/limits=1", "flight>ground"), protocol.StatusOK)
	requireStatus(t, a, protocol.OperationPushDirectory, "release", 2, encodeBatch("app/ground/limits=ground", "app/flight/limits=flight"), protocol.StatusOK)
	requireContents(t, a, map[string]string{"release/app/ground/limits": "ground", "release/app/flight/limits": "flight"})

	requireSuccess(t, a.root.Symlink("ground", "release/app/local"))
	for index, batch := range [][]byte{encodeBatch("ground/limits=3", "local/limits=4"), encodeBatch("local/limits=4", "local>flight")} {
		if _, err := pushContent(t, a, protocol.OperationPushDirectory, "release/app", int64(3+index), batch); !errors.Is(err, errSharedDestination) {
			t.Errorf("batch %d gave %v, expected a conflict", index, err)
		}
	}
	requireContents(t, a, map[string]string{"release/app/ground/limits": "ground"})
}

// Each pair of jobs reaches one file by two names, and the later job arrives first.
func TestLinuxVersionsFollowSymbolicLinks(t *testing.T) {
	type job struct {
		operation protocol.Operation
		name      string
	}
	var jobs []job
	for _, directory := range []string{"app/current", "app/v1"} {
		jobs = append(jobs, job{protocol.OperationPush, directory + "/table"}, job{protocol.OperationDelete, directory + "/table"}, job{protocol.OperationPushDirectory, directory})
	}
	runJob := func(a *agent, j job, version int64) (err error) {
		switch content := fmt.Sprint(version); j.operation {
		case protocol.OperationDelete:
			_, err = a.deletePath(protocol.Request{Operation: j.operation, File: protocol.File{Path: j.name}, Version: version})
		case protocol.OperationPush:
			_, err = pushContent(t, a, j.operation, j.name, version, []byte(content))
		default:
			_, err = pushContent(t, a, j.operation, j.name, version, encodeBatch("table="+content))
		}
		return err
	}
	for _, earlier := range jobs {
		for _, later := range jobs {
			a := newMemoryAgent(t)
			requireStatus(t, a, protocol.OperationPushDirectory, "app", 1, encodeBatch("v1/table=1", "current>v1"), protocol.StatusOK)
			requireSuccess(t, runJob(a, later, 3))
			expected := readTree(t, a)
			if err := runJob(a, earlier, 2); err != nil || !maps.Equal(expected, readTree(t, a)) {
				t.Errorf("%+v after the later %+v gave %v and the tree %v, expected %v", earlier, later, err, readTree(t, a), expected)
			}
		}
		a := newMemoryAgent(t)
		requireStatus(t, a, protocol.OperationPushDirectory, "app", 1, encodeBatch("v1/table=1", "v2/table=other", "current>v1"), protocol.StatusOK)
		requireStatus(t, a, protocol.OperationPushDirectory, "app", 3, encodeBatch("current>v2"), protocol.StatusOK)
		requireSuccess(t, runJob(a, earlier, 2))
		requireContents(t, a, map[string]string{"app/v2/table": "other"})
	}
}

func TestLinuxSupersededDirectoryKeepsItsOtherFilesIfItsCheckPasses(t *testing.T) {
	for command, expected := range map[string]struct {
		status  protocol.Status
		program string
	}{"true": {protocol.StatusSuperseded, "2"}, "false": {protocol.StatusRolledBack, "1"}} {
		a := newMemoryAgent(t)
		requireStatus(t, a, protocol.OperationPushDirectory, "app/current", 1, encodeBatch("program=1", "settings=1"), protocol.StatusOK)
		requireStatus(t, a, protocol.OperationPush, "app/current/settings", 3, []byte("3"), protocol.StatusOK)
		for range 2 {
			push, check := testPush{protocol.OperationPushDirectory, encodeBatch("program=2", "settings=2")}, protocol.Check{Command: "printf . >>checks; " + command}
			if receipt := push.send(t, a, 2, check); receipt.Status != expected.status {
				t.Errorf("the check %q gave %+v, expected status %d", command, receipt, expected.status)
			}
		}
		requireContents(t, a, map[string]string{"app/current/program": expected.program, "app/current/settings": "3", "checks": "."})
	}
}

func TestLinuxEarlierDeletionKeepsAnEmptyDirectory(t *testing.T) {
	a := newMemoryAgent(t)
	requireStatus(t, a, protocol.OperationPushDirectory, "app", 2, encodeTree(t, modelTree{"spool": {Mode: fs.ModeDir | 0o755}}), protocol.StatusOK)
	if _, err := a.deletePath(protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "app"}, Version: 1, IsRecursive: true}); err != nil || !a.isDirectory("app/spool") {
		t.Errorf("the deletion gave %v and the tree %v, expected app/spool", err, readTree(t, a))
	}
}

func TestLinuxRestoredSnapshotUndoesNoCommittedPush(t *testing.T) {
	a, backup := newCheckingAgent(t, t.TempDir()), filepath.Join(t.TempDir(), "backup")
	if getBirthTime(a.root, protocol.StateDirectory) == 0 {
		t.Skip("the file system has no birth times")
	}
	testPush{protocol.OperationPush, []byte("1")}.send(t, a, 1, protocol.Check{})
	testPush{protocol.OperationPush, []byte("2")}.send(t, a, 2, protocol.Check{Command: "sleep 0.05; cp -a " + protocol.StateDirectory + " " + backup}) // A birth time advances in ticks.
	requireSuccess(t, errors.Join(a.root.RemoveAll(protocol.StateDirectory), os.Rename(backup, filepath.Join(a.Directory, protocol.StateDirectory))))
	a.rollBackInterruptedPush()
	requireContents(t, a, map[string]string{"app/current": "2"})
}

func TestLinuxEmptyDirectoryKeepsALinkThatLeavesTheAgentsDirectory(t *testing.T) {
	a, outside := newMemoryAgent(t), t.TempDir()
	requireSuccess(t, a.root.Mkdir("app", 0o755), a.root.Symlink(outside, "app/logs"))
	source := modelTree{"main": {0o644, "1"}, "logs": {Mode: fs.ModeDir | 0o755}}
	requireStatus(t, a, protocol.OperationPushDirectory, "app", 1, encodeTree(t, source), protocol.StatusOK)
	requireContents(t, a, map[string]string{"app/main": "1"})

	source["logs/file"] = modelNode{0o644, "2"}
	if _, err := pushContent(t, a, protocol.OperationPushDirectory, "app", 2, encodeTree(t, source)); !errors.Is(err, errLinkLeavesDirectory) {
		t.Errorf("a file below the link gave %v, expected %v", err, errLinkLeavesDirectory)
	}
}
