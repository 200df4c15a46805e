package link

import (
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

func TestP5DatagramsInNoFrameReturnToCustody(t *testing.T) {
	for name, interrupt := range map[string]func(*pair){
		"loss of signal": func(p *pair) {
			p.contacts = nil // The station finishes what it has.
			p.scheduler.RunFor(time.Second)
			p.setCarrier(2, testRateBPS, testRateBPS)
		},
		"change of leader": func(p *pair) {
			p.groundLink.Stop()
			p.groundLink.channel = nil
			p.groundLink.handshake.dueAt = airtime.Never
			p.scheduler.RunFor(time.Second)
			p.changeLeader(6)
		},
	} {
		const datagramCount = 100
		p := newConnectedPair(t)
		p.ground.store.CommitDelay = 3 * tickInterval
		for range datagramCount {
			p.ground.store.QueueDatagram(1420)
		}
		p.waitUntil(time.Second, "taken datagrams", func() bool { return p.groundLink.channel.datagrams.takenBytes > 0 })
		interrupt(p)
		p.waitUntil(5*time.Second, "all datagrams after a "+name, func() bool { return len(p.space.store.ReceivedDatagrams) == datagramCount })
		if p.ground.counters.ReturnedDatagrams == 0 {
			t.Errorf("no datagram was returned after a %s", name)
		}
	}
}

// fragmentStore records the datagrams that return to custody.
type fragmentStore struct {
	Store
	queued, returned []custody.TakenDatagram
}

func (s *fragmentStore) ListDatagrams() (backlogs []custody.DatagramBacklog) {
	for _, datagram := range s.queued {
		backlogs = append(backlogs, custody.DatagramBacklog{Customer: datagram.Customer, Bytes: uint64(len(datagram.Packet))})
	}
	return backlogs
}

func (s *fragmentStore) TakeDatagrams(_ fleet.CustomerID, _ fleet.Priority, _ int, done func([]custody.TakenDatagram)) {
	done(s.queued)
	s.queued = nil
}

func (s *fragmentStore) ReturnDatagrams(datagrams []custody.TakenDatagram) { s.returned = datagrams }

func TestLargeDatagramIsPacedAndReturnsWhole(t *testing.T) {
	packet := make(header.IPv4, 60000)
	packet.Encode(&header.IPv4Fields{TotalLength: uint16(len(packet))})
	store := &fragmentStore{queued: []custody.TakenDatagram{{Customer: 1, Packet: packet}}}
	queue := datagramQueue{config: &Config{Store: store, Counters: &Counters{}, OnWork: func() {}}, isStale: true, isOpen: true}
	if queue.takeDatagrams(time.Second, 100_000, nil); len(queue.taken) == 0 || queue.takenBytes > 2*fleet.MaxFrameBytes {
		t.Errorf("%d fragments with %d bytes have airtime, expected 1 or 2", len(queue.taken), queue.takenBytes)
	}
	if queue.setOpen(false); len(store.returned) != 1 || len(store.returned[0].Packet) != len(packet) || queue.takenBytes != 0 {
		t.Errorf("%d datagrams were returned and %d bytes remain, expected the whole datagram and 0", len(store.returned), queue.takenBytes)
	}
}

// deadlineStore gives each taken datagram the next of deadlines, and records those of the delivered ones.
type deadlineStore struct {
	Store
	deadlines []fleet.Time
}

func (s *deadlineStore) TakeDatagrams(customer fleet.CustomerID, priority fleet.Priority, maxBytes int, done func([]custody.TakenDatagram)) {
	s.Store.TakeDatagrams(customer, priority, maxBytes, func(taken []custody.TakenDatagram) {
		for index := range taken {
			taken[index].Deadline, s.deadlines = s.deadlines[0], s.deadlines[1:]
		}
		done(taken)
	})
}

func (s *deadlineStore) DeliverDatagram(_ fleet.CustomerID, deadline fleet.Time, _ []byte) {
	s.deadlines = append(s.deadlines, deadline)
}

func TestDatagramCarriesItsDeadline(t *testing.T) {
	const second, relative = fleet.Time(1_800_000_000 * time.Second), fleet.Time(time.Hour)
	p := newConnectedPair(t)
	sender, receiver := &deadlineStore{p.ground.store, []fleet.Time{second - 1, second, relative, second + 1}}, &deadlineStore{Store: p.space.store}
	p.groundLink.channel.config.Store, p.spaceLink.channel.config.Store = sender, receiver
	for range sender.deadlines {
		p.ground.store.QueueDatagram(10)
	}
	expected := []fleet.Time{second, second, 0, second.Add(time.Second)}
	p.waitUntil(5*time.Second, "the datagrams", func() bool { return len(receiver.deadlines) == len(expected) })
	if !slices.Equal(receiver.deadlines, expected) {
		t.Errorf("the deadlines are %v, expected %v", receiver.deadlines, expected)
	}
}

// A station's modem can hear the spacecraft in a contact that has no planned downlink, which confirms a one-way path.
func TestConfirmedOneWayPathTakesNoDatagram(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.QueueDatagram(1000)
	channel := p.groundLink.channel
	channel.setPath(path{id: channel.path.id, rates: airtime.Rates{Send: testRateBPS}, isReliable: true})
	if !channel.isConfirmed {
		t.Fatal("the path is not confirmed")
	}
	channel.advanceDatagrams(p.getTime(), p.groundLink.carrier.outbox)
	if backlogs := p.ground.store.ListDatagrams(); len(backlogs) != 1 || channel.datagrams.takenBytes != 0 {
		t.Errorf("custody has %v and takenBytes is %d, expected one backlog and 0", backlogs, channel.datagrams.takenBytes)
	}
}
