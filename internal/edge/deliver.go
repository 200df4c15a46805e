package edge

import (
	"bytes"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	// One byte of holdBackBytes each Timing.TrickleInterval lasts for 170 minutes.
	holdBackBytes = custody.HoldBackBytes
	// requestHeaderBytes at the start of a stream are never held back, because
	// servers limit the total time for a request's headers.
	requestHeaderBytes = custody.OpeningBytes - holdBackBytes

	// Once all connections together have read readAheadBudgetBytes that their
	// peers have no window for, each keeps of a read only what its window takes, up to minReadAheadBytes.
	readAheadBudgetBytes = 32 << 20
	minReadAheadBytes    = 32 << 10
	// A connection reads at most maxReadAheadBytes in each round trip to the leader.
	maxReadAheadBytes = 2 << 20
)

// delivery is the state of a pump's direction from custody to the peer.
type delivery struct {
	// offset is that of the next byte for the connection. parts are the bytes that were read from there on, and count as read-ahead.
	offset    uint64
	parts     [][]byte
	partBytes int
	// awaitsRoom says that the connection has not taken all bytes of a write, and has not signalled tcp.EventWritable since.
	awaitsRoom bool
	// lastWrite is zero on board until the first write to a rebuilt connection, whose next held-back byte may be overdue.
	lastWrite time.Time
	// readErr is the result of a read of the bytes below readLimit.
	readErr   error
	readLimit uint64
	// isFinished says that the FIN was written, or that no more can be written.
	isFinished bool
	// isUnreadable says that custody lacks the next bytes. attachmentErr is then the result of verifyAttachment.
	isUnreadable  bool
	attachmentErr error
}

// advanceDelivery writes the far side's bytes to the peer, and its FIN, until none is due. It sets status.IsReadCut if the stream is unreadable.
func (p *pump) advanceDelivery() error {
	d, status := &p.delivery, &p.status
	if status.IsReadCut = status.IsReadCut || d.isUnreadable; status.IsReadCut {
		p.stopDelivery()
		return d.attachmentErr
	}
	for !d.isFinished && p.cancelRead == nil && p.deliverNext() {
	}
	return nil
}

func (p *pump) stopDelivery() {
	p.stopRead()
	p.setParts(nil)
}

// deliverNext returns false if it must wait for a change.
func (p *pump) deliverNext() (hasAdvanced bool) {
	d, status := &p.delivery, &p.status
	if len(d.parts) > 0 {
		return p.writeParts()
	}
	if d.awaitsRoom {
		return false
	}
	if d.readErr != nil {
		return p.handleReadError()
	}
	limit, trickleAt := p.computeDeliveryLimit()
	switch {
	case d.offset >= limit && d.offset == status.Readable && status.ReadEnd == custody.EndFIN && p.maySendFIN():
		d.isFinished = true
		_ = p.conn.CloseWrite() // The connection's state has the error.
		return false
	case d.offset >= limit:
		p.hasReached(trickleAt)
		return false
	case p.isOverBudget() && p.conn.CountWindowBytes(1) == 0: // A peer that does not read costs no buffer.
		return false
	case d.lastWrite.IsZero() && p.conn.IsConnecting():
		return false
	case d.lastWrite.IsZero() && p.skipAckedBytes(status.Readable): // A byte that an earlier process delivered is no progress for the server.
	case len(p.firstBytes) > 0:
		p.setParts([][]byte{p.firstBytes[:min(uint64(len(p.firstBytes)), limit)]})
		p.firstBytes = nil
	case p.conn.GetState().Acked > d.offset && p.skipAckedBytes(limit): // Reading what an earlier owner delivered would cost round trips to the leader.
		d.lastWrite = p.now
	default:
		p.readRange(limit)
	}
	return true
}

// maySendFIN keeps a dialled device out of TIME-WAIT until it has acknowledged every byte. A former
// owner's SYN can end that state, after which a lost ACK could not be asked for again.
func (p *pump) maySendFIN() bool {
	isDialledDevice := !p.peer.isPayload() && p.id.IsFromSpace()
	return !p.conn.IsConnecting() && (!isDialledDevice || p.conn.GetState().Acked >= p.delivery.offset)
}

