package agent

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether any process has the file open or mapped for writing, in which case
// the kernel refuses a read lease. It fails unless the agent owns the file, has CAP_LEASE, or is root with CAP_SETUID.
func hasWriter(file *os.File) (bool, error) {
	err := probeLease(file)
	if errors.Is(err, unix.EACCES) && os.Geteuid() == 0 {
		err = probeLeaseAsOwner(file)
	}
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	}
	return false, err
}

func probeLease(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err
}

// probeLeaseAsOwner serves root in a container, which by default has CAP_SETUID and lacks CAP_LEASE. Without CAP_SETUID, setfsuid has no effect.
func probeLeaseAsOwner(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // The file system user ID belongs to the thread.
	defer runtime.UnlockOSThread()
	ownID, err := unix.SetfsuidRetUid(int(info.Sys().(*syscall.Stat_t).Uid))
	if err != nil {
		return err
	}
	return cmp.Or(probeLease(file), unix.Setfsuid(ownID))
}

// readBootID returns "" if it is unknown.
func readBootID() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(bootID))
}

// getChangeTime returns the inode's ctime in Unix nanoseconds, which no program can set back.
func getChangeTime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }
