package edge

import (
	"cmp"
	"errors"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file dials and probes as the peer's dialoffer.Queue decides.

// routeOffers dials the offered streams once the connections of an earlier process are listed.
func (p *peer) routeOffers() {
	if p.IsEnded || !p.isListed {
		return
	}
	now := p.edge.getTime()
	if p.offers.StartDials(now, p.startDial) {
		loop.ArmTimer(p.routeTimer, p.timing.DialStallTimeout)
	}
	for _, class := range p.offers.StartProbing(now) {
		p.probeTargets(class)
	}
}

// requeueDial frees the stream, and reports true, if its answered dial must wait for an earlier stream as an offer. It is called in the dial's turn to commit.
func (s *stream) requeueDial() bool {
	return s.peer.offers.RequeueDial(s.id, &s.info.Spec, func() {
		s.conn.ResetHalfOpen()
		s.freeStream()
	})
}

// suspendDial frees the stream, and reports true, if its refused or silent dial is to be repeated much later.
func (s *stream) suspendDial() bool {
	return s.peer.offers.SuspendDial(s.now, s.id, &s.info.Spec, func() { s.freeStream() })
}

// startProbe sends a SYN from an unused port. finishProbe must follow. A SYN that cannot be sent has no connection, and counts as unanswered.
func (p *peer) startProbe(target dialorder.Target) tcp.Flow {
	flow := tcp.Flow{Local: p.edge.chooseEphemeralPort(target.Source), Peer: netip.AddrPortFrom(p.address, target.Port)}
	if p.isDeferred(flow) || p.isReserved(flow) || !p.edge.side.isAllowed(p.address, target.Source) {
		return tcp.Flow{}
	}
	conn, err := p.network.stack.Dial(p.network.stack.NewDialRecord(flow), 0)
	if err != nil {
		return tcp.Flow{}
	}
	p.probes[flow] = conn
	return flow
}

// finishProbe resets the answer, so that no program sees a connection. isOpen says that the answer was a SYN-ACK, and no RST.
func (p *peer) finishProbe(flow tcp.Flow) (isAnswered, isOpen bool) {
	conn := p.probes[flow]
	if conn == nil {
		return false, false
	}
	_, isFinished, err := conn.GetHandshake()
	delete(p.probes, flow)
	conn.SetObserver(nil)
	conn.ResetHalfOpen()
	conn.Drop()
	return isFinished && (err == nil || errors.Is(err, tcp.ErrRefused)), isFinished && err == nil
}

// runProbe passes done the result of finishProbe at the answer, or after Timing.ProbeTimeout, unless the peer ends first.
func (p *peer) runProbe(target dialorder.Target, done func(isAnswered, isOpen bool)) {
	flow := p.startProbe(target)
	timer := p.Loop.NewTimer(func() {
		if !p.IsEnded {
			done(p.finishProbe(flow))
		}
	})
	conn := p.probes[flow]
	if conn == nil {
		timer.Reset(0)
		return
	}
	timer.Reset(p.timing.ProbeTimeout)
	conn.SetObserver(tcp.ObserverFunc(func(tcp.Events) {
		if _, isFinished, _ := conn.GetHandshake(); isFinished {
			timer.Reset(0)
		}
	}))
}

// probeTargets continues while the class needs probes. Each round takes Timing.ProbeTimeout, and looks for a target that answers and has offers.
func (p *peer) probeTargets(class dialoffer.Class) {
	targets, isProbing := p.offers.SelectProbeTargets(p.edge.getTime(), class)
	if !isProbing {
		return
	}
	flows := make([]tcp.Flow, len(targets))
	for index, target := range targets {
		flows[index] = p.startProbe(target.Key)
	}
	p.RunAfter(p.timing.ProbeTimeout, func() {
		var answering *dialoffer.Target
		for index, target := range targets {
			if isAnswered, isOpen := p.finishProbe(flows[index]); isAnswered && p.offers.RecordProbeAnswer(class, target, isOpen, p.startDial) {
				answering = cmp.Or(answering, target)
			}
		}
		if answering == nil {
			p.probeTargets(class)
		} else {
			p.proveSilence(class, answering, &dialorder.Dial{}, p.edge.getTime().Add(p.timing.MaxProofDuration))
		}
	})
}

// proveSilence probes the class's dials between the answers of a target, until that one's offers have started. It then continues probeTargets.
func (p *peer) proveSilence(class dialoffer.Class, answering *dialoffer.Target, hostProbe *dialorder.Dial, deadline time.Time) {
	sentAt, queue := p.edge.getTime(), p.getDialQueue(class)
	if !sentAt.Before(deadline) {
		p.probeTargets(class)
		return
	}
	p.runProbe(answering.Key, func(isAnswered, isOpen bool) {
		if !isAnswered || !p.offers.RecordProbeAnswer(class, answering, isOpen, p.startDial) {
			p.probeTargets(class)
			return
		}
		queue.recordHostAnswer(hostProbe, sentAt, p.edge.getTime())
		queue.suspendSilentDials()
		p.RunAfter(dialorder.ProbeInterval, func() { p.proveSilence(class, answering, hostProbe, deadline) })
	})
}
