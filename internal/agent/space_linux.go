package agent

import (
	"io/fs"
	"os"
	"syscall"
)

func getDirectoryFreeBytes(root *os.Root, name string) (freeBytes int64, isKnown bool) {
	directory, err := root.Open(name)
	if err != nil {
		return 0, false
	}
	defer directory.Close()
	var usage syscall.Statfs_t
	err = syscall.Fstatfs(int(directory.Fd()), &usage)
	return int64(usage.Bavail * uint64(usage.Frsize)), err == nil && usage.Blocks > 0
}

func hasOtherLink(info fs.FileInfo) bool {
	status, isKnown := info.Sys().(*syscall.Stat_t)
	return isKnown && status.Nlink > 1
}
