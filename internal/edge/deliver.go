package edge

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	// One byte of holdBackBytes each defaultTrickleInterval lasts for 170 minutes.
	holdBackBytes          = custody.HoldBackBytes
	defaultTrickleInterval = custody.DefaultTrickleInterval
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

var errCustodyRead = errors.New("cannot read from custody")

// delivery is the state of a pump's direction from custody to the peer.
type delivery struct {
	// ctx is nil before the first deliverBytes.
	ctx    context.Context
	cancel context.CancelFunc
	// lifetime is that of the stream.
	lifetime time.Duration
	// While isRunning is set, the remaining fields belong to deliverBytes.
	isRunning atomic.Bool
	offset    uint64
	// lastWrite is zero on board until the first write to a rebuilt connection, whose next held-back byte may be overdue.
	lastWrite time.Time
	// isFinished says that the FIN was written, or that no more can be written.
	isFinished bool
	// isUnreadable says that custody lacks the next bytes. attachmentErr is then the result of verifyAttachment.
	isUnreadable  bool
	attachmentErr error
}

func (d *delivery) stopDelivery() {
	if d.cancel != nil {
		d.cancel()
	}
}

func (d *delivery) isFINDue(status *shard.Status) bool {
	return d.offset == status.Readable && status.ReadEnd == custody.EndFIN
}

// advanceDelivery starts deliverBytes if that has something to write. It returns when the next
// held-back byte is due, or zero, and sets status.IsReadCut if the stream is unreadable.
func (p *pump) advanceDelivery(status *shard.Status) (trickleAt time.Time, err error) {
	d := &p.delivery
	if status.IsReadCut {
		d.stopDelivery()
	}
	if d.isRunning.Load() {
		return trickleAt, nil
	}
	if status.IsReadCut = status.IsReadCut || d.isUnreadable; status.IsReadCut || d.isFinished {
		return trickleAt, d.attachmentErr
	}
	if limit, dueAt := p.computeDeliveryLimit(status); d.offset >= limit && !d.isFINDue(status) {
		return dueAt, nil
	} else if d.offset < limit && p.isWaitingForWindow() {
		return trickleAt, nil
	}
	if d.ctx == nil {
		d.ctx, d.cancel = context.WithCancel(p.peer.ctx)
	}
	d.isRunning.Store(true)
	p.tasks.Go(func() {
		if err := p.deliverBytes(d.ctx); err != nil {
			if d.isFinished, d.isUnreadable = true, errors.Is(err, errCustodyRead); d.isUnreadable {
				d.attachmentErr = p.verifyAttachment(d.ctx)
			}
		}
		d.isRunning.Store(false)
		p.requestStep()
	})
	return trickleAt, nil
}

// computeDeliveryLimit returns the end of the bytes that may be written now, and when one more may be, or zero.
func (p *pump) computeDeliveryLimit(status *shard.Status) (limit uint64, trickleAt time.Time) {
	d, interval := &p.delivery, p.peer.edge.policy.trickleInterval
	canTrickle := interval != 0 && d.offset < status.Readable && status.Readable > requestHeaderBytes
	switch {
	case status.IsReadPostponed: // The trickle must not complete a request that may be overdue.
		if limit = d.offset; !canTrickle || !status.MayTrickle || !status.HasMore && status.Readable-d.offset <= holdBackBytes {
			return limit, time.Time{}
		}
	case canTrickle && status.HasMore:
		limit = max(status.Readable-min(custody.ComputeHoldBackBytes(d.lifetime), status.Readable), requestHeaderBytes)
	default:
		return status.Readable, time.Time{}
	}
	if trickleAt = d.lastWrite.Add(interval); time.Now().Before(trickleAt) {
		return limit, trickleAt
	}
	return max(limit, d.offset+1), time.Time{}
}

