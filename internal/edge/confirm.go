package edge

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps a tentative stream from the far side until its own client has completed the handshake.
// Until then, its SYN may be a delayed duplicate, or another copy may have been refused, here or on another gateway.

// confirmationClass is a set of one device's streams that keep their order. peer.confirmations has its unconfirmed ones, sorted by number.
type confirmationClass struct {
	payload  netip.Addr
	priority fleet.Priority
}

func (p *pump) getConfirmationClass() confirmationClass {
	return confirmationClass{p.info.Spec.PayloadAddress.Addr(), p.info.Spec.Priority}
}

func (p *pump) findConfirmation(queue []*pump) (index int) {
	index, _ = slices.BinarySearchFunc(queue, p, func(a, b *pump) int { return compareStreams(a.stream, b.stream) })
	return index
}

func (p *pump) startConfirmation() {
	if p.isTentative = p.info.IsTentative; !p.isTentative {
		return
	}
	if p.conn.SetHandshakeTimeout(p.peer.timing.HandshakeTimeout); !p.peer.isPayload() { // A payload's streams have no order.
		queue := p.peer.confirmations[p.getConfirmationClass()]
		p.peer.confirmations[p.getConfirmationClass()] = slices.Insert(queue, p.findConfirmation(queue), p)
		p.orderDeadline = p.now.Add(p.peer.timing.ConfirmationOrderTimeout)
	}
}

// confirmInTurn returns false while the client's bytes must not be saved, since that would confirm the stream too.
func (p *pump) confirmInTurn() bool {
	if !p.isTentative {
		return true
	}
	if p.hasReached(p.orderDeadline) {
		if p.leaveConfirmationOrder(); p.conn.IsSynchronizing() {
			p.attachment.OrderByFirstUse()
		}
	}
	if p.conn.IsSynchronizing() {
		return false
	}
	if p.conn.GetState().Err == nil {
		if !p.orderDeadline.IsZero() && p.peer.confirmations[p.getConfirmationClass()][0] != p {
			return false
		}
		p.attachment.Confirm()
	}
	p.isTentative = false
	p.leaveConfirmationOrder()
	return true
}

// leaveConfirmationOrder wakes the first of the remaining streams.
func (p *pump) leaveConfirmationOrder() {
	if p.orderDeadline.IsZero() {
		return
	}
	class := p.getConfirmationClass()
	queue := p.peer.confirmations[class]
	index := p.findConfirmation(queue)
	if p.orderDeadline, queue = (time.Time{}), slices.Delete(queue, index, index+1); len(queue) == 0 {
		delete(p.peer.confirmations, class)
		return
	}
	p.peer.confirmations[class] = queue
	queue[0].queueStep()
}
