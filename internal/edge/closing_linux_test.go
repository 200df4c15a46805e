package edge

import (
	"io"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestP5StreamIsDeliveredIfItsEdgeFailsAfterTheReceiverHasClosed(t *testing.T) {
	t.Parallel()
	f := startLinuxPayload(t)
	f.restartSpacecraftOnTUN(wrappingService{f.newSpaceService(), func(inner shard.EdgeAttachment) shard.EdgeAttachment { return unreportedAttachment{inner} }})
	listener := f.listenWithBacklog(5)
	f.SetContact(true)
	client := f.dialFrom(f.engineer, payloadService)
	sendAndClose(client, []byte("request"))
	server := requireValue(listener.Accept())
	f.expectBytes(server, []byte("request"))
	f.expectEnd(server, io.EOF)
	requireValue(server.Write([]byte("reply")))
	_ = server.Close()
	f.expectBytes(client, []byte("reply"))
	time.Sleep(100 * time.Millisecond) // An ACK of the server's FIN would delete its socket meanwhile.
	f.restartSpacecraftOnTUN(f.newSpaceService())
	f.expectOutcome(custody.StateDelivered, len("request"))
	f.expectEnd(client, io.EOF)
}
