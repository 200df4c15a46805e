package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// CreateDirectories creates path and its missing ancestors on the real disk, and makes each of them durable.
func CreateDirectories(path string) error {
	return createDirectories(filepath.Clean(path), syncDirectory)
}

func createDirectories(path string, syncParent func(string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, 0o700) // It reports a path that is not a directory.
	}
	if err := createDirectories(parent, syncParent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncParent(parent)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(SyncOpenDirectory(directory), directory.Close())
}

// SyncOpenDirectory makes the entries of directory durable. It does nothing on Windows,
// where FlushFileBuffers fails for the read-only handle that package os opens.
func SyncOpenDirectory(directory *os.File) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	return directory.Sync()
}

// ReplaceFile replaces a file on the real disk atomically and durably. Only its owner can read it.
func ReplaceFile(path string, content []byte) error {
	return ReplaceFileWith(path, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// ReplaceFileWith is ReplaceFile for the content that writeContent gives an empty file. After an error, path is unchanged.
func ReplaceFileWith(path string, writeContent func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".passvpn-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name()) // It no longer exists after the rename.
	if err := errors.Join(writeContent(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameDurably(file.Name(), path)
}

func renameDurably(oldPath, newPath string) error {
	return errors.Join(os.Rename(oldPath, newPath), syncDirectory(filepath.Dir(newPath)))
}

// FilePath is a small file on the real disk, with the methods of AtomicFile.
type FilePath string

// Load returns the file's content.
func (p FilePath) Load() ([]byte, error) { return os.ReadFile(string(p)) }

// Save is ReplaceFile.
func (p FilePath) Save(data []byte) error { return ReplaceFile(string(p), data) }
