package admission

import (
	"math/rand/v2"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestP3SharesAndReserveSurviveOneCustomerFillingTheQueue(t *testing.T) {
	queue := Queue{LimitBytes: 3200, UsedBytes: map[fleet.CustomerID]int64{1: 0, 2: 0}}
	queue.UsedBytes[1] = queue.CountFreeBytes(1, false)
	actual := [4]int64{queue.UsedBytes[1], queue.CountFreeBytes(1, false), queue.CountFreeBytes(1, true), queue.CountFreeBytes(2, false)}
	if expected := [4]int64{2325, 0, 50, 775}; actual != expected {
		t.Fatalf("filled, left, reserve and other's share are %v, expected %v", actual, expected)
	}
}

func TestP3AdmittedBytesNeverExceedTheLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	queue := Queue{LimitBytes: 1_000_000, UsedBytes: map[fleet.CustomerID]int64{1: 0, 2: 0, 3: 0}}
	const guaranteedBytes = 161_458
	for range 10_000 {
		customer := fleet.CustomerID(1 + random.IntN(3))
		if reachable := queue.UsedBytes[customer] + queue.CountFreeBytes(customer, false); reachable < guaranteedBytes {
			t.Fatalf("customer %d can reach only %d bytes in %v", customer, reachable, queue.UsedBytes)
		}
		change := random.Int64N(500_000) - 200_000
		queue.UsedBytes[customer] = max(0, queue.UsedBytes[customer]+min(change, queue.CountFreeBytes(customer, random.IntN(2) == 0)))
		if total := queue.UsedBytes[1] + queue.UsedBytes[2] + queue.UsedBytes[3]; total > queue.LimitBytes {
			t.Fatalf("the queue holds %d bytes", total)
		}
	}
}

func TestLinkBytesCountHigherPrioritiesAndFairShares(t *testing.T) {
	own, other := &Usage{}, &Usage{}
	own.AddPending(fleet.PriorityExpedited, 7)
	other.AddPending(fleet.PriorityNormal, 1000)
	other.AddPending(fleet.PriorityBulk, 5000)
	if total := CountLinkBytes(map[fleet.CustomerID]*Usage{1: own, 2: other}, 1, fleet.PriorityNormal, 100); total != 207 {
		t.Fatalf("the link carries %d bytes, expected 207", total)
	}
}
