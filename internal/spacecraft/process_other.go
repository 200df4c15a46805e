//go:build !linux

package spacecraft

import (
	"errors"
	"os"
	"os/exec"
)

func executeProgram([]string) error { return errors.ErrUnsupported }

func runInProcessGroup(child *exec.Cmd) error { return child.Run() }

func describeFileVersion(info os.FileInfo) string { return info.ModTime().String() }
