package session_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestCancellationEndsACommandThatAPipeBlocks(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	cluster.SetContact(true)
	t.Setenv(session.StateVariable, t.TempDir())
	for _, line := range []string{"send sat-001:7 FIFO", "push FIFO sat-001:a", "send sat-001:7 --wait", "send sat-001:7 --wait --json"} {
		path := filepath.Join(t.TempDir(), "fifo")
		clitest.RequireSuccess(syscall.Mkfifo(path, 0o600))
		reader, stdout, err := os.Pipe()
		clitest.RequireSuccess(err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		exited := make(chan int, 1)
		go func() {
			exited <- cli.Run(ctx, strings.Fields(strings.Replace(line, "FIFO", path, 1)), strings.NewReader(strings.Repeat("x", 300_000)), stdout, io.Discard)
		}()
		select {
		case code := <-exited:
			if code != session.ExitFailure {
				t.Errorf("passvpn %s: exit code %d, expected %d", line, code, session.ExitFailure)
			}
		case <-time.After(20 * time.Second):
			t.Errorf("passvpn %s still runs after its cancellation", line)
		}
		cancel()
		_, _ = reader.Close(), stdout.Close()
		if writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil { // It ends an abandoned open.
			_ = writer.Close()
		}
	}
}

func TestCancellationEndsACommandWhoseStdoutAndStderrAreFull(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	cluster.SetContact(true)
	profile := cluster.NewProfile(apitest.Engineer)
	profile.DevicePrivateKey = apitest.WireGuardPrivateKey.String()
	clitest.RequireSuccess(deploy.WriteJSONFile(os.Getenv("PASSVPN_PROFILE"), profile))
	for _, line := range []string{"send sat-001:7 --wait", "proxy sat-001 7", "events --follow --json", "dashboard", "profile wireguard"} {
		reader, output, err := os.Pipe()
		clitest.RequireSuccess(err)
		_ = output.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		_, _ = output.Write(make([]byte, 4<<20)) // The deadline ends it once the pipe is full.
		_ = output.SetWriteDeadline(time.Time{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		exited := make(chan int, 1)
		go func() { exited <- cli.Run(ctx, strings.Fields(line), strings.NewReader("ping"), output, output) }()
		clitest.RunCases(t, clitest.Case{Line: "send sat-001:7 --wait", Stdin: "ping", Stdout: "ping"}) // It causes an event.
		select {
		case <-exited:
		case <-time.After(20 * time.Second):
			t.Errorf("passvpn %s still runs after its cancellation", line)
		}
		cancel()
		_, _ = reader.Close(), output.Close()
	}
}
