package server

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire/fuzzinput"
)

func newBulkHost(scheduler *loop.Scheduler) *Host {
	return newManualHost(scheduler, Config{Clock: fleet.ClockFunc(func() fleet.Time { return 1 })})
}

// newManualHost completes config with a loop and a router.
func newManualHost(scheduler *loop.Scheduler, config Config) *Host {
	config.Loop, config.Random = scheduler.NewLoop(), scheduler.Random
	config.Router = rpc.NewRouter(rpc.Config{Loop: config.Loop, Random: config.Random})
	return NewHost(config)
}

// windowCount is the number of full bodies for which a single customer has credit.
const windowCount = leader.ReplicationBytes * 2 / 3 / protocol.MaxAppendBytes

func TestStalledShardsDoNotStopAnother(t *testing.T) {
	const shardCount, backlogCount = 8, 100
	scheduler := loop.NewScheduler(1)
	host, appliedCount := newBulkHost(scheduler), 0
	var groups []*manualGroup
	for range shardCount {
		q, group := addManualShard(host)
		groups = append(groups, group)
		for range backlogCount {
			q.bulk.ProposeBody(1, 0, custody.Command{}, make([]byte, protocol.MaxAppendBytes), func(*custody.Result) { appliedCount++ })
		}
	}
	scheduler.RunFor(credit.LeaseTime)
	if count := groups[shardCount-1].countProposals(); count == 0 {
		t.Fatal("the last shard has no body in flight after LeaseTime")
	}
	for index, group := range slices.Backward(groups) {
		scheduler.RunFor(credit.LeaseTime)
		for appliedCount = 0; group.countProposals() > 0; {
			group.commitNext()
		}
		if appliedCount != backlogCount {
			t.Fatalf("shard %d applied %d bodies, expected %d", index, appliedCount, backlogCount)
		}
	}
	host.budgets.WriteReplication.ExtendCapacity(0, host.config.Loop.Now()+time.Hour)
	if freeBytes := host.budgets.WriteReplication.CountFreeBytes(); freeBytes != leader.ReplicationBytes {
		t.Fatalf("%d bytes are free, expected %d", freeBytes, leader.ReplicationBytes)
	}
}

// The node's budget has grown for a fast shard, as on a gateway that leads many. Then the other shard's quorum becomes slow.
func TestSmallCommandOfASlowShardWaitsForFewBodies(t *testing.T) {
	const bodyTime, maxDelay = 250 * time.Millisecond, 4 * time.Second // The slow quorum takes 1 MiB/s.
	scheduler := loop.NewScheduler(1)
	host := newBulkHost(scheduler)
	q, group := addManualShard(host)
	for range 400 {
		host.budgets.ReceiveReplication.ExtendCapacity(10<<20, host.config.Loop.Now())
		q.receiver.Bulk.ProposeBody(1, 0, custody.Command{}, make([]byte, protocol.MaxAppendBytes), func(*custody.Result) {})
	}
	for range 200 {
		scheduler.RunFor(bodyTime)
		if delay := time.Duration(group.countProposals()) * bodyTime; delay == 0 || delay > maxDelay {
			t.Fatalf("at %v a command would wait %v for the bodies in the log, expected over 0 and at most %v", scheduler.Now(), delay, maxDelay)
		}
		group.commitNext()
	}
}

func TestBulkWindowGrowsForALongPath(t *testing.T) {
	const commitTime, expectedBytes = 300 * time.Millisecond, 30 << 20
	scheduler := loop.NewScheduler(1)
	q, group := addManualShard(newBulkHost(scheduler))
	body := make([]byte, protocol.MaxAppendBytes)
	for range 1000 {
		q.receiver.Bulk.ProposeBody(1, 0, custody.Command{}, body, func(*custody.Result) {})
	}
	for range 10 {
		count := group.countProposals()
		for scheduler.RunFor(commitTime); count > 0; count-- {
			group.commitNext()
		}
	}
	if byteCount := q.shard.receiveWindow.CountInFlightBytes(); byteCount < expectedBytes {
		t.Errorf("%d bytes are in flight after 10 round trips, expected at least %d", byteCount, expectedBytes)
	}
}

