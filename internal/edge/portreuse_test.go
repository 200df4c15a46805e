package edge

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// startStackPayload restarts the spacecraft's edge with a payload whose source ports and ISNs the test chooses.
func (f *fixture) startStackPayload(service shard.Service) (*tcp.Stack, tcp.Record) {
	payloadEnd, edgeEnd := tunnel.NewPipe(tunnel.SocketMTU)
	stack := requireValue(tcp.New(tcp.Config{
		MTU: tunnel.SocketMTU, IsEndHost: true, Output: func(packets [][]byte) { payloadEnd.Send(tunnel.ClonePackets(packets)) },
		OnSYN: (*tcp.Request).Reset, OnUnknownFlow: (*tcp.Request).Reset,
	}))
	payloadEnd.SetReceiver(stack.Input)
	f.closeAtEnd(payloadEnd)
	f.t.Cleanup(stack.Close)
	_ = f.onBoard.Close()
	f.onBoard = requireValue(NewSpacecraft(SpacecraftConfig{Service: service, Payloads: map[netip.Addr]tunnel.Device{payloadService.Addr(): edgeEnd}}))
	f.closeAtEnd(f.onBoard)
	return stack, stack.NewDialRecord(tcp.Flow{Local: payloadService, Peer: alertService})
}

func TestPayloadMayRepeatItsPortAndInitialSequenceNumber(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	stack, record := f.startStackPayload(f.Space[1])
	for range 3 {
		conn := requireValue(stack.Dial(record, 4096))
		requireValue(conn.WaitForHandshake(f.ctx))
		requireValue(conn.Write(f.ctx, []byte("report")))
		f.waitUntil("the report is saved", func() bool { return conn.PeekState().Acked > 0 })
		conn.Abort()
		f.waitForDetachment()
	}
}

// interceptedService calls afterOpen before each OpenStream returns.
type interceptedService struct {
	shard.Service
	afterOpen func()
}

func (s interceptedService) OpenStream(ctx context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	defer s.afterOpen()
	return s.Service.OpenStream(ctx, request)
}

// A takeover can rebuild the flow's earlier connection while the stream of a new SYN is committed.
func TestSYNWaitsForTheEarlierConnectionOfItsFlow(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	stack, record := f.startStackPayload(interceptedService{f.Space[1], sync.OnceFunc(func() {
		edgeStack := f.onBoard.interfaces[0].stack
		earlier := requireValue(edgeStack.Dial(edgeStack.NewDialRecord(tcp.Flow{Local: alertService, Peer: payloadService}), 0))
		time.AfterFunc(retryInterval, earlier.Drop)
	})})
	requireValue(requireValue(stack.Dial(record, 4096)).WaitForHandshake(f.ctx))
	if streams := requireValue(f.Space[1].ListStreams(f.ctx, shard.StreamFilter{})); len(streams) != 1 {
		t.Fatalf("the SYN opened %d streams, expected 1", len(streams))
	}
}
