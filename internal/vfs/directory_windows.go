package vfs

import (
	"path/filepath"

	"golang.org/x/sys/windows"
)

// GetFreeBytes returns the space that this user can still allocate on the file system of path.
func GetFreeBytes(path string) (freeBytes uint64, err error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(encodedPath, &freeBytes, nil, nil)
	}
	return freeBytes, err
}

func readFreeInodeCount(string) (freeCount uint64, isLimited bool) { return 0, false }

// IsSameDevice reports whether two absolute paths have one volume.
func IsSameDevice(first, second string) bool {
	return filepath.VolumeName(first) == filepath.VolumeName(second)
}

// CopyOwner does nothing, because a new file inherits the permissions of its directory.
func CopyOwner(_, _ string) error { return nil }
