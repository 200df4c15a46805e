package encoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// WorkerCommand is the subcommand of passvpn that calls ServeTask.
const WorkerCommand = "encode-push"

// workerEnvironment keeps a worker's heap near what the delta's index, the inflated sections and the compressor need, which is under 1 GiB for any input.
var workerEnvironment = []string{"GOMEMLIMIT=512MiB", "GOMAXPROCS=2"}

// NewProcessRunner returns a Config.RunWorker that runs this executable with arguments and the directory. That command must call ServeTask.
func NewProcessRunner(arguments ...string) func(context.Context, string) error {
	return func(ctx context.Context, directory string) error {
		executable, err := os.Executable()
		var errorText strings.Builder
		worker := exec.CommandContext(ctx, executable, append(slices.Clip(arguments), directory)...)
		worker.Env, worker.Stderr, worker.SysProcAttr = append(os.Environ(), workerEnvironment...), &errorText, buildProcessAttributes()
		input, pipeErr := worker.StdinPipe()
		if err := cmp.Or(err, pipeErr); err != nil {
			return err
		}
		defer input.Close()
		if err := worker.Start(); err != nil {
			return err
		}
		if err := lowerPriority(worker.Process.Pid); err != nil {
			return errors.Join(fmt.Errorf("lower the worker's priority: %w", err), worker.Process.Kill(), worker.Wait())
		}
		_, _ = input.Write([]byte{1}) // Wait reports a worker that has already ended.
		if err := worker.Wait(); err != nil {
			return fmt.Errorf("worker: %w: %.1000s", cmp.Or(ctx.Err(), err), strings.TrimSpace(errorText.String()))
		}
		return nil
	}
}

// ServeTask is RunTask in a worker process. It starts at the first byte of input, and returns at its end, when the gateway has gone.
func ServeTask(input io.Reader, directory string) error {
	if _, err := input.Read(make([]byte, 1)); err != nil {
		return err
	}
	results := make(chan error, 2)
	go func() { results <- RunTask(directory) }()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		results <- errors.New("the gateway has exited")
	}()
	return <-results
}
