package linkdriver

import (
	"encoding/binary"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/station"
)

// datagramEventStore adds link.EventStore to a store, and records the IDs of the unconfirmed datagrams.
type datagramEventStore struct {
	*linktest.Store
	unconfirmedIDs map[uint64]bool
}

// TakeDatagrams copies each datagram's ID to its deadline, because ReportUnconfirmedDatagram gets no packet.
func (s *datagramEventStore) TakeDatagrams(customer fleet.CustomerID, priority fleet.Priority, maxBytes int, done func([]custody.TakenDatagram)) {
	s.Store.TakeDatagrams(customer, priority, maxBytes, func(taken []custody.TakenDatagram) {
		for index := range taken {
			taken[index].Deadline = fleet.Time(binary.BigEndian.Uint64(taken[index].Packet))
		}
		done(taken)
	})
}

func (s *datagramEventStore) ReportUnconfirmedDatagram(datagram custody.TakenDatagram, _ bool) {
	s.unconfirmedIDs[uint64(datagram.Deadline)] = true
}

func (*datagramEventStore) GetEventBatch() []custody.LocalEvent            { return nil }
func (*datagramEventStore) ConfirmEvents(custody.EventID)                  {}
func (*datagramEventStore) SaveEvents(_ []custody.LocalEvent, done func()) { done() }

func TestOnlyDatagramsThatAStationLosesAreReported(t *testing.T) {
	const datagramCount = 1000
	for _, test := range []struct{ isDownlink, isRestarted bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 100, uplinkBPS, 3e6, 57, defaultLoss})
		f.runUntil(4)
		sender, receiver := &datagramEventStore{f.groundStore, map[uint64]bool{}}, f.spaceStore
		if test.isDownlink {
			sender.Store, receiver = f.spaceStore, f.groundStore
			f.space.Start(nil, fleet.Fence{}, sender)
		} else {
			f.killNode("gateway-1", f.groundStore)
			f.gateways["gateway-2"].Start(f.registry.GetSpacecraft(1), fleet.Fence{Epoch: 1, Term: 6}, sender)
		}
		f.addBacklog(f.spaceStore, 3, 30e6)
		for range datagramCount {
			sender.QueueDatagram(1000)
		}
		if f.runUntil(12); test.isRestarted {
			f.restartStation(station.CoreConfig{Name: "gs-1"})
		}
		f.runUntil(40)
		for id := uint64(1); id <= datagramCount; id++ {
			if hasArrived := receiver.ReceivedDatagrams[id]; hasArrived == sender.unconfirmedIDs[id] {
				t.Fatalf("%+v: datagram %d has arrived: %t, and was reported: %t, expected exactly one", test, id, hasArrived, sender.unconfirmedIDs[id])
			}
		}
		if test.isRestarted == (len(sender.unconfirmedIDs) == 0) {
			t.Errorf("%+v: %d datagrams were reported", test, len(sender.unconfirmedIDs))
		}
	}
}
