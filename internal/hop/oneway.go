package hop

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file sends without a return link. Custody takes bytes in order only, so
// without parity a stream would stop at its first lost frame.

const (
	// A span ends at the first age if there is nothing else to send, and with the current message at the second.
	idleSpanAge = 250 * time.Millisecond
	maxSpanAge  = time.Minute
	// A span ends with the message that reaches this many blocks.
	closingSpanBlocks = maxSpanBlocks - MaxMessageBytes/maxCodedBlockBytes - 2
	// A span whose parity was queued this long before the carrier ended counts as transmitted.
	spanSettleTime = 250 * time.Millisecond
	// A group has an eighth of parity, plus this many rows.
	extraParityRows = 4
)

// oneWaySender follows each span with parity. Every span starts with a message, so a receiver can resume after one that it lost.
type oneWaySender struct {
	// messageLengths has the bytes of each queued message that are in no block yet.
	messageLengths []int
	// isAtBoundary says that the last block ended with a message.
	isAtBoundary, isClosed bool
	openedAt               time.Duration
	// messageCount counts all messages so far, and finished has the recent spans whose parity was sent.
	messageCount uint64
	finished     []finishedSpan
	// preemption is set while all unsettled messages are from SendPreemptible.
	preemption *Preemption
	// preemptedBytes stay unsettled until the end of the next span, because the radio may have queued their last frame.
	preemptedBytes uint64
}

type finishedSpan struct {
	finishedAt time.Duration
	// messageCount counts the messages up to its end.
	messageCount uint64
}

func (o *oneWaySender) isClosing(now time.Duration, s *sender) bool {
	return len(s.blocks) >= closingSpanBlocks || now-o.openedAt >= maxSpanAge
}

func (o *oneWaySender) getDeadline(s *sender) time.Duration {
	if len(s.blocks) == 0 {
		return airtime.Never
	}
	return o.openedAt + idleSpanAge
}

// appendMessageStart describes the next block. The chunk fits the room that a frame leaves for the header of parity.
func (o *oneWaySender) appendMessageStart(plaintext []byte) []byte {
	offset := o.messageLengths[0]
	if o.isAtBoundary {
		offset = 0
	}
	if offset >= maxCodedBlockBytes {
		return plaintext
	}
	return wire.AppendBytes(appendHead(plaintext, kindMessageStart, LaneBulk), wire.AppendVarints(nil, uint64(offset)))
}

// salvageMessages takes the whole messages between the last missing block and end, which starts a span.
// A station that joins a broadcast inside a span so continues where the previous station stopped.
func (r *receiver) salvageMessages(end uint64) {
	if end <= r.contiguousEnd || end > r.getEnd() {
		return
	}
	first := end
	for number := end; number > r.contiguousEnd && r.blocks[number-1-r.base] != nil; number-- {
		if _, hasStart := r.messageStarts[number-1]; hasStart {
			first = number - 1
		}
	}
	r.assembler.partial, r.assembler.header = nil, nil
	for number, offset := first, r.messageStarts[first]; number < end; number, offset = number+1, 0 {
		block := r.blocks[number-r.base]
		r.assembler.addBytes(block[min(offset, len(block)):])
	}
}

// skipToGap gives up the blocks before the last missing one that is not beyond limit.
func (r *receiver) skipToGap(limit uint64) {
	for limit > r.contiguousEnd && limit < r.getEnd() && r.blocks[limit-r.base] != nil {
		limit--
	}
	r.freeBlocks(limit)
	r.contiguousEnd, r.assembler.partial, r.assembler.header = limit, nil, nil
}

// limitBlock returns the size of the next block, which the caller must cut.
func (o *oneWaySender) limitBlock(now time.Duration, s *sender, maxBytes int) int {
	if len(s.blocks) == 0 {
		o.openedAt = now
	}
	length := min(maxBytes, s.queuedBytes)
	if o.isClosing(now, s) {
		length = min(length, o.messageLengths[0])
	}
	rest := length
	for len(o.messageLengths) > 0 && o.messageLengths[0] <= rest {
		rest, o.messageLengths = rest-o.messageLengths[0], o.messageLengths[1:]
	}
	if o.isAtBoundary = rest == 0; rest > 0 {
		o.messageLengths[0] -= rest
	}
	return length
}

// advanceSpan queues the parity of a span that has ended, and frees a span whose parity was sent.
func (o *oneWaySender) advanceSpan(now time.Duration, s *sender) {
	switch {
	case len(s.blocks) == 0 || len(s.repairs) > 0:
	case o.isClosed:
		s.freeBlocks(s.getEnd())
		s.limit, o.isClosed, o.preemptedBytes = s.getEnd()+maxSpanBlocks, false, 0
		for len(o.finished) > 1 && o.finished[1].finishedAt < now-maxSpanAge {
			o.finished = o.finished[1:]
		}
		o.finished = append(o.finished, finishedSpan{now, o.messageCount - uint64(len(o.messageLengths))})
	case o.isAtBoundary && (o.isClosing(now, s) || s.queuedBytes == 0 && now-o.openedAt >= idleSpanAge):
		closed := span{s.base, len(s.blocks)}
		o.isClosed = s.queueParity(closed, countOneWayRows(closed))
	}
}

// CountUnprotectedMessages returns, at the end of a one-way carrier, how many of the last messages may lack their parity.
func (c *Connection) CountUnprotectedMessages(now time.Duration) uint64 {
	for _, sent := range slices.Backward(c.oneWay.finished) {
		if sent.finishedAt <= now-spanSettleTime-c.rates.ComputeFrameQueueing() {
			return c.oneWay.messageCount - sent.messageCount
		}
	}
	return c.oneWay.messageCount
}

// IsParityDue reports whether a one-way connection ends its open span as soon as it has no queued message.
func (c *Connection) IsParityDue(now time.Duration) bool {
	return now >= c.oneWay.getDeadline(&c.senders[LaneBulk])
}

// CountParityBytes returns about how much airtime the parity of a one-way connection's open span still takes.
func (c *Connection) CountParityBytes() int {
	s := &c.senders[LaneBulk]
	if c.oneWay == nil || len(s.blocks) == 0 {
		return 0
	}
	if c.oneWay.isClosed {
		return len(s.repairs) * fleet.MaxFrameBytes
	}
	open := span{s.base, len(s.blocks)}
	return open.countGroups() * countOneWayRows(open) * fleet.MaxFrameBytes
}

func countOneWayRows(covered span) int {
	return covered.count/covered.countGroups()/8 + extraParityRows
}

// isSpanShort reports whether a one-way sender's open span and queue have at most two frames of bytes.
// Each parity row is as long as the longest block, so small blocks then save most of the airtime.
func (s *sender) isSpanShort() bool {
	roomBytes := 2*fleet.MaxFrameBytes - s.queuedBytes
	for number := s.base; number < s.getEnd() && roomBytes >= 0; number++ {
		roomBytes -= len(s.getBlock(number).data)
	}
	return roomBytes >= 0
}
