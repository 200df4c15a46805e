package server

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/merge"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire/fuzzinput"
)

type absentLinks struct{}

func (absentLinks) Start(*fleet.Spacecraft, fleet.Fence, link.Store) {}
func (absentLinks) Stop(fleet.SpacecraftID)                          {}

// startIndexFixture runs one gateway in virtual time. Customers 1 and 2 each have an open stream.
func startIndexFixture(t *testing.T) (scheduler *loop.Scheduler, q *queueLeader, streams []*custody.Stream) {
	scheduler = loop.NewScheduler(1)
	records := fleet.Records{Groups: []fleet.Placement{{Group: 1, Epoch: 1, Replicas: []string{"gateway"}}}, Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}}
	for id := byte(1); id <= 2; id++ {
		records.Customers = append(records.Customers, fleet.Customer{ID: fleet.CustomerID(id)})
		records.Payloads = append(records.Payloads, fleet.Payload{Spacecraft: 1, Customer: fleet.CustomerID(id), Address: netip.AddrFrom4([4]byte{10, 128, 1, id})})
	}
	nodeLoop, random, registry := scheduler.NewLoop(), rand.New(rand.NewPCG(1, 2)), fleet.NewRegistry(records)
	host := NewHost(Config{
		Loop: nodeLoop, Random: random, Links: absentLinks{}, Router: rpc.NewRouter(rpc.Config{Name: "gateway", Loop: nodeLoop, Random: random}),
		Clock:       fleet.ClockFunc(func() fleet.Time { return fleet.Time(1e18).Add(scheduler.Now()) }),
		GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 40 },
		GetPlan: func() *plan.Plan { return &plan.Plan{} },
	})
	replicas, err := replication.Open(replication.Config{
		Name: "gateway", Loop: nodeLoop, FS: vfs.NewMemory(), Random: random, Logger: slog.New(slog.DiscardHandler), NewStateMachine: host.NewStateMachine,
	})
	if err != nil {
		t.Fatal(err)
	}
	replicas.SetPlacements(records.Groups, true)
	scheduler.RunFor(time.Second)
	q = host.replicas[1].queues[1]
	for _, payload := range records.Payloads {
		open := &custody.Open{Spec: custody.Spec{Customer: payload.Customer, PayloadAddress: netip.AddrPortFrom(payload.Address, 7), Lifetime: time.Hour}}
		q.ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) { streams = append(streams, result.Stream) })
	}
	scheduler.RunFor(time.Second)
	return scheduler, q, streams
}

func TestSmallExtentsAreMergedInBothDirections(t *testing.T) {
	const writeBytes, writeCount = 1000, 1000
	scheduler, q, streams := startIndexFixture(t)
	stream, content := streams[0], make([]byte, writeBytes*writeCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for offset := uint64(0); offset < uint64(len(content)); offset += writeBytes {
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: offset}}, content[offset:][:writeBytes], nil)
		q.receiver.SaveData(stream.ID.Number, offset, content[offset:][:writeBytes])
		scheduler.RunFor(5 * time.Millisecond)
	}
	scheduler.RunFor(merge.MaxCollectionTime + 3*merge.Delay)
	for _, isInbound := range []bool{false, true} {
		var stored []byte
		extents := stream.GetBuffer(isInbound).Extents
		q.shard.ReadExtents(stream.ID, extents, 0, func(data []byte) { stored = data })
		if scheduler.RunFor(time.Second); len(extents) > 16 || !bytes.Equal(stored, content) {
			t.Errorf("with isInbound %t, %d extents hold %d bytes; expected at most 16 with the written content", isInbound, len(extents), len(stored))
		}
	}
	if state := q.host.index; !state.IsIdle() {
		t.Errorf("the merge state is %+v, expected it idle", state)
	}
}

func TestFullIndexRefusesOnlyCustomersAboveTheGuarantee(t *testing.T) {
	scheduler, q, streams := startIndexFixture(t)
	usage := q.Queue.GetCustomerUsage(1)
	for _, extentCount := range []int{10_000, 400_000, 10_000} {
		usage.OutboundExtentCount, usage.InboundExtentCount = extentCount, extentCount
		q.Queue.GetCustomerUsage(2).OutboundExtentCount = 100
		q.host.usage.scheduleUpdate()
		scheduler.RunFor(usageUpdateInterval)
		q.receiver.Pressure.UpdatePressure()
		for _, stream := range streams {
			isRefused, isPaused := q.admission.findRefusalReason(&stream.Spec, 1, false) == shard.ReasonQueueFull, q.receiver.Pressure.GetStoragePressure(stream.Spec.Customer) == admission.PressureFull
			if expected := extentCount == 400_000 && stream.Spec.Customer == 1; isRefused != expected || isPaused != expected {
				t.Errorf("with %d extents, customer %d has isRefused %t and isPaused %t, expected %t", extentCount, stream.Spec.Customer, isRefused, isPaused, expected)
			}
		}
	}
}

