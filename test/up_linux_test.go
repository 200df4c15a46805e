package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

const nobodyID = 65534

// startUnprivileged starts command as the user nobody if the test runs as root.
func startUnprivileged(t *testing.T, command *exec.Cmd) *child {
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	return startChild(t, command)
}

// createUnprivilegedDirectory returns a directory that belongs to the user of startUnprivileged.
func createUnprivilegedDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "passvpn-test-")
	requireSuccess(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	if os.Geteuid() == 0 {
		requireSuccess(t, os.Chown(directory, nobodyID, nobodyID))
	}
	return directory
}

// runUp runs `passvpn up` without root, and waits for its manifest.
func runUp(t *testing.T, directory string, arguments ...string) (*fixture, *child) {
	getExecutable(t)
	f := &fixture{t: t, ctx: createContext(t)}
	path := filepath.Join(directory, cluster.ManifestFile)
	staleManifest, _ := os.ReadFile(path)
	launcher := startUnprivileged(t, f.buildCLICommand("", append([]string{"up", "--data-dir", directory}, arguments...)...))
	waitUntil(f.ctx, t, "the manifest is written", func() bool {
		if launcher.hasExited() {
			t.Fatalf("up ended with %s", launcher.ProcessState)
		}
		content, err := os.ReadFile(path)
		return err == nil && !slices.Equal(content, staleManifest)
	})
	requireSuccess(t, json.Unmarshal(readFile(t, path), &f.manifest))
	profile, err := api.LoadProfile(f.manifest.OperatorProfile)
	requireSuccess(t, err)
	f.operator, err = client.New(profile)
	requireSuccess(t, err)
	t.Cleanup(f.operator.Close)
	t.Cleanup(f.checkNodeLogs)
	return f, launcher
}

// isRunning is false for a zombie process, whose command line is empty.
func isRunning(node cluster.ManifestNode) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
	return string(commandLine) == strings.Join(node.Command, "\x00")+"\x00"
}

func TestUpResumesAndStopsItsNodes(t *testing.T) {
	t.Parallel()
	// The path is longer than the limit of a Unix socket's.
	directory := filepath.Join(createUnprivilegedDirectory(t), strings.Repeat("long path ", 12))
	f, launcher := runUp(t, directory)
	f.requireEcho()
	f.replacePlan()
	f.waitForRoutes()
	content := generateContent(100_000)
	stream := f.sendStream("sat-001:7", content)
	requireErrorMessage(t, f.runCLI("", 1, nil, "up", "--data-dir", directory), "in use")

	requireSuccess(t, launcher.Process.Kill())
	waitUntil(f.ctx, t, "the nodes have died with the launcher", func() bool { return !slices.ContainsFunc(f.manifest.Nodes, isRunning) })
	requireErrorMessage(t, f.runCLI("", 1, nil, "up", "--data-dir", directory, "--fleet", "kovarra"), "different fleet")

	f, launcher = runUp(t, directory, "--fleet", "small")
	spacecraft := f.manifest.Nodes[slices.IndexFunc(f.manifest.Nodes, func(node cluster.ManifestNode) bool { return node.Name == "sat-001" })]
	requireSuccess(t, syscall.Kill(spacecraft.PID, syscall.SIGKILL))
	waitUntil(f.ctx, t, "sat-001 has exited", func() bool { return !isRunning(spacecraft) })
	requireSuccess(t, os.RemoveAll(spacecraft.DataDirectory))
	startUnprivileged(t, exec.CommandContext(f.ctx, spacecraft.Command[0], spacecraft.Command[1:]...))
	f.openPass()
	waitUntil(f.ctx, t, "the reply is complete", func() bool {
		current, err := f.operator.GetStream(f.ctx, stream.ID)
		return err == nil && current.IsReplyComplete
	})
	requireEqualBytes(t, "the reply", f.runCLI(f.manifest.EngineerProfile, 0, nil, "stream", "read", stream.ID).stdout.Bytes(), content)

	requireSuccess(t, launcher.Process.Signal(syscall.SIGTERM))
	launcher.requireExitCode(t, 0)
	if slices.ContainsFunc(f.manifest.Nodes, isRunning) {
		t.Error("a node is running after up exited")
	}
}

func TestUpTakesItsFleetFromAPlanFile(t *testing.T) {
	t.Parallel()
	directory := createUnprivilegedDirectory(t)
	path, header := filepath.Join(directory, "plan.csv"), "station,spacecraft,start,end,uplink_bps,downlink_bps\n"
	requireSuccess(t, os.WriteFile(path, []byte(header+"svalbard,sat-001,2020-05-01T10:00:00Z,2020-05-01T10:30:00Z,2000000,50000000\n"), 0o644))
	f, _ := runUp(t, filepath.Join(directory, "cluster"), "--plan", path)
	f.waitForRoutes("svalbard")
	f.requireEcho()
	requireErrorMessage(t, f.runCLI("", 1, []byte(header), "up", "--plan", "-"), "no contacts")
}

func TestDemoSucceedsAndCleansUp(t *testing.T) {
	t.Parallel()
	executable, directory := getExecutable(t), createUnprivilegedDirectory(t)
	command := exec.CommandContext(createContext(t), executable, "demo")
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	startUnprivileged(t, command).requireExitCode(t, 0)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory holds %v (%v), expected nothing", entries, err)
	}
}

func TestSIGTERMEndsUpAndDemoWhoseStdoutIsFull(t *testing.T) {
	t.Parallel()
	getExecutable(t)
	for _, name := range []string{"up", "demo"} {
		f, directory := &fixture{t: t, ctx: createContext(t)}, createUnprivilegedDirectory(t)
		reader, output, err := os.Pipe()
		requireSuccess(t, err)
		t.Cleanup(func() { _, _ = reader.Close(), output.Close() })
		capacity, err := unix.FcntlInt(output.Fd(), unix.F_GETPIPE_SZ, 0)
		requireSuccess(t, err)
		_, err = output.Write(make([]byte, capacity))
		requireSuccess(t, err)
		command := f.buildCLICommand("", name)
		command.Stdout, command.Env = output, append(command.Environ(), "TMPDIR="+directory)
		launcher := startUnprivileged(t, command)
		pattern := map[string]string{"up": filepath.Join("*", cluster.ManifestFile), "demo": "*"}[name]
		waitUntil(f.ctx, t, name+" is about to write to stdout", func() bool {
			paths, _ := filepath.Glob(filepath.Join(directory, pattern))
			return len(paths) > 0
		})
		requireSuccess(t, launcher.Process.Signal(syscall.SIGTERM))
		select {
		case <-launcher.exited:
		case <-time.After(time.Minute):
			t.Errorf("passvpn %s still runs after SIGTERM", name)
		}
	}
}
