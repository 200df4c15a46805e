package server

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
)

const exportChunkBytes = 64 << 10

// exportFixture has stream 1, of two chunks, from a customer with a bucket.
type exportFixture struct {
	*streamLimitFixture
	leader  *queueLeader
	offered []shard.BufferedStream
}

// startExport delivers the first chunk before the stream's opening is committed.
func startExport(t *testing.T, priority fleet.Priority) *exportFixture {
	return startExportAtPort(t, priority, 7)
}

func startExportAtPort(t *testing.T, priority fleet.Priority, port uint16) *exportFixture {
	f := &exportFixture{streamLimitFixture: startStreamLimitFixture(t, "")}
	host := f.hosts["leader"]
	f.leader, host.config.GetRegistry().GetCustomer(1).Bucket.URL = host.replicas[1].queues[1], "s3://imagery"
	host.SetExportHandler(func(stream shard.BufferedStream) { f.offered = append(f.offered, stream) })
	spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, port), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Priority: priority}
	f.leader.store.SaveReports([]custody.Report{{Number: 1, Spec: spec, Saved: 2 * exportChunkBytes, End: custody.EndFIN}})
	f.receiveChunk(0)
	return f
}

func (f *exportFixture) receiveChunk(index uint64) {
	f.leader.receiver.SaveData(1, index*exportChunkBytes, make([]byte, exportChunkBytes))
	f.RunFor(time.Second)
}

// requireState checks a follower's record of the stream.
func (f *exportFixture) requireState(t *testing.T, expectedDurableBytes, expectedStoredBytes uint64) {
	t.Helper()
	f.RunFor(time.Second)
	stream := f.hosts["follower"].replicas[1].machine.GetStream(f.leader.BuildID(1))
	if isAnswered := stream.Out.End == custody.EndFIN; stream.In.Saved != expectedDurableBytes || stream.In.CountHeldBytes() != expectedStoredBytes || isAnswered != (expectedDurableBytes == 2*exportChunkBytes) {
		t.Fatalf("the stream has %+v and isAnswered %t, expected %d durable and %d stored bytes", stream.In, isAnswered, expectedDurableBytes, expectedStoredBytes)
	}
}

func (f *exportFixture) requireFreeMemory(t *testing.T) {
	t.Helper()
	if usedBytes := f.leader.host.budgets.ExportMemory.CountUsedBytes(); usedBytes != 0 || f.leader.receiver.CountExportOpenings() > 0 {
		t.Errorf("the exports hold %d bytes and %d openings", usedBytes, f.leader.receiver.CountExportOpenings())
	}
}

func TestBufferedStreamIsDurableOnlyOnceItIsExportedOrStored(t *testing.T) {
	for isExported, expectedStoredBytes := range map[bool]uint64{true: 0, false: 2 * exportChunkBytes} {
		f := startExport(t, fleet.PriorityBulk)
		f.receiveChunk(1)
		f.requireState(t, 0, 0)
		f.offered[0].Finish(isExported)
		f.requireState(t, 2*exportChunkBytes, expectedStoredBytes)
		f.requireFreeMemory(t)
	}
}

func TestStreamThatStallsIsStoredUntilItContinues(t *testing.T) {
	f := startExport(t, fleet.PriorityNormal)
	f.RunFor(receive.ExportStallTimeout)
	f.requireState(t, exportChunkBytes, exportChunkBytes)
	f.receiveChunk(1)
	if f.requireState(t, exportChunkBytes, exportChunkBytes); f.offered[0].Offset != exportChunkBytes || len(f.offered[0].Chunks) != 1 {
		t.Errorf("the offer has %d chunks from offset %d, expected only the second", len(f.offered[0].Chunks), f.offered[0].Offset)
	}
	f.offered[0].Finish(true)
	f.requireState(t, 2*exportChunkBytes, 0)
	f.requireFreeMemory(t)
}

func TestStreamIsStoredWhileItsExportHangs(t *testing.T) {
	f := startExport(t, fleet.PriorityNormal)
	f.receiveChunk(1)
	f.RunFor(receive.ExportTimeout)
	f.requireState(t, 2*exportChunkBytes, 2*exportChunkBytes)
	f.offered[0].Finish(true)
	f.requireState(t, 2*exportChunkBytes, 0)
	f.requireFreeMemory(t)
}

func TestExpeditedStreamIsStoredAtOnce(t *testing.T) {
	startExport(t, fleet.PriorityExpedited).requireState(t, exportChunkBytes, exportChunkBytes)
	startExportAtPort(t, fleet.PriorityBulk, fleet.InboxPort{Priority: fleet.PriorityExpedited}.Encode()).requireState(t, exportChunkBytes, exportChunkBytes)
}

func TestBytesThatWaitForABucketCountTowardsTheirPriority(t *testing.T) {
	f := startExport(t, fleet.PriorityBulk)
	f.leader.Spacecraft.DownlinkLimitBytes = 3 * (exportChunkBytes + 1000) // The spacecraft has three customers.
	f.leader.receiver.Pressure.UpdatePressure()
	if class := f.leader.receiver.Pressure.GetStorageClass(1, 1, true); class != admission.StorageNone {
		t.Errorf("the storage class is %d, expected a bulk stream to leave the rest of the share to the other priorities", class)
	}
}

func TestFormerLeaderConfirmsNoExport(t *testing.T) {
	f := startExport(t, fleet.PriorityNormal)
	f.receiveChunk(1)
	f.leader.shard.StopLeading()
	f.leader.shard.StartLeading(fleet.Fence{Term: 2})
	f.offered[0].Finish(true)
	f.requireState(t, 0, 0)
	f.requireFreeMemory(t)
}

func TestBytesOfAnUnconfirmedExportAreInDoubt(t *testing.T) {
	f := startExport(t, fleet.PriorityNormal)
	var readLimits []uint64
	f.leader.host.SetExportHandler(func(shard.BufferedStream) {
		readLimits = append(readLimits, f.leader.Queue.GetStream(1).In.GetReadLimit())
	})
	if f.receiveChunk(1); !slices.Equal(readLimits, []uint64{2 * exportChunkBytes}) {
		t.Errorf("the committed read limits at the offers are %v, expected one of %d", readLimits, 2*exportChunkBytes)
	}
	f.leader.ProposeCommand(1, custody.Command{Operation: &custody.Cancel{}}, nil, nil)
	f.RunFor(time.Second)
	stream := f.hosts["follower"].replicas[1].machine.GetStream(f.leader.BuildID(1))
	if event := stream.BuildEvent(custody.EventKind(stream.State)); stream.State != custody.StateCancelled || event.InDoubtBytes != 2*exportChunkBytes {
		t.Errorf("the outcome is %+v, expected a cancellation with %d bytes in doubt", event, 2*exportChunkBytes)
	}
}

func TestStreamThatArrivedInTimeDoesNotExpireDuringItsExport(t *testing.T) {
	f := startExport(t, fleet.PriorityNormal)
	f.receiveChunk(1)
	f.leader.store.SaveReports([]custody.Report{{Number: 1, Saved: 2 * exportChunkBytes, End: custody.EndFIN, IsCut: true, ExpiredEnd: 2 * exportChunkBytes}})
	f.requireState(t, 2*exportChunkBytes, 2*exportChunkBytes)
	f.offered[0].Finish(true)
	f.requireState(t, 2*exportChunkBytes, 0)
	f.requireFreeMemory(t)
}
