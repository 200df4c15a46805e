package edge

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file asks the overload.Limiter before a SYN, a write, a datagram or a rebuild reaches custody, and answers what that refuses.
// The ACKs of downloads, and everything else that needs no commit, never wait.

// submitRequest calls decide once, now or later. decide must not call the limiter.
func (p *peer) submitRequest(kind overload.Kind, cost int, decide func(admission *overload.Request, isAdmitted bool)) {
	admission := &overload.Request{Customer: p.customer, Kind: kind}
	admission.Notify = func(verdict overload.Verdict) { decide(admission, verdict == overload.Admitted) }
	if verdict := p.edge.limiter.Submit(admission, cost); verdict != overload.Queued {
		admission.Notify(verdict)
	}
}

// startAdmittedTask runs task, which finishes admission, unless the peer has ended. A decide function may call it.
func (p *peer) startAdmittedTask(admission *overload.Request, task func()) (isStarted bool) {
	if isStarted = p.workers.startTask(task); !isStarted {
		go p.edge.limiter.Finish(admission)
	}
	return isStarted
}

func (p *peer) admitSYN(request *tcp.Request) {
	p.submitRequest(overload.KindRefusable, overload.OpenCost, func(admission *overload.Request, isAdmitted bool) {
		task := func() { p.refuseOverloadSYN(request) }
		if isAdmitted {
			task = func() { p.acceptConnection(request, admission) }
		}
		if !p.startAdmittedTask(admission, task) {
			request.Ignore()
		}
	})
}

func (p *peer) refuseOverloadSYN(request *tcp.Request) {
	if p.ctx.Err() != nil {
		request.Ignore() // The device's next owner answers a repeat.
		return
	}
	p.reportOverload(request.Flow, refusedConnections)
	request.RefuseOnce()
}

func (p *peer) reportOverload(flow tcp.Flow, index counter) {
	p.edge.incrementCounter(index)
	p.edge.service.ReportRefusal(shard.Refusal{DeviceAddress: flow.Peer, PayloadAddress: flow.Local, Reason: shard.ReasonOverloaded})
}

// admitDatagram saves or refuses a datagram, and then calls release.
func (p *peer) admitDatagram(datagram shard.Datagram, release func()) {
	packet := datagram.Packet
	p.submitRequest(overload.KindRefusable, overload.ComputeWriteCost(uint64(len(packet))), func(admission *overload.Request, isAdmitted bool) {
		if !isAdmitted {
			release()
			p.refuseDatagram(datagram, shard.ReasonOverloaded)
			return
		}
		p.edge.service.SendDatagram(datagram, func(err error) {
			release()
			p.edge.limiter.Finish(admission)
			if errors.Is(err, shard.ErrForbidden) {
				p.rejectDatagram(packet, icmpForbidden, forbiddenPackets)
			} else if err != nil && !errors.Is(err, shard.ErrOutcomeUnknown) {
				p.rejectDatagram(packet, icmpRefused, refusedDatagrams)
			}
		})
	})
}

// admitBytes reports whether the peer's unread bytes may be saved now. The connection has a zero window while they are refused.
func (p *pump) admitBytes(status *shard.Status) bool {
	if p.writer.Limiter == nil {
		return true
	}
	if status.IsFINSaved {
		p.writer.RecordSaved(status.Saved + 1)
	} else {
		p.writer.RecordSaved(status.Saved)
	}
	verdict := p.writer.AdmitBytes(p.conn.PeekReceivedEnd())
	switch isRefused := verdict == overload.Refused; {
	case isRefused == p.isPaused:
	case isRefused:
		p.isPaused = true
		p.conn.PauseSender()
		spec := p.attachment.GetInfo().Spec
		p.peer.reportOverload(tcp.Flow{Peer: spec.DeviceAddress, Local: spec.PayloadAddress}, pausedConnections)
	default:
		p.isPaused = false
		p.conn.ResumeSender()
	}
	return verdict == overload.Admitted
}
