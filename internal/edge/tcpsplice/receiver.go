package tcpsplice

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"
)

const (
	// maxChunkBytes is the size at which a buffer of received bytes stops growing.
	maxChunkBytes = 128 << 10
	// smallChunkBytes is the size below which a full buffer is reallocated rather than followed by another.
	smallChunkBytes = 16 << 10
	maxHeldACKs     = 512
)

// heldACK is an ACK as an ordinary receiver would have sent it. Releasing these
// in order, SACK blocks intact, makes a commit look like a longer path. No other
// ACK number is sent: one inside a range that arrived out of order would look
// like reneging, or give the peer a round-trip sample as long as the recovery.
type heldACK struct {
	offset        int64
	timestampEcho uint32
	sack          sackList
}

// receiver is the receiving half of a Conn. Always acked <= committed <= next.
type receiver struct {
	// acked is the latest ACK number sent, and next is RCV.NXT.
	acked, committed, next int64
	// saved and credit are the highest values given to Commit.
	saved, credit int64
	// windowEnd never decreases. advertisedEnd is what the peer was last told, after scaling.
	windowEnd, advertisedEnd int64
	finOffset                int64

	// unread holds the bytes from readOffset up to next.
	unread     [][]byte
	readOffset int64
	isFINRead  bool
	outOfOrder reassemblyQueue

	heldACKs []heldACK
	// isACKDue says that next has advanced since the last heldACK.
	isACKDue bool
	// recentTimestamp is TS.Recent (RFC 7323), and timestampEcho its value at the latest released ACK.
	recentTimestamp, timestampEcho uint32
}

func newReceiver(record Record, progress Progress) receiver {
	committed := countFIN(progress.Saved, progress.IsFINSaved)
	r := receiver{
		acked: committed, committed: committed, next: committed, saved: committed,
		windowEnd: committed, advertisedEnd: committed,
		credit: int64(progress.Credit), readOffset: int64(progress.Saved), finOffset: noFIN,
	}
	if progress.IsFINSaved {
		r.finOffset, r.isFINRead = int64(progress.Saved), true
	}
	// timestampEcho stays 0, which peers ignore. From an echo of its SYN, a peer
	// would take the connection's age as a round-trip sample.
	r.recentTimestamp = record.PeerTimestamp
	return r
}

func (r *receiver) setTimestamp(timestamp uint32) {
	r.recentTimestamp, r.timestampEcho = timestamp, timestamp
}

// getBufferedBytes includes bytes that were read, because the caller holds them until the commit.
func (r *receiver) getBufferedBytes() int64 {
	return r.next - r.committed + r.outOfOrder.byteCount
}

// Read waits for received bytes and passes their ownership to the caller. After
// the last byte it returns the stream's length with io.EOF if a FIN followed,
// and otherwise with State.Err. Back-pressure is applied by credit, not by ceasing to read.
func (c *Conn) Read(ctx context.Context) (offset uint64, data []byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.receiver
	for len(r.unread) == 0 && err == nil {
		switch {
		case r.next > r.finOffset:
			err, r.isFINRead = io.EOF, true
		case c.state.Err != nil:
			err = c.state.Err
		default:
			err = c.waitForSignal(ctx, &c.readable)
		}
	}
	offset = uint64(r.readOffset)
	if err != nil {
		return offset, nil, err
	}
	data = r.unread[0]
	r.unread = slices.Delete(r.unread, 0, 1)
	r.readOffset += int64(len(data))
	return offset, data, nil
}

// Commit acknowledges the bytes below saved, and the FIN if isFINSaved, and lets
// the peer send up to credit. It does not block, and ignores values that decrease.
func (c *Conn) Commit(saved uint64, isFINSaved bool, credit uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase >= phaseTimeWait {
		return
	}
	r := &c.receiver
	r.credit = max(r.credit, int64(credit))
	r.saved = max(r.saved, countFIN(saved, isFINSaved))
	if c.phase != phaseOpen {
		return
	}
	c.releaseACKs()
	if c.needsWindowUpdate() {
		c.sendACK(sackList{})
	}
	c.publishState()
}

// receiveSegment takes the payload and FIN of a segment at offset. runBytes is
// the payload size of this and the following segments of the run.
func (c *Conn) receiveSegment(inbound *segment, offset int64, runBytes int) {
	r := &c.receiver
	if inbound.hasTimestamp && !r.isACKDue && offset <= r.next && int32(inbound.timestamp-r.recentTimestamp) > 0 {
		r.recentTimestamp = inbound.timestamp
	}
	if len(inbound.payload) == 0 && !inbound.hasFlag(flagFIN) {
		// Keepalives and window probes are one below SND.UNA. Other old ACKs are just reordered.
		if offset < r.acked {
			c.holdACK(sackList{})
		}
		return
	}

	end, limit := offset+int64(len(inbound.payload)), c.getReceiveLimit()
	if end > limit && limit < min(r.windowEnd, r.finOffset) {
		c.stack.bufferDrops.Add(1)
	}
	if inbound.hasFlag(flagFIN) && r.finOffset == noFIN && r.next <= end && end <= limit {
		r.finOffset = end
	}
	previousNext, hadHole := r.next, r.outOfOrder.byteCount > 0
	if start := max(offset, r.next); start < min(end, limit) {
		data := inbound.payload[start-offset : min(end, limit)-offset]
		if start == r.next {
			r.appendData(data, int(min(int64(runBytes), limit-start)))
		} else if !r.outOfOrder.insertData(start, data) {
			c.stack.bufferDrops.Add(1)
		}
	}
	r.drainOutOfOrder()

	var duplicate sackList
	if r.next > previousNext {
		r.isACKDue = true
		c.readable.notifyWaiters()
		if !hadHole {
			return
		}
	} else if offset < end && end <= r.next { // RFC 2883
		duplicate.addBlock(sackBlock{inbound.sequence, toSequence(c.record.PeerISN, end)})
	}
	c.holdACK(duplicate)
}

