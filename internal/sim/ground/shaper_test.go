package ground

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

func TestLossHasItsRateAndBurstLength(t *testing.T) {
	const packetCount = 1_000_000
	for _, path := range []workload.Path{{Loss: 0.02}, {Loss: 0.02, BurstPackets: 8}, {Loss: 0.6, BurstPackets: 2}} {
		path, lostCount, burstCount, previous := newShaper(&path, 1), 0.0, 0.0, packetDelivered
		for range packetCount {
			_, result := path.schedulePacket(time.Time{}, mtu)
			if result == packetLost {
				if lostCount++; previous != packetLost {
					burstCount++
				}
			}
			previous = result
		}
		expectedLength := max(path.BurstPackets, 1/(1-path.Loss))
		if math.Abs(lostCount/packetCount/path.Loss-1) > 0.1 || math.Abs(lostCount/burstCount/expectedLength-1) > 0.1 {
			t.Errorf("path %+v lost %g of %d packets in %g bursts", path.Path, lostCount, packetCount, burstCount)
		}
	}
}

func TestRateLimitQueues100Milliseconds(t *testing.T) {
	path, now := newShaper(&workload.Path{RateBPS: 8 * mtu * 1000, DelayMS: 20}, 1), time.Now()
	for index := range 101 {
		if arrival, result := path.schedulePacket(now, mtu); result != packetDelivered || arrival.Sub(now) != time.Duration(21+index)*time.Millisecond {
			t.Fatalf("packet %d has result %d and delay %s, expected delivery after %d ms", index, result, arrival.Sub(now), 21+index)
		}
	}
	if _, result := path.schedulePacket(now, mtu); result != packetOverflowed {
		t.Errorf("result with a full queue is %d, expected an overflow", result)
	}
}

func TestLastMatchingRowIsSharedForEachDirection(t *testing.T) {
	var seconds float64
	r := router{newNetwork(Config{BackhaulDelayMS: 30, ReadClock: func() float64 { return seconds }, Paths: workload.Network{
		{A: "gs-01", B: workload.Gateways, End: 10, DelayMS: 1}, {A: "gateway-2", B: "gs-01", Start: 5, End: 6, DelayMS: 2},
	}}), map[[2]string][]*shaper{}}
	if first := r.selectShaper("gs-01", "gateway-1"); first != r.selectShaper("gs-01", "gateway-2") || first == r.selectShaper("gateway-1", "gs-01") {
		t.Error("expected one shaper for all gateways in each direction")
	}
	for _, test := range []struct {
		source                   string
		seconds, expectedDelayMS float64
	}{{"gs-01", -20, 1}, {"gs-01", 5, 2}, {"gs-01", 6, 1}, {"gs-01", 10, 30}, {"gs-02", 5, 30}, {"gateway-1", 5, 0}, {workload.Engineers, 5, 0}} {
		seconds = test.seconds
		if actual := r.selectShaper(test.source, "gateway-2").DelayMS; actual != test.expectedDelayMS {
			t.Errorf("delay is %g ms for %+v", actual, test)
		}
	}
}

func TestQueueDeliversByArrivalTimeAndThenInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, start := newTimedQueue(), time.Now()
		for _, text := range []string{"3 ", "4 ", "5 ", "1", "2"} {
			queue.addSegments(buildFrame(t, header.UDPProtocolNumber, text, 0), 0, 1, start.Add(time.Duration(len(text))*time.Second), 0)
		}
		time.AfterFunc(time.Minute, queue.close)
		var order []byte
		for due := range queue.awaitPackets {
			text := header.UDP(header.IPv4(due.data[virtioBytes:]).Payload()).Payload()
			if order = append(order, text[0]); time.Since(start) != time.Duration(len(text))*time.Second {
				t.Errorf("packet %v arrived after %s", due.data, time.Since(start))
			}
		}
		if string(order) != "12345" {
			t.Errorf("order is %v, expected 1 to 5", order)
		}
	})
}

func TestHeapSortsByKey(t *testing.T) {
	var entries packetHeap
	random := rand.New(rand.NewPCG(1, 1))
	for sequence := range uint64(1000) {
		hold := time.Duration(random.IntN(100))
		entries.pushEntry(heapEntry{hold, sequence, &packet{hold: hold*1000 + time.Duration(sequence)}})
	}
	for previous := entries.popPacket(); len(entries) > 0; {
		current := entries.popPacket()
		if current.hold <= previous.hold {
			t.Fatalf("key %d follows %d", current.hold, previous.hold)
		}
		previous = current
	}
}
