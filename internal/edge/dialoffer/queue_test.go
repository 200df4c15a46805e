package dialoffer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

var config = Config{
	StallTimeout: time.Second, MinSuspension: 5 * time.Second, OnChange: func() {}, FindSilentTargets: func(Class) map[dialorder.Target]bool { return nil },
}

func TestOffersWaitForActiveDialsUnlessThoseBlockAnotherPort(t *testing.T) {
	const offerCount = 4 * MaxActiveDialCount
	queue, now := NewQueue(config), time.Now()
	var endLastDial func()
	var started []uint64
	AddOffer := func(number uint64, port uint16) {
		queue.AddOffer(fleet.StreamID{Number: number}, &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), port)})
	}
	requireStarted := func(elapsed time.Duration, expected int) {
		t.Helper()
		now = now.Add(elapsed)
		queue.StartDials(now, func(id fleet.StreamID, _ Class, onLeave func()) {
			started, endLastDial = append(started, id.Number), onLeave
		})
		if len(started) != expected || !slices.IsSorted(started) {
			t.Fatalf("%d dials have started, expected %d in order", len(started), expected)
		}
	}
	for number := range uint64(offerCount) {
		AddOffer(number, 7)
	}
	requireStarted(0, MaxActiveDialCount)
	requireStarted(time.Hour, MaxActiveDialCount)
	endLastDial()
	requireStarted(0, MaxActiveDialCount+1)
	AddOffer(offerCount, 8)
	requireStarted(0, MaxActiveDialCount+1)
	requireStarted(config.StallTimeout, MaxActiveDialCount+1)
	if len(queue.StartProbing(now)) != 1 {
		t.Fatal("the blocked offer starts no probes")
	}
	queue.config.FindSilentTargets = func(Class) map[dialorder.Target]bool { return map[dialorder.Target]bool{{Port: 7}: true} }
	requireStarted(0, MaxActiveDialCount+2)
	AddOffer(offerCount+1, 8)
	requireStarted(0, MaxActiveDialCount+3)
}

func TestRefusedDialsToManyPortsAreSuspendedInOrder(t *testing.T) {
	const portCount = 5000
	queue, now := NewQueue(config), time.Now()
	buildSpec := func(number uint64) *custody.Spec {
		return &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(number%portCount))}
	}
	active := map[uint64]func(){}
	StartDials := func() (started []uint64) {
		queue.StartDials(now, func(id fleet.StreamID, _ Class, onLeave func()) {
			started, active[id.Number] = append(started, id.Number), onLeave
		})
		return started
	}
	refuseDial := func(number uint64) bool {
		return queue.SuspendDial(now, fleet.StreamID{Number: number}, buildSpec(number), func() {
			active[number]()
			delete(active, number)
		})
	}
	for number := range uint64(portCount) {
		queue.AddOffer(fleet.StreamID{Number: number}, buildSpec(number))
	}
	startedCount := 0
	for started := StartDials(); len(started) > 0; started = StartDials() {
		if startedCount += len(started); len(active) > minTargetLimit {
			t.Fatalf("%d dials are active, expected at most %d", len(active), minTargetLimit)
		}
		for _, number := range started {
			refuseDial(number)
		}
	}
	const suspended, successor = portCount - 1, 2*portCount - 1
	queue.AddOffer(fleet.StreamID{Number: suspended}, buildSpec(suspended)) // a repeat
	queue.AddOffer(fleet.StreamID{Number: successor}, buildSpec(successor))
	if started := StartDials(); startedCount != portCount || !slices.Equal(started, []uint64{suspended, successor}) || refuseDial(suspended) {
		t.Fatalf("%v followed %d dials, expected the suspended stream and its successor, in lasting order", started, startedCount)
	}
	if now = now.Add(config.MinSuspension); len(StartDials()) != resumedTargetCount {
		t.Errorf("%d dials are active after minSuspension, expected %d more", len(active), resumedTargetCount)
	}
}

func TestDialsToSilentPortsAreBoundedForEachClass(t *testing.T) {
	const portCount = 20_000
	queue, now := NewQueue(config), time.Now()
	for number := range uint64(portCount + 1) {
		spec := &custody.Spec{Engineer: fleet.EngineerID(number / portCount), PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(number))}
		queue.AddOffer(fleet.StreamID{Number: number}, spec)
	}
	var dialCounts [2]int
	for range 20 {
		now = now.Add(config.StallTimeout)
		queue.StartDials(now, func(_ fleet.StreamID, class Class, _ func()) { dialCounts[class.Engineer]++ })
	}
	if expected := [2]int{MaxTargetLimit, 1}; dialCounts != expected {
		t.Errorf("the engineers have %v dials, expected %v", dialCounts, expected)
	}
}

func TestDialsToSeveralFullSilentPortsAreBounded(t *testing.T) {
	const portCount = 100
	queue, isSilent := NewQueue(config), map[dialorder.Target]bool{}
	queue.config.FindSilentTargets = func(Class) map[dialorder.Target]bool { return isSilent }
	for number := range uint64(portCount * MaxActiveDialCount) {
		port := uint16(number / MaxActiveDialCount)
		isSilent[dialorder.Target{Port: port}] = true
		queue.AddOffer(fleet.StreamID{Number: number}, &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), port)})
	}
	dialCount := 0
	queue.StartDials(time.Now(), func(fleet.StreamID, Class, func()) { dialCount++ })
	if expected := maxClassDialCount + portCount - maxClassDialCount/MaxActiveDialCount; dialCount != expected {
		t.Errorf("%d dials have started, expected %d", dialCount, expected)
	}
}

func TestBlockedOfferGetsProbesBehindExpiringDialsButNotBehindConnectingOnes(t *testing.T) {
	for _, isConnecting := range []bool{false, true} {
		queue, now := NewQueue(config), time.Now()
		fullSpec := &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), 7)}
		for number := range uint64(2 * MaxActiveDialCount) {
			queue.AddOffer(fleet.StreamID{Number: number}, fullSpec)
		}
		var endDials []func()
		startDial := func(_ fleet.StreamID, _ Class, onLeave func()) { endDials = append(endDials, onLeave) }
		queue.StartDials(now, startDial)
		const blockedStep, stepsPerTimeout = 10, 5
		for step := range uint64(30) {
			if step == blockedStep {
				queue.AddOffer(fleet.StreamID{Number: 1000}, &custody.Spec{PayloadAddress: netip.AddrPortFrom(netip.IPv4Unspecified(), 8)})
			}
			if isConnecting {
				queue.RequeueDial(fleet.StreamID{Number: step}, fullSpec, nil)
			}
			endDials[step]()
			now = now.Add(config.StallTimeout / stepsPerTimeout)
			queue.StartDials(now, startDial)
			if isStarted, expected := len(queue.StartProbing(now)) > 0, !isConnecting && step == blockedStep+stepsPerTimeout; isStarted != expected {
				t.Fatalf("isConnecting=%t, step %d: probes start: %t, expected %t", isConnecting, step, isStarted, expected)
			}
		}
	}
}
