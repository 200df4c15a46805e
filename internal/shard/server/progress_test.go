package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestWaitingUploadsLogEachByteOnceAndWithinTheWindow(t *testing.T) {
	const uploadCount, bodyBytes, commitTime = 1000, 32 << 10, 5 * time.Second
	d := startDownload(t, nil)
	q, group := d.getLeader(), d.host.replicas[1].group.(*postingGroup)
	var streams []*custody.Stream
	for range uploadCount {
		open := &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: time.Hour}}
		q.ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) { streams = append(streams, result.Stream) })
	}
	d.scheduler.RunFor(time.Second)
	countLoggedBytes := func() (byteCount int) {
		for _, body := range group.bodies {
			byteCount += len(body)
		}
		return byteCount
	}
	group.delay = commitTime
	for _, stream := range streams {
		q.bulk.ProposeBody(stream.ID.Number, 0, custody.Command{Operation: &custody.Append{}}, make([]byte, bodyBytes), func(*custody.Result) {})
	}
	if d.scheduler.RunFor(2*commitTime - time.Millisecond); countLoggedBytes() > 2*leader.ReplicationBytes {
		t.Errorf("%d bytes were proposed before the first commit, expected at most %d", countLoggedBytes(), 2*leader.ReplicationBytes)
	}
	d.scheduler.RunFor(4 * commitTime)
	group.delay = 0
	d.scheduler.RunFor(time.Minute)
	for _, stream := range streams {
		if saved := q.Queue.GetStream(stream.ID.Number).Out.Saved; saved != bodyBytes {
			t.Fatalf("stream %s has %d bytes, expected %d", stream.ID, saved, bodyBytes)
		}
	}
	// Only a piece that is uncommitted when its body gets its turn is logged twice.
	if maxBytes := uploadCount*bodyBytes + uploadCount/4*bulk.ProgressPieceBytes; countLoggedBytes() > maxBytes {
		t.Errorf("%d bytes were logged, expected at most %d", countLoggedBytes(), maxBytes)
	}
}

func TestUploadsProgressWhileOtherShardsHoldTheReplicationBudget(t *testing.T) {
	const uploadCount, commitTime = 300, 250 * time.Millisecond
	d := startDownload(t, nil)
	q := d.getLeader()
	var streams []*custody.Stream
	for range uploadCount {
		open := &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: time.Hour}}
		q.ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) { streams = append(streams, result.Stream) })
	}
	d.scheduler.RunFor(time.Second)
	d.host.replicas[1].group.(*postingGroup).delay = commitTime
	// Each of the other shards always has a large body waiting.
	for range 40 {
		window := credit.NewWindow(d.host.config.Loop, d.host.budgets.WriteReplication)
		for range 100 {
			transfer := &credit.Transfer{ByteCount: protocol.MaxAppendBytes}
			transfer.OnStart = func() { d.host.config.Loop.NewTimer(transfer.Finish).Reset(commitTime) }
			window.AddTransfer(transfer)
		}
	}
	for _, stream := range streams {
		q.bulk.ProposeBody(stream.ID.Number, 0, custody.Command{Operation: &custody.Append{}}, make([]byte, protocol.MaxAppendBytes), func(*custody.Result) {})
	}
	d.scheduler.RunFor(5 * time.Second)
	for _, stream := range streams {
		if q.Queue.GetStream(stream.ID.Number).Out.Saved == 0 {
			t.Fatalf("stream %s has no saved byte after 5 s", stream.ID)
		}
	}
}
