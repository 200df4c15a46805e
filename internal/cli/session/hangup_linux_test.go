package session

import (
	"os/exec"
	"testing"
)

func TestLinuxChildProcessInheritsNoIgnoredSIGPIPE(t *testing.T) {
	IgnoreClosedLog()
	if err := exec.Command("sh", "-c", "kill -s PIPE $$").Run(); err == nil || err.Error() != "signal: broken pipe" {
		t.Errorf("the shell ended with %v, expected SIGPIPE to end it", err)
	}
}
