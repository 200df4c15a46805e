package protocol

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"runtime"
	"syscall"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// compressionWindowBytes bounds the memory that a payload needs to decompress.
const compressionWindowBytes = 16 << 20

const (
	maxBestLevelBytes = 1 << 30
	// Each encoder takes four windows of a file at a time (journal/blob-store.md).
	fileWindowBytes = 4 << 20
	maxEncoderCount = 8
)

// ErrCorrupt reports content that has the wrong length or digest.
var ErrCorrupt = errors.New("the content does not match its SHA-256")

// Compress passes write an encoder whose output goes to output.
func Compress(output io.Writer, level zstd.EncoderLevel, write func(*zstd.Encoder) error, options ...zstd.EOption) error {
	encoder, err := zstd.NewWriter(output, append(options, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true))...)
	if err != nil {
		return err
	}
	return cmp.Or(write(encoder), encoder.Close())
}

// SelectLevel returns the level for a push of byteCount bytes. Its airtime is worth more than the time of the best level, except for a very long file.
func SelectLevel(byteCount int64) zstd.EncoderLevel {
	if byteCount > maxBestLevelBytes {
		return zstd.SpeedDefault
	}
	return zstd.SpeedBestCompression
}

// CompressFile writes the body of a push that is no delta, on several cores. Equal content gives equal bytes on every machine.
func CompressFile(output io.Writer, content *io.SectionReader) error {
	return CompressStream(output, content.Size(), CopyFrom(content))
}

// CompressStream is CompressFile for what write writes, which is about byteCount bytes.
func CompressStream(output io.Writer, byteCount int64, write func(io.Writer) error) error {
	// With a concurrency of 1, the encoder would not divide the input.
	return Compress(output, SelectLevel(byteCount), func(encoder *zstd.Encoder) error { return write(encoder) },
		zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(min(max(runtime.GOMAXPROCS(0), 2), maxEncoderCount)), zstd.WithWindowSize(fileWindowBytes))
}

// Decompress passes read the decompressed input.
func Decompress(input io.Reader, read func(io.Reader) error) error {
	decoder, err := zstd.NewReader(bufio.NewReader(input), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	return read(decoder)
}

// CopyFrom returns a function that copies input to its argument.
func CopyFrom(input io.Reader) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := io.Copy(output, input)
		return err
	}
}

// OpenFile is root.OpenFile with O_LARGEFILE, which os.Root omits, and without which 32-bit Linux limits a file to 2 GiB.
func OpenFile(root *os.Root, name string, flag int, mode fs.FileMode) (*os.File, error) {
	return root.OpenFile(name, flag|largeFileFlag, mode)
}

// OpenForReading opens a file of any size, and does not block on a named pipe.
func OpenForReading(root *os.Root, name string) (*os.File, error) {
	return OpenFile(root, name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// WriteAtomically creates or replaces name durably, or leaves it unchanged.
// Until then the content is a hidden file in temporaryDirectory.
func WriteAtomically(root *os.Root, temporaryDirectory, name string, mode fs.FileMode, write func(io.Writer) error) error {
	return WriteTemporaryFile(root, temporaryDirectory, mode, write, func(temporaryName string) error { return RenameDurably(root, temporaryName, name) })
}

// WriteTemporaryFile writes and syncs a hidden file in directory, and passes its name to commit. It removes the file after an error.
func WriteTemporaryFile(root *os.Root, directory string, mode fs.FileMode, write func(io.Writer) error, commit func(temporaryName string) error) error {
	return WriteLockedFile(root, directory, mode, func(*os.File) {}, write, commit)
}

// temporaryNamePattern matches the prefix and rand.Text.
var temporaryNamePattern = regexp.MustCompile(`^\.passvpn-[A-Z2-7]{26,}$`)

// IsTemporaryName reports whether WriteTemporaryFile can give a file that base name.
func IsTemporaryName(name string) bool { return temporaryNamePattern.MatchString(name) }

// WriteLockedFile is WriteTemporaryFile, and first passes the open file to lock. The file is closed before commit.
func WriteLockedFile(root *os.Root, directory string, mode fs.FileMode, lock func(*os.File), write func(io.Writer) error, commit func(temporaryName string) error) error {
	temporaryName := path.Join(directory, ".passvpn-"+rand.Text())
	file, err := OpenFile(root, temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode.Perm()|0o600)
	if err != nil {
		return err
	}
	lock(file)
	buffered := bufio.NewWriterSize(file, 256<<10)
	if err = cmp.Or(write(buffered), buffered.Flush(), file.Sync(), file.Close()); err == nil {
		err = commit(temporaryName)
	}
	if err != nil {
		_ = root.Remove(temporaryName)
	}
	return err
}

// RenameDurably creates the parent directories of newName, renames, and syncs them.
func RenameDurably(root *os.Root, oldName, newName string) error {
	return createDurably(root, newName, func() error { return root.Rename(oldName, newName) })
}

// RenameExclusively is RenameDurably, but fails with fs.ErrExist if newName exists. The check is atomic.
func RenameExclusively(root *os.Root, oldName, newName string) error {
	return createDurably(root, newName, func() error {
		if err := root.Link(oldName, newName); err == nil {
			return root.Remove(oldName)
		}
		// On a file system without hard links, an empty file reserves newName.
		placeholder, err := root.OpenFile(newName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_ = placeholder.Close()
		if err = root.Rename(oldName, newName); err != nil {
			_ = root.Remove(newName)
		}
		return err
	})
}

func createDurably(root *os.Root, name string, create func() error) error {
	if err := root.MkdirAll(path.Dir(name), 0o755); err != nil {
		return err
	}
	err := create()
	for err == nil && name != "." {
		name = path.Dir(name)
		err = SyncDirectory(root, name)
	}
	return err
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(root *os.Root, name string) error {
	directory, err := root.Open(name)
	if err != nil {
		return err
	}
	return cmp.Or(vfs.SyncOpenDirectory(directory), directory.Close())
}

// VerifyContent wraps write, so that it fails with ErrCorrupt unless it writes exactly the file.
func (f File) VerifyContent(write func(io.Writer) error) func(io.Writer) error {
	return func(output io.Writer) error {
		hash := sha256.New()
		if err := write(LimitWriter(io.MultiWriter(output, hash), f.Bytes, ErrCorrupt)); err != nil {
			return err
		}
		if actual := Digest(hash.Sum(nil)); actual != f.Digest {
			return fmt.Errorf("%w: it is %s, expected %s", ErrCorrupt, actual, f.Digest)
		}
		return nil
	}
}

// LimitWriter returns a writer that fails with limitErr instead of exceeding limitBytes.
func LimitWriter(output io.Writer, limitBytes int64, limitErr error) io.Writer {
	return &limitedWriter{output, limitBytes, limitErr}
}

type limitedWriter struct {
	output         io.Writer
	remainingBytes int64
	limitErr       error
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if int64(len(data)) > w.remainingBytes {
		return 0, w.limitErr
	}
	w.remainingBytes -= int64(len(data))
	return w.output.Write(data)
}
