package udpsession

import (
	"math"
	"testing"
	"time"
)

func TestBytesForAFormerAddressArriveOneDelayAfterTheChange(t *testing.T) {
	const roundTrip = 1400 * ms
	pair := startPair(t, 1, conditions{rate: 100 * megabit, roundTrip: roundTrip})
	writer := pair.sender.startWriting(bulk, 2*megabit, 20*ms)
	pair.RunFor(20 * time.Second)
	pair.sender.remainingBurstCount = math.MaxInt
	pair.RunFor(roundTrip)
	pair.sender.remainingBurstCount = 0
	writtenBytes := pair.sender.writtenBytes[bulk]
	pair.sender.ResendFlight()
	pair.sender.sendPackets()
	if pair.RunFor(roundTrip); pair.receiver.receivedBytes[bulk] < writtenBytes {
		t.Errorf("%d bytes have arrived, expected the %d from before the change", pair.receiver.receivedBytes[bulk], writtenBytes)
	}
	writer.Stop()
	pair.RunFor(10 * time.Second)
	pair.requireAllDelivered()
	if status := pair.sender.GetStatus(pair.Now()); status.Loss > 0 {
		t.Errorf("the path's loss is %g, expected 0", status.Loss)
	}
}
