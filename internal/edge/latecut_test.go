package edge

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// lateCutAttachment is cut just after the payload's ACK of the FIN, which it never commits.
type lateCutAttachment struct {
	shard.EdgeAttachment
	isCut *atomic.Bool
}

func (a lateCutAttachment) MarkDelivered(offset uint64, isComplete bool) {
	if isComplete {
		a.isCut.Store(true)
	}
	a.EdgeAttachment.MarkDelivered(offset, false)
}

func (a lateCutAttachment) PeekStatus() shard.Status {
	status := a.EdgeAttachment.PeekStatus()
	status.IsReadCut = a.isCut.Load()
	return status
}

func TestReplyContinuesIfTheCutOfItsRequestComesTooLate(t *testing.T) {
	f, reply := startSpaceSegment(t, shardtest.NewRecords()), generateBytes(300_000)
	var isCut atomic.Bool
	_ = f.onBoard.Close()
	f.serveSpacecraft(wrappingService{f.newSpaceService(), func(attachment shard.EdgeAttachment) shard.EdgeAttachment {
		return lateCutAttachment{attachment, &isCut}
	}}, f.listenOnSocket())
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	client, server := f.connectPair()
	sendAndClose(client, []byte("request"))
	f.expectBytes(server, []byte("request"))
	f.expectEnd(server, io.EOF)
	f.waitUntil("the request is cut", isCut.Load)
	go func() {
		if _, err := server.Write(reply); err == nil {
			_ = server.CloseWrite()
		}
	}()
	f.expectBytes(client, reply)
	f.expectEnd(client, io.EOF)
}

func TestCommittedACKOfTheFINEndsACutOnBoard(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	_ = f.onBoard.Close()
	f.openThroughAPI(payloadService.Port(), []byte("request"))
	f.SetContact(true)
	id := f.getNewestStream().ID
	var attachment shard.Attachment
	f.waitUntil("the stream is on board", func() bool {
		attachment, _ = f.Space[1].Attach(f.ctx, id, 0)
		return attachment != nil
	})
	defer attachment.Close()
	getStatus := func() shard.Status {
		status, _ := attachment.GetStatus()
		return status
	}
	f.waitUntil("the FIN is on board", func() bool { return getStatus().ReadEnd == custody.EndFIN })
	if err := attachment.SaveConnection(f.ctx, custody.Attach{Connection: []byte("record"), IsEstablished: true}); err != nil {
		t.Fatal(err)
	}
	requireValue(f.Ground.CancelStream(f.ctx, id))
	f.waitUntil("the request is cut", func() bool { return getStatus().IsReadCut })
	requireValue(attachment.SaveDelivered(f.ctx, uint64(len("request")), true))
	f.waitUntil("the cut has ended", func() bool { return !getStatus().IsReadCut })
}
