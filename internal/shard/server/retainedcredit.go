package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A leader loses the watch of a gateway on a slow or broken path, but that gateway's client keeps its window.
// So the credit of a removed writer stays charged, and the stream's next writer takes it over.

// retainedCredit lasts as long as its stream's TCP connection, and without one for reservationTimeout, unless its only handle returns it.
type retainedCredit struct {
	// writer has only customer, credit, reservedBytes and holders.
	writer
	timer loop.Timer
}

// creditHolders describes the handles that have watched a writer, and so know its credit.
type creditHolders struct {
	// lastID is 0 before the first watch. hasReturned says that the only handle has closed.
	lastID                  uint64
	hasSeveral, hasReturned bool
}

func (c *creditHolders) addHandle(id uint64) {
	if id != c.lastID {
		*c = creditHolders{lastID: id, hasSeveral: c.lastID != 0 && !c.hasReturned}
	}
}

// removeHandle reports whether no other handle may hold the credit.
func (c *creditHolders) removeHandle(id uint64) bool {
	c.addHandle(id)
	c.hasReturned = !c.hasSeveral
	return c.hasReturned
}

// handleReturnCredit may run before or after the cancellation of the handle's watch.
func (r *replica) handleReturnCredit(call *rpc.Incoming[protocol.AttachmentKey, protocol.StreamReply]) {
	call.Reply(protocol.StreamReply{}, nil)
	q, stream := r.findStream(call.Request.Stream)
	if stream == nil {
		return
	}
	t, number, id := q.writers, stream.ID.Number, call.Request.HandleID
	if w := t.byStream.Get(number); w != nil {
		w.holders.removeHandle(id)
	} else if retained := t.retained.Get(number); retained != nil && retained.holders.removeHandle(id) {
		retained.timer.Stop()
		t.updateRetainedCredit(number)
	}
}

// retainCredit moves the charge of w, which is being removed.
func (t *writerTable) retainCredit(number uint64, w *writer) {
	if w.reservedBytes == 0 {
		return
	}
	t.setReservedBytes(w, 0)
	r := &retainedCredit{writer{customer: w.customer, credit: w.credit, holders: w.holders}, t.HostLoop.NewTimer(func() { t.updateRetainedCredit(number) })}
	if !w.holders.hasReturned {
		r.timer.Reset(reservationTimeout)
	}
	t.retained.Set(number, r)
	t.updateRetainedCredit(number)
}

// updateRetainedCredit follows a change of a stream, or the timeout.
func (t *writerTable) updateRetainedCredit(number uint64) {
	r := t.retained.Get(number)
	if r == nil {
		return
	}
	stream := t.Queue.GetStream(number)
	if stream != nil && stream.Out.End == custody.EndNone && !t.shard.machine.IsWriteCut(stream) && r.credit > stream.Out.Saved &&
		(r.timer.IsArmed() || stream.IsEstablished && !stream.IsDetached) {
		t.setReservedBytes(&r.writer, int64(r.credit-stream.Out.Saved))
	} else {
		t.takeRetainedCredit(number)
	}
	t.reservations.updateReservation(number)
}

// takeRetainedCredit frees and returns the credit that stream number has without a writer, or 0.
func (t *writerTable) takeRetainedCredit(number uint64) uint64 {
	r := t.retained.Get(number)
	if r == nil {
		return 0
	}
	r.timer.Stop()
	t.setReservedBytes(&r.writer, 0)
	t.retained.Delete(number)
	return r.credit
}

// getCredit returns the offset up to which stream number has charged credit, or 0.
func (t *writerTable) getCredit(number uint64) uint64 {
	if w := t.byStream.Get(number); w != nil {
		return w.credit
	}
	if r := t.retained.Get(number); r != nil {
		return r.credit
	}
	return 0
}
