package ground

import (
	"cmp"
	"errors"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// A device segments and coalesces packets as a network card does, so each packet of mtu bytes is impaired alone.
const (
	// maxSegmentCount exceeds the kernel's limit on the segments of one UDP write.
	maxSegmentCount = 256
	writeBatchSize  = 64
	// writeOffset leaves room for the device's virtio header.
	writeOffset       = 16
	maxCoalescedBytes = 1<<16 - 1
)

// router selects the shaper and the destination of packets. It belongs to one goroutine.
type router struct {
	*Network
	// candidates has, by source and destination name, the shapers of the matching rows from last to first, and then the default.
	candidates map[[2]string][]*shaper
}

func (n *Network) relayPackets(device tun.Device) {
	r := router{n, map[[2]string][]*shaper{}}
	buffers, sizes := allocateBuffers(maxSegmentCount, mtu), make([]int, maxSegmentCount)
	var segments [][]byte
	for {
		count, err := device.Read(buffers, sizes, 0)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		segments = segments[:0]
		for index := range count {
			segments = append(segments, buffers[index][:sizes[index]])
		}
		if count > 0 {
			r.routePackets(segments, time.Now())
		}
	}
}

func (n *Network) relayFromTrunk(input io.Reader) {
	r := router{n, map[[2]string][]*shaper{}}
	var sentAt time.Time
	readTrunk(input, func(packet []byte, lead time.Duration) {
		// Batches that the real network has joined must not overtake each other.
		if restored := time.Now().Add(lead); restored.After(sentAt) {
			sentAt = restored
		}
		r.routePackets([][]byte{packet}, sentAt)
	})
}

// routePackets relays packets that have the same source and destination, as if they were sent at now.
func (r router) routePackets(packets [][]byte, now time.Time) {
	first := header.IPv4(packets[0])
	if !first.IsValid(len(first)) {
		return
	}
	source, destination := netip.AddrFrom4(first.SourceAddress().As4()), netip.AddrFrom4(first.DestinationAddress().As4())
	queue := r.findQueue(destination)
	if queue == nil {
		return
	}
	// A slice impairs both directions of its paths. Between gateways, the sender does.
	sourceName, destinationName := r.findName(source), r.findName(destination)
	if r.isUnimpaired.Load() || sourceName == "" || destinationName == "" || findPart(source) != r.part && workload.IsGateway(destinationName) {
		queue.addPackets(packets, func(int) (time.Time, bool) { return now, true })
		return
	}
	path := r.selectShaper(sourceName, destinationName)
	r.packetCount.Add(int64(len(packets)))
	sentBytes := 0
	queue.addPackets(packets, func(byteCount int) (time.Time, bool) {
		arrival, result := path.schedulePacket(now, byteCount)
		switch sentBytes += byteCount; result {
		case packetLost:
			r.lostCount.Add(1)
		case packetOverflowed:
			r.overflowedCount.Add(1)
			sentBytes -= byteCount
		}
		return arrival, result == packetDelivered
	})
	if sender := r.hostByName[sourceName]; sender != nil {
		sender.sentBytes.Add(int64(sentBytes))
	}
}

func (n *Network) findQueue(destination netip.Addr) *delayQueue {
	if part := findPart(destination); part != n.part {
		return n.trunks[part].departures
	}
	return n.hostByName[cmp.Or(n.nameByAddress[destination], workload.Engineers)].arrivals
}

// findName returns the end of a path that has address, or "" for an operator or a host of another slice.
func (n *Network) findName(address netip.Addr) string {
	if n.GetEngineerRange().Contains(address) {
		return workload.Engineers
	}
	return n.nameByAddress[address]
}

func (r router) selectShaper(source, destination string) *shaper {
	key := [2]string{source, destination}
	if r.candidates[key] == nil {
		r.candidates[key] = r.listShapers(source, destination)
	}
	candidates, seconds := r.candidates[key], r.config.ReadClock()
	for len(candidates) > 1 && !candidates[0].IsActiveAt(seconds) {
		candidates = candidates[1:]
	}
	return candidates[0]
}

func (n *Network) listShapers(source, destination string) (matching []*shaper) {
	for _, pair := range slices.Backward(n.shapers) {
		// Between gateways a row can match both ways, and the order of the names then defines the direction.
		switch isForward, isReverse := pair[0].IsForward(source, destination), pair[0].IsForward(destination, source); {
		case isForward && (!isReverse || source < destination):
			matching = append(matching, pair[0])
		case isReverse:
			matching = append(matching, pair[1])
		}
	}
	return append(matching, newShaper(workload.Network{}.FindPath(source, destination, 0, n.config.BackhaulDelayMS), 0))
}

func writePackets(queue *delayQueue, device tun.Device) {
	// The device coalesces packets within their buffers' capacity.
	buffers := allocateBuffers(writeBatchSize, writeOffset+maxCoalescedBytes)
	for batch := range queue.iterateBatches(writeBatchSize) {
		for index, due := range batch {
			buffers[index] = append(buffers[index][:writeOffset], due.data...)
		}
		_, _ = device.Write(buffers[:len(batch)], writeOffset) // It fails only after Close, or for a malformed packet.
	}
}

func allocateBuffers(count, byteCount int) [][]byte {
	return slices.Collect(slices.Chunk(make([]byte, count*byteCount), byteCount))
}
