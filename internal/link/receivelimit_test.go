package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestNewStreamWaitsAtItsSenderWhileTheReceiverHasNoSpace(t *testing.T) {
	for _, number := range []uint64{2, 3} {
		p := newConnectedPair(t)
		sender, receiver, counters := p.ground.store, p.space.store, &p.space.counters
		if number == 3 {
			sender, receiver, counters = receiver, sender, &p.ground.counters
		}
		receiver.FullCustomer = 1
		sender.OpenStream(number, 1, fleet.PriorityNormal, 50e3)
		sender.OpenStream(number+2, 2, fleet.PriorityNormal, 50e3)
		sender.OpenStream(number+4, 1, fleet.PriorityNormal, 100)
		p.scheduler.RunFor(time.Second)
		receiver.UpdateStream(number, func(stream *linktest.Stream) { stream.Report.IsPaused = true })
		p.scheduler.RunFor(3 * time.Second)
		for index, expectedBytes := range []uint64{0, 50e3, 100} {
			if actual := receiver.Streams[number+2*uint64(index)].Report.Durable; actual != expectedBytes {
				t.Fatalf("stream %d has %d durable bytes, expected %d", number+2*uint64(index), actual, expectedBytes)
			}
		}
		refusedCount := counters.DeferredSegments
		if p.scheduler.RunFor(3 * time.Second); counters.DeferredSegments != refusedCount {
			t.Fatalf("%d segments of paused stream %d were sent and refused, expected none", counters.DeferredSegments-refusedCount, number)
		}
		receiver.FullCustomer = 0
		receiver.UpdateStream(number, func(stream *linktest.Stream) { stream.Report.IsPaused = false })
		p.waitUntilDrained(3 * time.Second)
	}
}

func TestStorageClassOverridesAStreamsLength(t *testing.T) {
	p := newConnectedPair(t)
	sender, receiver := p.space.store, p.ground.store
	receiver.FullCustomer, receiver.StorageClasses = 1, map[uint64]admission.StorageClass{3: admission.StorageReserve, 5: admission.StorageNone}
	sender.OpenStream(3, 1, fleet.PriorityNormal, 50e3)
	p.scheduler.RunFor(time.Second)
	sender.OpenStream(5, 2, fleet.PriorityNormal, 100)
	p.scheduler.RunFor(time.Second)
	if actual, expected := [2]uint64{receiver.Streams[3].Report.Durable, receiver.Streams[5].Report.Durable}, [2]uint64{50e3, 0}; actual != expected {
		t.Fatalf("the streams have %v durable bytes, expected %v", actual, expected)
	}
	receiver.StorageClasses = nil
	p.waitUntilDrained(3 * time.Second)
}
