package filetransfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// Directory is a local inbox.Destination.
type Directory struct{ root *os.Root }

// OpenDirectory creates the directory if it is absent.
func OpenDirectory(localPath string) (Directory, error) {
	if err := os.MkdirAll(localPath, 0o755); err != nil {
		return Directory{}, err
	}
	root, err := os.OpenRoot(localPath)
	return Directory{root}, err
}

// Close closes the directory.
func (d Directory) Close() { _ = d.root.Close() }

// isMoved reports whether the results of GetLocation are outside the directory.
func (d Directory) isMoved() bool {
	opened, openedErr := d.root.Stat(".")
	named, err := os.Stat(d.root.Name())
	return errors.Is(err, fs.ErrNotExist) || cmp.Or(openedErr, err) == nil && !os.SameFile(opened, named)
}

// GetLocation returns the local path of name.
func (d Directory) GetLocation(name string) string {
	return filepath.Join(d.root.Name(), LocalizePath(name))
}

// FindDigest hashes the file at name.
func (d Directory) FindDigest(_ context.Context, name string) (digest protocol.Digest, isPresent bool, err error) {
	name = LocalizePath(name)
	if _, err := d.root.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return digest, false, nil
	} else if err != nil {
		return digest, false, markInvalidName(err)
	}
	if info, err := d.root.Stat(name); err != nil || !info.Mode().IsRegular() {
		return digest, true, nil // The error is that of a symbolic link's target.
	}
	file, err := protocol.OpenForReading(d.root, name)
	if err != nil {
		return digest, true, err
	}
	defer file.Close()
	digest, _, err = protocol.CopyWithDigest(io.Discard, file)
	return digest, true, err
}

// HasModificationTime implements inbox.Destination. A file system may round a time, so an empty file shows what it makes of header's.
func (d Directory) HasModificationTime(_ context.Context, name string, header protocol.Receipt) (isEqual bool, err error) {
	stored, err := d.root.Stat(LocalizePath(name))
	if err != nil || stored.ModTime().Equal(header.GetModificationTime()) {
		return err == nil, err
	}
	err = d.writeFile(name, header, strings.NewReader(""), func(root *os.Root, probeName, _ string) error {
		probe, err := root.Stat(probeName)
		isEqual = err == nil && probe.ModTime().Equal(stored.ModTime())
		return cmp.Or(err, root.Remove(probeName))
	})
	return isEqual, err
}

// markInvalidName adds fs.ErrInvalid to an error that another name can avoid.
func markInvalidName(err error) error {
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG) || errors.Is(err, syscall.EILSEQ) || errors.Is(err, syscall.EINVAL) {
		return fmt.Errorf("%w: %w", fs.ErrInvalid, err)
	}
	return err
}

// CreateFile creates name atomically, with the file's modification time. It fails with fs.ErrExist if name exists.
func (d Directory) CreateFile(_ context.Context, name string, header protocol.Receipt, content io.Reader) error {
	return markInvalidName(d.writeFile(name, header, content, func(root *os.Root, oldName, newName string) error {
		err := protocol.RenameExclusively(root, oldName, newName)
		if _, statErr := root.Lstat(oldName); errors.Is(err, fs.ErrNotExist) && statErr == nil { // exfat-fuse answers so for a character that it cannot store.
			return fmt.Errorf("%w: %w", fs.ErrInvalid, err)
		}
		return err
	}))
}

func (d Directory) writeFile(name string, header protocol.Receipt, content io.Reader, rename func(root *os.Root, oldName, newName string) error) error {
	return writeTemporaryFile(d.root, ".", 0o666|header.Mode&0o111, content, func(temporaryName string) error {
		if err := d.root.Chtimes(temporaryName, time.Time{}, header.GetModificationTime()); err != nil {
			return err
		}
		return rename(d.root, temporaryName, LocalizePath(name))
	})
}
