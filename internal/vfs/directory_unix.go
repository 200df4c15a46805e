//go:build unix

package vfs

import (
	"golang.org/x/sys/unix"
)

// GetFreeBytes implements FS.
func (d *Directory) GetFreeBytes() (uint64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(d.path, &stat)
	return stat.Bavail * uint64(stat.Bsize), err
}
