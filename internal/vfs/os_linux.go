package vfs

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"
)

// maxVectorCount is IOV_MAX.
const maxVectorCount = 1024

// GetFreeBytes implements FS.
func (o *OS) GetFreeBytes() (uint64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(o.directory, &status); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: o.directory, Err: err}
	}
	return status.Bavail * uint64(status.Bsize), nil
}

func (f osFile) Append(parts ...[]byte) error {
	for parts = slices.Clone(parts); len(parts) > 0; {
		writtenBytes, err := unix.Writev(int(f.Fd()), parts[:min(len(parts), maxVectorCount)])
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return &fs.PathError{Op: "writev", Path: f.Name(), Err: err}
		}
		for len(parts) > 0 && writtenBytes >= len(parts[0]) {
			writtenBytes, parts = writtenBytes-len(parts[0]), parts[1:]
		}
		if writtenBytes > 0 {
			parts[0] = parts[0][writtenBytes:]
		}
	}
	return nil
}
