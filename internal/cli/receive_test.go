package cli

import (
	"errors"
	"io"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRestoredInboxAnswersWithItsGeneration(t *testing.T) {
	f := startTransferFixture(t)
	records := f.Registry.Load().Records
	records.Version += fleet.GetBaseVersion(1)
	f.Registry.Store(fleet.NewRegistry(records))
	f.SetContact(true)
	connection := requireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, protocol.Port)))
	requireResult(connection.Write([]byte("part")))
	requireSuccess(errors.Join(connection.CloseWrite(), connection.SetDeadline(time.Now().Add(time.Minute))))
	if answer := requireResult(io.ReadAll(connection)); string(answer) != "\x01" {
		t.Errorf("the inbox answered %q, expected generation 1", answer)
	}
}

func TestPlainStreamToTheInboxIsReceivedOnce(t *testing.T) {
	f := startTransferFixture(t)
	f.SetContact(true)
	connection := requireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, 514)))
	requireResult(connection.Write([]byte("temp=21.5\n")))
	requireSuccess(errors.Join(connection.CloseWrite(), connection.SetDeadline(time.Now().Add(time.Minute))))
	requireResult(io.ReadAll(connection))
	runCommandCases(t,
		commandCase{line: "receive inbox --remove", stdout: ".raw", stderr: "not in the format of the file agent"},
		commandCase{line: "receive other --json", stdout: `"files": []`})
	expectFileContent(t, requireResult(filepath.Glob("inbox/demo-payload/stream-*.raw"))[0], []byte("temp=21.5\n"))
}
