package test

import (
	"syscall"
	"testing"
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
