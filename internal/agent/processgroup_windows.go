package agent

import (
	"errors"
	"io"
	"os/exec"
)

func runWithOutput(*exec.Cmd, io.Writer, io.Writer) error {
	return errors.New("an agent on Windows executes no commands")
}