// computeDeliveryLimit returns the end of the bytes that may be written now, and when one more may be, or zero.
func (p *pump) computeDeliveryLimit() (limit uint64, trickleAt time.Time) {
	d, status := &p.delivery, &p.status
	canTrickle := p.peer.isPayload() && d.offset < status.Readable && status.Readable > requestHeaderBytes
	switch {
	case status.IsReadPostponed: // The trickle must not complete a request that may be overdue.
		if limit = d.offset; !canTrickle || !status.MayTrickle || !status.HasMore && status.Readable-d.offset <= holdBackBytes {
			return limit, time.Time{}
		}
	case canTrickle && status.HasMore:
		limit = max(status.Readable-min(custody.ComputeHoldBackBytes(p.info.Spec.Lifetime), status.Readable), requestHeaderBytes)
	default:
		return status.Readable, time.Time{}
	}
	if trickleAt = d.lastWrite.Add(p.peer.timing.TrickleInterval); p.now.Before(trickleAt) {
		return limit, trickleAt
	}
	return max(limit, d.offset+1), time.Time{}
}

func (p *pump) isOverBudget() bool { return p.peer.edge.readAheadBytes > readAheadBudgetBytes }

// skipAckedBytes skips the bytes below limit that the peer already has, and reports whether there were any.
func (p *pump) skipAckedBytes(limit uint64) bool {
	next := p.conn.SkipAcked(limit)
	if next <= p.delivery.offset {
		return false
	}
	p.delivery.offset, p.firstBytes = next, nil
	return true
}

// readRange gets some of the next bytes below limit, now or later.
func (p *pump) readRange(limit uint64) {
	d := &p.delivery
	byteCount := min(limit-d.offset, maxReadAheadBytes)
	if p.setParts(p.attachment.ReadDirect(d.offset, byteCount)) {
		p.writeParts()
		p.setParts(nil) // The attachment still has the rest, within a budget of its own.
		return
	}
	if p.isOverBudget() {
		byteCount = min(byteCount, minReadAheadBytes)
	}
	p.startRead(d.offset, byteCount, func(data []byte, err error) {
		if d.readErr, d.readLimit = err, limit; err != nil {
			return
		}
		if data = data[:min(uint64(len(data)), limit-d.offset)]; p.isOverBudget() {
			data = bytes.Clone(data[:min(len(data), p.conn.CountWindowBytes(minReadAheadBytes))])
		}
		p.setParts([][]byte{data})
	})
}

func (p *pump) handleReadError() (hasAdvanced bool) {
	d := &p.delivery
	if errors.Is(d.readErr, shard.ErrFreed) { // After a rebuild, the peer's ACK can free bytes that this edge has not read.
		if p.conn.IsConnecting() {
			return false
		}
		if p.skipAckedBytes(d.readLimit) {
			d.readErr, d.lastWrite = nil, p.now
			return true
		}
	}
	d.isFinished = true
	p.verifyAttachment(func(err error) {
		d.isUnreadable, d.attachmentErr = true, err
		p.queueStep()
	})
	return false
}

func (p *pump) setParts(parts [][]byte) (hasParts bool) {
	d, byteCount := &p.delivery, 0
	for _, part := range parts {
		byteCount += len(part)
	}
	p.peer.edge.readAheadBytes += byteCount - d.partBytes
	d.parts, d.partBytes = parts, byteCount
	return len(parts) > 0
}

// writeParts reports whether the connection has taken all parts. They all count as read-ahead until then, since they may share their memory.
func (p *pump) writeParts() (isWritten bool) {
	d := &p.delivery
	d.awaitsRoom = true // The event can come within the write.
	count, err := p.conn.WriteShared(d.parts...)
	d.offset, d.isFinished = d.offset+uint64(count), err != nil
	for len(d.parts) > 0 && count >= len(d.parts[0]) {
		count, d.parts = count-len(d.parts[0]), d.parts[1:]
	}
	if len(d.parts) > 0 {
		d.parts[0] = d.parts[0][count:]
		return false
	}
	p.setParts(nil)
	d.lastWrite, d.awaitsRoom = p.now, false
	return true
}
