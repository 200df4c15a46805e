// Package vfs is a node's data directory: one flat set of append-only files,
// on the real disk or in memory with simulated crashes.
//
// Bytes are durable only after Writer.Sync, and a created, renamed or removed
// file only after FS.SyncDirectory. An FS is safe for concurrent use; a Writer is not.
package vfs

import (
	"errors"
	"io"
	"iter"
	"slices"
)

// FS is a directory. It is safe for concurrent use. A change of its entries is durable after SyncDirectory.
type FS interface {
	// OpenWriter opens or creates a file, cuts it to size, and appends from there.
	OpenWriter(name string, size int64) (Writer, error)
	OpenReader(name string) (reader Reader, size int64, err error)
	ListFiles() ([]string, error)
	Remove(name string) error
	Rename(oldName, newName string) error
	SyncDirectory() error
	GetFreeBytes() (uint64, error)
}

// Writer appends to a file. Readers may not see the bytes before Sync or Close. After an error, only Close may be called.
type Writer interface {
	io.WriteCloser
	Sync() error
}

// Reader reads a file.
type Reader interface {
	io.ReaderAt
	io.Closer
}

// AtomicFile is a file that is replaced whole.
type AtomicFile struct {
	FS   FS
	Name string
}

// Load returns the content, or an error that wraps fs.ErrNotExist.
func (f AtomicFile) Load() ([]byte, error) {
	reader, size, err := f.FS.OpenReader(f.Name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(reader, 0, size), data)
	return data, errors.Join(err, reader.Close())
}

// Save replaces the content durably. After a crash the file has the old or the new content.
func (f AtomicFile) Save(data []byte) error { return f.SaveParts(slices.Values([][]byte{data})) }

// SaveParts is Save for the concatenation of parts. Both sync a large file as it grows.
func (f AtomicFile) SaveParts(parts iter.Seq[[]byte]) error {
	return f.replaceFile(func(file Writer) error {
		output := IncrementalWriter{Writer: file}
		for part := range parts {
			if _, err := output.Write(part); err != nil {
				return err
			}
		}
		return nil
	})
}

// SaveFrom is Save for the output of write. It changes nothing if write fails.
func (f AtomicFile) SaveFrom(write func(io.Writer) error) error {
	return f.replaceFile(func(file Writer) error { return write(file) })
}

func (f AtomicFile) replaceFile(write func(Writer) error) error {
	temporaryName := f.Name + ".new"
	writer, err := f.FS.OpenWriter(temporaryName, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(write(writer), writer.Sync(), writer.Close()); err != nil {
		_ = f.FS.Remove(temporaryName) // It may hold the last free space.
		return err
	}
	if err := f.FS.Rename(temporaryName, f.Name); err != nil {
		return err
	}
	return f.FS.SyncDirectory()
}
