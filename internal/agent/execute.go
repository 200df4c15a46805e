package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

var errExecutionNotAllowed = errors.New(`the payload's agent executes no commands: its configuration needs "allow_exec": true`)

// executeProgram runs arguments, which must not be empty, in the agent's directory, without a shell and without input.
// A timeout of 0 is protocol.DefaultExecutionTimeout. The program's process group is killed at the timeout, when ctx ends,
// and when the agent's process dies. A background process survives the program's own exit, and its later output is discarded.
func (a *agent) executeProgram(ctx context.Context, arguments []string, timeout time.Duration) protocol.ExecutionResult {
	var stdout, stderr protocol.Output
	result := a.executeWithOutput(ctx, arguments, timeout, &stdout, &stderr)
	result.Stdout, result.Stderr = stdout, stderr
	return result
}

// executeWithOutput is executeProgram, but writes the program's output to stdout and stderr instead of the result.
func (a *agent) executeWithOutput(ctx context.Context, arguments []string, timeout time.Duration, stdout, stderr io.Writer) (result protocol.ExecutionResult) {
	timeout = cmp.Or(timeout, protocol.DefaultExecutionTimeout)
	commandCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	command := exec.CommandContext(commandCtx, arguments[0], arguments[1:]...)
	command.Dir = a.Directory
	err := errExecutionNotAllowed
	if a.IsExecutionAllowed {
		err = runWithOutput(command, stdout, stderr)
	}
	switch state := command.ProcessState; {
	case state == nil:
		result.Ending, result.Reason = protocol.EndingNotStarted, strings.ToValidUTF8(fmt.Sprintf("not started: %.1000s", err), "?")
	case state.Exited():
		result.Ending, result.ExitCode = protocol.EndingExited, state.ExitCode()
	case ctx.Err() != nil:
		result.Ending, result.Reason = protocol.EndingInterrupted, "killed, because the agent stopped"
	case commandCtx.Err() != nil:
		result.Ending, result.Reason = protocol.EndingTimedOut, fmt.Sprintf("killed at its timeout of %s", timeout)
	default:
		result.Ending, result.Reason = protocol.EndingSignaled, state.String()
	}
	return result
}
