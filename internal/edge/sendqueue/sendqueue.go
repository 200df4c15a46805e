// Package sendqueue moves the encryption and the system calls of an edge's output off its loop, once they take a
// significant part of it. Below that, waking another thread would cost more than it saves. See journal/edge-loop.md.
package sendqueue

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	// The loop sends for one part in inlineShare of its time, and saves unused time for up to maxCreditAge.
	inlineShare  = 8
	maxCreditAge = 40 * time.Millisecond
	// The cost of a queue is its bytes, and packetCost for each packet.
	packetCost = 256
	// A queue is sent at the end of the loop's turn, or at flushCost. At maxCost, the loop waits for it.
	flushCost = 128 << 10
	maxCost   = 1 << 20
)

// Sender passes packets to a function, in order for each destination. Its methods run on the loop.
type Sender struct {
	loop       loop.Loop
	queues     []*queue
	flushTimer loop.Timer
	hasWorkers bool
	workers    sync.WaitGroup
	// The loop's time for sending is spent up to spentUntil.
	spentUntil time.Duration
}

// queue has the packets for a subset of the destinations.
type queue struct {
	send   func(packets [][]byte)
	wakeup chan struct{}

	// sendMutex is held while sending is taken and sent, and is locked before mutex.
	sendMutex sync.Mutex
	sending   packetList
	sorted    [][]byte

	mutex   sync.Mutex
	pending packetList
}

// packetList owns its packets. After data has grown, the earlier ones refer to its previous array.
type packetList struct {
	data    []byte
	packets [][]byte
	// keys has, for each packet, its destination in the high half, and its index in the low one.
	keys []uint64
}

func (l *packetList) getCost() int { return len(l.data) + packetCost*len(l.packets) }

// New starts workerCount goroutines, which may be 0. send must be safe for concurrent use, and must retain no packet.
func New(target loop.Loop, workerCount int, send func(packets [][]byte)) *Sender {
	s := &Sender{loop: target, hasWorkers: workerCount > 0}
	s.flushTimer = target.NewTimer(s.Flush)
	for range max(workerCount, 1) {
		q := &queue{send: send, wakeup: make(chan struct{}, 1)}
		if s.queues = append(s.queues, q); s.hasWorkers {
			s.workers.Go(func() {
				for range q.wakeup {
					q.drainPackets()
				}
			})
		}
	}
	return s
}

func (s *Sender) getQueue(destination netip.Addr) *queue {
	return s.queues[toInteger(destination)%uint32(len(s.queues))]
}

func toInteger(address netip.Addr) uint32 {
	bytes := address.As4()
	return binary.BigEndian.Uint32(bytes[:])
}

// Send copies packets, which are all for one IPv4 destination.
func (s *Sender) Send(destination netip.Addr, packets [][]byte) {
	q, prefix := s.getQueue(destination), uint64(toInteger(destination))<<32
	q.mutex.Lock()
	list := &q.pending
	for _, packet := range packets {
		start := len(list.data)
		list.data = append(list.data, packet...)
		list.keys = append(list.keys, prefix|uint64(len(list.packets)))
		list.packets = append(list.packets, list.data[start:len(list.data):len(list.data)])
	}
	cost := list.getCost()
	q.mutex.Unlock()
	switch {
	case cost >= maxCost:
		q.drainPackets()
	case cost >= flushCost:
		s.flushQueue(q)
	default:
		loop.ArmTimer(s.flushTimer, 0)
	}
}

// Flush starts to send all packets, without waiting for the end of the turn.
func (s *Sender) Flush() {
	for _, q := range s.queues {
		q.mutex.Lock()
		isEmpty := len(q.pending.packets) == 0
		q.mutex.Unlock()
		if !isEmpty {
			s.flushQueue(q)
		}
	}
}

func (s *Sender) flushQueue(q *queue) {
	if start := s.loop.Now(); (!s.hasWorkers || s.spentUntil <= start) && q.sendMutex.TryLock() {
		q.sendPending()
		q.sendMutex.Unlock()
		s.spentUntil = max(s.spentUntil, start-maxCreditAge) + inlineShare*(s.loop.Now()-start)
		return
	}
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

// Drain returns once all packets for destination have been sent.
func (s *Sender) Drain(destination netip.Addr) { s.getQueue(destination).drainPackets() }

// Close sends all packets, and ends the goroutines. It follows the end of the loop.
func (s *Sender) Close() {
	for _, q := range s.queues {
		q.drainPackets()
		close(q.wakeup)
	}
	s.workers.Wait()
}

func (q *queue) drainPackets() {
	q.sendMutex.Lock()
	defer q.sendMutex.Unlock()
	q.sendPending()
}

// sendPending requires sendMutex.
func (q *queue) sendPending() {
	q.mutex.Lock()
	q.sending, q.pending = q.pending, packetList{q.sending.data[:0], q.sending.packets[:0], q.sending.keys[:0]}
	q.mutex.Unlock()
	slices.Sort(q.sending.keys) // The ACKs of a device's connections then share a system call.
	for _, key := range q.sending.keys {
		q.sorted = append(q.sorted, q.sending.packets[uint32(key)])
	}
	if len(q.sorted) > 0 {
		q.send(q.sorted)
	}
	q.sorted = q.sorted[:0]
}
