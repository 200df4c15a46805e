package agent

import (
	"errors"
	"os/exec"
)

func runInProcessGroup(*exec.Cmd) error {
	return errors.New("an agent on Windows executes no commands")
}
