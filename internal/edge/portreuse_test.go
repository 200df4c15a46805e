package edge

import (
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// stackPayload is a payload whose source ports and ISNs the test chooses.
type stackPayload struct {
	f     *fixture
	loop  *loop.Real
	stack *tcp.Stack
}

func (p *stackPayload) run(callback func()) {
	requireValue(loop.Call(p.f.ctx, p.loop, func() bool { callback(); return true }))
}

func (p *stackPayload) waitUntil(description string, isDone func() bool) {
	p.f.waitUntil(description, func() bool { return requireValue(loop.Call(p.f.ctx, p.loop, isDone)) })
}

// dial returns once the handshake is complete.
func (p *stackPayload) dial(record tcp.Record) (conn *tcp.Conn) {
	var err error
	p.run(func() { conn = requireValue(p.stack.Dial(record, 4096)) })
	p.waitUntil("the SYN is answered", func() (isFinished bool) {
		_, isFinished, err = conn.GetHandshake()
		return isFinished
	})
	return requireValue(conn, err)
}

// startStackPayload restarts the spacecraft's edge with a stackPayload.
func (f *fixture) startStackPayload(service testService) (*stackPayload, tcp.Record) {
	payloadEnd, edgeEnd := tunnel.NewPipe(tunnel.SocketMTU)
	p := &stackPayload{f: f, loop: loop.NewReal()}
	config := tcp.Config{MTU: tunnel.SocketMTU, IsEndHost: true, Output: func(packets [][]byte) { payloadEnd.Send(tunnel.ClonePackets(packets)) }}
	p.stack = requireValue(tcp.New(config, p.loop, tcp.Handlers{OnSYN: (*tcp.Request).Reset, OnUnknownFlow: (*tcp.Request).Reset}))
	record := p.stack.NewDialRecord(tcp.Flow{Local: payloadService, Peer: alertService})
	payloadEnd.SetReceiver(func(packets [][]byte) {
		packets = tunnel.ClonePackets(packets)
		p.loop.Post(func() { p.stack.Input(packets) })
	})
	go p.loop.Run(f.ctx)
	f.closeAtEnd(payloadEnd)
	_ = f.onBoard.Close()
	f.serveSpacecraft(service, edgeEnd)
	return p, record
}

func TestPayloadMayRepeatItsPortAndInitialSequenceNumber(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	payload, record := f.startStackPayload(f.newSpaceService())
	for range 3 {
		conn := payload.dial(record)
		payload.run(func() { requireValue(conn.Write([]byte("report"))) })
		payload.waitUntil("the report is saved", func() bool { return conn.GetState().Acked > 0 })
		payload.run(conn.Abort)
		f.waitForDetachment()
	}
}

// interceptedService calls afterOpen on the loop, before the edge gets the result of each OpenStream.
type interceptedService struct {
	testService
	afterOpen func()
}

func (s interceptedService) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.testService.OpenStream(request, func(attachment shard.EdgeAttachment, err error) {
		s.afterOpen()
		done(attachment, err)
	})
}

// A takeover can rebuild the flow's earlier connection while the stream of a new SYN is committed.
func TestSYNWaitsForTheEarlierConnectionOfItsFlow(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	payload, record := f.startStackPayload(interceptedService{f.newSpaceService(), sync.OnceFunc(func() {
		edgeStack := f.onBoard.edge.interfaces[0].stack
		earlier := requireValue(edgeStack.Dial(edgeStack.NewDialRecord(tcp.Flow{Local: alertService, Peer: payloadService}), 0))
		f.onBoard.edge.RunAfter(timing.RetryInterval, earlier.Drop)
	})})
	payload.dial(record)
	if streams := requireValue(f.Space[1].ListStreams(f.ctx, shard.StreamFilter{})); len(streams) != 1 {
		t.Fatalf("the SYN opened %d streams, expected 1", len(streams))
	}
}
