package ground

import (
	"iter"
	"math/bits"
	"sync"
	"time"
)

// timerResolution limits a queue's wake-ups: a packet that is not due at once leaves at the next multiple of it.
const timerResolution = 500 * time.Microsecond

// packet is one frame in a queue. It is due at arrival plus its hold.
type packet struct {
	data    []byte
	arrival time.Time
	hold    time.Duration
}

// packetPools has, at each index, the packets whose data has a capacity of 2 to that power.
var packetPools [18]sync.Pool

func allocatePacket(byteCount int) *packet {
	exponent := bits.Len(uint(byteCount - 1))
	allocated, isReused := packetPools[exponent].Get().(*packet)
	if !isReused {
		allocated = &packet{data: make([]byte, 1<<exponent)}
	}
	allocated.data = allocated.data[:byteCount]
	return allocated
}

func (p *packet) free() { packetPools[bits.Len(uint(cap(p.data)-1))].Put(p) }

func (p *packet) getDueTime() time.Time { return p.arrival.Add(p.hold) }

// heapEntry holds its key, so that a comparison reads no packet. Packets with one due time keep their order.
type heapEntry struct {
	dueOffset time.Duration
	sequence  uint64
	packet    *packet
}

func (e heapEntry) isBefore(other heapEntry) bool {
	return e.dueOffset < other.dueOffset || e.dueOffset == other.dueOffset && e.sequence < other.sequence
}

// packetHeap is a binary min-heap. Package container/heap would allocate for each entry.
type packetHeap []heapEntry

func (h *packetHeap) pushEntry(added heapEntry) {
	index, entries := len(*h), append(*h, added)
	for ; index > 0 && added.isBefore(entries[(index-1)/2]); index = (index - 1) / 2 {
		entries[index] = entries[(index-1)/2]
	}
	entries[index], *h = added, entries
}

func (h *packetHeap) popPacket() *packet {
	entries, count := *h, len(*h)-1
	first, last, index := entries[0].packet, entries[count], 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && entries[child+1].isBefore(entries[child]) {
			child++
		}
		if last.isBefore(entries[child]) {
			break
		}
		entries[index] = entries[child]
	}
	entries[index] = last
	entries[count], *h = heapEntry{}, entries[:count]
	return first
}

// delayQueue holds packets until they are due. It has any number of producers and one consumer.
type delayQueue struct {
	origin time.Time
	closed chan struct{}

	mutex    sync.Mutex
	packets  packetHeap
	sequence uint64
	// timer fires at the earliest due time. It is nil if the consumer polls.
	timer *time.Timer
}

// newPolledQueue returns a queue for iterateDuePackets.
func newPolledQueue() *delayQueue {
	return &delayQueue{origin: time.Now(), closed: make(chan struct{})}
}

// newTimedQueue returns a queue for awaitPackets.
func newTimedQueue() *delayQueue {
	q := newPolledQueue()
	q.timer = time.NewTimer(0)
	return q
}

func (q *delayQueue) close() { close(q.closed) }

// addSegments copies the segments of source from first to end, if there are any, into one packet.
func (q *delayQueue) addSegments(source frame, first, end int, arrival time.Time, hold time.Duration) {
	if first >= end {
		return
	}
	added := allocatePacket(source.countBytes(first, end))
	source.copySegments(added.data, first, end)
	added.arrival, added.hold = arrival, hold
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sequence++
	if q.packets.pushEntry(heapEntry{arrival.Sub(q.origin) + hold, q.sequence, added}); q.packets[0].packet == added {
		q.startTimer()
	}
}

func (q *delayQueue) startTimer() {
	if q.timer == nil {
		return
	}
	dueTime, now := q.packets[0].packet.getDueTime(), time.Now()
	if dueTime.After(now) {
		dueTime = dueTime.Add(timerResolution - 1 - (time.Duration(dueTime.UnixNano())-1)%timerResolution)
	}
	q.timer.Reset(dueTime.Sub(now))
}

// awaitPackets yields each packet when it is due, until the queue is closed. A packet is valid for one iteration.
func (q *delayQueue) awaitPackets(yield func(*packet) bool) {
	for {
		select {
		case <-q.closed:
			return
		case <-q.timer.C:
		}
		for due := range q.iterateDuePackets(time.Now()) {
			if !yield(due) {
				return
			}
		}
	}
}

// iterateDuePackets removes and yields the packets that are due by limit. A packet is valid for one iteration.
func (q *delayQueue) iterateDuePackets(limit time.Time) iter.Seq[*packet] {
	return func(yield func(*packet) bool) {
		limitOffset := limit.Sub(q.origin)
		for due := q.takeDuePacket(limitOffset); due != nil; due = q.takeDuePacket(limitOffset) {
			isContinued := yield(due)
			if due.free(); !isContinued {
				return
			}
		}
	}
}

func (q *delayQueue) takeDuePacket(limitOffset time.Duration) *packet {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.packets) == 0 {
		return nil
	} else if q.packets[0].dueOffset > limitOffset {
		q.startTimer()
		return nil
	}
	return q.packets.popPacket()
}

func (q *delayQueue) hasPacketBefore(limit time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.packets) > 0 && q.packets[0].dueOffset < limit.Sub(q.origin)
}
