package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestOutputToAFIFOWithoutAReaderFails(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	requireSuccess(syscall.Mkfifo(path, 0o600))
	reader := requireResult(os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0))
	err := writeOutput(path, nil, func(output io.Writer) error {
		requireSuccess(reader.Close())
		requireSuccess(output.(*outputFile).file.SetWriteDeadline(time.Now().Add(20 * time.Second)))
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
