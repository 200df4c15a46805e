package udpsession

import (
	"math"
	"testing"
	"time"
)

func TestBytesForAFormerAddressArriveWithinARoundTripOfTheChange(t *testing.T) {
	const roundTrip = 1400 * ms
	pair := startPair(t, 1, conditions{rate: 12 * megabit, roundTrip: roundTrip})
	writer := pair.sender.startWriting(bulk, 2*megabit, 20*ms)
	pair.RunFor(20 * time.Second)
	pair.sender.remainingBurstCount = math.MaxInt
	pair.RunFor(roundTrip)
	pair.sender.remainingBurstCount = 0
	writtenBytes := pair.sender.writtenBytes[bulk]
	pair.sender.ResendFlight(pair.Now())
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

func TestPathProbesCarryEachUrgentByteOnceWithinTheirLimit(t *testing.T) {
	pair := startPair(t, 1, conditions{rate: 12 * megabit, roundTrip: 1400 * ms})
	pair.sender.remainingBurstCount = math.MaxInt
	pair.sender.writeBytes(bulk, 1000)
	pair.sender.writeBytes(0, 2000)
	ping, _ := pair.sender.AppendPathProbe(nil, 0)
	for _, urgentBytes := range []int{-1, maxDataHeaderBytes, 100, 5000, 5000, 5000} {
		isComplete := pair.receiver.receivedBytes[0] == 2000
		packet, _ := pair.sender.AppendPathProbe(nil, urgentBytes)
		if len(packet) > min(len(ping)+max(urgentBytes, 0), basePacketBytes) || isComplete && len(packet) != len(ping) {
			t.Errorf("a probe with %d urgent bytes has %d bytes, and a ping has %d", urgentBytes, len(packet), len(ping))
		}
		if _, err := pair.receiver.ReceivePacket(pair.Now(), packet); err != nil {
			t.Fatal(err)
		}
	}
	if expected := [StreamCount]int{2000}; pair.receiver.receivedBytes != expected {
		t.Errorf("the probes have delivered %v bytes, expected %v", pair.receiver.receivedBytes, expected)
	}
	pair.sender.remainingBurstCount = 0
	pair.RunFor(10 * time.Second)
	pair.requireAllDelivered()
}
