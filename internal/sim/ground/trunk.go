package ground

import (
	"encoding/binary"
	"io"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	trunkBufferBytes = 256 << 10
	// A trunk sends in batches, because a virtual network is costly for each packet. They leave at multiples of
	// minBatchInterval: as late as the first packet allows, but often enough to stay near targetBatchBytes.
	minBatchInterval = 5 * time.Millisecond
	maxBatchInterval = 20 * time.Millisecond
	targetBatchBytes = 128 << 10
	// So that the receiver can restore the packets' spacing, each is preceded by its lead: the signed
	// number of microseconds from its batch to its arrival, or to its sending if the receiver impairs it.
	leadBytes = 4
	// maxTrunkReadsPerTick bounds how long one trunk's backlog delays the others.
	maxTrunkReadsPerTick = 8
)

// trunk is the connection to another part, and the packets on their way to it. One goroutine may send while another receives.
type trunk struct {
	// connection never waits. See descriptor.
	connection io.ReadWriteCloser
	departures *delayQueue
	// maxLead is how long before it is due a packet may leave.
	maxLead time.Duration

	// unsent is the end of output that the connection has not taken.
	output, unsent []byte
	// hasBacklog says that the last batch is incomplete.
	hasBacklog bool
	batchBytes int
	// nextSlot is the earliest time of the next batch, and nextFullBatch is when it will probably have targetBatchBytes.
	lastBatch, nextSlot, nextFullBatch time.Time

	input []byte
	// The latest restored times. The operator's packets are not impaired, so they overtake the others.
	lastImpairedTime, lastOperatorTime time.Time
}

func newTrunk(connection io.ReadWriteCloser, maxLead time.Duration) *trunk {
	return &trunk{connection: connection, departures: newPolledQueue(), maxLead: maxLead, input: make([]byte, 0, trunkBufferBytes)}
}

// sendPackets continues or begins a batch. It keeps emptying the queue after the other part has exited.
// If the real network is too slow, it drops what is maxQueueDelay overdue, as a router would.
func (t *trunk) sendPackets(now time.Time) (droppedCount int) {
	if t.writeOutput() && !t.hasBacklog && !now.Before(t.nextSlot) {
		t.nextSlot = now.Add(minBatchInterval - time.Duration(now.UnixNano())%minBatchInterval)
		t.hasBacklog = t.departures.hasPacketBefore(t.nextSlot) || t.nextFullBatch.Before(t.nextSlot) && t.batchBytes > 0
		if t.hasBacklog {
			t.batchBytes = 0
		}
	}
	for t.hasBacklog && len(t.unsent) == 0 {
		droppedCount += t.fillOutput(now)
		t.batchBytes += len(t.output)
		if t.writeOutput(); !t.hasBacklog {
			elapsed := min(now.Sub(t.lastBatch), maxBatchInterval)
			t.lastBatch, t.nextFullBatch = now, now.Add(elapsed*targetBatchBytes/time.Duration(t.batchBytes+1))
		}
	}
	return droppedCount
}

func (t *trunk) fillOutput(now time.Time) (droppedCount int) {
	t.output, t.hasBacklog = t.output[:0], false
	for due := range t.departures.iterateDuePackets(now.Add(t.maxLead)) {
		lead := due.arrival.Sub(now)
		if lead+due.hold < -maxQueueDelay {
			dropped, _ := parseFrame(due.data)
			droppedCount += dropped.countSegments()
			continue
		}
		t.output = append(binary.BigEndian.AppendUint32(t.output, uint32(lead.Microseconds())), due.data...)
		if t.hasBacklog = len(t.output) >= trunkBufferBytes; t.hasBacklog {
			break
		}
	}
	t.unsent = t.output
	return droppedCount
}

func (t *trunk) writeOutput() (isComplete bool) {
	if len(t.unsent) > 0 {
		count, err := t.connection.Write(t.unsent)
		if t.unsent = t.unsent[count:]; err != nil {
			t.unsent = nil
		}
	}
	return len(t.unsent) == 0
}

// receivePackets passes each frame that has arrived to handle, with its restored time.
func (t *trunk) receivePackets(now time.Time, handle func(data []byte, restored time.Time)) {
	for range maxTrunkReadsPerTick {
		free := t.input[len(t.input):cap(t.input)]
		count, _ := t.connection.Read(free) // After an error, the other part is gone.
		remainder := splitFrames(t.input[:len(t.input)+count], func(data []byte, lead time.Duration) {
			// Batches that the real network has joined must not overtake each other.
			last := &t.lastImpairedTime
			if isOperatorPacket(data[virtioBytes:]) {
				last = &t.lastOperatorTime
			}
			if restored := now.Add(lead); restored.After(*last) {
				*last = restored
			}
			handle(data, *last)
		})
		if t.input = append(t.input[:0], remainder...); count < len(free) {
			return
		}
	}
}

// splitFrames passes each whole frame of input to handle, and returns the rest.
func splitFrames(input []byte, handle func(data []byte, lead time.Duration)) (remainder []byte) {
	const prefixBytes = leadBytes + virtioBytes
	for len(input) >= prefixBytes+header.IPv4MinimumSize {
		end := prefixBytes + max(int(header.IPv4(input[prefixBytes:]).TotalLength()), header.IPv4MinimumSize)
		if end > len(input) {
			break
		}
		handle(input[leadBytes:end], time.Duration(int32(binary.BigEndian.Uint32(input)))*time.Microsecond)
		input = input[end:]
	}
	return input
}
