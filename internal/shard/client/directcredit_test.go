package client

import (
	"math"
	"testing"
	"time"
)

func TestSaturatedGatewayWithholdsCreditOnlyOnceASegmentIsThreeSecondsLate(t *testing.T) {
	const segmentBytes = 1000
	for age, expectedBytes := range map[time.Duration]int{time.Second: 0, 2999 * time.Millisecond: 0, 3 * time.Second: segmentBytes} {
		handle, holders := startDirectDownload(0)
		buffer := handle.direct.buffer
		holders.isSaturated = true
		buffer.addSegment(0, make([]byte, segmentBytes), &heldMessage{})
		buffer.segments[0].receivedAt -= age
		if buffer.checkTimeout(); buffer.receiver.CountBacklogBytes() != expectedBytes {
			t.Errorf("with a segment of age %s, %d bytes count against the credit, expected %d", age, buffer.receiver.CountBacklogBytes(), expectedBytes)
		}
	}
}

func TestDirectDownloadsMayUseA24thOfTheMemoryLimitOrAtLeast80MiB(t *testing.T) {
	for limitBytes, budgetBytes := range map[int64]int64{1 << 30: 80 << 20, 6 << 30: 256 << 20, 24 << 30: 1 << 30} {
		previous, holders := startDirectDownload(0)
		host := previous.host
		host.SetMemoryLimit(limitBytes)
		delete(host.directReceivers, previous.info.ID.Spacecraft) // It has the default budget.
		handle := &Handle{host: host, info: previous.info}
		handle.applyDirect(previous.direct.buffer.leaderStatus)
		buffer := handle.direct.buffer
		holders.isSaturated = true
		buffer.receiver.memory.ChargeBytes(9, budgetBytes-2)
		for offset, expectedBytes := range []int{0, math.MaxInt} {
			if buffer.addSegment(uint64(offset), []byte{1}, &heldMessage{}); buffer.receiver.CountBacklogBytes() != expectedBytes {
				t.Errorf("with %d bytes in use of a limit of %d, the backlog is %d, expected %d", host.CountDirectMemoryBytes(), limitBytes, buffer.receiver.CountBacklogBytes(), expectedBytes)
			}
		}
	}
}
