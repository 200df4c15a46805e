package server

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func startArchivingLeader(t *testing.T) *groundLeader {
	return startGroundLeader(t, func(config *Config) { config.MinHistoryBatchLength = 1 })
}

func (g *groundLeader) requireArchived(id fleet.StreamID) {
	g.t.Helper()
	if g.RunFor(time.Minute); g.replicas[1].machine.GetStream(id) != nil {
		g.t.Fatalf("stream %s is not archived", id)
	}
}

func TestRetryFollowsTheRetryOfItsArchivedDependency(t *testing.T) {
	g := startArchivingLeader(t)
	var ids []fleet.StreamID
	for range 2 {
		handle := g.requireOpen("")
		handle.Write(0, []byte("x"))
		handle.CloseWrite(1)
		g.RunFor(time.Second)
		handle.Close()
		ids, g.request.After = append(ids, handle.GetInfo().ID), handle.GetInfo().ID.Number
	}
	retryStream := func(id fleet.StreamID) *custody.Stream {
		reply := callLocalLeader(g, protocol.MethodChangeStream, protocol.ChangeRequest{Command: custody.Command{Stream: id, Operation: &custody.Retry{}}})
		if reply.Info == nil {
			t.Fatalf("the retry of %s gave %v", id, reply.GetError(nil))
		}
		return g.replicas[1].machine.GetStream(reply.Info.ID)
	}
	callLocalLeader(g, protocol.MethodCommand, custody.Command{Stream: ids[0], Operation: &custody.Forbid{}})
	upload := retryStream(ids[0])
	g.requireArchived(ids[0])
	if command := retryStream(ids[1]); command.Dependency != upload.ID.Number {
		t.Errorf("the retried command depends on %d, expected %d", command.Dependency, upload.ID.Number)
	}
}

func TestDependencyOfAnotherCustomerUsesNoEventQuota(t *testing.T) {
	g := startArchivingLeader(t)
	foreign := callLocalLeader(g, protocol.MethodCommand, custody.Command{
		Stream: fleet.StreamID{Spacecraft: 1}, Operation: &custody.Open{Spec: custody.Spec{Customer: 2, Lifetime: time.Second}, Engineer: 9},
	}).Info.ID
	g.requireArchived(foreign)
	countBefore, _ := g.replicas[1].machine.CountEvents(1, 2, g.config.Clock.Now())
	g.request.After = foreign.Number
	_, err := g.openWithKey("")
	if count, _ := g.replicas[1].machine.CountEvents(1, 2, g.config.Clock.Now()); !errors.Is(err, shard.ErrNotFound) || count != countBefore {
		t.Errorf("the open gave %v, and the owner has %d events; expected ErrNotFound and %d", err, count, countBefore)
	}
}

func TestAcknowledgementEndsWhileMoreOfTheReplyIsOnBoard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDownload(t, nil)
		d.receiveChunks(1)
		d.scheduler.RunFor(time.Second)
		var offset uint64
		go func() { offset, _ = shard.AcknowledgeReply(t.Context(), d.handle, testChunkBytes) }()
		synctest.Wait()
		d.scheduler.RunFor(time.Second)
		if synctest.Wait(); offset != testChunkBytes {
			t.Errorf("the acknowledged offset is %d, expected %d", offset, testChunkBytes)
		}
	})
}
