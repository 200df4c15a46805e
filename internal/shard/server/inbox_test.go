package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestInboxAnswerChangesWithEachOverride(t *testing.T) {
	f := startStreamLimitFixture(t, "")
	leader, answers := f.hosts["leader"].replicas[1], map[string]bool{}
	for epoch := range uint64(3) {
		number := 2*epoch + 1
		leader.StopLeading()
		leader.StartLeading(fleet.Fence{Epoch: epoch, Term: 1})
		f.RunFor(time.Second)
		f.receiveInboxFile(number)
		q := leader.queues[1]
		q.store.SaveReports([]custody.Report{{Number: number, Saved: 700, End: custody.EndFIN}})
		f.RunFor(time.Second)
		out, answer := q.Queue.GetStream(number).Out, ""
		if out.Saved > 0 {
			q.store.ReadStream(number, 0, int(out.Saved)) // It starts the load.
			f.RunFor(time.Second)
			answer = string(q.store.ReadStream(number, 0, int(out.Saved)))
		}
		if out.End != custody.EndFIN || answers[answer] {
			t.Errorf("in epoch %d the inbox answered %q with the end %v, expected a FIN and none of %v", epoch, answer, out.End, answers)
		}
		answers[answer] = true
	}
}

func TestEachPriorityOfInboxStreamsLeavesRoomForTheHigherOnes(t *testing.T) {
	f := startStreamLimitFixture(t, "")
	q := f.hosts["leader"].replicas[1].queues[1]
	q.Spacecraft.DownlinkLimitBytes = 3 * 1600
	for index, priority := range []fleet.Priority{fleet.PriorityBulk, fleet.PriorityNormal, fleet.PriorityExpedited} {
		spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, 7), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Priority: priority}
		q.store.SaveReports([]custody.Report{{Number: uint64(2*index + 1), Spec: spec, Saved: 700}})
	}
	f.RunFor(time.Second)
	for heldBytes, expected := range map[int64][3]bool{1299: {}, 1300: {true}, 1400: {true, true}, 1599: {true, true}, 1600: {true, true, true}} {
		q.Queue.GetCustomerUsage(1).InboundBytes = heldBytes
		q.receiver.Pressure.UpdatePressure()
		for index := range expected {
			number := uint64(2*index + 1)
			isDiscarded := q.store.GetStorageClass(1, number, true) == admission.StorageNone
			if isPaused := q.receiver.Pressure.IsPaused(q.Queue.GetStream(number)); isPaused != expected[index] || isDiscarded != isPaused {
				t.Errorf("with %d bytes held, stream %d has isPaused %t and isDiscarded %t, expected %t", heldBytes, number, isPaused, isDiscarded, expected[index])
			}
		}
	}
}

func TestBulkBurstBetweenPressureUpdatesLeavesRoomForExpeditedFiles(t *testing.T) {
	f := startStreamLimitFixture(t, "")
	q := f.hosts["leader"].replicas[1].queues[1]
	const chunkBytes, bulkNumber, expeditedNumber = 64 << 10, 1, 3
	q.Spacecraft.DownlinkLimitBytes = 3 * 16 * chunkBytes
	for number, priority := range map[uint64]fleet.Priority{bulkNumber: fleet.PriorityBulk, expeditedNumber: fleet.PriorityExpedited} {
		spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, 7), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Priority: priority, Lifetime: time.Hour}
		q.store.SaveReports([]custody.Report{{Number: number, Spec: spec, Saved: 32 * chunkBytes}})
	}
	f.RunFor(time.Second)
	q.receiver.Pressure.UpdatePressure()
	receiveBurst := func(number uint64) (chunkCount uint64) {
		for ; q.store.GetStorageClass(1, number, true) != admission.StorageNone && q.store.HasSpace(1, 0, false); chunkCount++ {
			q.receiver.SaveData(number, chunkCount*chunkBytes, make([]byte, chunkBytes))
		}
		f.RunFor(time.Second)
		return chunkCount
	}
	if chunkCount := receiveBurst(bulkNumber); chunkCount != 13 || !q.receiver.Pressure.IsPaused(q.Queue.GetStream(bulkNumber)) {
		t.Errorf("the bulk stream took %d of 16 chunks, expected 13 and a pause", chunkCount)
	}
	if chunkCount := receiveBurst(expeditedNumber); chunkCount != 3 {
		t.Errorf("the expedited stream took %d chunks, expected the other 3", chunkCount)
	}
}

func TestLongestInboxStreamFinishesWhenIncompleteOnesFillTheShare(t *testing.T) {
	f := startStreamLimitFixture(t, "")
	q := f.hosts["leader"].replicas[1].queues[1]
	const shareBytes, streamBytes = 1 << 20, 800 << 10
	q.Spacecraft.DownlinkLimitBytes = 3 * shareBytes
	spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, 7), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Lifetime: time.Hour}
	q.store.SaveReports([]custody.Report{{Number: 1, Spec: spec, Saved: streamBytes}, {Number: 3, Spec: spec, Saved: streamBytes, End: custody.EndFIN}, {Number: 5, Spec: spec}})
	receiveBytes := func(number, start, end uint64) {
		q.receiver.SaveData(number, start, make([]byte, end-start))
		f.RunFor(time.Second)
		q.receiver.Pressure.UpdatePressure()
	}
	expectPaused := func(expected [3]bool) {
		t.Helper()
		for index := range expected {
			if isPaused := q.shard.describeStream(q.Queue.GetStream(uint64(2*index + 1))).Info.IsReplyPaused; isPaused != expected[index] {
				t.Fatalf("stream %d has IsReplyPaused %t, expected %t", 2*index+1, isPaused, expected[index])
			}
		}
	}
	receiveBytes(1, 0, 500<<10)
	receiveBytes(3, 0, 600<<10)
	expectPaused([3]bool{true, false, true})
	if class := q.store.GetStorageClass(1, 3, true); class != admission.StorageReserve || !q.store.HasSpace(1, 0, true) {
		t.Fatalf("the longest stream has the storage class %d or no space, expected the reserve", class)
	}
	receiveBytes(3, 600<<10, streamBytes)
	expectPaused([3]bool{true, false, true})
	if q.Queue.GetStream(3).In.IsReceiving() || q.store.HasSpace(1, 0, true) {
		t.Error("the longest stream is incomplete, or the overdraft has outlasted it")
	}
}
