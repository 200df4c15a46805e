package credit

import (
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// LeaseTime is when an unfinished transfer returns its bytes to the budget, so that a stalled
// window cannot stop the others. They stay in its customer's account.
const LeaseTime = 2 * time.Second

// Window starts transfers as their customers get credit: customers in round-robin order, and each one's transfers
// in their order. Windows without a transfer in flight go first, in the order of their arrival. It belongs to one loop.
type Window struct {
	Accounts
	// LimitBytes stops further transfers once that many bytes are in flight, whatever the credit. It must be above 0.
	LimitBytes    int64
	loop          loop.Loop
	turns         []*customerQueue
	inFlightCount int
	inFlightBytes int64
	isFilling     bool
}

type customerQueue struct {
	customer  fleet.CustomerID
	transfers []*Transfer
}

// Transfer is one use of a Window.
type Transfer struct {
	Customer  fleet.CustomerID
	ByteCount int64
	// OnStart may call any method of the window and its transfers.
	OnStart func()

	window *Window
	// lease is nil until the transfer has started.
	lease      loop.Timer
	isFinished bool
}

// NewWindow returns an idle window.
func NewWindow(target loop.Loop, budget *Budget) *Window {
	return &Window{Accounts: NewAccounts(budget), LimitBytes: math.MaxInt64, loop: target}
}

// AddTransfer queues transfer, and may start it before it returns.
func (w *Window) AddTransfer(transfer *Transfer) {
	index := slices.IndexFunc(w.turns, func(queue *customerQueue) bool { return queue.customer == transfer.Customer })
	if index < 0 {
		index, w.turns = len(w.turns), append(w.turns, &customerQueue{customer: transfer.Customer})
	}
	transfer.window, w.turns[index].transfers = w, append(w.turns[index].transfers, transfer)
	w.startTransfers()
}

// HasBacklog reports whether transfers wait for credit.
func (w *Window) HasBacklog() bool { return len(w.turns) > 0 }

// CountInFlightBytes returns the bytes of the started transfers that have not finished.
func (w *Window) CountInFlightBytes() int64 { return w.inFlightBytes }

func (w *Window) startTransfers() {
	if w.isFilling {
		return
	}
	w.isFilling = true
	for w.HasBacklog() && w.inFlightBytes < w.LimitBytes {
		freeBytes := w.CountFreeBytes() - w.waiters.countBytesAhead(w)
		index := slices.IndexFunc(w.turns, func(queue *customerQueue) bool { return computeCredit(freeBytes, w.heldBytes[queue.customer]) > 0 })
		if index < 0 {
			break
		}
		w.waiters.removeWindow(w)
		w.takeTransfer(index).startUnlessCancelled()
	}
	if w.isFilling = false; w.HasBacklog() && w.inFlightCount == 0 {
		w.waiters.addWindow(w, w.turns[0].transfers[0].ByteCount)
	}
	w.waiters.wakeWindows(w.CountFreeBytes())
}

func (w *Window) takeTransfer(index int) *Transfer {
	queue := w.turns[index]
	next := queue.transfers[0]
	w.turns = slices.Delete(w.turns, index, index+1)
	if queue.transfers[0], queue.transfers = nil, queue.transfers[1:]; len(queue.transfers) > 0 {
		w.turns = append(w.turns, queue)
	}
	return next
}

func (t *Transfer) startUnlessCancelled() {
	if t.isFinished {
		return
	}
	w := t.window
	w.inFlightCount++
	w.inFlightBytes += t.ByteCount
	w.ChargeBytes(t.Customer, t.ByteCount)
	t.lease = w.loop.NewTimer(func() {
		w.freeBytes.Add(t.ByteCount)
		w.startTransfers()
	})
	t.lease.Reset(LeaseTime)
	t.OnStart()
}

// Finish returns the credit of a started transfer, or cancels a waiting one. Further calls do nothing.
func (t *Transfer) Finish() {
	wasInFlight := t.lease != nil && !t.isFinished
	if t.isFinished = true; !wasInFlight {
		return
	}
	if !t.lease.IsArmed() {
		t.window.freeBytes.Add(-t.ByteCount)
	}
	t.lease.Stop()
	t.window.inFlightCount--
	t.window.inFlightBytes -= t.ByteCount
	t.window.ChargeBytes(t.Customer, -t.ByteCount)
	t.window.startTransfers()
}
