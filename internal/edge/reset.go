package edge

import (
	"errors"
	"log/slog"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file repeats a RST that its peer has not confirmed when custody forgets the connection.

const (
	maxDeferredResetCount = 4096

	resetRecordKind       = "reset"
	resetRecordLimitBytes = 256 << 10
)

// pendingReset has the arguments of tcp.Stack.Reset. On board it is the value of a recordtable.Record.
type pendingReset struct {
	Connection             []byte
	Saved, Delivered, Sent uint64
	IsFINSaved             bool
	wasDeferred            bool
}

// endWithReset is endConnection for an established connection.
func (p *pump) endWithReset(err error) state {
	p.stopPump()
	s, last, startedAt, timing := p.stream, p.conn.GetState(), p.now, p.peer.timing
	reset := pendingReset{Saved: p.committed.saved, IsFINSaved: p.committed.isFINSaved, Delivered: last.Acked, Sent: last.Sent}
	info, hasTimedOut, isUnconfirmed := s.info, errors.Is(last.Err, tcp.ErrTimeout), false
	s.stop = classifyEnd(err)

	end := func() state {
		return s.endConnection(err, func() {
			if info.IsEstablished && (hasTimedOut || s.peer.edge.getTime().Sub(startedAt) > timing.UnconfirmedResetDuration) {
				s.peer.deferReset(reset)
			}
		})
	}
	saveUnconfirmed := func() state {
		if reset.Connection = info.Connection; isUnconfirmed && info.IsEstablished {
			return s.startCall(func(done func(error)) { s.peer.saveReset(info, reset, done) }, end)
		}
		return end
	}
	findConnection := func() state {
		if info.IsEstablished || !hasTimedOut && !isUnconfirmed {
			return saveUnconfirmed
		}
		return s.startCall(func(done func(error)) {
			s.peer.edge.service.GetStream(s.id, func(current custody.StreamInfo, err error) {
				if err == nil {
					info = &current
				}
				done(err)
			})
		}, saveUnconfirmed)
	}
	if !s.peer.isPayload() || last.IsComplete || last.Err != nil || errors.Is(err, shard.ErrFenced) {
		return findConnection
	}
	s.conn.AbortUntilConfirmed()
	deadline := startedAt.Add(timing.ResetConfirmationTimeout)
	return s.waitUntil(func() bool { return s.conn.IsClosed() || s.hasReached(deadline) }, func() state {
		isUnconfirmed = !s.conn.IsClosed()
		s.conn.Drop()
		return findConnection
	})
}

// saveReset records a payload's RST for the next process, and repeats it.
func (p *peer) saveReset(info *custody.StreamInfo, reset pendingReset, done func(error)) {
	record := recordtable.Record{
		RecordScope: recordtable.RecordScope{Kind: resetRecordKind, Customer: info.Spec.Customer, Spacecraft: info.ID.Spacecraft},
		Key:         p.getResetKeyPrefix() + info.ID.String() + "/", IsPending: true, Value: wire.Encode(&reset),
	}
	p.edge.service.PutRecord(custody.PutRecord{Record: record, LimitBytes: resetRecordLimitBytes}, func(err error) {
		if done(err); err == nil {
			p.resumeResets(record.Key)
		} else {
			p.repeatReset(reset, func() {})
		}
	})
}

func (p *peer) getResetKeyPrefix() string { return p.address.String() + "/" }

// resumeResets repeats the recorded RSTs whose keys have keyPrefix.
func (p *peer) resumeResets(keyPrefix string) {
	filter := recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: resetRecordKind}, KeyPrefix: keyPrefix}
	p.edge.service.VisitRecords(filter, func(records []recordtable.Record) {
		for _, record := range records {
			var reset pendingReset
			if _, err := wire.Decode(record.Value, &reset); err != nil || !record.IsPending {
				continue
			}
			p.repeatReset(reset, func() {
				record.IsPending, record.Value = false, nil
				p.edge.service.PutRecord(custody.PutRecord{Record: record}, func(error) {}) // After an error, the next process repeats the RST.
			})
		}
	}, func(err error) {
		if err != nil {
			slog.Warn("cannot list pending RSTs", "payload", p.address, "error", err)
		}
	})
}

// repeatReset calls done once the peer has confirmed the RST, or counts as gone, unless it ends first.
func (p *peer) repeatReset(reset pendingReset, done func()) {
	if p.IsEnded {
		return
	}
	var conn *tcp.Conn
	record, err := tcp.DecodeRecord(reset.Connection)
	if err == nil {
		progress := tcp.Progress{Saved: reset.Saved, IsFINSaved: reset.IsFINSaved, Credit: reset.Saved, Delivered: reset.Delivered, Sent: reset.Sent}
		conn, err = p.network.stack.Reset(record, progress, false) // If the flow is in use, the peer has replaced this connection.
	}
	if err != nil {
		done()
		return
	}
	startedAt := p.edge.getTime()
	p.resets[conn] = true
	conn.SetObserver(tcp.ObserverFunc(func(tcp.Events) {
		if !conn.IsClosed() {
			return
		}
		delete(p.resets, conn)
		p.RunAfter(0, func() {
			if p.edge.getTime().Sub(startedAt) > p.timing.UnconfirmedResetDuration && !reset.wasDeferred {
				p.deferReset(reset)
			}
			done()
		})
	}))
}

// deferReset has sendDeferredResets repeat a RST, for one more period.
func (p *peer) deferReset(reset pendingReset) {
	if reset.wasDeferred = true; len(p.deferredResets) < maxDeferredResetCount {
		p.deferredResets = append(p.deferredResets, reset)
	}
}

// sendDeferredResets follows each message from the peer.
func (p *peer) sendDeferredResets() {
	if resets := p.deferredResets; resets != nil {
		p.deferredResets = nil
		p.RunAfter(0, func() {
			for _, reset := range resets {
				p.repeatReset(reset, func() {})
			}
		})
	}
}
