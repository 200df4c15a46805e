package server

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
)

func (d *download) isPaused() bool {
	view, _ := d.getLeader().store.GetStream(d.handle.GetInfo().ID.Number)
	return view.Report.IsPaused
}

func TestReaderThatFreesNothingIsPausedOnlyAtTheWholeShare(t *testing.T) {
	d := startDownload(t, nil)
	q, id := d.getLeader(), d.handle.GetInfo().ID
	q.Spacecraft.DownlinkLimitBytes = 64 * testChunkBytes
	d.receiveChunks(60)
	if d.scheduler.RunFor(time.Second); !d.isPaused() {
		t.Fatal("an unread stream is not paused above seven eighths of the share")
	}
	wasLinkNotified := false
	q.Changes.Subscribe(func(uint64) { wasLinkNotified = true }, func() {})
	d.host.StartRead(id, d.receivedBytes, func([]byte, error) {})
	if d.scheduler.RunFor(time.Second); d.isPaused() || !wasLinkNotified {
		t.Fatalf("with a read at the end, isPaused is %t and wasLinkNotified is %t", d.isPaused(), wasLinkNotified)
	}
	d.receiveChunks(4)
	d.host.StartRead(id, d.receivedBytes, func([]byte, error) {})
	if d.scheduler.RunFor(time.Second); !d.isPaused() {
		t.Fatal("the stream is not paused at the whole share")
	}
	if !q.shard.describeStream(q.Queue.GetStream(id.Number)).Info.IsReplyPaused {
		t.Error("the stream's description omits the pause")
	}
}

func TestStreamWithAReaderAndNoBytesReceivesOnAFullDisk(t *testing.T) {
	d := startDownload(t, nil)
	d.host.config.GetShardFreeBytes = func(fleet.GroupID) uint64 { return receive.ReceiveHeadroomBytes / 2 }
	q, id := d.getLeader(), d.handle.GetInfo().ID
	if q.receiver.Pressure.UpdatePressure(); !d.isPaused() {
		t.Fatal("a stream without a reader is not paused")
	}
	d.host.StartRead(id, 0, func([]byte, error) {})
	d.scheduler.RunFor(time.Second)
	if class := q.store.GetStorageClass(1, id.Number, false); d.isPaused() || class != admission.StorageReserve {
		t.Fatalf("with a reader, isPaused is %t and the storage class is %d", d.isPaused(), class)
	}
	for _, heldBytes := range []int64{2 * fleet.DefaultDownlinkLimitBytes, 0} { // Other streams hold them.
		q.Queue.GetCustomerUsage(1).InboundBytes = heldBytes
		if q.receiver.Pressure.UpdatePressure(); d.isPaused() != (heldBytes > 0) {
			t.Fatalf("while its customer holds %d bytes, isPaused is %t", heldBytes, d.isPaused())
		}
	}
	if d.receiveChunks(1); !d.isPaused() || q.store.GetStorageClass(1, id.Number, false) != admission.StorageDefault {
		t.Fatal("a stream that holds bytes is not paused, or may use the reserve")
	}
}

func TestDownlinkLimitDoesNotPauseTheUplink(t *testing.T) {
	l := startLocalLeader(1, nil)
	l.addFlow()
	q := l.replicas[1].queues[1]
	q.Spacecraft.DownlinkLimitBytes, q.Queue.GetCustomerUsage(1).InboundBytes = 8<<20, 16<<20
	if q.receiver.Pressure.UpdatePressure(); q.receiver.Pressure.GetStoragePressure(1) != admission.PressureNone {
		t.Errorf("the pressure on board is %+v, expected none", q.receiver.Pressure.GetStoragePressure(1))
	}
}

func (f *streamLimitFixture) receiveInboxFile(number uint64) {
	q := f.hosts["leader"].replicas[1].queues[1]
	spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, 7), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Lifetime: time.Hour}
	q.store.SaveReports([]custody.Report{{Number: number, Spec: spec, Saved: 700}})
	q.receiver.SaveData(number, 0, make([]byte, 700))
	f.RunFor(time.Second)
}

func TestInboxLeavesTheLastEighthOfTheShare(t *testing.T) {
	f := startStreamLimitFixture(t, "")
	q := f.hosts["leader"].replicas[1].queues[1]
	q.Spacecraft.DownlinkLimitBytes = 3 * 800
	f.receiveInboxFile(1)
	view, _ := q.store.GetStream(1)
	actual := [3]admission.StorageClass{q.store.GetStorageClass(1, 1, false), q.store.GetStorageClass(1, 3, true), q.store.GetStorageClass(1, 3, false)}
	if expected := [3]admission.StorageClass{admission.StorageNone, admission.StorageNone, admission.StorageDefault}; actual != expected || !view.Report.IsPaused {
		t.Errorf("the classes of an inbox stream, a new one and another stream are %v, expected %v; IsPaused is %t", actual, expected, view.Report.IsPaused)
	}
}

func TestInboxFilesDoNotCountTowardTheStreamLimitOfCommands(t *testing.T) {
	f := startStreamLimitFixture(t, "leader")
	for index := range uint64(testStreamLimit) {
		f.receiveInboxFile(2*index + 1)
	}
	f.openUntilRefused(t, 1, testGuaranteedCount)
}

