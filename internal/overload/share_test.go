package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestCustomerWithFewerOperationsIsNotRefusedForTheirCost(t *testing.T) {
	m := newModel(20000, 30000, 30000, 1500)
	m.costs, m.baseDelay = map[int]int{2: OpenCost}, 20*time.Millisecond
	m.rates[2] = 0
	m.runFor(3 * time.Second)
	m.rates[2] = 1500
	if results := m.runFor(15 * time.Second); results[2].refusedCount > 0 || sumResults(results).maxAnswerDelay > 2*time.Second {
		t.Errorf("results are %+v, expected answers within 2 s, and no refusal of the customer that opens streams", results)
	}
}

// newZipfModel has 800 customers, who offer rate in all.
func newZipfModel(capacity, rate float64) *model {
	m := newModel(capacity)
	for rank := range 800 {
		m.rates = append(m.rates, rate/7.26/float64(rank+1))
	}
	m.baseDelay = 200 * time.Millisecond
	return m
}

func TestLightCustomerWithAWaitingUploadIsNotRefusedInABurst(t *testing.T) {
	const light = 60 // It offers 70 writes a second, and the share is about 200.
	m := newZipfModel(45000, 30000)
	m.runFor(5 * time.Second)
	m.capacity = 18000 // A gateway returns, and the others send it snapshots.
	m.Submit(&Request{Customer: light, Kind: KindPausable}, ComputeWriteCost(1<<20))
	if total := sumResults(m.runFor(3 * time.Second)[light:]); total.refusedCount > 0 || total.maxAnswerDelay > 2*time.Second {
		t.Errorf("the customers within their share have %+v, expected no refusal and answers within 2 s", total)
	}
}

func TestOverloadByUnevenCustomersIsAnsweredInTime(t *testing.T) {
	m := newZipfModel(20000, 10000)
	m.runFor(3 * time.Second)
	for index := range m.rates {
		m.rates[index] *= 6
	}
	if total := sumResults(m.runFor(10 * time.Second)); total.maxAnswerDelay > 2500*time.Millisecond || total.savedCount < 190000 {
		t.Errorf("results are %+v, expected answers within 2.5 s and 190000 saved", total)
	}
}

func TestHeavyCustomersGetRoomSoonAfterABurst(t *testing.T) {
	m := newZipfModel(45000, 30000)
	m.runFor(5 * time.Second)
	m.capacity = 18000
	m.runFor(3 * time.Second)
	m.capacity = 45000
	m.runFor(1500 * time.Millisecond)
	if total := sumResults(m.runFor(3 * time.Second)); total.refusedCount > 0 {
		t.Errorf("results are %+v from 1.5 s after the burst, expected no refusal", total)
	}
}

func TestHeavyCustomerOfASlowDiskDoesNotPauseALightOne(t *testing.T) {
	const stallTimeout = 7 * time.Second
	m := newModel(2400, 24000, 10)
	m.isDisk = true
	skiptest.ExpectFailure(t, "B6", func() error {
		if light := m.runFor(20 * time.Second)[1]; light.maxAnswerDelay >= stallTimeout || light.refusedCount > 0 {
			return fmt.Errorf("the light customer has %+v, expected each write saved within %v", light, stallTimeout)
		}
		return nil
	})
}

func TestOverloadIsAnsweredInTimeAlthoughItsSignalFlaps(t *testing.T) {
	m := newZipfModel(20000, 120000)
	m.runFor(3 * time.Second)
	for index := range 8 {
		m.isDisk = index%2 == 0 // It hides the saturation.
		if total := sumResults(m.runFor(time.Second)); index > 1 && total.maxAnswerDelay > 2*time.Second {
			t.Fatalf("results are %+v in second %d, expected answers within 2 s", total, index)
		}
	}
}

func TestStallOfOneGatewayDoesNotCollapseTheShare(t *testing.T) {
	const light = 100 // It offers 25 writes a second, and the heaviest 2,500.
	m := newModel(35000)
	for rank := range 2500 {
		m.rates = append(m.rates, 2500/float64(rank+1))
	}
	m.baseDelay = 200 * time.Millisecond
	m.runFor(5 * time.Second)
	m.capacity = 2000
	results := m.runFor(2 * time.Second)[light:]
	m.capacity = 35000
	if total := sumResults(append(results, m.runFor(3 * time.Second)[light:]...)); total.refusedCount > 0 {
		t.Errorf("the light customers have %+v, expected no refusal", total)
	}
}

func TestListingsWaitForCommitsOnlyOnSaturatedGateways(t *testing.T) {
	for isSaturated, expectedCount := range map[bool]int{false: 5, true: 1} {
		m, admittedCount := newModel(0), 0
		m.Submit(&Request{Customer: 1}, lightWindowFactor*restingWindowCost)
		m.Tick(Load{IsSaturated: isSaturated})
		for range 8 {
			if m.Submit(&Request{Customer: ^fleet.CustomerID(0), Kind: kindListing}, 1000) == Admitted {
				admittedCount++
			}
		}
		if admittedCount != expectedCount {
			t.Errorf("%d listings run with saturation %v, expected %d", admittedCount, isSaturated, expectedCount)
		}
	}
}
