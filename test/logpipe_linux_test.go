package test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func TestNodeOutlastsTheReaderOfItsLog(t *testing.T) {
	f := startCluster(t, nil)
	reader, writer, err := os.Pipe()
	requireSuccess(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	for _, node := range f.manifest.Nodes {
		if node.Name != "sat-001" {
			continue
		}
		f.applyToNodes(f.KillNode, node.Name)
		command := exec.CommandContext(f.ctx, node.Command[0], node.Command[1:]...)
		command.Stderr = writer
		requireSuccess(t, command.Start())
		t.Cleanup(func() {
			_ = command.Process.Kill()
			t.Logf("%s ended with %v", node.Name, command.Wait())
		})
	}
	f.openPass()
	f.runCLI(f.manifest.EngineerProfile, 0, []byte("request"), "send", "sat-001:7", "--wait")
}

// runWithClosedLog calls useService with the first line of the command's stdout that contains marker, and expects exit status 0 after SIGTERM.
func (f *fixture) runWithClosedLog(marker string, useService func(line string), arguments ...string) {
	reader, writer, err := os.Pipe()
	requireSuccess(f.t, errors.Join(err, reader.Close()))
	defer writer.Close()
	command := f.buildCLICommand(f.manifest.EngineerProfile, arguments...)
	command.Stderr = writer
	stdout, err := command.StdoutPipe()
	requireSuccess(f.t, err)
	requireSuccess(f.t, command.Start())
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if strings.Contains(lines.Text(), marker) {
			useService(lines.Text())
			break
		}
	}
	if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
		f.t.Errorf("passvpn %s ended with %v, expected exit status 0", arguments[0], err)
	}
}

func TestLocalServicesOutlastTheReaderOfTheirLog(t *testing.T) {
	f := startCluster(t, nil)
	sendRequest := func(line string) {
		connection, err := new(net.Dialer).DialContext(f.ctx, "tcp", regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(line))
		if errors.Is(err, syscall.ECONNRESET) { // The expected reset can arrive before the dial returns.
			return
		} else if err != nil {
			t.Errorf("cannot connect to the address in %q: %v", line, err)
			return
		}
		defer connection.Close()
		_, _ = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
		_, _ = io.Copy(io.Discard, connection) // connect logs the unknown target, and resets the connection.
	}
	f.runWithClosedLog("Description", func(string) {}, "up", "--data-dir", t.TempDir())
	f.runWithClosedLog("http://", sendRequest, "dashboard")
	f.runWithClosedLog("forward", sendRequest, "connect", "--forward", "0=unknown:7")
}
