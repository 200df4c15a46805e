package tcp

import (
	"cmp"
	"io"
	"math"
	"slices"
	"time"
)

const (
	// smallChunkBytes is the size below which a full buffer is reallocated rather than followed by another.
	smallChunkBytes = 16 << 10
	maxHeldACKs     = 512
	// partialACKDelay is how long the ACK number may stand still before committed bytes are acknowledged ahead of their held ACK.
	// That ACK can cover a whole window, which an overloaded shard commits in pieces, without ever stalling.
	partialACKDelay = 5 * time.Second
)

// heldACK is an ACK as an ordinary receiver would have sent it. Releasing these
// in order, SACK blocks intact, makes a commit look like a longer path. Before partialACKDelay,
// no other ACK number is sent: one inside a range that arrived out of order would look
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
	outOfOrder reassemblyQueue
	// inheritedSegment is nil, or starts at next: a retransmission into the window of an earlier owner, which this one cannot offer yet.
	// The peer backs off before its next one, and a window update does not end that backoff, but the ACK of this one does.
	inheritedSegment []byte
	hasInheritedFIN  bool

	heldACKs []heldACK
	// heldSince is when acked last advanced, or heldACKs was last empty.
	heldSince time.Duration
	// isACKDue says that next has advanced since the last heldACK.
	isACKDue bool
	// isPaused closes the window, which was last said at zeroWindowAt, and is not repeated within zeroWindowInterval.
	isPaused                         bool
	zeroWindowAt, zeroWindowInterval time.Duration
	// recentTimestamp is TS.Recent (RFC 7323), and timestampEcho its value at the latest released ACK.
	recentTimestamp, timestampEcho uint32

	// unread and heldACKs start in these arrays, so that a small write needs no allocation and no further cache miss.
	firstUnread  [1][]byte
	firstHeldACK [1]heldACK
}

func newReceiver(record Record, progress Progress) receiver {
	committed := countFIN(progress.Saved, progress.IsFINSaved)
	r := receiver{
		acked: committed, committed: committed, next: committed, saved: committed,
		windowEnd: committed, advertisedEnd: committed,
		credit: int64(progress.Credit), readOffset: int64(progress.Saved), finOffset: noFIN,
	}
	if progress.IsFINSaved {
		r.finOffset = int64(progress.Saved)
	}
	// timestampEcho stays 0, which peers ignore. From an echo of its SYN, a peer
	// would take the connection's age as a round-trip sample.
	r.recentTimestamp = record.PeerTimestamp
	return r
}

func (r *receiver) setTimestamp(timestamp uint32) {
	r.recentTimestamp, r.timestampEcho = timestamp, timestamp
}

// getFreedOffset returns the end of the bytes that are both read and committed. The caller holds read bytes until the commit.
func (r *receiver) getFreedOffset() int64 { return min(r.committed, r.readOffset) }

func (r *receiver) getBufferedBytes() int64 {
	return min(r.next, r.finOffset) - r.getFreedOffset() + r.outOfOrder.byteCount
}

// readData is Conn.Read, but returns neither data nor an error if that would wait.
func (m *machine) readData() (offset uint64, data []byte, err error) {
	r := &m.receiver
	switch offset = uint64(r.readOffset); {
	case len(r.unread) > 0:
		data = r.unread[0]
		r.unread = slices.Delete(r.unread, 0, 1)
		r.readOffset += int64(len(data))
	case r.next > r.finOffset:
		err = io.EOF
	default:
		err = m.state.Err
	}
	return offset, data, err
}

func (m *machine) commitBytes(saved, credit int64) {
	r := &m.receiver
	if r.saved, r.credit = max(r.saved, saved), max(r.credit, credit); m.phase != phaseOpen {
		return
	}
	m.sendWithheldACKs()
	if m.needsWindowUpdate() {
		m.sendACK(sackList{})
	}
	if count := min(int64(len(r.inheritedSegment)), m.getReceiveLimit()-r.next); count > 0 {
		if r.hasInheritedFIN && count == int64(len(r.inheritedSegment)) {
			r.finOffset = r.next + count
		}
		m.appendData(r.inheritedSegment[:count], int(count))
		m.drainOutOfOrder()
		m.events |= EventReadable
		m.holdACK(sackList{})
	}
}

