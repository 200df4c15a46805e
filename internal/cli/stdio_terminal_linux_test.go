package cli

import (
	"fmt"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestLinuxClosedTerminalIsNoEndOfInput(t *testing.T) {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	if err != nil {
		skiptest.SkipOutsideCI(t, "no pseudoterminal: %v", err)
	}
	requireSuccess(unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	terminal := requireResult(os.OpenFile(fmt.Sprint("/dev/pts/", requireResult(unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	input := guardPipeEnd(t.Context(), terminal)
	requireResult(master.WriteString("line\n\x04"))
	if data, err := io.ReadAll(input); string(data) != "line\n" || err != nil {
		t.Errorf("ReadAll = %q, %v; expected the line before Ctrl-D", data, err)
	}
	requireSuccess(master.Close())
	if _, err := io.ReadAll(input); err == nil {
		t.Error("ReadAll of a closed terminal succeeded, expected an error")
	}
}
