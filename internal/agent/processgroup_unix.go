//go:build unix

package agent

import (
	"fmt"
	"os/exec"
	"syscall"
)

// watchdogScript kills its process group at the end of its input. Pdeathsig would kill only the program, not its children.
const watchdogScript = `trap '' HUP INT QUIT TERM; echo; read line; kill -s KILL 0`

// runInProcessGroup is command.Run in a new process group, whose leader is a watchdog that reads a pipe from this process.
func runInProcessGroup(command *exec.Cmd) error {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := watchdog.StdinPipe(); err != nil { // Wait closes it.
		return err
	}
	output, err := watchdog.StdoutPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err == nil {
		defer func() { _, _ = watchdog.Process.Kill(), watchdog.Wait() }()
		_, err = output.Read(make([]byte, 1)) // From here on, a signal from the program to its group cannot end the watchdog.
	}
	if err != nil {
		return fmt.Errorf("start the watchdog: %w", err)
	}
	groupID := watchdog.Process.Pid
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: groupID}
	command.Cancel = func() error {
		_ = syscall.Kill(-groupID, syscall.SIGKILL)
		return command.Process.Kill() // The program may have left the group.
	}
	return command.Run()
}