func TestBurstOfOpensStopsAtTheStreamLimit(t *testing.T) {
	g := startGroundLeader(t)
	g.replicas[1].queues[1].Queue.GetCustomerUsage(1).StreamCount = admission.MaxStreamCount - 3
	admittedCount := 0
	for range 10 {
		g.StartOpen(g.request, func(_ *client.Handle, err error) {
			if err == nil {
				admittedCount++
			}
		})
	}
	if g.RunFor(time.Second); admittedCount != 3 {
		t.Errorf("%d streams were admitted, expected 3", admittedCount)
	}
}

func TestDatagramsFillOnlyTheirOwnCustomersIndex(t *testing.T) {
	scheduler, q, streams := startIndexFixture(t)
	q.shard.machine.GetQueue(2).GetCustomerUsage(1).DatagramCount = 200_000
	for _, stream := range streams {
		usage := q.Queue.GetCustomerUsage(stream.Spec.Customer)
		usage.DatagramCount, usage.OutboundExtentCount = 1000, 1000
	}
	q.host.usage.scheduleUpdate()
	scheduler.RunFor(usageUpdateInterval)
	var actual []string
	for _, stream := range streams {
		actual = append(actual, q.admission.findDatagramRefusalReason(&stream.Spec, 1, false), q.admission.findRefusalReason(&stream.Spec, 1, false))
	}
	if expected := []string{shard.ReasonQueueFull, "", "", ""}; !slices.Equal(actual, expected) {
		t.Errorf("the reasons for each customer's datagram and stream are %q, expected %q", actual, expected)
	}
}

func TestReservationsLeaveOtherCustomersTheirShareOfTheDisk(t *testing.T) {
	const freeBytes = 240 << 20
	f := startStreamLimitFixture(t, "")
	f.hosts["leader"].config.GetShardFreeBytes = func(fleet.GroupID) uint64 { return freeBytes }
	reserveBytes := func(customer byte, byteCount uint64) error {
		err := errors.New("StartOpen has not finished")
		request := shard.OpenRequest{DeviceAddress: buildTestAddress(144, customer), PayloadAddress: buildTestAddress(128, customer), ExpectedBytes: byteCount}
		f.hosts["edge"].StartOpen(request, func(_ *client.Handle, openErr error) { err = openErr })
		f.RunFor(time.Second)
		return err
	}
	for byteCount := uint64(256 << 20); byteCount >= 1<<20; byteCount /= 2 {
		_ = reserveBytes(1, byteCount) // Those that fit take all that the customer can get.
	}
	for customer := byte(2); customer <= 3; customer++ {
		if err := reserveBytes(customer, 9<<20); err != nil {
			t.Errorf("customer %d got %v within its share of 10 MiB", customer, err)
		}
	}
}

func TestBurstBetweenPressureUpdatesLeavesTheReserve(t *testing.T) {
	d := startDownload(t, nil)
	q := d.getLeader()
	q.Spacecraft.DownlinkLimitBytes = 64 * testChunkBytes
	q.receiver.Pressure.UpdatePressure()
	if !q.store.HasSpace(1, 63*testChunkBytes, false) || q.store.HasSpace(1, 64*testChunkBytes, false) {
		t.Error("the bytes that the link has buffered do not count towards the share")
	}
	chunkCount := 0
	for ; chunkCount < 128 && q.store.HasSpace(1, 0, false); chunkCount++ {
		q.receiver.SaveData(d.handle.GetInfo().ID.Number, uint64(chunkCount*testChunkBytes), make([]byte, testChunkBytes))
		q.receiver.FlushBuffers()
	}
	if d.scheduler.RunFor(time.Second); chunkCount != 64 || !d.isPaused() || !q.store.HasSpace(1, 0, true) {
		t.Errorf("%d chunks were accepted and isPaused is %t, expected 64, a pause and a free reserve", chunkCount, d.isPaused())
	}
}

func TestReadersOfLongStreamsLeaveAReserveForShortOnes(t *testing.T) {
	const shareBytes = 256 * testChunkBytes
	d := startDownload(t, []byte{1})
	q, number := d.getLeader(), d.handle.GetInfo().ID.Number
	q.Spacecraft.DownlinkLimitBytes = shareBytes
	for _, step := range []struct {
		heldBytes int64
		isStopped bool
	}{{shareBytes, false}, {shareBytes + shareBytes/64, true}, {shareBytes, false}} {
		q.Queue.GetCustomerUsage(1).InboundBytes = step.heldBytes // Other readers have freed nothing.
		q.receiver.Pressure.UpdatePressure()
		if class := q.store.GetStorageClass(1, number, false); (class != admission.StorageReserve) != step.isStopped || d.isPaused() != step.isStopped {
			t.Errorf("with %d bytes, the reader has class %d and isPaused %t, expected isStopped %t", step.heldBytes, class, d.isPaused(), step.isStopped)
		}
		if !q.store.HasSpace(1, 0, true) {
			t.Errorf("with %d bytes, a short stream has no space", step.heldBytes)
		}
	}
}
