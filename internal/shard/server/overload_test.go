package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestCommitBacklogPausesOnlyLongStreams(t *testing.T) {
	const overloadBytes = 58 << 20 // The next MiB exceeds two thirds of receiveMemoryBytes.
	scheduler := loop.NewScheduler(1)
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1}}, Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1}}})
	host := newManualHost(scheduler, Config{
		Clock:       fleet.ClockFunc(func() fleet.Time { return 1 }),
		GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 40 },
		GetPlan: func() *plan.Plan { return &plan.Plan{} },
	})
	q, group := addManualShard(host)
	shard := q.shard
	host.replicas, shard.queues = map[fleet.GroupID]*replica{1: shard}, map[fleet.SpacecraftID]*queueLeader{1: q}
	openStream := func(peerSavedBytes uint64) uint64 {
		command := custody.Command{Stream: q.BuildID(0), Operation: &custody.Open{Spec: custody.Spec{Customer: 1}}}
		stream := shard.machine.Apply(peerSavedBytes, &command, 0).Stream
		stream.In.PeerSaved = peerSavedBytes
		return stream.ID.Number
	}
	short, long := openStream(1000), openStream(1<<30)
	checkPaused := func(isExpected bool) {
		t.Helper()
		scheduler.RunFor(2 * receive.PressurePollInterval)
		shortView, _ := q.store.GetStream(short)
		if longView, _ := q.store.GetStream(long); shortView.Report.IsPaused || longView.Report.IsPaused != isExpected {
			t.Fatalf("IsPaused is %t for the short and %t for the long stream, expected false and %t", shortView.Report.IsPaused, longView.Report.IsPaused, isExpected)
		}
	}
	for data := make([]byte, 1<<20); q.receiver.CountPendingBytes() < overloadBytes; {
		q.receiver.SaveData(long, uint64(q.receiver.CountPendingBytes()), data)
	}
	checkPaused(false)
	q.receiver.SaveData(long, overloadBytes, make([]byte, 1<<20))
	checkPaused(true)
	stream := q.Queue.GetStream(long)
	for q.receiver.CountPendingBytes() > overloadBytes/2 {
		stream.In.Saved += 1 << 20
		q.receiver.ObserveStream(long, stream)
		group.commitNext()
	}
	checkPaused(false)
}

// startCongestedDownload has every commit take several times congestedCommitDelay.
func startCongestedDownload(t *testing.T) *download {
	d := startDownload(t, []byte{1})
	d.setCommitDelay(3 * congestedCommitDelay)
	return d
}

func (d *download) setCommitDelay(delay time.Duration) {
	d.host.replicas[1].group.(*postingGroup).delay = delay
	for range 128 {
		d.getLeader().ProposeCommand(0, custody.Command{Operation: &custody.Expire{}}, nil, nil)
	}
	d.scheduler.RunFor(delay + 2*protocol.WriteTick)
}

func (d *download) requirePaused(isExpected bool) {
	d.t.Helper()
	if view, _ := d.getLeader().store.GetStream(d.handle.GetInfo().ID.Number); view.Report.IsPaused != isExpected {
		d.t.Fatalf("IsPaused is %t, expected %t", view.Report.IsPaused, isExpected)
	}
}

func TestCongestedNodeWaitsLongerBeforeItStores(t *testing.T) {
	d := startCongestedDownload(t)
	d.receiveChunks(3)
	d.scheduler.RunFor(2 * protocol.BufferTimeout)
	d.requireChunk(0)
	d.acknowledgeChunks(2)
	d.requireCounts(2, 0, 0)
	d.scheduler.RunFor(protocol.CongestedBufferTimeout - 2*protocol.BufferTimeout)
	d.requireCounts(3, 1, 0)
}

func TestOverdueChunksAreStoredOnceCongestionEnds(t *testing.T) {
	d := startCongestedDownload(t)
	d.receiveChunks(3)
	d.scheduler.RunFor(3 * protocol.BufferTimeout / 2)
	d.requireCounts(0, 0, 0)
	d.setCommitDelay(0)
	d.requireCounts(3, 3, 0)
}