// receiveSegment takes the data and FIN of a segment at offset. runBytes is
// the data size of this and the following segments of the run. If isContinued, the next one's SACK block will cover this one.
func (m *machine) receiveSegment(inbound *segment, offset int64, runBytes int, isContinued bool) {
	r := &m.receiver
	if inbound.hasTimestamp && !r.isACKDue && offset <= r.next && int32(inbound.timestamp-r.recentTimestamp) > 0 {
		r.recentTimestamp = inbound.timestamp
	}
	if len(r.heldACKs) > 0 && offset < r.acked && (m.config.IsEndHost || !r.isPaused) {
		m.sendACK(sackList{}) // The answer to a probe, and the repeat of a lost ACK, must not wait for the held ones.
	}
	end := offset + int64(len(inbound.data))
	if isNewFIN := inbound.hasFlag(flagFIN) && r.finOffset == noFIN; r.isPaused && offset < r.next && end <= r.next && !isNewFIN {
		m.repeatZeroWindow() // The answer to a retransmission or a probe must not wait for the commit.
		return
	}
	if len(inbound.data) == 0 && !inbound.hasFlag(flagFIN) {
		// Keepalives and window probes are one below SND.UNA. Other old ACKs are just reordered.
		if offset < r.acked {
			m.holdACK(sackList{})
		}
		return
	}

	limit := m.getReceiveLimit()
	isDropped := end > limit && limit < min(r.windowEnd, r.finOffset)
	if isDropped {
		m.bufferDrops++
	}
	if inbound.hasFlag(flagFIN) && r.finOffset == noFIN && r.next <= end && end <= limit {
		r.finOffset = end
	}
	if m.isRecovered && offset == r.next && offset == r.windowEnd && len(inbound.data) > 1 { // One byte is a window probe.
		r.inheritedSegment, r.hasInheritedFIN = append(r.inheritedSegment[:0], inbound.data...), inbound.hasFlag(flagFIN)
	}
	previousNext, hadHole := r.next, r.outOfOrder.byteCount > 0
	if start := max(offset, r.next); start < min(end, limit) {
		data := inbound.data[start-offset : min(end, limit)-offset]
		if start == r.next {
			m.appendData(data, int(min(int64(runBytes), limit-start)))
		} else if !r.outOfOrder.insertData(&m.chunks, start, data) {
			m.bufferDrops++
		}
	}
	if m.drainOutOfOrder(); isDropped {
		m.recordLostFlight(end)
	}

	var duplicate sackList
	if r.next > previousNext {
		r.isACKDue = true
		m.events |= EventReadable
		if !hadHole {
			return
		}
	} else if offset < end && end <= r.next { // RFC 2883
		duplicate.addBlock(sackBlock{inbound.sequence, toSequence(m.record.PeerISN, end)})
	}
	if !isContinued || !m.record.HasSACK || duplicate.count > 0 {
		m.holdACK(duplicate)
	}
}

// getReceiveLimit returns the offset from which bytes are dropped. Windows are
// overcommitted, so it is below windowEnd while the budget is exhausted.
func (m *machine) getReceiveLimit() int64 {
	r := &m.receiver
	limit := min(r.windowEnd, r.finOffset)
	if m.budget.isExhausted() {
		return min(limit, max(r.getFreedOffset()+minBufferBytes, r.next))
	}
	return limit
}

// appendData copies data, which starts at r.next. A new buffer has room for expectedBytes.
func (m *machine) appendData(data []byte, expectedBytes int) {
	r := &m.receiver
	r.next, r.inheritedSegment = r.next+int64(len(data)), nil
	if len(r.unread) > 0 {
		last := &r.unread[len(r.unread)-1]
		if cap(*last)-len(*last) >= len(data) || len(*last)+expectedBytes <= smallChunkBytes {
			*last = m.chunks.appendData(*last, data, expectedBytes)
			return
		}
	} else {
		r.unread = r.firstUnread[:0]
	}
	r.unread = append(r.unread, m.chunks.appendData(nil, data, expectedBytes))
}

// drainOutOfOrder advances r.next over queued bytes and the FIN.
func (m *machine) drainOutOfOrder() {
	r := &m.receiver
	for r.next < r.finOffset {
		data := r.outOfOrder.popData(r.next)
		if data == nil {
			return
		}
		data = data[:min(int64(len(data)), r.finOffset-r.next)]
		m.appendData(data, len(data))
		m.chunks.freeChunk(data)
	}
	r.next, r.outOfOrder = r.finOffset+1, reassemblyQueue{}
}

