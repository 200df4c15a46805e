package agent

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// getBirthTime returns the creation of a file in Unix nanoseconds, which a copy cannot keep, or 0 if the file system does not tell.
func getBirthTime(root *os.Root, name string) int64 {
	file, err := root.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	var status unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
