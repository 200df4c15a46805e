package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

func setDirectIO(file *os.File, isDirect bool) {
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags) // A file system that refuses it uses the page cache.
}
