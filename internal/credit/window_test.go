package credit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const testCapacityBytes = 700

// testPath finishes transfers in the order of their start.
type testPath struct{ inFlight []*Transfer }

func (p *testPath) addTransfers(window *Window, customer fleet.CustomerID, count int) (transfers []*Transfer) {
	for range count {
		transfer := &Transfer{Customer: customer, ByteCount: 10}
		transfer.OnStart = func() { p.inFlight = append(p.inFlight, transfer) }
		window.AddTransfer(transfer)
		transfers = append(transfers, transfer)
	}
	return transfers
}

func (p *testPath) finishTransfers(limit int) (countByCustomer [4]int) {
	for ; limit > 0 && len(p.inFlight) > 0; limit-- {
		next := p.inFlight[0]
		p.inFlight = p.inFlight[1:]
		countByCustomer[next.Customer]++
		next.Finish()
	}
	return countByCustomer
}

func TestCustomersConvergeOnEqualShares(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	budget, path := NewBudget(testCapacityBytes), &testPath{}
	shared := NewWindow(scheduler.NewLoop(), budget)
	path.addTransfers(shared, 1, 50_000)
	path.addTransfers(shared, 2, 2000)
	path.addTransfers(NewWindow(scheduler.NewLoop(), budget), 3, 2000)
	if counts := path.finishTransfers(3000); slices.Min(counts[1:]) < 900 || budget.CountFreeBytes() < testCapacityBytes/10 {
		t.Errorf("the customers finished %v transfers with %d bytes free, expected equal counts and a tenth free", counts[1:], budget.CountFreeBytes())
	}
}

func TestStalledWindowsDoNotStopAnother(t *testing.T) {
	scheduler, budget, stalled, path := loop.NewScheduler(1), NewBudget(testCapacityBytes), &testPath{}, &testPath{}
	for budget.CountFreeBytes() > 0 {
		stalled.addTransfers(NewWindow(scheduler.NewLoop(), budget), 1, 100)
	}
	path.addTransfers(NewWindow(scheduler.NewLoop(), budget), 1, 100)
	if scheduler.RunFor(LeaseTime); path.finishTransfers(100)[1] != 100 {
		t.Error("a window did not make its 100 transfers after LeaseTime")
	}
	for stalled.finishTransfers(1)[1] > 0 {
		scheduler.RunFor(0)
	}
	if budget.CountFreeBytes() != testCapacityBytes {
		t.Errorf("%d bytes are free, expected all", budget.CountFreeBytes())
	}
}

func TestManyWindowsOnASlowPathKeepItsQueueShortAndAlternate(t *testing.T) {
	const windowCount, transferCount, transferTime, target = 100, 20, 2 * time.Millisecond, 50 * time.Millisecond
	scheduler, budget, path := loop.NewScheduler(1), NewBudget(testCapacityBytes), &testPath{}
	var transfers [][]*Transfer
	for range windowCount {
		transfers = append(transfers, path.addTransfers(NewWindow(scheduler.NewLoop(), budget), 1, transferCount))
	}
	for range windowCount * transferCount / 2 {
		budget.RecordDelay(10, time.Duration(len(path.inFlight))*transferTime, target)
		path.finishTransfers(1)
		scheduler.RunFor(transferTime)
	}
	if delay := time.Duration(len(path.inFlight)) * transferTime; (delay - target).Abs() > target/4 {
		t.Errorf("the queue holds %v, expected about %v", delay, target)
	}
	if index := slices.IndexFunc(transfers, func(own []*Transfer) bool { return !own[transferCount/3].isFinished }); index >= 0 {
		t.Errorf("window %d has finished under a third of its transfers, expected about half", index)
	}
}

func TestAllCreditReturnsAfterCancellations(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	random, path, window := rand.New(rand.NewPCG(1, 1)), &testPath{}, NewWindow(scheduler.NewLoop(), NewBudget(testCapacityBytes))
	var transfers []*Transfer
	for range 1000 {
		transfers = append(transfers, path.addTransfers(window, fleet.CustomerID(random.IntN(4)), 3)...)
		transfers[random.IntN(len(transfers))].Finish()
		path.finishTransfers(random.IntN(3))
	}
	if path.finishTransfers(len(transfers)); window.HasBacklog() || len(window.heldBytes) > 0 || window.CountFreeBytes() != testCapacityBytes {
		t.Errorf("the window is %+v with %d bytes free, expected it empty", window, window.CountFreeBytes())
	}
}

func TestHighestRecentExtensionApplies(t *testing.T) {
	budget := NewBudget(testCapacityBytes)
	for _, step := range []struct {
		now                       time.Duration
		extraBytes, expectedBytes int64
	}{{0, 50, 50}, {extensionTime - 1, 10, 50}, {extensionTime, 10, 10}, {extensionTime, 20, 20}} {
		if budget.ExtendCapacity(step.extraBytes, step.now); budget.CountFreeBytes() != testCapacityBytes+step.expectedBytes {
			t.Errorf("%d bytes are free after step %+v", budget.CountFreeBytes(), step)
		}
	}
}

func TestWaiterOnABusyLoopReservesOnlyItsNextTransfer(t *testing.T) {
	scheduler, budget, path := loop.NewScheduler(1), NewBudget(testCapacityBytes), &testPath{}
	budget.ChargeSharedBytes(testCapacityBytes)
	waiting := path.addTransfers(NewWindow(scheduler.NewLoop(), budget), 1, 1)
	budget.ChargeSharedBytes(-testCapacityBytes)
	// The scheduler does not run, so the first window stays queued.
	if path.addTransfers(NewWindow(scheduler.NewLoop(), budget), 2, 20); len(path.inFlight) != 20 {
		t.Errorf("%d transfers have started with %d bytes free, expected 20", len(path.inFlight), budget.CountFreeBytes())
	}
	if scheduler.RunFor(0); !slices.Contains(path.inFlight, waiting[0]) {
		t.Error("the waiting window was not woken")
	}
}
