package edge

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file repeats a RST that its peer has not confirmed when custody forgets the connection.

const (
	// resetConfirmationTimeout is how long a payload's unconfirmed RST delays the stream's outcome.
	resetConfirmationTimeout = 250 * time.Millisecond
	// A RST that took longer than unconfirmedResetDuration may have timed out, and is sent again when the peer is next heard.
	unconfirmedResetDuration = time.Minute
	maxDeferredResetCount    = 4096

	resetRecordKind       = "reset"
	resetRecordLimitBytes = 256 << 10
)

// pendingReset has the arguments of tcp.Stack.Reset. On board it is the value of a custody.Record.
type pendingReset struct {
	Connection             []byte
	Saved, Delivered, Sent uint64
	IsFINSaved             bool
	wasDeferred            bool
}

// endWithReset is endConnection for an established connection.
func (p *pump) endWithReset(err error) {
	state, startedAt := p.conn.PeekState(), time.Now()
	reset := pendingReset{Saved: p.committed.saved, IsFINSaved: p.committed.isFINSaved, Delivered: state.Acked, Sent: state.Sent}
	hasTimedOut := errors.Is(state.Err, tcp.ErrTimeout)
	isUnconfirmed := p.peer.isPayload() && p.peer.ctx.Err() == nil && !state.IsComplete && state.Err == nil && !errors.Is(err, shard.ErrFenced) && !p.tryReset()
	info := p.attachment.GetInfo()
	if !info.IsEstablished && (hasTimedOut || isUnconfirmed) {
		if current, err := p.peer.edge.service.GetStream(p.peer.ctx, info.ID); err == nil {
			info = current
		}
	}
	if reset.Connection = info.Connection; isUnconfirmed && info.IsEstablished {
		p.peer.saveReset(&info, reset)
	}
	if p.endConnection(err) && info.IsEstablished && (hasTimedOut || time.Since(startedAt) > unconfirmedResetDuration) {
		p.peer.deferReset(reset)
	}
}

// tryReset reports whether the peer has confirmed the RST within resetConfirmationTimeout.
func (p *pump) tryReset() bool {
	ctx, cancel := context.WithTimeout(p.peer.ctx, resetConfirmationTimeout)
	defer cancel()
	p.conn.AbortAndWait(ctx)
	return ctx.Err() == nil
}

// saveReset repeats a payload's RST, and records that for the next process.
func (p *peer) saveReset(info *custody.StreamInfo, reset pendingReset) {
	record := custody.Record{
		RecordScope: custody.RecordScope{Kind: resetRecordKind, Customer: info.Spec.Customer, Spacecraft: info.ID.Spacecraft},
		Key:         p.getResetKeyPrefix() + info.ID.String() + "/", IsPending: true, Value: wire.Encode(&reset),
	}
	if p.edge.records == nil || p.edge.records.PutRecord(p.ctx, custody.PutRecord{Record: record, LimitBytes: resetRecordLimitBytes}) != nil {
		p.workers.startTask(func() { p.repeatReset(reset) })
		return
	}
	p.workers.startTask(func() { p.resumeResets(record.Key) })
}

func (p *peer) getResetKeyPrefix() string { return p.address.String() + "/" }

// resumeResets repeats the recorded RSTs whose keys have keyPrefix.
func (p *peer) resumeResets(keyPrefix string) {
	if p.edge.records == nil {
		return
	}
	records, err := p.edge.records.ListRecords(p.ctx, custody.RecordFilter{RecordScope: custody.RecordScope{Kind: resetRecordKind}, KeyPrefix: keyPrefix})
	if err != nil && p.ctx.Err() == nil {
		slog.Warn("cannot list pending RSTs", "payload", p.address, "error", err)
	}
	for _, record := range records {
		var reset pendingReset
		if _, err := wire.Decode(record.Value, &reset); err != nil || !record.IsPending {
			continue
		}
		p.workers.startTask(func() {
			if p.repeatReset(reset); p.ctx.Err() == nil {
				record.IsPending, record.Value = false, nil
				_ = p.edge.records.PutRecord(p.ctx, custody.PutRecord{Record: record}) // After an error, the next process repeats the RST.
			}
		})
	}
}

// repeatReset returns once the peer has confirmed the RST, or counts as gone.
func (p *peer) repeatReset(reset pendingReset) {
	record, err := tcp.DecodeRecord(reset.Connection)
	if err != nil || p.ctx.Err() != nil {
		return
	}
	progress, startedAt := tcp.Progress{Saved: reset.Saved, IsFINSaved: reset.IsFINSaved, Credit: reset.Saved, Delivered: reset.Delivered, Sent: reset.Sent}, time.Now()
	_ = p.network.stack.Reset(p.ctx, record, progress, false) // If the flow is in use, the peer has replaced this connection.
	if time.Since(startedAt) > unconfirmedResetDuration && !reset.wasDeferred {
		p.deferReset(reset)
	}
}

// deferReset has sendDeferredResets repeat a RST, for one more period.
func (p *peer) deferReset(reset pendingReset) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if reset.wasDeferred = true; len(p.deferredResets) < maxDeferredResetCount {
		p.deferredResets = append(p.deferredResets, reset)
		p.hasDeferredResets.Store(true)
	}
}

// sendDeferredResets follows each message from the peer. It does not block.
func (p *peer) sendDeferredResets() {
	if !p.hasDeferredResets.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, reset := range p.deferredResets {
		p.workers.startTask(func() { p.repeatReset(reset) })
	}
	p.deferredResets = nil
	p.hasDeferredResets.Store(false)
}