func TestSlowWritersDoNotFillTheIndex(t *testing.T) {
	const streamCount, writeCount = 4000, 170 // Unmerged, that is above admission.MaxIndexBytes.
	scheduler, q, streams := startIndexFixture(t)
	spec := streams[0].Spec
	for range streamCount {
		q.ProposeCommand(0, custody.Command{Operation: &custody.Open{Spec: spec}}, nil, func(result *custody.Result) { streams = append(streams, result.Stream) })
	}
	for offset := range uint64(writeCount) {
		if scheduler.RunFor(time.Second); q.admission.findRefusalReason(&spec, 1, false) != "" {
			t.Fatalf("a new stream is refused after %d writes to each, with %d extents", offset, q.host.totals.ExtentCount.Load())
		}
		for _, stream := range streams {
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: offset}}, []byte{byte(offset)}, nil)
		}
	}
}

func TestSlowWritersAreMergedWithoutNetworkCredit(t *testing.T) {
	const streamCount, writeCount, writeBytes = 200, 400, 100
	scheduler, q, streams := startIndexFixture(t)
	spec := streams[0].Spec
	spec.Lifetime = 24 * time.Hour
	for range streamCount {
		q.ProposeCommand(0, custody.Command{Operation: &custody.Open{Spec: spec}}, nil, func(result *custody.Result) { streams = append(streams, result.Stream) })
	}
	q.Queue.GetCustomerUsage(2).OutboundExtentCount = merge.LargeIndexExtentCount
	for range 2 {
		q.shard.receiveWindow.AddTransfer(&credit.Transfer{ByteCount: 1 << 30, OnStart: func() {}})
	}
	for index := range uint64(writeCount) {
		scheduler.RunFor(time.Second)
		for _, stream := range streams {
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: index * writeBytes}}, make([]byte, writeBytes), nil)
		}
	}
	for _, stream := range streams {
		if count := len(stream.Out.Extents); count > 30 || stream.Out.Saved < (writeCount-1)*writeBytes {
			t.Fatalf("a stream has %d bytes in %d extents, expected all its writes in at most 30", stream.Out.Saved, count)
		}
	}
}

func TestSkippedRunsAreMergedLater(t *testing.T) {
	for _, hasLeaderChanged := range []bool{false, true} {
		scheduler, q, streams := startIndexFixture(t)
		freeBytes := uint64(0)
		q.host.config.GetShardFreeBytes = func(fleet.GroupID) uint64 { return freeBytes }
		for offset := range uint64(100) {
			q.ProposeCommand(streams[0].ID.Number, custody.Command{Operation: &custody.Append{Offset: offset}}, []byte{1}, nil)
		}
		if scheduler.RunFor(3 * merge.Delay); hasLeaderChanged {
			q.stop()
			scheduler.RunFor(3 * merge.Delay)
			q.shard.queues[1] = startQueueLeader(q.shard, q.Spacecraft)
		}
		freeBytes = 1 << 40
		if scheduler.RunFor(3 * merge.Delay); len(streams[0].Out.Extents) != 1 {
			t.Errorf("with hasLeaderChanged %t, the stream has %d extents, expected 1", hasLeaderChanged, len(streams[0].Out.Extents))
		}
	}
}

func TestFullIndexAdmitsAnExpeditedCommand(t *testing.T) {
	scheduler, q, _ := startIndexFixture(t)
	q.Queue.GetCustomerUsage(1).OutboundExtentCount = 1_000_000
	q.host.usage.scheduleUpdate()
	scheduler.RunFor(usageUpdateInterval)
	if reason := q.admission.findRefusalReason(&custody.Spec{Customer: 1, Priority: fleet.PriorityExpedited}, 0, false); reason != "" {
		t.Errorf("the command is refused with %s", reason)
	}
}

