package server

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const testChunkBytes = 256 << 10

// postingGroup commits each proposal in a later callback of the loop.
type postingGroup struct {
	loop                loop.Loop
	machine             replication.StateMachine
	bodies              [][]byte
	delay, lastCommitAt time.Duration
	isThrottled         bool
	ignoresNextRead     bool
}

func (g *postingGroup) Propose(command, body []byte, done func(any, error)) {
	g.lastCommitAt = max(g.lastCommitAt, g.loop.Now()+time.Microsecond+g.delay)
	g.loop.NewTimer(func() {
		g.bodies = append(g.bodies, body)
		done(g.machine.Apply(replication.Entry{Index: uint64(len(g.bodies)), Command: command, BodyBytes: len(body)}), nil)
	}).Reset(g.lastCommitAt - g.loop.Now())
}

func (g *postingGroup) ReadBody(index uint64, done func([]byte, error)) {
	if g.ignoresNextRead {
		g.ignoresNextRead = false
		return
	}
	g.loop.Post(func() { done(g.bodies[index-1], nil) })
}

func (*postingGroup) FreeBody(uint64) {}

func (*postingGroup) Halt(err error) { panic(err) }

func (*postingGroup) SetRebuilding(bool) {}

func (g *postingGroup) IsThrottled(bool) bool { return g.isThrottled }

type idleLinks struct{}

func (idleLinks) Start(*fleet.Spacecraft, fleet.Fence, link.Store) {}
func (idleLinks) Stop(fleet.SpacecraftID)                          {}

// download is one gateway in virtual time. The test acts as the link and as the edge of one long reply.
type download struct {
	t             *testing.T
	scheduler     *loop.Scheduler
	host          *Host
	handle        *client.Handle
	receivedBytes uint64
}

func startDownload(t *testing.T, connection []byte) *download {
	d := &download{t: t, scheduler: loop.NewScheduler(1)}
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1}}})
	group, random := &postingGroup{loop: d.scheduler.NewLoop()}, rand.New(rand.NewPCG(1, 1))
	d.host = NewHost(Config{
		Loop: group.loop, Random: random, Links: idleLinks{}, Router: rpc.NewRouter(rpc.Config{Name: "gateway-1", Loop: group.loop, Random: random}),
		Clock:       fleet.ClockFunc(func() fleet.Time { return fleet.Time(1 << 60).Add(d.scheduler.Now()) }),
		GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 40 },
		GetPlan: func() *plan.Plan { return &plan.Plan{} },
	})
	group.machine = d.host.NewStateMachine(1, group)
	d.startTerm(1)
	open := &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: time.Hour}, Connection: connection}
	d.getLeader().ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) {
		d.getLeader().store.ReleaseStream(result.Stream.ID.Number, 0)
		d.getLeader().store.SaveReports([]custody.Report{{Number: result.Stream.ID.Number, Saved: 1 << 30}})
		d.host.StartAttach(result.Stream.ID, 0, func(handle *client.Handle, _ error) { d.handle = handle })
	})
	d.scheduler.RunFor(time.Second)
	return d
}

func (d *download) getLeader() *queueLeader { return d.host.replicas[1].queues[1] }

func (d *download) startTerm(term uint64) {
	d.host.replicas[1].StartLeading(fleet.Fence{Epoch: 1, Term: term})
	d.scheduler.RunFor(time.Millisecond)
}

func buildChunk(offset uint64) []byte {
	return bytes.Repeat([]byte{byte(offset / testChunkBytes)}, testChunkBytes)
}

func (d *download) receiveChunks(chunkCount int) {
	for range chunkCount {
		d.getLeader().receiver.SaveData(d.handle.GetInfo().ID.Number, d.receivedBytes, buildChunk(d.receivedBytes))
		d.receivedBytes += testChunkBytes
	}
	d.scheduler.RunFor(2 * protocol.WriteTick)
}

func (d *download) requireChunk(index uint64) {
	d.t.Helper()
	var actual []byte
	d.handle.StartRead(index*testChunkBytes, testChunkBytes, func(data []byte, _ error) { actual = data })
	if d.scheduler.RunFor(time.Millisecond); !bytes.Equal(actual, buildChunk(index*testChunkBytes)) {
		d.t.Fatalf("the read of chunk %d returned %d other bytes", index, len(actual))
	}
}

func (d *download) acknowledgeChunks(chunkCount uint64) {
	d.handle.MarkDelivered(chunkCount*testChunkBytes, false)
	d.scheduler.RunFor(client.ProgressInterval + 2*protocol.WriteTick)
}

// requireCounts checks how many chunks are reported durable to the spacecraft, were stored, and are buffered.
func (d *download) requireCounts(durableCount, storedCount, bufferedCount uint64) {
	d.t.Helper()
	view, _ := d.getLeader().store.GetStream(d.handle.GetInfo().ID.Number)
	actual := [...]uint64{view.Report.Durable, d.host.Counters.StoredReceivedBytes.Load(), uint64(leader.ReceiveMemoryBytes-d.host.budgets.ReceiveMemory.CountFreeBytes()) - uint64(d.getLeader().receiver.CountPendingBytes())}
	if expected := [...]uint64{durableCount * testChunkBytes, storedCount * testChunkBytes, bufferedCount * testChunkBytes}; actual != expected {
		d.t.Fatalf("the durable, stored and buffered bytes are %v, expected %v", actual, expected)
	}
}

