package spacecraft

import (
	"os/exec"
	"syscall"
)

// runInProcessGroup leaves no process of child that could hold the data directory's lock.
func runInProcessGroup(child *exec.Cmd) error {
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	err := child.Run()
	if child.Process != nil {
		_ = syscall.Kill(-child.Process.Pid, syscall.SIGKILL) // The group is normally empty.
	}
	return err
}
