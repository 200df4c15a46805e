package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

// The kernel raises SIGPIPE when proxy writes to the socket of a gateway that has died.
func TestProxySurvivesSIGPIPE(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	command := f.buildCLICommand(f.manifest.EngineerProfile, "proxy", "sat-001", "7")
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	output, err := command.StdoutPipe()
	requireSuccess(t, err)
	startChild(t, command)
	requireRoundTrip(t, input, output)
	requireSuccess(t, command.Process.Signal(syscall.SIGPIPE))
	requireRoundTrip(t, input, output)
}

// startInProcessGroup starts command as a shell starts a job: in its own group, with the default action for each signal.
func startInProcessGroup(t *testing.T, command *exec.Cmd) (io.WriteCloser, io.Reader, *child) {
	signals := make(chan os.Signal, 1) // A child inherits an ignored signal, but not a handler.
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT)
	defer signal.Stop(signals)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireSuccess(t, errors.Join(inputErr, outputErr))
	started := startChild(t, command)
	t.Cleanup(func() { _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) })
	return input, output, started
}

// runInOutage calls action while no gateway runs, and restarts them after longer than any single call of a stopped command.
func (f *fixture) runInOutage(action func()) {
	f.applyToNodes(f.KillNode, allGateways...)
	action()
	time.Sleep(3 * time.Second)
	f.applyToNodes(f.RestartNode, allGateways...)
	requireSuccess(f.t, f.WaitUntilReady(f.ctx))
}

// A closed terminal sends one SIGHUP to a whole pipeline.
func TestHangUpOfAPipelineSendsNoFIN(t *testing.T) {
	for _, arguments := range [][]string{{"proxy", "sat-001", "7"}, {"send", "sat-001:7"}} {
		t.Run(arguments[0], func(t *testing.T) {
			f := startCluster(t, nil)
			f.openPass()
			command := f.buildCLICommand(f.manifest.EngineerProfile, arguments...)
			command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `cat | "$@" >/dev/null`, "sh", command.Path}, arguments...)
			input, _, pipeline := startInProcessGroup(t, command)
			_, err := io.WriteString(input, "first half")
			requireSuccess(t, err)
			f.waitForStream("the first half is saved", func(stream api.Stream) bool { return stream.Port == 7 && stream.SavedBytes > 0 })
			requireSuccess(t, syscall.Kill(-pipeline.Process.Pid, syscall.SIGHUP))
			f.requireOutcome(7, api.StateTruncated)
		})
	}
}

func TestProxyStoppedInAnOutageSavesItsInputAndAborts(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	input, output, proxy := startInProcessGroup(t, f.buildCLICommand(f.manifest.EngineerProfile, "proxy", "sat-001", "7"))
	requireRoundTrip(t, input, output)
	saved := f.waitForStream("the stream exists", func(stream api.Stream) bool { return stream.Port == 7 })
	f.runInOutage(func() {
		_, err := io.WriteString(input, "rest")
		requireSuccess(t, errors.Join(err, proxy.Process.Signal(syscall.SIGTERM)))
	})
	proxy.requireExitCode(t, 1)
	if stream, err := f.operator.GetStream(f.ctx, saved.ID); err != nil || stream.SavedBytes != saved.SavedBytes+4 {
		t.Fatalf("saved_bytes is %d with error %v, expected %d", stream.SavedBytes, err, saved.SavedBytes+4)
	}
	f.requireOutcome(7, api.StateTruncated)
}

func startProxiedTools(t *testing.T) *toolFixture {
	f := startForwardedTools(t)
	f.writeSSHConfig(f.buildProxyCommand())
	return f
}

func TestSSHThatExitsInAnOutageEndsItsStream(t *testing.T) {
	f := startProxiedTools(t)
	input, output, ssh := startInProcessGroup(t, f.buildToolCommand("ssh", "-F", "ssh_config", "-tt", "-e", "~", "payload", "echo ready; cat"))
	_, err := bufio.NewReader(output).ReadString('\n')
	requireSuccess(t, err)
	f.runInOutage(func() {
		_, err := io.WriteString(input, "\r~.")
		requireSuccess(t, err)
		ssh.requireExitCode(t, 255)
	})
	f.waitForStream("the FIN is saved", func(stream api.Stream) bool { return stream.Port == 22 && stream.IsComplete })
}

// sftp makes ssh ignore SIGINT, which a terminal sends to the whole process group.
func TestSFTPSessionSurvivesAnInterruptOfItsProxy(t *testing.T) {
	f := startProxiedTools(t)
	input, _, sftp := startInProcessGroup(t, f.buildToolCommand(findTool(t, "sftp"), "-F", "ssh_config", "payload"))
	for _, name := range []string{"before", "after"} {
		path := filepath.Join(f.payloadDirectory, name)
		_, err := fmt.Fprintf(input, "mkdir %s\n", path)
		requireSuccess(t, err)
		waitUntil(f.ctx, t, "sftp has created "+path, func() bool { _, err := os.Stat(path); return err == nil })
		requireSuccess(t, f.buildToolCommand("sh", "-c", "kill -INT $(cat proxy.pid)").Run()) // Without a terminal, sftp itself would exit.
		time.Sleep(time.Second)                                                               // A proxy that handles the signal has stopped by then.
	}
	requireSuccess(t, input.Close())
	sftp.requireExitCode(t, 0)
	f.requireOutcome(22, api.StateDelivered)
}
