package sendqueue

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const destinationCount = 5

func getAddress(index int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(index)}) }

// buildPacket returns a packet whose length and content follow from its destination and number.
func buildPacket(destination int, number uint32) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(destination)}, number), bytes.Repeat([]byte{byte(number)}, int(number*97%1400))...)
}

// packetChecker counts the packets of each destination, which must be whole and in order.
type packetChecker struct {
	t      *testing.T
	mutex  sync.Mutex
	counts [destinationCount]uint32
}

func (c *packetChecker) receivePackets(packets [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, packet := range packets {
		destination := int(packet[0])
		if !bytes.Equal(packet, buildPacket(destination, c.counts[destination])) {
			c.t.Errorf("destination %d got packet %d, expected an intact packet %d", destination, binary.BigEndian.Uint32(packet[1:]), c.counts[destination])
		}
		c.counts[destination]++
	}
}

func (c *packetChecker) getCounts() [destinationCount]uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts
}

func TestPacketsKeepTheirOrderBetweenLoopAndWorkers(t *testing.T) {
	for workerCount := range 3 {
		target, checker, random := loop.NewReal(), &packetChecker{t: t}, rand.New(rand.NewPCG(1, 2))
		sender := New(target, workerCount, checker.receivePackets)
		ctx, stopLoop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { target.Run(ctx) })
		var sentCounts [destinationCount]uint32
		for range 200 {
			_, _ = loop.Call(ctx, target, func() bool {
				destination := random.IntN(destinationCount)
				for range 1 << random.IntN(12) {
					packet := buildPacket(destination, sentCounts[destination])
					sender.Send(getAddress(destination), [][]byte{packet})
					sentCounts[destination]++
					clear(packet)
				}
				if random.IntN(4) == 0 {
					if sender.Drain(getAddress(destination)); checker.getCounts()[destination] != sentCounts[destination] {
						t.Errorf("Drain returned before the %d packets of destination %d were sent", sentCounts[destination], destination)
					}
				}
				return true
			})
		}
		stopLoop()
		running.Wait()
		if sender.Close(); checker.getCounts() != sentCounts {
			t.Errorf("%d workers sent %v packets, expected %v", workerCount, checker.getCounts(), sentCounts)
		}
	}
}

func TestEachPacketIsSentWithoutAFurtherCall(t *testing.T) {
	for workerCount := range 2 {
		target, sent := loop.NewReal(), make(chan struct{})
		sender := New(target, workerCount, func([][]byte) { sent <- struct{}{} })
		ctx, stopLoop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { target.Run(ctx) })
		for number := range uint32(10_000) { // That exhausts the loop's credit.
			target.Post(func() { sender.Send(getAddress(0), [][]byte{buildPacket(0, number)}) })
			<-sent
		}
		stopLoop()
		running.Wait()
		sender.Close()
	}
}
