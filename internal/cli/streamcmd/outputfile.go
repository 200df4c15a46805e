package streamcmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

// outputFile defers truncation until its first byte, because the previous content may be the only copy of a reply.
type outputFile struct {
	file               *os.File
	hasPreviousContent bool
	// overlap, unless nil, has the bytes of file that the next writes must repeat. Otherwise they fail with mismatchErr.
	overlap     *io.LimitedReader
	mismatchErr error
}

// continueReply appends to a file whose first offset bytes may be the only copy of a reply's start.
// write gets a writer for the reply from offset on, which must repeat the rest of the file. A file without such a rest needs isPrefixKnown.
func (o *outputFile) continueReply(offset uint64, isPrefixKnown bool, write func(io.Writer) error) error {
	o.hasPreviousContent = false
	mismatchErr := fmt.Errorf("the first %d bytes of the reply have left custody, and --output %s is not known to be its start, so it is unchanged; "+
		"name another file, append to it with >>, or overwrite it with --offset %[1]d", offset, o.file.Name())
	fileBytes, err := o.file.Seek(0, io.SeekEnd)
	if err != nil || uint64(fileBytes) < offset || uint64(fileBytes) == offset && !isPrefixKnown {
		return cmp.Or(err, mismatchErr)
	}
	previous, err := os.Open(o.file.Name())
	if err != nil {
		return err
	}
	defer previous.Close()
	o.overlap, o.mismatchErr = &io.LimitedReader{R: previous, N: fileBytes - int64(offset)}, mismatchErr
	if _, err = previous.Seek(int64(offset), io.SeekStart); err == nil {
		err = write(o)
	}
	if err == nil && o.overlap.N > 0 {
		return mismatchErr
	}
	return err
}

func (o *outputFile) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := o.discardPreviousContent(); err != nil {
		return 0, err
	}
	var previous []byte
	if o.overlap != nil {
		previous = make([]byte, min(int64(len(data)), o.overlap.N))
		if _, err := io.ReadFull(o.overlap, previous); err != nil || !bytes.HasPrefix(data, previous) {
			return 0, cmp.Or(err, o.mismatchErr)
		}
	}
	byteCount, err := o.file.Write(data[len(previous):])
	return len(previous) + byteCount, err
}

func (o *outputFile) discardPreviousContent() error {
	if !o.hasPreviousContent {
		return nil
	}
	o.hasPreviousContent = false
	return o.file.Truncate(0)
}

// writeOutput passes write the file at path, or defaultDestination if path is empty.
// If write fails before its first byte, the file keeps its content.
func writeOutput(ctx context.Context, path string, defaultDestination io.Writer, write func(io.Writer) error) error {
	if path == "" {
		return write(session.GuardBlockedWrites(ctx, defaultDestination))
	}
	file, err := openOutput(ctx, path)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = file.SetWriteDeadline(time.Now()) })() // A full FIFO blocks a write.
	output := &outputFile{file: file, hasPreviousContent: countRemainingBytes(file) > 0}
	if err = write(output); err == nil {
		err = output.discardPreviousContent()
	}
	return cmp.Or(err, syncRegularFile(file), file.Close())
}

// openOutput returns once ctx ends, although the open of a FIFO blocks until that has a reader.
func openOutput(ctx context.Context, path string) (*os.File, error) {
	var file *os.File
	opened := make(chan error)
	go func() {
		var err error
		// With O_RDWR, a FIFO would take the bytes without a reader, and drop them at the close.
		file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
		select {
		case opened <- err:
		case <-ctx.Done():
			_ = file.Close()
		}
	}()
	select {
	case err := <-opened:
		return file, err
	case <-ctx.Done():
		return nil, fmt.Errorf("open %s: %w", path, ctx.Err())
	}
}
