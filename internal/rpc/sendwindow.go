package rpc

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// A send queue is first in, first out, and drops what does not fit, after which all calls are repeated. So the calls of the uplink class wait
// here until that queue is short. Customers take turns, and a call that waits is neither repeated nor sent after its cancellation.

const (
	// maxQueuedUplinkBytes is what another customer's call waits behind, for each router of a node. It is above what the fastest path takes in sendPollInterval.
	maxQueuedUplinkBytes = 512 << 10
	sendPollInterval     = time.Millisecond
)

// sendWindow has the calls of the uplink class that wait for one peer.
type sendWindow struct {
	router *Router
	peer   string
	// roomBytes may be sent before the next look at the send queue.
	roomBytes int
	// turns has the customers with waiting calls. The one that has sent the fewest bytes is next.
	turns []*customerCalls
	timer loop.Timer
}

type customerCalls struct {
	customer fleet.CustomerID
	// calls is sorted by ID, so that a repeated call precedes the later ones. Some may no longer wait in this window.
	calls     []*outgoing
	sentBytes int64
}

func (r *Router) getSendWindow(name string) *sendWindow {
	remote := r.getPeer(name)
	if remote.window == nil {
		w := &sendWindow{router: r, peer: name, roomBytes: maxQueuedUplinkBytes}
		remote.window, w.timer = w, r.config.Loop.NewTimer(func() {
			w.roomBytes = maxQueuedUplinkBytes - r.GetPath(name).QueuedBytes[transport.ClassUplink]
			w.sendCalls()
		})
	}
	return remote.window
}

func (w *sendWindow) addCall(call *outgoing) {
	if call.window == w {
		return
	}
	index := slices.IndexFunc(w.turns, func(turn *customerCalls) bool { return turn.customer == call.credential.Customer })
	if index < 0 {
		turn := &customerCalls{customer: call.credential.Customer}
		if len(w.turns) > 0 {
			turn.sentBytes = w.turns[w.findNextTurn()].sentBytes
		}
		index, w.turns = len(w.turns), append(w.turns, turn)
	}
	turn := w.turns[index]
	position, _ := slices.BinarySearchFunc(turn.calls, call.id, func(other *outgoing, id uint64) int { return cmp.Compare(other.id, id) })
	call.window, turn.calls = w, slices.Insert(turn.calls, position, call)
	w.sendCalls()
}

func (w *sendWindow) findNextTurn() (next int) {
	for index, turn := range w.turns {
		if turn.sentBytes < w.turns[next].sentBytes {
			next = index
		}
	}
	return next
}

func (w *sendWindow) sendCalls() {
	for w.roomBytes > 0 && len(w.turns) > 0 {
		index := w.findNextTurn()
		turn := w.turns[index]
		call := turn.calls[0]
		if turn.calls[0], turn.calls = nil, turn.calls[1:]; len(turn.calls) == 0 {
			w.turns = slices.Delete(w.turns, index, index+1)
		}
		if call.window == w {
			call.window = nil
			w.roomBytes, turn.sentBytes = w.roomBytes-len(call.request.body), turn.sentBytes+int64(len(call.request.body))
			w.router.transmitCall(call)
		}
	}
	if w.roomBytes <= 0 {
		loop.ArmTimer(w.timer, sendPollInterval)
	}
}
