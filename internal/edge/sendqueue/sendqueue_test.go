package sendqueue

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const destinationCount = 5

// buildPacket returns a packet whose length and content follow from its destination and number.
func buildPacket(destination byte, number uint32) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{destination}, number), bytes.Repeat([]byte{byte(number)}, int(number*97%1400))...)
}

func TestPacketsOfATurnAreGroupedAndKeepTheirOrder(t *testing.T) {
	var sentCounts, receivedCounts [destinationCount]uint32
	scheduler, random, callCount, sendCount := loop.NewScheduler(1), rand.New(rand.NewPCG(1, 2)), 0, 0
	target := scheduler.NewLoop()
	queue := New(target, func(packets [][]byte) {
		if callCount++; !slices.IsSortedFunc(packets, func(a, b []byte) int { return int(a[0]) - int(b[0]) }) {
			t.Fatal("the packets of a call are not in the order of their destinations")
		}
		for _, packet := range packets {
			if !bytes.Equal(packet, buildPacket(packet[0], receivedCounts[packet[0]])) {
				t.Fatalf("destination %d got packet %d, expected an intact packet %d", packet[0], binary.BigEndian.Uint32(packet[1:]), receivedCounts[packet[0]])
			}
			receivedCounts[packet[0]]++
		}
	})
	for range 100 {
		target.Post(func() {
			for range 1 << random.IntN(11) {
				destination := byte(random.IntN(destinationCount))
				packets := make([][]byte, 1+random.IntN(100)/99*20)
				for index := range packets {
					packets[index] = buildPacket(destination, sentCounts[destination])
					sentCounts[destination]++
				}
				queue.Send(netip.AddrFrom4([4]byte{10, 0, 0, destination}), packets)
				for sendCount++; len(packets) > 0; packets = packets[1:] {
					clear(packets[0])
				}
			}
		})
		if scheduler.RunFor(time.Millisecond); receivedCounts != sentCounts {
			t.Fatalf("%v packets had been sent after a turn, expected %v", receivedCounts, sentCounts)
		}
	}
	if callCount > sendCount/10 {
		t.Errorf("%d calls of Send took %d calls of the function, expected at most a tenth", sendCount, callCount)
	}
}
