package protocol

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"io"
)

// A pushed directory is a batch of its files and links. A second batch may follow, whose entries have fs.ModeDir.
// An agent of release 0.4 reads only the first, and would take such an entry for a file.

// FinishTree ends the batch of a pushed directory's files, and adds directories.
func FinishTree(output io.Writer, directories []File) error {
	encoded := EncodeMessage(Receipt{Status: StatusEnd})
	for _, directory := range directories {
		directory.Digest = sha256.Sum256(nil)
		encoded = append(encoded, EncodeMessage(Receipt{Status: StatusOK, File: directory})...)
	}
	if len(directories) > 0 {
		encoded = append(encoded, EncodeMessage(Receipt{Status: StatusEnd})...)
	}
	_, err := output.Write(encoded)
	return err
}

// ReadTree is ReadBatch for a pushed directory.
func ReadTree(input *bufio.Reader, store func(Receipt, io.Reader) error) error {
	if err := ReadBatch(input, store); err != nil {
		return err
	}
	if _, err := input.Peek(1); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	return ReadBatch(input, store)
}
