package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// MaxSmallFileBytes is the size up to which a file of a batch is held in memory.
	MaxSmallFileBytes = 256 << 10
	// MaxOutboxBatchFileCount limits the files of one inbox stream, whose events are committed together.
	MaxOutboxBatchFileCount = 512
	maxConcurrentStores     = 16
)

// WriteBatchEntry adds a file to a batch. It fails if content has changed since entry was made: a reader
// stops at a corrupt file, so the sender must not take the other files of the batch for delivered.
func WriteBatchEntry(batch io.Writer, entry Receipt, content io.ReaderAt) error {
	return CopyFrom(io.MultiReader(bytes.NewReader(EncodeMessage(entry)), entry.NewVerifyingReader(io.NewSectionReader(content, 0, entry.Bytes))))(batch)
}

// ReadBatch passes store each file of a decompressed batch, with a reader from NewVerifyingReader.
// Small files are stored concurrently.
func ReadBatch(input io.Reader, store func(Receipt, io.Reader) error) (err error) {
	var group errgroup.Group
	var hasFailed atomic.Bool
	group.SetLimit(maxConcurrentStores)
	storeFile := func(entry Receipt, content io.Reader) error {
		err := store(entry, content)
		if err != nil {
			hasFailed.Store(true)
		}
		return err
	}
	for err == nil && !hasFailed.Load() {
		var entry Receipt
		if entry, err = ReadMessage[Receipt](input); err != nil || entry.Status == StatusEnd {
			break
		}
		err = storeEntry(entry, input, &group, storeFile)
	}
	return cmp.Or(group.Wait(), err)
}

func storeEntry(entry Receipt, input io.Reader, group *errgroup.Group, store func(Receipt, io.Reader) error) (err error) {
	if entry.Status != StatusOK {
		return entry.BuildError()
	}
	if entry.Path, err = CleanPath(entry.Path); err != nil || entry.Bytes < 0 {
		return cmp.Or(err, ErrCorrupt)
	}
	if entry.Bytes > MaxSmallFileBytes {
		content := entry.NewVerifyingReader(input)
		if err := store(entry, content); err != nil {
			return err
		}
		return CopyFrom(content)(io.Discard)
	}
	content, err := io.ReadAll(entry.NewVerifyingReader(input))
	if err == nil {
		group.Go(func() error { return store(entry, bytes.NewReader(content)) })
	}
	return err
}

// NewVerifyingReader returns a reader of the next f.Bytes of input. It withholds the last of them, and fails with
// ErrCorrupt, unless they have f.Digest. So a consumer that stops at f.Bytes cannot complete other content.
func (f File) NewVerifyingReader(input io.Reader) io.Reader {
	fileHash := sha256.New()
	return &verifyingReader{input: io.LimitedReader{R: input, N: f.Bytes}, hash: fileHash, verify: func() error {
		if Digest(fileHash.Sum(nil)) != f.Digest {
			return ErrCorrupt
		}
		return nil
	}}
}

type verifyingReader struct {
	input  io.LimitedReader
	verify func() error
	hash   hash.Hash
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	switch r.hash.Write(buffer[:byteCount]); {
	case r.input.N > 0 && errors.Is(err, io.EOF):
		return byteCount, io.ErrUnexpectedEOF
	case r.input.N > 0:
		return byteCount, err
	case r.verify() != nil:
		return 0, r.verify()
	default:
		return byteCount, io.EOF
	}
}

// IsTruncated reports whether err is an early end of a message or of compressed content.
func IsTruncated(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
