package edge

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOffersWaitForActiveDialsUnlessThoseBlockAnotherPort(t *testing.T) {
	const offerCount = 4 * maxActiveDialCount
	queue, now := newOfferQueue(timing, func() {}), time.Now()
	var endLastDial func()
	var started []uint64
	addOffer := func(number uint64, port uint16) {
		queue.addOffer(fleet.StreamID{Number: number}, &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), port)})
	}
	requireStarted := func(elapsed time.Duration, expected int) {
		t.Helper()
		now = now.Add(elapsed)
		queue.startDials(now, func(id fleet.StreamID, _ orderClass, onLeave func()) {
			started, endLastDial = append(started, id.Number), onLeave
		})
		if len(started) != expected || !slices.IsSorted(started) {
			t.Fatalf("%d dials have started, expected %d in order", len(started), expected)
		}
	}
	for number := range uint64(offerCount) {
		addOffer(number, 7)
	}
	requireStarted(0, maxActiveDialCount)
	requireStarted(time.Hour, maxActiveDialCount)
	endLastDial()
	requireStarted(0, maxActiveDialCount+1)
	addOffer(offerCount, 8)
	requireStarted(0, maxActiveDialCount+1)
	requireStarted(timing.DialStallTimeout, maxActiveDialCount+1)
	if len(queue.startProbing(now)) != 1 {
		t.Fatal("the blocked offer starts no probes")
	}
	queue.findSilentTargets = func(orderClass) map[dialorder.Target]bool { return map[dialorder.Target]bool{{Port: 7}: true} }
	requireStarted(0, maxActiveDialCount+2)
	addOffer(offerCount+1, 8)
	requireStarted(0, maxActiveDialCount+3)
}

func TestRefusedDialsToManyPortsAreSuspendedInOrder(t *testing.T) {
	const portCount = 5000
	queue, now := newOfferQueue(timing, func() {}), time.Now()
	buildSpec := func(number uint64) *custody.Spec {
		return &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(number%portCount))}
	}
	active := map[uint64]func(){}
	startDials := func() (started []uint64) {
		queue.startDials(now, func(id fleet.StreamID, _ orderClass, onLeave func()) {
			started, active[id.Number] = append(started, id.Number), onLeave
		})
		return started
	}
	refuseDial := func(number uint64) bool {
		return queue.suspendDial(now, fleet.StreamID{Number: number}, buildSpec(number), func() {
			active[number]()
			delete(active, number)
		})
	}
	for number := range uint64(portCount) {
		queue.addOffer(fleet.StreamID{Number: number}, buildSpec(number))
	}
	startedCount := 0
	for started := startDials(); len(started) > 0; started = startDials() {
		if startedCount += len(started); len(active) > minTargetLimit {
			t.Fatalf("%d dials are active, expected at most %d", len(active), minTargetLimit)
		}
		for _, number := range started {
			refuseDial(number)
		}
	}
	const suspended, successor = portCount - 1, 2*portCount - 1
	queue.addOffer(fleet.StreamID{Number: suspended}, buildSpec(suspended)) // a repeat
	queue.addOffer(fleet.StreamID{Number: successor}, buildSpec(successor))
	if started := startDials(); startedCount != portCount || !slices.Equal(started, []uint64{suspended, successor}) || refuseDial(suspended) {
		t.Fatalf("%v followed %d dials, expected the suspended stream and its successor, in lasting order", started, startedCount)
	}
	if now = now.Add(timing.MinSuspension); len(startDials()) != resumedTargetCount {
		t.Errorf("%d dials are active after minSuspension, expected %d more", len(active), resumedTargetCount)
	}
}

func TestDialsToSilentPortsAreBoundedForEachClass(t *testing.T) {
	const portCount = 20_000
	queue, now := newOfferQueue(timing, func() {}), time.Now()
	for number := range uint64(portCount + 1) {
		spec := &custody.Spec{Engineer: fleet.EngineerID(number / portCount), PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(number))}
		queue.addOffer(fleet.StreamID{Number: number}, spec)
	}
	var dialCounts [2]int
	for range 20 {
		now = now.Add(timing.DialStallTimeout)
		queue.startDials(now, func(_ fleet.StreamID, class orderClass, _ func()) { dialCounts[class.engineer]++ })
	}
	if expected := [2]int{maxTargetLimit, 1}; dialCounts != expected {
		t.Errorf("the engineers have %v dials, expected %v", dialCounts, expected)
	}
}

func TestDialsToSeveralFullSilentPortsAreBounded(t *testing.T) {
	const portCount = 100
	queue, isSilent := newOfferQueue(timing, func() {}), map[dialorder.Target]bool{}
	queue.findSilentTargets = func(orderClass) map[dialorder.Target]bool { return isSilent }
	for number := range uint64(portCount * maxActiveDialCount) {
		port := uint16(number / maxActiveDialCount)
		isSilent[dialorder.Target{Port: port}] = true
		queue.addOffer(fleet.StreamID{Number: number}, &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), port)})
	}
	dialCount := 0
	queue.startDials(time.Now(), func(fleet.StreamID, orderClass, func()) { dialCount++ })
	if expected := maxClassDialCount + portCount - maxClassDialCount/maxActiveDialCount; dialCount != expected {
		t.Errorf("%d dials have started, expected %d", dialCount, expected)
	}
}

func TestBlockedOfferGetsProbesBehindExpiringDialsButNotBehindConnectingOnes(t *testing.T) {
	for _, isConnecting := range []bool{false, true} {
		queue, now := newOfferQueue(timing, func() {}), time.Now()
		fullSpec := &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), 7)}
		for number := range uint64(2 * maxActiveDialCount) {
			queue.addOffer(fleet.StreamID{Number: number}, fullSpec)
		}
		var endDials []func()
		startDial := func(_ fleet.StreamID, _ orderClass, onLeave func()) { endDials = append(endDials, onLeave) }
		queue.startDials(now, startDial)
		const blockedStep, stepsPerTimeout = 10, 5
		for step := range uint64(30) {
			if step == blockedStep {
				queue.addOffer(fleet.StreamID{Number: 1000}, &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), 8)})
			}
			if isConnecting {
				queue.requeueDial(fleet.StreamID{Number: step}, fullSpec, nil)
			}
			endDials[step]()
			now = now.Add(timing.DialStallTimeout / stepsPerTimeout)
			queue.startDials(now, startDial)
			if isStarted, expected := len(queue.startProbing(now)) > 0, !isConnecting && step == blockedStep+stepsPerTimeout; isStarted != expected {
				t.Fatalf("isConnecting=%t, step %d: probes start: %t, expected %t", isConnecting, step, isStarted, expected)
			}
		}
	}
}
