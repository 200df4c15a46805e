package edge

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// observedDetachments fences the detachment of each opened stream if hasSuccessor is set, without showing that in its status.
type observedDetachments struct {
	testService
	hasSuccessor bool
	hasEnded     atomic.Bool
}

type observedAttachment struct {
	shard.EdgeAttachment
	service *observedDetachments
}

func (s *observedDetachments) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.testService.OpenStream(request, wrapResult(func(inner shard.EdgeAttachment) shard.EdgeAttachment { return observedAttachment{inner, s} }, done))
}

func (a observedAttachment) Detach(request shard.Detachment, done func(error)) {
	finish := func(err error) {
		done(err)
		a.service.hasEnded.Store(true)
	}
	if a.service.hasSuccessor {
		finish(shard.ErrFenced)
	} else {
		a.EdgeAttachment.Detach(request, finish)
	}
}

// timeOutHandshake returns a client that is established, but whose ACKs the gateway has not heard in time.
func timeOutHandshake(t *testing.T, hasSuccessor bool) (*fixture, *tunnel.TCPConn) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	service := &observedDetachments{testService: f.newGroundService(), hasSuccessor: hasSuccessor}
	f.timing = timeouts.NewTiming()
	f.timing.HandshakeTimeout = 3 * time.Second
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
		time.Sleep(timing.RetryInterval)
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