func TestMergesOfSlowWritersKeepEveryByteAndReadFewExtents(t *testing.T) {
	const streamCount, writeCount = 20, 200
	g := startGroundLeader(t)
	g.replicas[1].queues[1].Queue.GetCustomerUsage(99).OutboundExtentCount = merge.LargeIndexExtentCount
	handles, contents := make([]*client.Handle, streamCount), make([][]byte, streamCount)
	for index := range handles {
		handles[index] = g.requireOpen("")
	}
	group := g.replicas[1].group.(*localGroup)
	for range writeCount {
		for index, handle := range handles {
			if g.Random.IntN(10) == 0 {
				continue
			}
			data := fuzzinput.GenerateSeed(g.Random.Uint64(), 1+g.Random.IntN(20)+1500*(index%2)*(g.Random.IntN(30)/29))
			handle.Write(uint64(len(contents[index])), data)
			contents[index] = append(contents[index], data...)
		}
		g.RunFor(time.Second)
	}
	if g.RunFor(3 * merge.MaxCollectionTime); group.readCount > streamCount*writeCount/2 || !g.index.IsIdle() {
		t.Errorf("%d writes caused %d reads, and left the merge state %+v", streamCount*writeCount, group.readCount, g.index)
	}
	for index, handle := range handles {
		var saved []byte
		stream := g.replicas[1].machine.GetStream(handle.GetInfo().ID)
		g.replicas[1].ReadExtents(stream.ID, stream.Out.Extents, 0, func(data []byte) { saved = data })
		if g.RunFor(0); !bytes.Equal(saved, contents[index]) || len(stream.Out.Extents) > merge.BatchLength {
			t.Errorf("stream %d has %d bytes in %d extents, expected the %d that were written", index, len(saved), len(stream.Out.Extents), len(contents[index]))
		}
	}
}

func TestNewLeaderSpreadsTheMergesThatItInherits(t *testing.T) {
	const streamCount, extentCount = 400, 2 * merge.BatchLength
	scheduler, q, streams := startIndexFixture(t)
	open := custody.Open{Spec: streams[0].Spec}
	for streams = nil; len(streams) < streamCount; scheduler.RunFor(10 * time.Millisecond) {
		q.ProposeCommand(0, custody.Command{Operation: new(open)}, nil, func(result *custody.Result) { streams = append(streams, result.Stream) })
	}
	for offset := range uint64(extentCount) {
		for _, stream := range streams {
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: offset}}, []byte{1}, nil)
		}
	}
	q.stop()
	delete(q.shard.queues, 1)
	scheduler.RunFor(merge.Delay)
	q.shard.queues[1] = startQueueLeader(q.shard, q.Spacecraft)
	countMerged := func() (count int) {
		for _, stream := range streams {
			if len(stream.Out.Extents) < extentCount {
				count++
			}
		}
		return count
	}
	if scheduler.RunFor(merge.Delay + time.Second); countMerged() > streamCount/2 {
		t.Errorf("%d of %d streams were merged in the first second, expected at most half", countMerged(), streamCount)
	}
	if scheduler.RunFor(3 * merge.Delay); countMerged() < len(streams) {
		t.Errorf("%d streams were merged, expected %d", countMerged(), len(streams))
	}
}

func TestLargeExtentsAreMergedOnlyInAnIndexThatOutweighsItsStreams(t *testing.T) {
	const writeCount, streamCount = 32, 10_000
	const spareCount = merge.SpareExtentsPerStream * (streamCount + 10)
	for _, test := range []struct {
		writeBytes  uint64
		customer    fleet.CustomerID
		extentCount int
		isMerged    bool
	}{
		{40 << 10, 2, spareCount, false}, {40 << 10, 2, spareCount + merge.LargeIndexExtentCount, true},
		{10 << 10, 2, spareCount / 2, false}, {10 << 10, 2, spareCount, true}, {10 << 10, 1, spareCount / 2, true}, {1 << 10, 2, spareCount / 2, true},
	} {
		scheduler, q, streams := startIndexFixture(t)
		usage, writeBytes := q.Queue.GetCustomerUsage(test.customer), test.writeBytes
		usage.OutboundExtentCount, usage.StreamCount = test.extentCount, streamCount
		for index := range uint64(writeCount) {
			q.ProposeCommand(streams[0].ID.Number, custody.Command{Operation: &custody.Append{Offset: index * writeBytes}}, make([]byte, writeBytes), nil)
			scheduler.RunFor(5 * time.Millisecond)
		}
		if scheduler.RunFor(merge.MaxCollectionTime + 3*merge.Delay); (len(streams[0].Out.Extents) < writeCount) != test.isMerged {
			t.Errorf("with %+v, %d writes of customer 1 have %d extents", test, writeCount, len(streams[0].Out.Extents))
		}
	}
}