// deliverBytes writes the far side's bytes to the peer, and its FIN, until none is due.
func (p *pump) deliverBytes(ctx context.Context) error {
	for d := &p.delivery; ctx.Err() == nil; {
		status, _ := p.attachment.GetStatus()
		switch limit, _ := p.computeDeliveryLimit(&status); {
		case status.IsReadCut:
			return shard.ErrCut
		case d.offset < limit && p.isWaitingForWindow():
			return nil
		case d.offset < limit:
			if d.lastWrite.IsZero() { // A byte that an earlier process delivered is no progress for the server.
				if count := p.skipAckedBytes(ctx, d.offset, status.Readable); count > 0 {
					d.offset, p.firstBytes = d.offset+uint64(count), nil
					continue
				}
			}
			count, err := p.copyRange(ctx, d.offset, limit)
			if err != nil {
				return err
			}
			d.offset, d.lastWrite = d.offset+uint64(count), time.Now()
		case d.isFINDue(&status):
			d.isFinished = true
			return p.conn.CloseWrite(ctx)
		default:
			return nil
		}
	}
	return ctx.Err()
}

// isWaitingForWindow reports whether the next bytes must stay in custody, so that a peer that does not read costs neither a buffer nor a goroutine.
func (s *stream) isWaitingForWindow() bool {
	return s.peer.edge.readAheadBytes.Load() > readAheadBudgetBytes && s.conn.CountWindowBytes(1) == 0
}

// skipAckedBytes skips the bytes from offset to limit that the peer already has, and returns how many.
func (s *stream) skipAckedBytes(ctx context.Context, offset, limit uint64) int {
	next, _ := s.conn.SkipAcked(ctx, limit) // 0 once ctx has ended
	return int(max(next, offset) - offset)
}

// prefetchFirstBytes overlaps the disk reads of queued dials, each of which waits for the ACK of its predecessor's first bytes.
func (s *stream) prefetchFirstBytes(ctx context.Context) {
	if status, _ := s.attachment.GetStatus(); s.peer.isPayload() && status.Readable > 0 {
		data, _ := s.attachment.Read(ctx, 0, custody.OpeningBytes) // After an error, copyRange reads again.
		s.firstBytes = bytes.Clone(data[:min(len(data), custody.OpeningBytes)])
	}
}

// copyRange writes some of the bytes from offset to limit, and returns how many.
func (s *stream) copyRange(ctx context.Context, offset, limit uint64) (int, error) {
	if data := s.firstBytes; len(data) > 0 {
		s.firstBytes = nil
		return s.conn.Write(ctx, data[:min(uint64(len(data)), limit)])
	}
	// Reading what an earlier owner delivered would cost round trips to the leader.
	if state := s.conn.PeekState(); state.Acked > offset {
		if count := s.skipAckedBytes(ctx, offset, limit); count > 0 {
			return count, nil
		}
	}
	readAhead, maxBufferedBytes := &s.peer.edge.readAheadBytes, uint64(maxReadAheadBytes)
	if readAhead.Load() > readAheadBudgetBytes {
		maxBufferedBytes = minReadAheadBytes
	} else if parts := s.attachment.ReadDirect(offset, min(maxBufferedBytes, limit-offset)); len(parts) > 0 {
		return s.writeParts(ctx, parts...)
	}
	data, err := s.attachment.Read(ctx, offset, min(maxBufferedBytes, limit-offset))
	if errors.Is(err, shard.ErrFreed) {
		// After a rebuild, the peer's ACK can free bytes that this edge has not read.
		if count := s.skipAckedBytes(ctx, offset, limit); count > 0 {
			return count, nil
		}
	}
	if err != nil {
		return 0, errors.Join(errCustodyRead, err)
	}
	data = data[:min(uint64(len(data)), limit-offset)]
	if readAhead.Load() > readAheadBudgetBytes {
		data = bytes.Clone(data[:min(len(data), s.conn.CountWindowBytes(minReadAheadBytes))])
	}
	return s.writeParts(ctx, data)
}

// writeParts counts parts as read-ahead until the connection has taken them.
func (s *stream) writeParts(ctx context.Context, parts ...[]byte) (int, error) {
	var byteCount int64
	for _, part := range parts {
		byteCount += int64(len(part))
	}
	s.peer.edge.readAheadBytes.Add(byteCount)
	defer s.peer.edge.readAheadBytes.Add(-byteCount)
	return s.conn.Write(ctx, parts...)
}
