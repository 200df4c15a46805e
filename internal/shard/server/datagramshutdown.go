package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// PrepareShutdown commits, on board, the lock of the datagrams and the uptime. The edge must have stopped. It runs on the loop, and then calls done.
func (h *Host) PrepareShutdown(spacecraft fleet.SpacecraftID, done func()) {
	q := h.findQueueLeader(spacecraft)
	if q == nil {
		done()
		return
	}
	h.IsDraining.Store(true)
	q.store.LockDatagrams()
	q.proposeUptime(func(*custody.Result) { done() })
}
