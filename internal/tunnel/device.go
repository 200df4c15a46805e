// Package tunnel provides devices that carry batches of IPv4 packets: the
// gateway's WireGuard server, a WireGuard client, a kernel TUN interface and a
// Unix socket. Host is a user-space IP stack on any of them. LightClient
// and SharedSocket let one process simulate thousands of hosts.
//
// Sending never waits for a peer: each device but Server has a queue bounded in bytes, and all count
// what they drop. All exported methods are safe for concurrent use.
package tunnel

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// MTU is the largest IP packet inside the WireGuard tunnel.
const MTU = 1420

const (
	batchSize       = 128
	queueLimitBytes = 16 << 20
)

// Device carries IPv4 packets. Like any network, it may lose them.
type Device interface {
	// SetReceiver sets the function that gets arriving packets. It may be called
	// concurrently, and must neither retain the packets nor block for long.
	SetReceiver(receive func(packets [][]byte))
	// Send takes ownership of the packets, but not of the outer slice. It neither
	// waits for a peer nor calls the receiver.
	Send(packets [][]byte)
	// GetMTU returns the size limit of a packet.
	GetMTU() int
	// CountDrops returns the number of packets that the device has dropped.
	CountDrops() uint64
	// Close frees the device.
	Close() error
}

// Bridge forwards packets between two devices, in both directions.
func Bridge(first, second Device) {
	first.SetReceiver(func(packets [][]byte) { second.Send(ClonePackets(packets)) })
	second.SetReceiver(func(packets [][]byte) { first.Send(ClonePackets(packets)) })
}

// ClonePackets returns a deep copy of packets, in one buffer.
func ClonePackets(packets [][]byte) [][]byte {
	clones, buffer := make([][]byte, len(packets)), bytes.Join(packets, nil)
	for index, packet := range packets {
		clones[index], buffer = buffer[:len(packet):len(packet)], buffer[len(packet):]
	}
	return clones
}

// port is the part that all devices share: the send queue and the receiver.
type port struct {
	receiver  atomic.Pointer[func([][]byte)]
	dropCount atomic.Uint64
	backlogs  backlogTable
	ready     chan struct{}
	closed    chan struct{}
	closeOnce sync.Once
	answers   answerTimer

	queueMutex  sync.Mutex
	queue       [][]byte
	queuedBytes int
}

func newPort() *port {
	return &port{ready: make(chan struct{}, 1), closed: make(chan struct{})}
}

func (p *port) isClosed() bool {
	select {
	case <-p.closed:
		return true
	default:
		return false
	}
}

// SetReceiver implements Device.
func (p *port) SetReceiver(receive func(packets [][]byte)) { p.receiver.Store(&receive) }

// CountDrops implements Device.
func (p *port) CountDrops() uint64 { return p.dropCount.Load() }

// Send implements Device.
func (p *port) Send(packets [][]byte) {
	p.answers.recordSentPackets(packets)
	p.queueMutex.Lock()
	for _, packet := range packets {
		if p.queuedBytes+len(packet) > queueLimitBytes {
			p.dropCount.Add(1)
			continue
		}
		p.queue = append(p.queue, packet)
		p.queuedBytes += len(packet)
	}
	p.queueMutex.Unlock()
	signalChannel(p.ready)
}

// takeBatch waits for queued packets and removes up to limit of them. It returns nil once the port is closed.
func (p *port) takeBatch(limit int) [][]byte {
	for {
		p.queueMutex.Lock()
		count := min(limit, len(p.queue))
		batch := p.queue[:count:count]
		if p.queue = p.queue[count:]; len(p.queue) == 0 {
			p.queue = nil
		}
		for _, packet := range batch {
			p.queuedBytes -= len(packet)
		}
		p.queueMutex.Unlock()
		if count > 0 {
			return batch
		}
		select {
		case <-p.ready:
		case <-p.closed:
			return nil
		}
	}
}

// drainQueue passes batches to write until the port is closed. A failed batch counts as dropped.
func (p *port) drainQueue(limit int, write func(packets [][]byte) error) {
	for batch := p.takeBatch(limit); batch != nil; batch = p.takeBatch(limit) {
		if err := write(batch); err != nil {
			p.dropCount.Add(uint64(len(batch)))
		}
	}
}

func (p *port) deliverPackets(packets [][]byte) {
	if len(packets) > 0 {
		p.answers.recordAnswer()
	}
	if receive := p.receiver.Load(); receive != nil {
		(*receive)(packets)
	} else {
		p.dropCount.Add(uint64(len(packets)))
	}
}

func (p *port) closePort() { p.closeOnce.Do(func() { close(p.closed) }) }

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

type pipeEnd struct {
	*port
	mtu int
}

// NewPipe returns two devices that are connected in memory.
func NewPipe(mtu int) (Device, Device) {
	ends := [2]pipeEnd{{newPort(), mtu}, {newPort(), mtu}}
	for index, end := range ends {
		go end.drainQueue(batchSize, func(packets [][]byte) error {
			ends[1-index].deliverPackets(packets)
			return nil
		})
	}
	return ends[0], ends[1]
}

func (p pipeEnd) GetMTU() int { return p.mtu }

func (p pipeEnd) Close() error {
	p.closePort()
	return nil
}
