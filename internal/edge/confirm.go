package edge

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps a tentative stream from the far side until its own client has completed the handshake.
// Until then, its SYN may be a delayed duplicate, or another copy may have been refused, here or on another gateway.

const (
	// defaultHandshakeTimeout exceeds the 63 s for which Linux repeats a SYN-ACK.
	defaultHandshakeTimeout = 90 * time.Second
	// An unanswered handshake delays a device's later connections for up to confirmationOrderTimeout, in which it is repeated four times.
	confirmationOrderTimeout = 3 * time.Second
)

// confirmationClass is a set of one device's streams that keep their order.
type confirmationClass struct {
	payload  netip.Addr
	priority fleet.Priority
}

// confirmationQueues has a device's unconfirmed streams, sorted by number.
type confirmationQueues struct {
	mutex   sync.Mutex
	byClass map[confirmationClass][]*confirmation
}

// confirmation is the state of a pump whose stream was tentative when it was attached.
type confirmation struct {
	class  confirmationClass
	number uint64
	// queueStep is that of the pump. timer is nil for a payload, whose streams have no order.
	queueStep func()
	timer     *time.Timer
}

func compareConfirmations(a, b *confirmation) int { return cmp.Compare(a.number, b.number) }

func (q *confirmationQueues) addConfirmation(added *confirmation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byClass == nil {
		q.byClass = map[confirmationClass][]*confirmation{}
	}
	index, _ := slices.BinarySearchFunc(q.byClass[added.class], added, compareConfirmations)
	q.byClass[added.class] = slices.Insert(q.byClass[added.class], index, added)
	added.timer = time.AfterFunc(confirmationOrderTimeout, func() {
		q.removeConfirmation(added)
		added.queueStep()
	})
}

// removeConfirmation wakes the first of the remaining streams.
func (q *confirmationQueues) removeConfirmation(removed *confirmation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.byClass[removed.class]
	index := slices.Index(queue, removed)
	if index < 0 {
		return
	}
	removed.timer.Stop()
	if queue = slices.Delete(queue, index, index+1); len(queue) == 0 {
		delete(q.byClass, removed.class)
		return
	}
	q.byClass[removed.class] = queue
	queue[0].queueStep()
}

func (q *confirmationQueues) hasPredecessor(waiting *confirmation) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index, isQueued := slices.BinarySearchFunc(q.byClass[waiting.class], waiting, compareConfirmations)
	return isQueued && index > 0
}

func (p *pump) startConfirmation() {
	info := p.attachment.GetInfo()
	if !info.IsTentative {
		return
	}
	p.conn.SetHandshakeTimeout(p.peer.network.handshakeTimeout)
	p.confirmation = &confirmation{class: confirmationClass{info.Spec.PayloadAddress.Addr(), info.Spec.Priority}, number: info.ID.Number, queueStep: p.queueStep}
	if !p.peer.isPayload() {
		p.peer.confirmations.addConfirmation(p.confirmation)
	}
}

// confirmInTurn returns false while the client's bytes must not be saved, since that would confirm the stream too.
func (p *pump) confirmInTurn() bool {
	if p.confirmation == nil {
		return true
	}
	if p.conn.IsSynchronizing() {
		return false
	}
	if p.conn.PeekState().Err == nil {
		if p.peer.confirmations.hasPredecessor(p.confirmation) {
			return false
		}
		p.attachment.Confirm()
	}
	p.endConfirmation()
	return true
}

func (p *pump) endConfirmation() {
	if p.confirmation != nil {
		p.peer.confirmations.removeConfirmation(p.confirmation)
		p.confirmation = nil
	}
}