func TestBulkWindow(t *testing.T) {
	const bulkCount = 20
	host := newBulkHost(loop.NewScheduler(1))
	q, group := addManualShard(host)
	var applied []int
	proposeBytes := func(number uint64, byteCount, label int) {
		q.receiver.Bulk.ProposeBody(number, 0, custody.Command{}, make([]byte, byteCount), func(*custody.Result) { applied = append(applied, label) })
	}
	proposeBacklog := func() {
		for label := range bulkCount {
			proposeBytes(1, protocol.MaxAppendBytes, label)
		}
	}
	finishProposals := func(err error) {
		if err != nil {
			q.shard.log.StopLeading()
		}
		for group.countProposals() > 0 {
			group.commitNext()
		}
		if window := q.shard.receiveWindow; window.CountFreeBytes() != leader.ReplicationBytes || window.HasBacklog() || !q.receiver.Bulk.IsIdle() {
			t.Fatalf("after error %v the window is %+v, expected it empty", err, window)
		}
	}

	proposeBacklog()
	proposeBytes(1, 1, bulkCount)
	proposeBytes(2, protocol.MaxAppendBytes, -2)
	proposeBytes(3, 1, -3)
	finishProposals(nil)
	if applied[windowCount] != -3 || applied[windowCount+2] != -2 {
		t.Fatalf("the order is %v, expected the other streams right after the window", applied)
	}
	if first := slices.DeleteFunc(applied, func(label int) bool { return label < 0 }); len(first) != bulkCount+1 || !slices.IsSorted(first) {
		t.Fatalf("the order within the stream is %v", first)
	}

	proposeBacklog()
	if q.store.StartSession(custody.PeerBoot{}); group.countProposals() != bulkCount {
		t.Fatalf("%d bodies precede a new session, expected %d", group.countProposals(), bulkCount)
	}
	proposeBacklog()
	q.receiver.ReleaseMemory()
	finishProposals(replication.ErrNotLeader)
}

func TestLaggingFollowerDelaysOnlyBulk(t *testing.T) {
	d := startDownload(t, nil)
	group := d.host.replicas[1].group.(*postingGroup)
	group.isThrottled = true
	d.receiveChunks(3)
	d.requireCounts(1, 1, 0) // the start of the stream
	isCommitted := false
	d.getLeader().ProposeCommand(0, custody.Command{Operation: &custody.Expire{}}, nil, func(*custody.Result) { isCommitted = true })
	if d.scheduler.RunFor(time.Millisecond); !isCommitted {
		t.Fatal("a command without a body waited for the follower")
	}

	group.isThrottled = false
	d.scheduler.RunFor(2 * protocol.WriteTick)
	d.requireCounts(3, 3, 0)

	group.isThrottled = true
	d.getLeader().Queue.GetStream(d.handle.GetInfo().ID.Number).Spec.Priority = fleet.PriorityExpedited
	d.receiveChunks(2)
	d.requireCounts(5, 5, 0)
}

func TestStoredDownloadsDoNotDelayAnUpload(t *testing.T) {
	d := startDownload(t, nil)
	d.host.replicas[1].group.(*postingGroup).delay = time.Second
	d.receiveChunks(2 * leader.ReplicationBytes / testChunkBytes)
	isCommitted := false
	d.getLeader().bulk.ProposeBody(1<<20, 0, custody.Command{Operation: &custody.Append{}}, make([]byte, protocol.MaxAppendBytes), func(*custody.Result) { isCommitted = true })
	if d.scheduler.RunFor(time.Second + time.Millisecond); !isCommitted {
		t.Fatal("the append waited for the window of the received bytes")
	}
}

