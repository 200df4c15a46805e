//go:build unix

package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// GetFreeBytes returns the space that this user can still allocate on the file system of path.
func GetFreeBytes(path string) (uint64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return stat.Bavail * uint64(stat.Bsize), err
}

func readFreeInodeCount(path string) (freeCount uint64, isLimited bool) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return stat.Ffree, err == nil && stat.Files > 0
}

// IsSameDevice reports whether two paths exist on one file system.
func IsSameDevice(first, second string) bool {
	var firstStat, secondStat unix.Stat_t
	return unix.Stat(first, &firstStat) == nil && unix.Stat(second, &secondStat) == nil && firstStat.Dev == secondStat.Dev
}

// CopyOwner gives path the user that owns referencePath.
func CopyOwner(referencePath, path string) error {
	var stat unix.Stat_t
	if err := unix.Stat(referencePath, &stat); err != nil {
		return err
	}
	return os.Lchown(path, int(stat.Uid), -1)
}
