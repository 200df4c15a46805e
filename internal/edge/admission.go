package edge

import (
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file asks the overload.Limiter before a SYN, a write or a datagram reaches custody, and answers what that refuses.
// The ACKs of downloads, and everything else that needs no commit, never wait. The limiter notifies on any goroutine.

// submitRequest calls decide once, on the loop, now or later. finish follows the commit of admitted work, and may be called repeatedly.
func (p *peer) submitRequest(kind overload.Kind, cost int, decide func(isAdmitted bool, finish func())) {
	admission := &overload.Request{Customer: p.customer, Kind: kind}
	finish := func() { p.edge.limiter.Finish(admission) }
	admission.Notify = func(verdict overload.Verdict) {
		p.Loop.Post(func() { decide(verdict == overload.Admitted, finish) })
	}
	if verdict := p.edge.limiter.Submit(admission, cost); verdict != overload.Queued {
		decide(verdict == overload.Admitted, finish)
	}
}

func (p *peer) admitSYN(request *tcp.Request) {
	p.submitRequest(overload.KindRefusable, overload.OpenCost, func(isAdmitted bool, finish func()) {
		switch {
		case isAdmitted:
			p.acceptSYN(request, finish)
		case p.IsEnded:
			request.Ignore() // The device's next owner answers a repeat.
		default:
			if p.edge.refusedSYNs = append(p.edge.refusedSYNs, request); len(p.edge.refusedSYNs) == 1 {
				p.edge.RunAfter(p.timing.RefusalBatchDelay, p.edge.refuseSYNs)
			}
		}
	})
}

// refuseSYNs sends the RSTs once a crash can no longer lose their events.
func (e *Edge) refuseSYNs() {
	requests := e.refusedSYNs
	e.refusedSYNs = nil
	for _, request := range requests {
		e.counters[refusedConnections]++
		e.service.ReportRefusal(shard.Refusal{DeviceAddress: request.Flow.Peer, PayloadAddress: request.Flow.Local, Reason: shard.ReasonOverloaded})
	}
	e.service.SaveRefusals(func() {
		for _, request := range requests {
			request.RefuseOnce()
		}
	})
}

// admitDatagram saves or refuses a datagram, and then calls release. It sends an admitted one from within the limiter, so that datagrams keep their order.
func (p *peer) admitDatagram(datagram shard.Datagram, release func()) {
	packet, admission := datagram.Packet, &overload.Request{Customer: p.customer, Kind: overload.KindRefusable}
	admission.Notify = func(verdict overload.Verdict) {
		if verdict != overload.Admitted {
			p.Loop.Post(func() {
				release()
				p.refuseDatagram(datagram, shard.ReasonOverloaded)
				p.recordRefusedDatagram(shard.ReasonOverloaded)
			})
			return
		}
		p.edge.service.SendDatagram(datagram, func(err error) {
			release()
			p.edge.limiter.Finish(admission)
			if errors.Is(err, shard.ErrForbidden) {
				p.rejectDatagram(packet, reply.Forbidden, forbiddenPackets)
			} else if err != nil && !errors.Is(err, shard.ErrOutcomeUnknown) {
				p.rejectDatagram(packet, reply.Refused, refusedDatagrams)
			}
			if refusal, isRefused := errors.AsType[*shard.RefusalError](err); isRefused && refusal.Reason == shard.ReasonSlowCommit {
				p.recordRefusedDatagram(refusal.Reason)
			}
		})
	}
	if verdict := p.edge.limiter.Submit(admission, overload.ComputeWriteCost(uint64(len(packet)))); verdict != overload.Queued {
		admission.Notify(verdict)
	}
}

func (p *pump) startAdmission() {
	if p.writer.Limiter = p.peer.edge.limiter; p.writer.Limiter != nil {
		s := p.stream
		p.writer.Request = overload.Request{Customer: s.peer.customer, Kind: overload.KindPausable, Notify: func(overload.Verdict) { s.peer.Loop.Post(s.queueStep) }}
	}
}

// firstWindowBytes is the smallest window that the edge's window scale can express.
const firstWindowBytes = 128

// computeWindowEnd gives a dialled host a first window even without credit. Only its use shows that the host has bytes to refuse.
func (p *pump) computeWindowEnd() uint64 {
	if p.id.IsFromSpace() == p.peer.isPayload() {
		return p.status.Credit
	}
	return max(p.status.Credit, firstWindowBytes)
}

// admitBytes reports whether the peer's unread bytes may be saved now. The connection has a zero window while they are refused.
func (p *pump) admitBytes() bool {
	if p.status.Credit < min(p.conn.CountReceivedBytes(), firstWindowBytes) {
		if p.setPaused(true) {
			p.attachment.ReportBlockedByte(firstWindowBytes - 1)
		}
		return false
	}
	if p.status.IsFINSaved {
		p.writer.RecordSaved(p.status.Saved + 1)
	} else {
		p.writer.RecordSaved(p.status.Saved)
	}
	verdict := p.writer.AdmitBytes(p.conn.PeekReceivedEnd())
	windowVerdict := p.writer.GetWindowVerdict()
	// The bytes of a cut stream get no ACK, and its RST can wait for a whole gap.
	isDiscarding := p.status.IsWriteCut && !p.status.IsFINSaved && p.conn.PeekReceivedEnd() > p.status.Saved
	if p.setPaused(isDiscarding || p.committed.isStalled || verdict == overload.Refused || windowVerdict == overload.Queued) && p.isPaused && !isDiscarding {
		p.reportPause()
	}
	switch {
	case windowVerdict != overload.Admitted:
		p.reopenedUntil = time.Time{}
	case p.reopenedUntil.IsZero():
		p.reopenedUntil = p.now.Add(p.peer.timing.ReopeningTimeout)
		p.conn.Commit(p.committed.saved, p.committed.isFINSaved, p.committed.credit) // It sends the window update.
	}
	if p.hasReached(p.reopenedUntil) {
		p.reopenedUntil = time.Time{}
		p.writer.ReleaseWindow()
	}
	return verdict == overload.Admitted
}

// closeWindowIfThrottled precedes an ACK.
func (p *pump) closeWindowIfThrottled() {
	if p.conn.PeekReceivedEnd() > p.conn.CountReceivedBytes() || !p.writer.CloseWindow() { // No byte follows a FIN.
		return
	}
	if p.conn.CloseWindow(); !p.isPaused {
		p.isPaused = true
		p.reportPause()
	}
}

func (p *pump) reportPause() {
	p.peer.edge.counters[pausedConnections]++
	p.peer.edge.service.ReportRefusal(shard.BuildPause(p.info, p.status.Saved))
}

func (p *pump) setPaused(isPaused bool) (hasChanged bool) {
	if isPaused == p.isPaused {
		return false
	}
	if p.isPaused = isPaused; isPaused {
		p.conn.PauseSender()
	} else {
		p.conn.ResumeSender()
	}
	return true
}