// A client sends no further partial append until one is answered, even if all its bytes are saved.
func TestDelayedUploadOfSmallPiecesProgressesEachSecond(t *testing.T) {
	for _, pieceBytes := range []int{2 * protocol.MinBulkPieceBytes, bulk.ProgressPieceBytes + 1} {
		for _, isHashed := range []bool{false, true} {
			d := startDownload(t, nil)
			group, stream := d.host.replicas[1].group.(*postingGroup), d.getLeader().Queue.GetStream(d.handle.GetInfo().ID.Number)
			group.isThrottled, stream.Out.IsHashed = true, isHashed
			d.handle.Close()
			d.host.StartAttach(stream.ID, 0, func(handle *client.Handle, _ error) { d.handle = handle })
			d.scheduler.RunFor(time.Millisecond)
			content := fuzzinput.GenerateSeed(1, 100*pieceBytes)
			for offset, saved := 0, uint64(0); offset < len(content); offset += pieceBytes {
				d.handle.Write(uint64(offset), content[offset:offset+pieceBytes])
				if d.scheduler.RunFor(500 * time.Millisecond); offset/pieceBytes%4 < 3 {
					continue
				}
				status := d.handle.PeekStatus()
				if status.Saved == saved || status.IsStalled {
					t.Fatalf("pieceBytes %d, isHashed %t: nothing was saved for 2 s, or the stream is stalled: %+v", pieceBytes, isHashed, status)
				}
				saved = status.Saved
			}
			group.isThrottled = false
			if d.scheduler.RunFor(time.Second); d.handle.PeekStatus().Saved != uint64(len(content)) {
				t.Errorf("pieceBytes %d, isHashed %t: the status is %+v, expected %d saved bytes", pieceBytes, isHashed, d.handle.PeekStatus(), len(content))
			}
		}
	}
}

func TestLaggingFollowerDoesNotStarveAnUpload(t *testing.T) {
	for _, isHashed := range []bool{false, true} {
		d := startDownload(t, nil)
		group, stream := d.host.replicas[1].group.(*postingGroup), d.getLeader().Queue.GetStream(d.handle.GetInfo().ID.Number)
		group.isThrottled, stream.Out.IsHashed = true, isHashed
		d.handle.Close()
		d.host.StartAttach(stream.ID, 0, func(handle *client.Handle, _ error) { d.handle = handle })
		d.scheduler.RunFor(time.Millisecond)
		content := fuzzinput.GenerateSeed(1, 5*protocol.MaxAppendBytes)
		d.handle.Write(0, content)
		d.handle.CloseWrite(uint64(len(content)))
		if d.scheduler.RunFor(2500 * time.Millisecond); d.handle.PeekStatus().Saved != protocol.MaxAppendBytes+2*bulk.ProgressPieceBytes {
			t.Fatalf("%d bytes were saved in 2.5 s, expected the first append and 2 pieces", d.handle.PeekStatus().Saved)
		}
		var saved []byte
		group.isThrottled = false
		d.scheduler.RunFor(time.Second)
		d.host.replicas[1].ReadExtents(stream.ID, stream.Out.Extents, 0, func(data []byte) { saved = data })
		if d.scheduler.RunFor(0); !d.handle.PeekStatus().IsFINSaved || !slices.Equal(saved, content) {
			t.Errorf("with isHashed %t, the status is %+v, or the saved bytes differ", isHashed, d.handle.PeekStatus())
		}
	}
}

func TestSmallPiecesOfAnUploadWaitForALaggingFollower(t *testing.T) {
	for byteCount, isExpected := range map[int]bool{100: true, 1400: false} {
		d, isCommitted := startDownload(t, nil), false
		d.host.replicas[1].group.(*postingGroup).isThrottled = true
		command := custody.Command{Operation: &custody.Append{Offset: protocol.MaxAppendBytes}}
		d.getLeader().bulk.ProposeBody(d.handle.GetInfo().ID.Number, protocol.MaxAppendBytes, command, make([]byte, byteCount), func(*custody.Result) { isCommitted = true })
		if d.scheduler.RunFor(time.Second); isCommitted != isExpected {
			t.Errorf("isCommitted is %t for %d bytes, expected %t", isCommitted, byteCount, isExpected)
		}
	}
}