// holdACK queues an ACK of everything received. sack is empty or holds a D-SACK block.
func (m *machine) holdACK(sack sackList) {
	r := &m.receiver
	r.isACKDue = false
	for _, offset := range r.outOfOrder.recentOffsets {
		if start, end, isPresent := r.outOfOrder.findRange(offset); isPresent {
			sack.addBlock(sackBlock{toSequence(m.record.PeerISN, start), toSequence(m.record.PeerISN, end)})
		}
	}
	if len(r.heldACKs) == 0 {
		r.heldACKs, r.heldSince = r.firstHeldACK[:0], m.now
	}
	// ACKs are cumulative, so in a full queue the newest replaces its predecessor.
	r.heldACKs = append(r.heldACKs[:min(len(r.heldACKs), maxHeldACKs-1)], heldACK{r.next, r.recentTimestamp, sack})
	m.sendWithheldACKs()
}

// sendWithheldACKs sends the held ACKs that cover only committed bytes, and a partial ACK if one is due.
func (m *machine) sendWithheldACKs() {
	r := &m.receiver
	r.committed = min(r.saved, r.next)
	count, _ := slices.BinarySearchFunc(r.heldACKs, r.committed+1, func(held heldACK, offset int64) int {
		return cmp.Compare(held.offset, offset)
	})
	for index, held := range r.heldACKs[:count] {
		if next := index + 1; next < count && held.sack.count == 0 && held.offset < r.heldACKs[next].offset && r.heldACKs[next].offset-r.acked < minMTU/2 {
			continue // Tiny segments that one commit covers share an ACK.
		}
		m.releaseACK(held)
	}
	if r.heldACKs = r.heldACKs[count:]; len(r.heldACKs) == 0 {
		r.heldACKs = nil
	}
	if m.now >= r.getPartialACKDeadline() {
		m.releaseACK(heldACK{offset: r.committed}) // Without an echo, the wait is no round-trip sample.
	}
}

func (r *receiver) getPartialACKDeadline() time.Duration {
	if len(r.heldACKs) == 0 || r.acked == r.committed {
		return noDeadline
	}
	return r.heldSince + partialACKDelay
}

func (m *machine) releaseACK(held heldACK) {
	r := &m.receiver
	if held.offset > r.acked {
		r.heldSince = m.now
	}
	r.acked, r.timestampEcho = held.offset, held.timestampEcho
	m.sendACK(held.sack)
}

func (m *machine) sendACK(sack sackList) {
	switch s := &m.sender; {
	case m.mayCompleteHandshake():
		m.sendWithSACK(m.buildSegment(0), sack)
	case s.peerAck <= s.finOffset:
		m.sendWithSACK(m.buildSocketACK(), sack)
	default:
		// gVisor drops an ACK beyond the FIN, and no byte remains for a second socket. Other peers take the window only from ackOffset on.
		if m.sendWithSACK(m.buildSegment(s.peerAck), sack); s.ackOffset > s.peerAck {
			m.sendWithSACK(m.buildSegment(s.ackOffset), sack)
		}
	}
}

func (m *machine) sendWithSACK(ack segment, sack sackList) {
	if m.record.HasSACK {
		ack.sack = sack
	}
	m.sendSegment(&ack)
}

// computeWindow returns the window's end, and its size in units of 2^scale bytes, rounded down.
func (m *machine) computeWindow(scale uint8) (end, units int64) {
	r := &m.receiver
	if r.isPaused {
		return r.windowEnd, 0
	}
	end = max(r.windowEnd, r.acked, min(r.credit, r.acked+m.budget.getBufferLimit()))
	return end, min((end-r.acked)>>scale, math.MaxUint16)
}

// advertiseWindow returns the window field of a segment that is about to be sent.
func (m *machine) advertiseWindow(scale uint8) uint16 {
	end, units := m.computeWindow(scale)
	m.receiver.windowEnd, m.receiver.advertisedEnd = end, m.receiver.acked+units<<scale
	return uint16(units)
}

// needsWindowUpdate reports whether the unused part of the window would more than double.
func (m *machine) needsWindowUpdate() bool {
	r := &m.receiver
	_, units := m.computeWindow(m.record.LocalWindowScale)
	unusedBytes := r.acked + units<<m.record.LocalWindowScale - r.next
	return r.finOffset == noFIN && unusedBytes > 2*max(r.advertisedEnd-r.next, 0)
}
