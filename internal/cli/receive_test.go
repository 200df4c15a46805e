package cli

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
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
	connection := requireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, protocol.Port)))
	requireResult(connection.Write([]byte("part")))
	requireSuccess(errors.Join(connection.CloseWrite(), connection.SetDeadline(time.Now().Add(time.Minute))))
	if answer := requireResult(io.ReadAll(connection)); string(answer) != "\x01" {
		t.Errorf("the inbox answered %q, expected generation 1", answer)
	}
}

func sendPlainStream(t *testing.T, f *transferFixture) {
	f.SetContact(true)
	connection := requireResult(f.host.DialTCP(t.Context(), netip.AddrPortFrom(fleet.InboxAddress, 514)))
	requireResult(connection.Write([]byte("temp=21.5\n")))
	requireSuccess(errors.Join(connection.CloseWrite(), connection.SetDeadline(time.Now().Add(time.Minute))))
	requireResult(io.ReadAll(connection))
}

func TestPlainStreamToTheInboxIsReceivedOnce(t *testing.T) {
	f := startTransferFixture(t)
	sendPlainStream(t, f)
	runCommandCases(t,
		commandCase{line: "receive inbox --remove", stdout: ".raw", stderr: "not in the format of the file agent"},
		commandCase{line: "receive other --json", stdout: `"files": []`})
	expectFileContent(t, requireResult(filepath.Glob("inbox/demo-payload/stream-*.raw"))[0], []byte("temp=21.5\n"))
}

// A marker of release 0.2 names neither its cluster nor its store, so it can be that of another file.
func TestReceiveIgnoresAMarkerWithoutACluster(t *testing.T) {
	f, stateDirectory := startTransferFixture(t), t.TempDir()
	sendPlainStream(t, f)
	engineer := f.NewClient(apitest.Engineer)
	streams := requireResult(engineer.ListStreams(t.Context(), client.StreamFilter{DeviceID: uint32(fleet.InboxDevice), IncludesAll: true})).Streams
	t.Setenv(stateVariable, stateDirectory)
	runCommandCases(t, commandCase{line: "receive other", stdout: ".raw"})
	markers := requireResult(filepath.Glob(filepath.Join(stateDirectory, "*", "received")))
	requireSuccess(os.WriteFile(filepath.Join(markers[0], protocol.HashNames(requireResult(filepath.Abs("inbox")), streams[0].ID)), nil, 0o600))
	requireSuccess(os.Mkdir("inbox", 0o700))
	runCommandCases(t, commandCase{line: "receive inbox", stdout: ".raw"})
}