func TestOnlyUnacknowledgedBytesAreStored(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.receiveChunks(3)
	d.requireChunk(0)
	d.requireChunk(1)
	d.requireCounts(0, 0, 3)
	d.acknowledgeChunks(2)
	d.requireCounts(2, 0, 1)
	d.scheduler.RunFor(protocol.BufferTimeout)
	d.requireCounts(3, 1, 0)
	d.requireChunk(2)
}

func TestBurstIsNotStoredWhileItsClientReadsForUpToThreeSeconds(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.receiveChunks(12)
	for count := range uint64(8) {
		d.acknowledgeChunks(count + 1)
	}
	d.requireCounts(8, 0, 4)
	d.acknowledgeChunks(9)
	d.requireCounts(12, 3, 0)
}

func TestStalledClientUsesNoBufferUntilItCatchesUp(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.receiveChunks(1)
	d.scheduler.RunFor(2 * protocol.BufferTimeout)
	d.receiveChunks(1)
	d.requireCounts(2, 2, 0)
	d.acknowledgeChunks(2)
	d.receiveChunks(1)
	d.requireCounts(2, 2, 1)
	d.requireChunk(2)
}

func TestStreamWithoutAConnectionIsStoredAtOnce(t *testing.T) {
	d := startDownload(t, nil)
	d.receiveChunks(2)
	d.requireCounts(2, 2, 0)
}

func TestCustomerWithoutCreditHasItsChunksStored(t *testing.T) {
	const capacity = leader.ReceiveMemoryBytes * 2 / 3 / testChunkBytes
	d := startDownload(t, []byte{1})
	d.receiveChunks(capacity)
	d.requireCounts(0, 0, capacity)
	d.receiveChunks(1)
	d.requireCounts(capacity+1, capacity+1, 0)
	d.requireChunk(1)
	d.requireChunk(2)
}

func TestChunksThatWaitForASlowLogAreReadAndThenNotStored(t *testing.T) {
	d := startDownload(t, []byte{1})
	blocker := &credit.Transfer{Customer: 1, ByteCount: 1 << 30, OnStart: func() {}}
	d.host.replicas[1].receiveWindow.AddTransfer(blocker)
	d.receiveChunks(3)
	d.scheduler.RunFor(2 * protocol.BufferTimeout)
	d.requireChunk(0)
	d.acknowledgeChunks(2)
	if pendingBytes := d.getLeader().receiver.CountPendingBytes(); pendingBytes != testChunkBytes {
		t.Fatalf("%d bytes wait for the log, expected %d", pendingBytes, testChunkBytes)
	}
	blocker.Finish()
	d.scheduler.RunFor(2 * protocol.WriteTick)
	d.requireCounts(3, 1, 0)
}

func TestNewSessionStoresTheBytesOfThePreviousOne(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.receiveChunks(2)
	d.getLeader().store.StartSession(custody.PeerBoot{ID: 2})
	d.scheduler.RunFor(2 * protocol.WriteTick)
	d.requireCounts(2, 2, 0)
}

func TestCancelFreesTheBuffer(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.receiveChunks(2)
	d.host.StartCancel(d.handle.GetInfo().ID, func(custody.StreamInfo, error) {})
	d.scheduler.RunFor(2 * protocol.BufferTimeout)
	d.requireCounts(0, 0, 0)
}

func TestNewLeaderAcceptsTheACKOfBytesThatItNeverHad(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.receiveChunks(3)
	d.requireChunk(0)
	d.host.replicas[1].StopLeading()
	d.startTerm(2)
	d.requireCounts(0, 0, 0)
	d.acknowledgeChunks(1)
	d.requireCounts(1, 0, 0)
	d.receivedBytes = testChunkBytes
	d.receiveChunks(1)
	d.requireChunk(1)
}

func TestReadFromAnotherGatewayJoinsStoredAndBufferedChunks(t *testing.T) {
	d := startDownload(t, []byte{1})
	d.receiveChunks(3)
	d.scheduler.RunFor(protocol.BufferTimeout)
	d.receiveChunks(2)
	d.requireCounts(3, 3, 2)
	replica, id := d.host.replicas[1], d.handle.GetInfo().ID
	request := &protocol.ReadRequest{Stream: id, MaxBufferedBytes: 4 * testChunkBytes}
	extents, _ := replica.findReadable(replica.machine.GetStream(id), request)
	if buffered := replica.readBufferAfter(request, extents); len(extents) != 3 || !bytes.Equal(bytes.Join(buffered, nil), buildChunk(3*testChunkBytes)) {
		t.Errorf("the read has %d extents and %d buffered chunks, expected 3 and the fourth chunk", len(extents), len(buffered))
	}
}
