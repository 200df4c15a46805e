package session_test

import (
	"fmt"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestLinuxClosedTerminalIsNoEndOfInput(t *testing.T) {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	if err != nil {
		skiptest.SkipOutsideCI(t, "no pseudoterminal: %v", err)
	}
	clitest.RequireSuccess(unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	terminal := clitest.RequireResult(os.OpenFile(fmt.Sprint("/dev/pts/", clitest.RequireResult(unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	input := session.GuardPipeEnd(t.Context(), terminal)
	clitest.RequireResult(master.WriteString("line\n\x04"))
	if data, err := io.ReadAll(input); string(data) != "line\n" || err != nil {
		t.Errorf("ReadAll = %q, %v; expected the line before Ctrl-D", data, err)
	}
	clitest.RequireSuccess(master.Close())
	if _, err := io.ReadAll(input); err == nil {
		t.Error("ReadAll of a closed terminal succeeded, expected an error")
	}
}
