package link

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
)

// memoryEventStore commits at once.
type memoryEventStore struct {
	batch, saved     []custody.LocalEvent
	unconfirmedCount int
}

func (s *memoryEventStore) ReportUnconfirmedDatagram(custody.TakenDatagram, bool) {
	s.unconfirmedCount++
}

func (s *memoryEventStore) GetEventBatch() []custody.LocalEvent { return s.batch }

func (s *memoryEventStore) ConfirmEvents(last custody.EventID) {
	if s.batch[len(s.batch)-1].GetID() == last {
		s.batch = nil
	}
}

func (s *memoryEventStore) SaveEvents(events []custody.LocalEvent, done func()) {
	s.saved = events
	done()
}

func TestEventBatchIsRepeatedUntilItIsConfirmed(t *testing.T) {
	batch := []custody.LocalEvent{{Incarnation: 1 << 63, Event: custody.Event{
		Sequence: 2, Time: fleet.Time(time.Hour), Kind: custody.EventRefused, Customer: 3, Reason: "queue_full", Count: 4, IsDatagram: true,
		PayloadAddress: netip.MustParseAddrPort("10.128.1.2:9"),
	}}}
	spaceStore, groundStore, twoWay := &memoryEventStore{batch: batch}, &memoryEventStore{}, path{rates: airtime.Rates{Send: 1e6, Receive: 1e6}}
	space, ground := &eventExchange{store: spaceStore}, &eventExchange{store: groundStore}
	sendSegment := func(now time.Duration, sender, receiver *eventExchange) {
		var builder chunk.Builder
		sender.fillSegment(now, twoWay, &builder)
		received, err := chunk.DecodeSegment(builder.Plaintext)
		if err != nil {
			t.Fatal(err)
		}
		receiver.receiveContent(&received, func() {})
	}
	sendSegment(0, space, &eventExchange{}) // The segment is lost.
	repeatAt := space.getDeadline(twoWay)
	if sendSegment(repeatAt, space, ground); repeatAt == 0 || repeatAt > maxEventInterval || !reflect.DeepEqual(groundStore.saved, batch) {
		t.Fatalf("the ground saved %+v at %s, expected %+v", groundStore.saved, repeatAt, batch)
	}
	if sendSegment(repeatAt, ground, space); min(space.getDeadline(twoWay), ground.getDeadline(twoWay)) != airtime.Never {
		t.Error("a segment is due after the confirmation")
	}
}

func TestOnlyDatagramsWithoutAReceiptAreReportedWhenTheLinkStops(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		for _, isOnBoard := range []bool{false, true} {
			p, events := newConnectedPair(t), &memoryEventStore{}
			store, sender, stopLink := p.ground.store, p.groundLink.channel, p.groundLink.Stop
			if isOnBoard {
				store, sender, stopLink = p.space.store, p.spaceLink.channel, p.spaceLink.Stop
			}
			sender.events.store = events
			store.QueueDatagram(100)
			p.waitUntil(time.Second, "a sealed datagram", func() bool { return sender.flight.hasDatagrams() })
			p.scheduler.RunFor(delay)
			if stopLink(); (events.unconfirmedCount == 1) != (delay == 0) {
				t.Errorf("%d datagrams were reported at a stop after %s; on board: %t", events.unconfirmedCount, delay, isOnBoard)
			}
		}
	}
}

func TestDatagramInFlightIsReportedIfTheSessionEndsAfterItsPath(t *testing.T) {
	p, events := newConnectedPair(t), &memoryEventStore{}
	sender := p.groundLink.channel
	sender.events.store = events
	p.ground.store.QueueDatagram(100)
	p.waitUntil(time.Second, "a sealed datagram", func() bool { return sender.flight.hasDatagrams() })
	sender.setPath(path{})
	if p.groundLink.Stop(); events.unconfirmedCount != 1 {
		t.Errorf("%d datagrams were reported, expected 1", events.unconfirmedCount)
	}
}

func (f *flight) hasDatagrams() bool {
	return slices.ContainsFunc(f.lanes, func(lane *laneFlight) bool {
		return slices.ContainsFunc(lane.segments, func(sent sentSegment) bool { return len(sent.datagrams) > 0 })
	})
}
