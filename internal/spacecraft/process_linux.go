package spacecraft

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeathSignal is read during initialization, because only the main thread has it.
var parentDeathSignal = func() (signal int32) {
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// executeProgram replaces the process. A node that was to end with its parent still does.
func executeProgram(arguments []string) error {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0) // The kernel has returned this value.
	return syscall.Exec(arguments[0], arguments, os.Environ())
}

// runInProcessGroup leaves no process of child that could hold the data directory's lock.
func runInProcessGroup(child *exec.Cmd) error {
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	err := child.Run()
	if child.Process != nil {
		_ = syscall.Kill(-child.Process.Pid, syscall.SIGKILL) // The group is normally empty.
	}
	return err
}

// describeFileVersion changes with each write or replacement of the file, also one that keeps its modification time.
func describeFileVersion(info os.FileInfo) string {
	status := info.Sys().(*syscall.Stat_t)
	return fmt.Sprint(status.Ino, status.Size, status.Mtim.Nano(), status.Ctim.Nano())
}
