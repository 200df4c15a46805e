package ground

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

// maxReadsPerTick bounds how long one busy device delays the others, and the trunks.
const maxReadsPerTick = 512

// startPolling serves a part's devices and trunks once in each timerResolution, because a wake-up for each packet would cost
// more than the packet. The two directions share a thread until they need two. See journal/benchmark-runner.md.
func (n *Network) startPolling() {
	relay := n.newPartRelay()
	for _, runTick := range []func(){relay.sendPackets, relay.receivePackets} {
		var task *rawio.Task
		task = n.poller.AddTask(func() {
			task.SetDeadline(rawio.ReadTime().Truncate(timerResolution) + timerResolution)
			runTick()
		})
		task.Wake()
	}
	n.workers.Go(n.poller.Run)
}

// partRelay moves packets between the devices and the trunks of one part.
type partRelay struct {
	hosts   []*host
	devices []descriptor // By index in hosts.
	trunks  []*trunk

	// These belong to sendPackets.
	outbound  router
	deviceSet pollSet
	buffer    []byte

	// These belong to receivePackets.
	inbound   router
	trunkSet  pollSet
	unordered *delayQueue
}

func (n *Network) newPartRelay() *partRelay {
	relay := &partRelay{
		hosts: slices.Collect(maps.Values(n.hostByName)), trunks: slices.Collect(maps.Values(n.trunks)),
		outbound: n.newRouter(), inbound: n.newRouter(), buffer: make([]byte, maxFrameBytes), unordered: newPolledQueue(),
	}
	for _, host := range relay.hosts {
		device := descriptor(host.device.Fd())
		relay.devices = append(relay.devices, device)
		relay.deviceSet.addDescriptor(device)
	}
	for _, trunk := range relay.trunks {
		relay.trunkSet.addDescriptor(trunk.connection.(descriptor))
	}
	return relay
}

func (p *partRelay) sendPackets() {
	for index := range p.deviceSet.iterateReadable {
		for range maxReadsPerTick {
			count, _ := p.devices[index].Read(p.buffer) // It fails only if the device was deleted.
			if count == 0 {
				break
			}
			p.outbound.routeFrame(p.buffer[:count], time.Now(), nil)
		}
	}
	for _, trunk := range p.trunks {
		if droppedCount := trunk.sendPackets(time.Now()); droppedCount > 0 {
			p.outbound.trunkDropCount.Add(int64(droppedCount))
		}
	}
}

func (p *partRelay) receivePackets() {
	for index := range p.trunkSet.iterateReadable {
		p.trunks[index].receivePackets(time.Now(), func(data []byte, sentAt time.Time) { p.inbound.routeFrame(data, sentAt, p.unordered) })
	}
	now := time.Now()
	p.inbound.routeDuePackets(p.unordered, now)
	for index, host := range p.hosts {
		for due := range host.arrivals.iterateDuePackets(now) {
			_, _ = p.devices[index].Write(due.data) // It fails only for a malformed frame.
		}
	}
}
