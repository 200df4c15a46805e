// Package vfs is the disk as a node's core sees it: one flat directory of
// append-only files. OS is the real disk; Memory simulates one, with faults.
//
// Every call may block, so a core makes it through loop.RunInBackground. An FS
// is safe for concurrent use; one File is not.
package vfs

import (
	"errors"
	"io"
)

// TemporarySuffix ends the name of a file that ReplaceFile has not completed.
const TemporarySuffix = ".tmp"

// FS is a directory. Create, Rename and Remove are durable after SyncDirectory.
// The error for a missing file wraps fs.ErrNotExist.
type FS interface {
	// Create returns a new, empty file for appending. It replaces any file of that name.
	Create(name string) (File, error)
	// Open returns an existing file for reading and syncing.
	Open(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	// ListFiles returns the sorted names of the files.
	ListFiles() ([]string, error)
	SyncDirectory() error
	// GetFreeBytes returns the space that this process can still write.
	GetFreeBytes() (uint64, error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.Closer
	// Append writes the concatenation of parts at the end. It is durable after Sync.
	Append(parts ...[]byte) error
	Sync() error
	GetSize() (int64, error)
}

// ReadFile returns the content of the named file.
func ReadFile(disk FS, name string) ([]byte, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = file.ReadAt(content, 0)
	return content, err
}

// ReplaceFile sets the content of the named file, atomically and durably.
func ReplaceFile(disk FS, name string, parts ...[]byte) error {
	file, err := disk.Create(name + TemporarySuffix)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Append(parts...), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(name+TemporarySuffix, name); err != nil {
		return err
	}
	return disk.SyncDirectory()
}
