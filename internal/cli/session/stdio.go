package session

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// SignalDelay bounds the time from a signal's delivery to the end of the command's context.
const SignalDelay = 100 * time.Millisecond

// GetFileMode returns a nil file unless stream is an open file.
func GetFileMode(stream any) (*os.File, fs.FileMode) {
	if file, isFile := stream.(*os.File); isFile {
		if info, err := file.Stat(); err == nil {
			return file, info.Mode()
		}
	}
	return nil, 0
}

// GuardPipeEnd makes the end of a pipe or socket an error if ctx ends with it.
// Ctrl-C also kills the process that writes input, and the EOF can be read before the signal is handled.
// The caller must call it before it opens the stream: a writer that has gone by then is taken to have finished.
func GuardPipeEnd(ctx context.Context, input io.Reader) io.Reader {
	if file, mode := GetFileMode(input); mode&fs.ModeCharDevice != 0 {
		return guardedTerminal{file}
	} else if mode&(fs.ModeNamedPipe|fs.ModeSocket) == 0 || hasWriterGone(file) {
		return input
	}
	return guardedPipe{ctx, input}
}

// GuardPipeEndAfterDelay is GuardPipeEnd that delays the stream's open as long as the guard delays its FIN.
// Otherwise a short pipeline's stream could fail at a closed port before its FIN is saved, and so could not be retried.
func GuardPipeEndAfterDelay(ctx context.Context, input io.Reader) io.Reader {
	if _, isGuarded := GuardPipeEnd(ctx, input).(guardedPipe); isGuarded {
		_ = sleep.For(ctx, SignalDelay) // The open reports the end of ctx.
	}
	return GuardPipeEnd(ctx, input)
}

// guardedTerminal tells a hang-up, which also reads as EOF, from Ctrl-D.
type guardedTerminal struct{ file *os.File }

func (t guardedTerminal) Read(buffer []byte) (int, error) {
	byteCount, err := t.file.Read(buffer)
	if errors.Is(err, io.EOF) && hasWriterGone(t.file) {
		err = errors.New("the terminal closed before the end of the input")
	}
	return byteCount, err
}

type guardedPipe struct {
	ctx   context.Context
	input io.Reader
}

func (p guardedPipe) Read(buffer []byte) (int, error) {
	byteCount, err := p.input.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(sleep.For(p.ctx, SignalDelay), context.Cause(p.ctx), err)
	}
	return byteCount, err
}
