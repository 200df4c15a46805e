package ground

import (
	"cmp"
	"container/heap"
	"iter"
	"math/bits"
	"sync"
	"time"
)

// timerResolution limits a queue's wake-ups: a packet that is not due at once leaves at the next multiple of it.
const timerResolution = 500 * time.Microsecond

// packet is one frame in a queue.
type packet struct {
	data     []byte
	arrival  time.Time
	sequence uint64
	// lead is how long before its exact time the packet leaves the queue. It is negative if the packet is late.
	lead time.Duration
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

// packetHeap implements heap.Interface. Packets with one arrival time keep their order.
type packetHeap []*packet

func (h packetHeap) Len() int      { return len(h) }
func (h packetHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h packetHeap) Less(i, j int) bool {
	if order := h[i].arrival.Compare(h[j].arrival); order != 0 {
		return order < 0
	}
	return cmp.Or(cmp.Compare(h[i].lead, h[j].lead), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}
func (h *packetHeap) Push(value any) { *h = append(*h, value.(*packet)) }
func (h *packetHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

// delayQueue holds packets until their arrival times. It has any number of producers and one consumer.
type delayQueue struct {
	closed chan struct{}
	// If batchInterval is positive, packets leave only at multiples of it: the last before their arrival time, or else the next.
	batchInterval time.Duration

	mutex    sync.Mutex
	packets  packetHeap
	sequence uint64
	timer    *time.Timer // It fires at the earliest arrival time.
}

func newDelayQueue(batchInterval time.Duration) *delayQueue {
	return &delayQueue{closed: make(chan struct{}), batchInterval: batchInterval, timer: time.NewTimer(0)}
}

func (q *delayQueue) computeLead(arrival, now time.Time) time.Duration {
	if q.batchInterval == 0 {
		return 0
	}
	lead := time.Duration(arrival.UnixNano()) % q.batchInterval
	if lead > arrival.Sub(now) {
		lead -= q.batchInterval
	}
	return lead
}

func (q *delayQueue) close() { close(q.closed) }

// addSegments copies the segments of source from first to end, if there are any, into one packet.
func (q *delayQueue) addSegments(source frame, first, end int, arrival time.Time) {
	if first >= end {
		return
	}
	added := allocatePacket(source.countBytes(first, end))
	source.copySegments(added.data, first, end)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sequence++
	now := time.Now()
	added.lead = q.computeLead(arrival, now)
	added.arrival, added.sequence = arrival.Add(-added.lead), q.sequence
	if heap.Push(&q.packets, added); q.packets[0] == added {
		q.startTimer(now)
	}
}

func (q *delayQueue) startTimer(now time.Time) {
	arrival := q.packets[0].arrival
	if arrival.After(now) {
		arrival = arrival.Add(timerResolution - 1 - (time.Duration(arrival.UnixNano())-1)%timerResolution)
	}
	q.timer.Reset(arrival.Sub(now))
}

// iterateBatches yields the packets that are due, until the queue is closed. A batch is valid for one iteration.
func (q *delayQueue) iterateBatches(maxCount int) iter.Seq[[]*packet] {
	return func(yield func([]*packet) bool) {
		for buffer := make([]*packet, 0, maxCount); ; {
			select {
			case <-q.closed:
				return
			case <-q.timer.C:
			}
			batch := q.takeDuePackets(buffer)
			if len(batch) > 0 && !yield(batch) {
				return
			}
			for _, delivered := range batch {
				packetPools[bits.Len(uint(cap(delivered.data)-1))].Put(delivered)
			}
		}
	}
}

// takeDuePackets appends to batch within its capacity.
func (q *delayQueue) takeDuePackets(batch []*packet) []*packet {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for now := time.Now(); len(q.packets) > 0; batch = append(batch, heap.Pop(&q.packets).(*packet)) {
		if q.packets[0].arrival.After(now) || len(batch) == cap(batch) {
			q.startTimer(now)
			break
		}
	}
	return batch
}