// getReceiveLimit returns the offset from which bytes are dropped. Windows are
// overcommitted, so it is below windowEnd while the budget is exhausted.
func (c *Conn) getReceiveLimit() int64 {
	r := &c.receiver
	limit := min(r.windowEnd, r.finOffset)
	if c.stack.budget.isExhausted() {
		return min(limit, max(r.committed+minBufferBytes, r.next))
	}
	return limit
}

// appendData copies data, which starts at r.next. A new buffer has room for expectedBytes.
func (r *receiver) appendData(data []byte, expectedBytes int) {
	r.next += int64(len(data))
	if len(r.unread) > 0 {
		last := &r.unread[len(r.unread)-1]
		if cap(*last)-len(*last) >= len(data) || len(*last)+expectedBytes <= smallChunkBytes {
			*last = append(*last, data...)
			return
		}
	}
	r.unread = append(r.unread, append(make([]byte, 0, expectedBytes), data...))
}

// drainOutOfOrder advances r.next over queued bytes and the FIN.
func (r *receiver) drainOutOfOrder() {
	for r.next < r.finOffset {
		data := r.outOfOrder.popData(r.next)
		if data == nil {
			return
		}
		data = data[:min(int64(len(data)), r.finOffset-r.next)]
		r.appendData(data, len(data))
	}
	r.next, r.outOfOrder = r.finOffset+1, reassemblyQueue{}
}

// holdACK queues an ACK of everything received. sack is empty or holds a D-SACK block.
func (c *Conn) holdACK(sack sackList) {
	r := &c.receiver
	r.isACKDue = false
	for _, offset := range r.outOfOrder.recentOffsets {
		if start, end, isPresent := r.outOfOrder.findRange(offset); isPresent {
			sack.addBlock(sackBlock{toSequence(c.record.PeerISN, start), toSequence(c.record.PeerISN, end)})
		}
	}
	// ACKs are cumulative, so in a full queue the newest replaces its predecessor.
	r.heldACKs = append(r.heldACKs[:min(len(r.heldACKs), maxHeldACKs-1)], heldACK{r.next, r.recentTimestamp, sack})
	c.releaseACKs()
}

// releaseACKs sends the held ACKs that cover only committed bytes.
func (c *Conn) releaseACKs() {
	r := &c.receiver
	r.committed = min(r.saved, r.next)
	count, _ := slices.BinarySearchFunc(r.heldACKs, r.committed+1, func(held heldACK, offset int64) int {
		return cmp.Compare(held.offset, offset)
	})
	for _, held := range r.heldACKs[:count] {
		r.acked, r.timestampEcho = held.offset, held.timestampEcho
		c.sendACK(held.sack)
	}
	if r.heldACKs = r.heldACKs[count:]; len(r.heldACKs) == 0 {
		r.heldACKs = nil
	}
}

func (c *Conn) sendACK(sack sackList) {
	ack := c.buildSegment(c.sender.getNextOffset())
	if c.record.HasSACK {
		ack.sack = sack
	}
	c.stack.sendSegment(&ack)
}

// computeWindow returns the window's end, and its size in units of 2^scale bytes, rounded down.
func (c *Conn) computeWindow(scale uint8) (end, units int64) {
	r := &c.receiver
	end = max(r.windowEnd, r.acked, min(r.credit, r.acked+c.stack.budget.getBufferLimit()))
	return end, min((end-r.acked)>>scale, math.MaxUint16)
}

// advertiseWindow returns the window field of a segment that is about to be sent.
func (c *Conn) advertiseWindow(scale uint8) uint16 {
	end, units := c.computeWindow(scale)
	c.receiver.windowEnd, c.receiver.advertisedEnd = end, c.receiver.acked+units<<scale
	return uint16(units)
}

// needsWindowUpdate reports whether the unused part of the window would more than double.
func (c *Conn) needsWindowUpdate() bool {
	r := &c.receiver
	_, units := c.computeWindow(c.record.LocalWindowScale)
	unusedBytes := r.acked + units<<c.record.LocalWindowScale - r.next
	return r.finOffset == noFIN && unusedBytes > 2*max(r.advertisedEnd-r.next, 0)
}
