package vfs

import (
	"errors"
	"os"
	"path/filepath"
)

// OS is a directory on a real disk. The caller ensures that one process uses it.
type OS struct{ directory string }

// NewOS returns the FS of directory, which it creates if necessary.
func NewOS(directory string) (*OS, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return &OS{directory}, syncDirectory(filepath.Join(directory, ".."))
}

func (o *OS) getPath(name string) string { return filepath.Join(o.directory, name) }

func (o *OS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(o.getPath(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Create implements FS.
func (o *OS) Create(name string) (File, error) {
	return o.openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Open implements FS.
func (o *OS) Open(name string) (File, error) { return o.openFile(name, os.O_RDONLY) }

// Rename implements FS.
func (o *OS) Rename(oldName, newName string) error {
	return os.Rename(o.getPath(oldName), o.getPath(newName))
}

// Remove implements FS.
func (o *OS) Remove(name string) error { return os.Remove(o.getPath(name)) }

// ListFiles implements FS.
func (o *OS) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(o.directory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// SyncDirectory implements FS.
func (o *OS) SyncDirectory() error { return syncDirectory(o.directory) }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type osFile struct{ *os.File }

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
