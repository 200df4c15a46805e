package streamcmd_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/streamcmd"
)

func TestOutputToAFIFOWithoutAReaderFails(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	clitest.RequireSuccess(syscall.Mkfifo(path, 0o600))
	reader := clitest.RequireResult(os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0))
	err := streamcmd.WriteOutput(t.Context(), path, nil, func(output io.Writer) error {
		clitest.RequireSuccess(reader.Close())
		clitest.RequireSuccess(streamcmd.GetOutputFile(output).SetWriteDeadline(time.Now().Add(20 * time.Second)))
		for { // A process that another test forks has the reader's descriptor until its exec.
			if _, err := output.Write([]byte{0}); err != nil {
				return err
			}
		}
	})
	if !errors.Is(err, syscall.EPIPE) {
		t.Errorf("writeOutput = %v, expected EPIPE", err)
	}
}

func TestCancellationEndsTheWaitForAFIFO(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	clitest.RequireSuccess(syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := streamcmd.WriteOutput(ctx, path, nil, func(io.Writer) error { return nil }); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("without a reader, writeOutput = %v, expected the context's error", err)
	}
	defer clitest.RequireResult(os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)).Close()
	ctx, cancel = context.WithCancel(t.Context())
	defer cancel()
	err := streamcmd.WriteOutput(ctx, path, nil, func(output io.Writer) error {
		cancel()
		_, err := output.Write(make([]byte, 4<<20))
		return err
	})
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("with a stalled reader, writeOutput = %v, expected an interrupted write", err)
	}
}
