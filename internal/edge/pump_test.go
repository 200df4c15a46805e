package edge

import (
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func (f *fixture) waitUntilIdle() {
	for _, server := range []testEdge{f.gateway, f.onBoard} {
		f.waitUntil("no stream has a step or a call in progress", func() (isIdle bool) {
			server.run(func() {
				isIdle = true
				for _, p := range server.edge.side.listPeers() {
					for _, s := range p.streams {
						isIdle = isIdle && s.pump != nil && !s.isQueued && s.cancelRead == nil
					}
				}
			})
			return isIdle
		})
	}
}

func TestIdleStreamResumesForBytesAndFINs(t *testing.T) {
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(5000)
	client, server := f.connectPair()
	for range 2 {
		f.waitUntilIdle()
		requireValue(client.Write(data))
		f.expectBytes(server, data)
		f.waitUntilIdle()
		requireValue(server.Write(data))
		f.expectBytes(client, data)
	}
	f.waitUntilIdle()
	_ = client.CloseWrite()
	f.expectEnd(server, io.EOF)
	_ = server.CloseWrite()
	f.expectEnd(client, io.EOF)
	f.expectOutcome(custody.StateDelivered, 2*len(data))
	f.waitForDetachment()
}

func TestIdleStreamResumesForAReset(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	client, server := f.connectPair()
	f.waitUntilIdle()
	server.Abort()
	f.expectEnd(client, syscall.ECONNRESET)
	f.waitForDetachment()
}

type unsavedFINAttachment struct {
	shard.EdgeAttachment
	callCount *atomic.Int64
}

func (a unsavedFINAttachment) CloseWrite(uint64) { a.callCount.Add(1) }

func TestSlowCommitOfAFINIsNotRepeated(t *testing.T) {
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(10)
	client, server := f.connectPair()
	var callCount atomic.Int64
	f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment { return unsavedFINAttachment{inner, &callCount} })
	_ = server.CloseWrite()
	f.waitUntil("the FIN is proposed", func() bool { return callCount.Load() > 0 })
	f.waitUntilIdle()
	requireValue(client.Write(data))
	f.expectBytes(server, data)
	if f.waitUntilIdle(); callCount.Load() != 1 {
		t.Errorf("the FIN was proposed %d times, expected once", callCount.Load())
	}
}

func TestClosingTheEdgeDropsIdleStreams(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	f.connectPair()
	f.waitUntilIdle()
	if _ = f.onBoard.Close(); f.onBoard.GetCounters().OpenConnections != 0 {
		t.Error("the closed edge has an open connection")
	}
}
