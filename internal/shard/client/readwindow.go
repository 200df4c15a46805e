package client

import (
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A full send queue drops replies, and the caller then repeats all of its calls, whose replies keep
// that queue full. So a node limits the bytes that it requests from each leader at once.
// See journal/downlink-overload.md.

// enterWindow calls start once the read has credit. Probes for few bytes, and reads from this node, need none.
// The returned function ends or cancels the read, and may be called repeatedly.
func (r *reader) enterWindow(start func()) (leave func()) {
	h, leader := r.host, r.host.router.GetLeader(r.shard)
	if leader == "" || leader == h.config.Name || r.request.IsProbe && r.request.MaxBufferedBytes <= protocol.MaxSmallBodyBytes {
		start()
		return func() {}
	}
	// The reply is a whole extent if the bytes have been stored.
	transfer := &credit.Transfer{Customer: r.request.Customer, ByteCount: int64(max(r.request.MaxBufferedBytes, protocol.MaxAppendBytes))}
	timeout := h.config.Loop.NewTimer(transfer.Finish)
	transfer.OnStart = func() {
		timeout.Reset(credit.LeaseTime) // The read may wait for bytes that a new leader does not have.
		start()
	}
	h.getReadWindow(leader).AddTransfer(transfer)
	return func() {
		timeout.Stop()
		transfer.Finish()
	}
}

func (h *Host) getReadWindow(leader string) *credit.Window {
	if h.readWindows[leader] == nil {
		h.readWindows[leader] = credit.NewWindow(h.config.Loop, h.budgets.getReadBudget(leader))
	}
	h.readWindows[leader].ExtendCapacity(int64(h.router.GetPath(leader).GetPipeBytes()), h.config.Loop.Now())
	return h.readWindows[leader]
}
