package cli

import (
	"cmp"
	"io"
	"os"
)

// outputFile defers truncation until its first byte, because the previous content may be the only copy of a reply.
type outputFile struct {
	file               *os.File
	hasPreviousContent bool
}

func (o *outputFile) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := o.discardPreviousContent(); err != nil {
		return 0, err
	}
	return o.file.Write(data)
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
func writeOutput(path string, defaultDestination io.Writer, write func(io.Writer) error) error {
	if path == "" {
		return write(defaultDestination)
	}
	// With O_RDWR, a FIFO would take the bytes without a reader, and drop them at the close.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	output := &outputFile{file: file, hasPreviousContent: countRemainingBytes(file) > 0}
	if err = write(output); err == nil {
		err = output.discardPreviousContent()
	}
	return cmp.Or(err, syncRegularFile(file), file.Close())
}
