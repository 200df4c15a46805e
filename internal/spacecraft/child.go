package spacecraft

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

const (
	// successOutput is the stdout of a trial or check that has passed. Any program can exit with 0.
	successOutput = "passed\n"
	// A slot that carries traffic writes one of these to its stdout in each update.HeartbeatInterval.
	heartbeatAlive, heartbeatContact byte = '.', '+'
	// exitNotice is its last byte. A process cannot finish its exit while one of its threads waits for a stalled disk.
	exitNotice byte = 0x04
	// stopTimeout exceeds the time that a slot takes to stop.
	stopTimeout = handshakeTimeout + shutdownTimeout + 5*time.Second
	// A child's message is taken from this much of the end of its stderr.
	maxOutputBytes = 64 << 10
	// launchVariable has the launch of a child that has restarted itself, and so has already read its stdin.
	launchVariable = "PASSVPN_SLOT_LAUNCH"
)

// tailBuffer keeps the last maxOutputBytes.
type tailBuffer struct{ data []byte }

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	b.data = b.data[max(len(b.data)-maxOutputBytes, 0):]
	return len(data), nil
}

// findMessage returns the first line of a Go crash, or else the last line that is no log record.
func (b *tailBuffer) findMessage() (message string) {
	for line := range strings.Lines(strings.TrimSpace(string(b.data))) {
		if strings.HasPrefix(line, "time=") {
			continue
		} else if message = strings.TrimSpace(line); strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			break
		}
	}
	return message
}

var errExitZero = errors.New("ended with exit status 0")

// errUnkillable is that of a process with a thread in uninterruptible sleep. It keeps its files and locks, but runs no more code.
var errUnkillable = errors.New("was killed, but still waits for a device")

// runReadOnlyStep runs a trial or a check. Its timeout is on the monotonic clock, so it needs no time from the ground.
func runReadOnlyStep(ctx context.Context, arguments []string, slot update.Slot, timeout time.Duration) error {
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var stdout tailBuffer
	switch err := runChild(limited, limited, arguments, update.Launch{Slot: slot}, &stdout); {
	case errors.Is(err, errExitZero) && string(stdout.data) == successOutput:
		return nil
	case ctx.Err() != nil:
		return errors.New("the spacecraft was stopped before the ground confirmed the update")
	case limited.Err() != nil:
		return fmt.Errorf("the ground did not confirm the new slot within %s", timeout)
	default:
		return fmt.Errorf("the new slot %w", err)
	}
}

// runChild returns how the process has ended, which is never nil. It closes the child's stdin when ctx ends, and kills the child when kill ends.
// A signal would be the second one if the service manager signals every process, and would end the child at once.
func runChild(ctx, kill context.Context, arguments []string, launch update.Launch, stdout io.Writer) error {
	kill, cancel := context.WithCancel(kill)
	defer cancel()
	var stderr tailBuffer
	child := exec.CommandContext(kill, arguments[0], arguments[1:]...)
	child.Stdout, child.Stderr, child.WaitDelay = io.MultiWriter(stdout, exitNoticeWriter(cancel)), io.MultiWriter(&stderr, ignoringWriter{os.Stderr}), time.Second
	stdin, err := child.StdinPipe()
	if err != nil {
		return fmt.Errorf("did not start: %w", err)
	}
	go json.NewEncoder(stdin).Encode(launch) //nolint:errcheck // A child that has not read it fails.
	defer context.AfterFunc(ctx, func() {
		_ = stdin.Close()
		time.AfterFunc(stopTimeout, cancel)
	})()
	finished := node.StartTask(func() {
		runtime.LockOSThread() // The kernel kills the child when this thread ends.
		defer runtime.UnlockOSThread()
		err = runInProcessGroup(child)
	})
	select {
	case <-finished:
	case <-kill.Done():
		if !node.WaitForTask(finished, abandonTimeout) {
			return errUnkillable
		}
	}
	switch {
	case err == nil:
		return errExitZero
	case child.Process == nil:
		return fmt.Errorf("did not start: %w", cmp.Or(errors.Unwrap(err), err))
	default:
		return errors.New(strings.TrimSuffix(fmt.Sprintf("ended with %s: %s", child.ProcessState, stderr.findMessage()), ": "))
	}
}

// readLaunch is the child's side of runChild. It calls stop at the end of stdin.
func readLaunch(stop func()) (launch update.Launch, _ error) {
	var input io.Reader = os.Stdin
	if text, isRestart := os.LookupEnv(launchVariable); isRestart {
		input = strings.NewReader(text)
	}
	if err := json.NewDecoder(input).Decode(&launch); err != nil {
		return launch, fmt.Errorf("read the slot from stdin: %w", err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	return launch, nil
}

// restartChild replaces a child's process by one with the same launch, so its parent counts no failure.
func restartChild(launch update.Launch) error {
	text, err := json.Marshal(launch)
	if err := cmp.Or(err, os.Setenv(launchVariable, string(text))); err != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", os.Args[0], executeProgram(os.Args))
}

// heartbeatWriter is the stdout of a slot that carries traffic.
type heartbeatWriter chan<- bool

func (w heartbeatWriter) Write(data []byte) (int, error) {
	select {
	case w <- bytes.IndexByte(data, heartbeatContact) >= 0:
	default:
	}
	return len(data), nil
}

// exitNoticeWriter calls itself once a child has had time to exit.
type exitNoticeWriter func()

func (kill exitNoticeWriter) Write(data []byte) (int, error) {
	if bytes.IndexByte(data, exitNotice) >= 0 {
		time.AfterFunc(abandonTimeout, kill)
	}
	return len(data), nil
}

// ignoringWriter keeps a closed log from failing a trial.
type ignoringWriter struct{ output io.Writer }

func (w ignoringWriter) Write(data []byte) (int, error) {
	_, _ = w.output.Write(data)
	return len(data), nil
}
