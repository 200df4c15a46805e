package test

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect"
)

func TestHangUpAbortsASend(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	command := f.buildCLICommand(f.manifest.EngineerProfile, "send", "sat-001:7")
	input, err := command.StdinPipe()
	// A child inherits an ignored SIGHUP, as under nohup, but gets the default action for one that is handled.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	requireSuccess(t, errors.Join(err, command.Start()))
	signal.Stop(signals)
	_, err = io.WriteString(input, "first half")
	requireSuccess(t, err)
	f.waitForStream("the first half is saved", func(stream api.Stream) bool { return stream.Port == 7 && stream.SavedBytes > 0 })
	requireSuccess(t, command.Process.Signal(syscall.SIGHUP))
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Fatalf("send ended with %v, expected exit code 1", err)
	}
	f.requireOutcome(7, api.StateTruncated)
}

func TestProxyUnderNohupIgnoresAHangUp(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	command := f.buildCLICommand(f.manifest.EngineerProfile, "proxy", "sat-001", "7")
	command.Args = append([]string{"sh", "-c", `trap "" HUP; exec "$@"`, "sh", command.Path}, command.Args[1:]...)
	command.Path = "/bin/sh"
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireSuccess(t, errors.Join(inputErr, outputErr, command.Start()))
	requireRoundTrip(t, input, output)
	requireSuccess(t, command.Process.Signal(syscall.SIGHUP))
	time.Sleep(2 * time.Second) // A proxy that handles the signal ends within 1 s.
	requireRoundTrip(t, input, output)
	requireSuccess(t, errors.Join(input.Close(), command.Wait()))
	f.requireOutcome(7, api.StateDelivered)
}

// The stop prints a notice for the connection without a reply, before it closes the tunnel.
func TestStoppedConnectSurvivesAClosedStderr(t *testing.T) {
	for name, script := range map[string]string{"default": `exec "$@"`, "nohup": `trap "" HUP; exec "$@"`} {
		t.Run(name, func(t *testing.T) {
			f := startCluster(t, nil)
			command := f.buildCLICommand(f.manifest.EngineerProfile, "connect", "--json", "--forward", "0=sat-001:7")
			command.Args = append([]string{"sh", "-c", script, "sh", command.Path}, command.Args[1:]...)
			command.Path = "/bin/sh"
			stdout, stdoutErr := command.StdoutPipe()
			stderr, stderrErr := command.StderrPipe()
			requireSuccess(t, errors.Join(stdoutErr, stderrErr, command.Start()))
			var listeners connect.Listeners
			requireSuccess(t, json.NewDecoder(stdout).Decode(&listeners))
			connection, err := new(net.Dialer).DialContext(f.ctx, "tcp", listeners.Forwards[0].ListenAddress)
			requireSuccess(t, err)
			defer connection.Close()
			_, err = io.WriteString(connection, "request")
			requireSuccess(t, err)
			f.waitForStream("the request is saved", func(stream api.Stream) bool { return stream.Port == 7 && stream.SavedBytes > 0 })
			requireSuccess(t, errors.Join(stderr.Close(), command.Process.Signal(syscall.SIGTERM), command.Wait()))
		})
	}
}
