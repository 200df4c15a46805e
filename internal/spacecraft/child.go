package spacecraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"
)

const (
	// successOutput is the stdout of a trial or check that has passed. Any program can exit with 0.
	successOutput = "passed\n"
	// A child's message is taken from this much of the end of its stderr.
	maxOutputBytes = 64 << 10
)

// tailBuffer keeps the last maxOutputBytes.
type tailBuffer struct{ data []byte }

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	b.data = b.data[max(len(b.data)-maxOutputBytes, 0):]
	return len(data), nil
}

// findMessage returns the first line of a Go crash, or else the last line.
func (b *tailBuffer) findMessage() (message string) {
	for line := range strings.Lines(strings.TrimSpace(string(b.data))) {
		if message = strings.TrimSpace(line); strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			break
		}
	}
	return message
}

// runChild runs a trial or a check. Its timeout is on the monotonic clock, so it needs no time from the ground.
func runChild(ctx context.Context, arguments []string, timeout time.Duration) error {
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var stdout, stderr tailBuffer
	child := exec.CommandContext(limited, arguments[0], arguments[1:]...)
	child.Stdout, child.Stderr, child.WaitDelay = &stdout, io.MultiWriter(&stderr, ignoringWriter{os.Stderr}), time.Second
	runtime.LockOSThread() // The kernel kills the child when this thread ends.
	defer runtime.UnlockOSThread()
	err := runInProcessGroup(child)
	switch {
	case err == nil && string(stdout.data) == successOutput:
		return nil
	case child.Process == nil:
		return fmt.Errorf("the new slot did not start: %w", cmp.Or(errors.Unwrap(err), err))
	case ctx.Err() != nil:
		return errors.New("the spacecraft was stopped before the ground confirmed the update")
	case limited.Err() != nil:
		return fmt.Errorf("the ground did not confirm the new slot within %s", timeout)
	default:
		return errors.New(strings.TrimSuffix(fmt.Sprintf("the new slot ended with %s: %s", child.ProcessState, stderr.findMessage()), ": "))
	}
}

// ignoringWriter keeps a closed log from failing a trial.
type ignoringWriter struct{ output io.Writer }

func (w ignoringWriter) Write(data []byte) (int, error) {
	_, _ = w.output.Write(data)
	return len(data), nil
}
