package agent

import (
	"io/fs"
	"os"
	"syscall"
)

func statFileSystem(root *os.Root, name string) (usage syscall.Statfs_t, err error) {
	directory, err := root.Open(name)
	if err != nil {
		return usage, err
	}
	defer directory.Close()
	err = syscall.Fstatfs(int(directory.Fd()), &usage)
	return usage, err
}

func getDirectoryFreeBytes(root *os.Root, name string) (freeBytes int64, isKnown bool) {
	usage, err := statFileSystem(root, name)
	return int64(usage.Bavail * uint64(usage.Frsize)), err == nil && usage.Blocks > 0
}

func getDirectoryFreeInodes(root *os.Root, name string) int64 {
	if usage, err := statFileSystem(root, name); err == nil && usage.Files > 0 {
		return int64(min(usage.Ffree, unlimitedInodeCount))
	}
	return unlimitedInodeCount
}

func hasOtherLink(info fs.FileInfo) bool {
	status, isKnown := info.Sys().(*syscall.Stat_t)
	return isKnown && status.Nlink > 1
}
