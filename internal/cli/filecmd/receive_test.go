package filecmd_test

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRestoredInboxAnswersWithItsGeneration(t *testing.T) {
	f := startTransferFixture(t)
	records := f.Registry.Load().Records
	records.Version += fleet.GetBaseVersion(1)
	f.Registry.Store(fleet.NewRegistry(records))
	f.SetContact(true)
	connection := clitest.RequireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, protocol.Port)))
	clitest.RequireResult(connection.Write([]byte("part")))
	clitest.RequireSuccess(errors.Join(connection.CloseWrite(), connection.SetDeadline(time.Now().Add(time.Minute))))
	if answer := clitest.RequireResult(io.ReadAll(connection)); string(answer) != "\x01" {
		t.Errorf("the inbox answered %q, expected generation 1", answer)
	}
}

func sendPlainStream(t *testing.T, f *transferFixture) {
	f.SetContact(true)
	connection := clitest.RequireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, 514)))
	clitest.RequireResult(connection.Write([]byte("temp=21.5\n")))
	clitest.RequireSuccess(errors.Join(connection.CloseWrite(), connection.SetDeadline(time.Now().Add(time.Minute))))
	clitest.RequireResult(io.ReadAll(connection))
}

func TestPlainStreamToTheInboxIsReceivedOnce(t *testing.T) {
	f := startTransferFixture(t)
	sendPlainStream(t, f)
	clitest.RunCases(t,
		clitest.Case{Line: "receive inbox --remove", Stdout: ".raw", Stderr: "not in the format of the file agent"},
		clitest.Case{Line: "receive other --json", Stdout: `"files": []`})
	expectFileContent(t, clitest.RequireResult(filepath.Glob("inbox/demo-payload/stream-*.raw"))[0], []byte("temp=21.5\n"))
}

// A marker of release 0.2 names neither its cluster nor its store, so it can be that of another file.
func TestReceiveIgnoresAMarkerWithoutACluster(t *testing.T) {
	f, stateDirectory := startTransferFixture(t), t.TempDir()
	sendPlainStream(t, f)
	engineer := f.NewClient(apitest.Engineer)
	streams := clitest.RequireResult(engineer.ListStreams(t.Context(), client.StreamFilter{DeviceID: uint32(fleet.InboxDevice), IncludesAll: true})).Streams
	t.Setenv(session.StateVariable, stateDirectory)
	clitest.RunCases(t, clitest.Case{Line: "receive other", Stdout: ".raw"})
	markers := clitest.RequireResult(filepath.Glob(filepath.Join(stateDirectory, "*", "received")))
	clitest.RequireSuccess(os.WriteFile(filepath.Join(markers[0], protocol.HashNames(clitest.RequireResult(filepath.Abs("inbox")), streams[0].ID)), nil, 0o600))
	clitest.RequireSuccess(os.Mkdir("inbox", 0o700))
	clitest.RunCases(t, clitest.Case{Line: "receive inbox", Stdout: ".raw"})
}
