//go:build !linux

package spacecraft

import "os/exec"

func runInProcessGroup(child *exec.Cmd) error { return child.Run() }
