package cli

import (
	"errors"
	"io"
	"net/netip"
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
