package session

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"time"
)

// A signal interrupts neither the open of a FIFO nor a write to an inherited pipe. This file lets a stopped command abandon such a call.

// blockedCallTimeout is how long a stopped command waits for one blocked call.
const blockedCallTimeout = 2 * time.Second

// RunInterruptibly returns blockedCallTimeout after the end of ctx at the latest. call then continues until the process exits.
func RunInterruptibly[T any](ctx context.Context, description string, call func() (T, error)) (T, error) {
	var value, zero T
	finished := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		finished <- err
	}()
	select {
	case err := <-finished:
		return value, err
	case <-ctx.Done():
	}
	select {
	case err := <-finished:
		return value, err
	case <-time.After(blockedCallTimeout):
		return zero, fmt.Errorf("interrupted while %s was blocked", description)
	}
}

// interruptibleWriter fails for good once a write is abandoned, because that may yet complete.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
	err    error
}

// GuardBlockedWrites returns output itself if a write to it cannot block.
func GuardBlockedWrites(ctx context.Context, output io.Writer) io.Writer {
	if _, mode := GetFileMode(output); mode&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return output
	}
	return &interruptibleWriter{ctx: ctx, output: output}
}

func (w *interruptibleWriter) Write(data []byte) (byteCount int, err error) {
	if w.err == nil {
		data = bytes.Clone(data) // An abandoned write outlives this call.
		byteCount, w.err = RunInterruptibly(w.ctx, "the write to stdout", func() (int, error) { return w.output.Write(data) })
	}
	return byteCount, w.err
}