func TestCustomerIsPausedOnlyWhileItHoldsMoreThanItsShare(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.host.replicas[1].receiveWindow.AddTransfer(&credit.Transfer{ByteCount: 1 << 30, OnStart: func() {}})
	credit.NewAccounts(d.host.budgets.ReceiveMemory).ChargeBytes(2, leader.ReceiveMemoryBytes-9*testChunkBytes)
	d.receiveChunks(5)
	d.scheduler.RunFor(receive.PressurePollInterval)
	d.requirePaused(false)
	d.receiveChunks(3)
	d.scheduler.RunFor(receive.PressurePollInterval)
	d.requirePaused(true)
	for _, chunkCount := range []uint64{2, 3} {
		d.acknowledgeChunks(chunkCount)
		d.scheduler.RunFor(receive.PressurePollInterval)
		d.requirePaused(chunkCount == 2)
	}
}

func TestFullBufferEndsWithTheOverdraft(t *testing.T) {
	d := startCongestedDownload(t)
	d.receiveChunks(1)
	others := credit.NewAccounts(d.host.budgets.ReceiveMemory)
	others.ChargeBytes(2, leader.ReceiveMemoryBytes+receive.MaxOverdraftBytes)
	if d.scheduler.RunFor(receive.PressurePollInterval); !d.getLeader().store.IsBufferFull() {
		t.Fatal("IsBufferFull is false beyond maxOverdraftBytes")
	}
	d.requirePaused(true)
	d.acknowledgeChunks(1)
	if d.scheduler.RunFor(receive.PressurePollInterval); d.getLeader().store.IsBufferFull() {
		t.Fatal("IsBufferFull is true without unsaved bytes")
	}
	d.requirePaused(false)
}

func TestOneBurstOfAFastLinkIsNoOverload(t *testing.T) {
	d := startDownload(t, []byte{1})
	start := d.host.config.Clock.Now()
	contacts, err := plan.New(1, 0, []fleet.Contact{{
		Station: "gs", Spacecraft: "sat", Start: start, End: start.Add(time.Minute), Rates: []fleet.RatePeriod{{Start: start, DownlinkBPS: 800e6}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	d.getLeader().Spacecraft.Name, d.host.config.GetPlan = "sat", func() *plan.Plan { return contacts }
	d.receiveChunks(1)
	for _, isExpected := range []bool{false, true} {
		credit.NewAccounts(d.host.budgets.ReceiveMemory).ChargeBytes(2, 2*leader.ReceiveMemoryBytes)
		d.scheduler.RunFor(receive.PressurePollInterval)
		d.requirePaused(isExpected)
	}
}

func TestCongestedNodePausesADownloadUntilItsClientCatchesUp(t *testing.T) {
	d := startCongestedDownload(t)
	d.receiveChunks(4)
	d.scheduler.RunFor(receive.PressurePollInterval)
	d.requirePaused(false)
	d.scheduler.RunFor(protocol.BufferTimeout)
	d.requirePaused(true)
	d.acknowledgeChunks(3)
	d.scheduler.RunFor(receive.PressurePollInterval)
	d.requirePaused(false)
}

func TestLateClientStaysPausedUntilItHasReadTheStoredBytes(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		d := startDownload(t, []byte{1})
		group := d.host.replicas[1].group.(*postingGroup)
		group.isThrottled = true
		d.receiveChunks(4)
		d.scheduler.RunFor(2 * protocol.BufferTimeout)
		group.isThrottled = false
		d.scheduler.RunFor(time.Second)
		d.requireCounts(4, 4, 0)
		if d.requirePaused(true); isStalled {
			d.scheduler.RunFor(receive.LateClientTimeout)
		} else {
			d.acknowledgeChunks(3)
		}
		d.requirePaused(false)
	}
}
