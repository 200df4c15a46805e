package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

const inodeProbeName = "inode-probe"

// InodeCounter is an FS that may limit the number of its files.
type InodeCounter interface {
	// CountFreeInodes returns how many more files can be created. isLimited is false if that is unknown.
	CountFreeInodes() (freeCount uint64, isLimited bool)
}

// Directory is an FS on the real disk.
type Directory struct {
	path   string
	handle *os.File
	// lacksInodeCount says that a file was created although the file system reported no free inode.
	lacksInodeCount atomic.Bool
}

// OpenDirectory creates path if needed.
func OpenDirectory(path string) (*Directory, error) {
	if err := CreateDirectories(path); err != nil {
		return nil, err
	}
	// Another program may have created path without an fsync.
	if err := syncDirectory(filepath.Dir(filepath.Clean(path))); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &Directory{path: path, handle: handle}, nil
}

// Close closes the directory.
func (d *Directory) Close() error { return d.handle.Close() }

// OpenWriter implements FS.
func (d *Directory) OpenWriter(name string, size int64) (Writer, error) {
	file, err := os.OpenFile(filepath.Join(d.path, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := file.Truncate(size); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &fileWriter{file: file, offset: size}, nil
}

// OpenReader implements FS.
func (d *Directory) OpenReader(name string) (Reader, int64, error) {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return &fileReader{file: file, sizeBytes: info.Size()}, info.Size(), nil
}

// ListFiles implements FS. The names are sorted.
func (d *Directory) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// Remove implements FS.
func (d *Directory) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// Rename implements FS.
func (d *Directory) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

// SyncDirectory implements FS.
func (d *Directory) SyncDirectory() error { return d.handle.Sync() }

// GetFreeBytes implements FS.
func (d *Directory) GetFreeBytes() (uint64, error) { return GetFreeBytes(d.path) }

// CountFreeInodes implements InodeCounter.
func (d *Directory) CountFreeInodes() (freeCount uint64, isLimited bool) {
	return d.verifyInodeCount(readFreeInodeCount)
}

// verifyInodeCount tests a count of 0 by creating a file, because a file system without inodes may always report 0.
func (d *Directory) verifyInodeCount(readCount func(path string) (uint64, bool)) (freeCount uint64, isLimited bool) {
	if d.lacksInodeCount.Load() {
		return 0, false
	}
	if freeCount, isLimited = readCount(d.path); freeCount > 0 || !isLimited {
		return freeCount, isLimited
	}
	if err := os.WriteFile(filepath.Join(d.path, inodeProbeName), nil, 0o600); err != nil {
		return 0, errors.Is(err, syscall.ENOSPC)
	}
	_ = d.Remove(inodeProbeName)
	freeCount, _ = readCount(d.path) // An inode may have been freed since the first call.
	d.lacksInodeCount.Store(freeCount == 0)
	return freeCount, freeCount > 0
}
