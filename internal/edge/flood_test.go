package edge

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// refusalObserver passes each reported refusal to observe instead of custody.
type refusalObserver struct {
	testService
	observe func(shard.Refusal)
}

func (s refusalObserver) ReportRefusal(refusal shard.Refusal) { s.observe(refusal) }

func TestEveryRefusedDatagramOfAPayloadFloodIsReportedForThatPayload(t *testing.T) {
	t.Parallel()
	const packetCount = 4 * maxAnsweredRefusals
	var reportedCount atomic.Uint64
	f := startSpaceSegment(t, shardtest.NewRecords())
	_ = f.onBoard.Close()
	f.serveSpacecraft(refusalObserver{f.newSpaceService(), func(refusal shard.Refusal) {
		if refusal.DeviceAddress.Addr() != deviceAddress || refusal.PayloadAddress.Addr() != payloadService.Addr() {
			t.Errorf("a refusal has device %s and payload %s, expected %s and %s", refusal.DeviceAddress, refusal.PayloadAddress, deviceAddress, payloadService.Addr())
		}
		reportedCount.Add(max(refusal.Count, 1))
	}}, f.listenOnSocket())
	f.onBoard.run(func() {
		spacecraft := f.onBoard.edge.side.(*Spacecraft)
		spacecraft.payloads[payloadService.Addr()].pendingFrames = 2 * maxPendingFrames
		spacecraft.ReceivePackets(payloadService.Addr(), slices.Repeat([][]byte{buildPacket(payloadService.Addr(), deviceAddress, 100, 0)}, packetCount))
	})
	f.waitUntil("every datagram is reported", func() bool { return reportedCount.Load() == packetCount })
}
