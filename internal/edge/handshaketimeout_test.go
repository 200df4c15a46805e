package edge

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// observedDetachments fences the detachment of each opened stream if hasSuccessor is set, without showing that in its status.
type observedDetachments struct {
	shard.Service
	hasSuccessor bool
	hasEnded     atomic.Bool
}

type observedAttachment struct {
	shard.Attachment
	service *observedDetachments
}

func (s *observedDetachments) OpenStream(ctx context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	attachment, err := s.Service.OpenStream(ctx, request)
	return observedAttachment{attachment, s}, err
}

func (a observedAttachment) Detach(ctx context.Context, request shard.Detachment) error {
	defer a.service.hasEnded.Store(true)
	if a.service.hasSuccessor {
		return shard.ErrFenced
	}
	return a.Attachment.Detach(ctx, request)
}

// timeOutHandshake returns a client that is established, but whose ACKs the gateway has not heard in time.
func timeOutHandshake(t *testing.T, hasSuccessor bool) (*fixture, *tunnel.TCPConn) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	service := &observedDetachments{Service: f.Ground, hasSuccessor: hasSuccessor}
	f.handshakeTimeout = 3 * time.Second
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, service)
	f.client = requireValue(tunnel.NewClient(f.buildClientConfig(1)))
	device := &firstFlowDropper{Device: f.client}
	f.engineer = requireValue(tunnel.NewHost(device, deviceAddress))
	f.closeAtEnd(f.engineer)
	client := f.dialFrom(f.engineer, payloadService)
	f.waitUntil("the handshake has timed out", service.hasEnded.Load)
	socket := requireValue(f.engineer.DialUDP(payloadService))
	for range 5 { // The gateway hears the device.
		requireValue(socket.Write([]byte("datagram")))
		time.Sleep(retryInterval)
	}
	device.isStopped.Store(true)
	return f, client
}

func TestHandshakeTimeoutOfAFormerOwnerResetsNothing(t *testing.T) {
	f, client := timeOutHandshake(t, true)
	f.startPayload()
	f.SetContact(true)
	if _, err := client.Write([]byte("command")); err != nil {
		t.Fatal(err)
	}
	f.expectBytes(f.acceptFrom(f.listener), []byte("command"))
}

func TestCommittedHandshakeTimeoutResetsTheClient(t *testing.T) {
	f, client := timeOutHandshake(t, false)
	f.expectOutcome(custody.StateCancelled, 0)
	requireValue(requireValue(f.engineer.DialUDP(payloadService)).Write([]byte("datagram")))
	f.expectEnd(client, syscall.ECONNRESET)
}
