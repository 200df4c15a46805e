package ground

import (
	"cmp"
	"errors"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// coalescingInterval is how close the arrivals of consecutive segments must be to stay in one frame, as with a network card's receive offload.
const coalescingInterval = 500 * time.Microsecond

// router selects the shaper and the destination of packets. It belongs to one goroutine.
type router struct {
	*Network
	// candidates has, by source and destination name, the shapers of the matching rows from last to first, and then the default.
	candidates map[[2]string][]*shaper
}

func (n *Network) newRouter() router { return router{n, map[[2]string][]*shaper{}} }

func (n *Network) relayPackets(device io.Reader) {
	r := n.newRouter()
	for buffer := make([]byte, maxFrameBytes); ; {
		count, err := device.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		r.routeFrame(buffer[:count], time.Now(), nil)
	}
}

// routeFrame relays a frame as if it were sent at now. If unordered is set, now may be earlier than that of the last frame.
// A frame for a path with a rate then goes to unordered, which restores the order that the path's queue depends on.
func (r router) routeFrame(data []byte, now time.Time, unordered *delayQueue) {
	sent, isValid := parseFrame(data)
	if !isValid {
		return
	}
	source, destination := getAddresses(sent.getPacket())
	queue := r.findQueue(destination)
	if queue == nil {
		return
	}
	// A slice impairs both directions of its paths. Between gateways, the sender does.
	sourceName, destinationName := r.findName(source), r.findName(destination)
	switch {
	case r.isUnimpaired.Load() || isOperatorPacket(sent.getPacket()) || findPart(source) != r.part && workload.IsGateway(destinationName):
		queue.addSegments(sent, 0, sent.countSegments(), now, 0)
		return
	case sourceName == "" || destinationName == "":
		queue.addSegments(sent, 0, sent.countSegments(), now, r.maxHold) // The hold is part of the delay that the slice adds.
		return
	}
	path := r.selectShaper(sourceName, destinationName)
	if unordered != nil && path.RateBPS > 0 {
		unordered.addSegments(sent, 0, sent.countSegments(), now, r.maxHold)
		return
	}
	sentBytes := r.impairFrame(sent, path, queue, now)
	if sender := r.hostByName[sourceName]; sender != nil {
		sender.sentBytes.Add(int64(sentBytes))
	}
}

// routeDuePackets continues routeFrame for the frames that no earlier one can follow any more.
func (r router) routeDuePackets(unordered *delayQueue, now time.Time) {
	for due := range unordered.iterateDuePackets(now) {
		r.routeFrame(due.data, due.arrival, nil)
	}
}

// impairFrame schedules each segment alone, and queues each run of them that arrives together. It returns the bytes that met no full queue.
func (n *Network) impairFrame(sent frame, path *shaper, queue *delayQueue, now time.Time) (sentBytes int) {
	var firstArrival, lastArrival time.Time
	first, count := 0, sent.countSegments()
	n.packetCount.Add(int64(count))
	for index := range count {
		packetBytes := sent.countBytes(index, index+1) - virtioBytes
		arrival, result := path.schedulePacket(now, packetBytes)
		if result != packetDelivered || index == first || arrival.Sub(firstArrival) > coalescingInterval {
			queue.addSegments(sent, first, index, lastArrival, 0)
			first, firstArrival = index, arrival
		}
		switch lastArrival = arrival; result {
		case packetLost:
			n.lostCount.Add(1)
			first++
		case packetOverflowed:
			n.overflowedCount.Add(1)
			first++
			continue
		}
		sentBytes += packetBytes
	}
	queue.addSegments(sent, first, count, lastArrival, 0)
	return sentBytes
}

func (n *Network) findQueue(destination netip.Addr) *delayQueue {
	if part := findPart(destination); part != n.part {
		if trunk := n.trunks[part]; trunk != nil {
			return trunk.departures
		}
		return nil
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

func writePackets(queue *delayQueue, device io.Writer) {
	for due := range queue.awaitPackets {
		_, _ = device.Write(due.data) // It fails only after Close, or for a malformed frame.
	}
}
