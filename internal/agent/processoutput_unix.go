//go:build unix

package agent

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// outputTimeout limits the wait for stdout and stderr after the exit, because a background process can keep them open.
const outputTimeout = time.Second

// outputPipe copies one output of a program.
type outputPipe struct {
	reader, writer *os.File
	copyResult     chan error
}

func openOutputPipe(output io.Writer) (pipe outputPipe, err error) {
	pipe.copyResult = make(chan error, 1)
	if pipe.reader, pipe.writer, err = os.Pipe(); err == nil {
		go func() {
			_, err := io.Copy(output, pipe.reader)
			pipe.copyResult <- err
		}()
	}
	return pipe, err
}

// finishCopy copies until deadline. If a background process still has the pipe, its next write would fail with SIGPIPE once the
// agent closes it or exits. So a process outside the agent's group discards the rest, and ends when the last writer has closed.
func (p outputPipe) finishCopy(deadline time.Time) error {
	defer p.reader.Close()
	_, _ = p.writer.Close(), p.reader.SetReadDeadline(deadline)
	if err := <-p.copyResult; !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	drain := exec.Command("/bin/sh", "-c", "exec cat")
	drain.Dir, drain.Stdin, drain.SysProcAttr = "/", p.reader, &syscall.SysProcAttr{Setsid: true}
	if err := drain.Start(); err != nil {
		return err
	}
	go func() { _ = drain.Wait() }()
	return nil
}

// runWithOutput is runInProcessGroup, and copies the program's output until outputTimeout after its exit.
func runWithOutput(command *exec.Cmd, stdout, stderr io.Writer) error {
	stdoutPipe, err := openOutputPipe(stdout)
	if err != nil {
		return err
	}
	stderrPipe, err := openOutputPipe(stderr)
	if err != nil {
		return errors.Join(err, stdoutPipe.finishCopy(time.Time{}))
	}
	command.Stdout, command.Stderr = stdoutPipe.writer, stderrPipe.writer
	err = runInProcessGroup(command)
	deadline := time.Now().Add(outputTimeout)
	return errors.Join(err, stdoutPipe.finishCopy(deadline), stderrPipe.finishCopy(deadline))
}
