// Package datagramstore gives a queue's datagrams to its link at most once, and delivers those that the link has received.
package datagramstore

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const (
	ipv4HeaderBytes = 20
	// interruptedTakeTimeout is how long a deposed leader waits to learn that its removal of datagrams was committed.
	interruptedTakeTimeout = time.Minute
)

// Store is the datagram part of link.Store.
type Store struct {
	*leader.Context
	removals  Removals
	authorize datagramAuthorizer
	taken     map[custody.Class]*takenDatagrams
	// lockTimer is armed while the datagrams are unlocked.
	lockTimer loop.Timer
}

// datagramAuthorizer returns the recipient of a received datagram of customer.
type datagramAuthorizer func(customer fleet.CustomerID, source, destination netip.Addr, packet []byte) (device fleet.DeviceID, isAllowed bool)

// Removals has the callbacks of one replica's TakeDatagrams commands, by CallID. It outlasts a leadership.
type Removals map[uint64]func(*custody.Result)

// ObserveResult follows each applied command, on leaders and followers.
func (r Removals) ObserveResult(command *custody.Command, result *custody.Result) {
	if take := custody.GetOperation[custody.TakeDatagrams](command); take != nil {
		if done := r[take.CallID]; done != nil {
			delete(r, take.CallID)
			done(result)
		}
	}
}

// New takes the removals of the queue's replica.
func New(context *leader.Context, removals Removals, authorize datagramAuthorizer) *Store {
	return &Store{Context: context, removals: removals, authorize: authorize, taken: map[custody.Class]*takenDatagrams{}}
}

// takenDatagrams describes the datagrams of a class whose removal is under way.
type takenDatagrams struct {
	lastIndex uint64
	byteCount uint64
}

// ListDatagrams implements link.Store.
func (d *Store) ListDatagrams() []custody.DatagramBacklog {
	if d.Client.IsDraining.Load() {
		return nil
	}
	backlog := d.Queue.ListDatagramBacklog()
	for index, entry := range backlog {
		if taken := d.taken[custody.Class{Customer: entry.Customer, Priority: entry.Priority}]; taken != nil {
			backlog[index].Bytes -= min(taken.byteCount, entry.Bytes)
		}
	}
	return slices.DeleteFunc(backlog, func(entry custody.DatagramBacklog) bool { return entry.Bytes == 0 })
}

// TakeDatagrams implements link.Store. It reads the packets first, because committing their removal frees them.
func (d *Store) TakeDatagrams(customer fleet.CustomerID, priority fleet.Priority, maxBytes int, done func([]custody.TakenDatagram)) {
	class := custody.Class{Customer: customer, Priority: priority}
	if d.taken[class] == nil {
		d.taken[class] = &takenDatagrams{}
	}
	taken, byteCount := d.taken[class], 0
	var indexes []uint64
	var selected []custody.Datagram
	for _, datagram := range d.Queue.ListDatagrams(class) {
		if datagram.Index <= taken.lastIndex {
			continue
		}
		if len(indexes) > 0 && byteCount+datagram.Length > maxBytes {
			break
		}
		indexes, byteCount = append(indexes, datagram.Index), byteCount+datagram.Length
		selected = append(selected, datagram)
	}
	if len(indexes) == 0 {
		d.HostLoop.Post(func() { done(nil) })
		return
	}
	command := &custody.TakeDatagrams{Class: class, FirstIndex: indexes[0], LastIndex: indexes[len(indexes)-1]}
	taken.lastIndex, taken.byteCount = command.LastIndex, taken.byteCount+uint64(byteCount)
	d.readPackets(class, selected, func(bodies map[uint64][]byte) {
		d.proposeRemoval(command, func(result *custody.Result) {
			taken.byteCount -= uint64(byteCount)
			var datagrams []custody.TakenDatagram
			for _, index := range result.TakenDatagrams {
				position, isFound := slices.BinarySearch(indexes, index)
				if !isFound {
					continue
				}
				datagram := custody.TakenDatagram{Datagram: selected[position], Customer: customer, Packet: bodies[index]}
				if reason := d.findDiscardReason(&datagram); reason != "" {
					d.Client.Counters.UndeliverableNotices.Add(1)
					d.reportTakenDatagram(&datagram, custody.EventDatagramExpired, reason)
				} else {
					datagrams = append(datagrams, datagram)
				}
			}
			if d.IsStopped {
				d.ReturnDatagrams(datagrams)
			} else {
				done(datagrams)
			}
		})
	})
}

// proposeRemoval calls done when the command is applied, even after the leadership has ended, since only this node has the packets then.
func (d *Store) proposeRemoval(command *custody.TakeDatagrams, done func(*custody.Result)) {
	if d.IsStopped || d.Client.IsDraining.Load() {
		return
	}
	d.unlockDatagrams()
	d.Client.MarkDatagramsInFlight()
	d.Client.LastCounter++
	id, removals := d.Client.Incarnation+d.Client.LastCounter, d.removals
	command.CallID, removals[id] = id, done
	d.Shard.SubmitProposal(custody.Command{Stream: fleet.StreamID{Spacecraft: d.Spacecraft.ID}, Operation: command}, nil, func(result *custody.Result) {
		if result == nil {
			d.HostLoop.NewTimer(func() { delete(removals, id) }).Reset(interruptedTakeTimeout)
		}
	})
}

// findDiscardReason returns "" if a datagram may be transmitted.
func (d *Store) findDiscardReason(datagram *custody.TakenDatagram) string {
	switch {
	case d.Client.IsDatagramRevoked(&datagram.Datagram):
		return leader.ReasonDeviceRevoked
	case !d.GetRegistry().IsPayloadOfCustomer(datagram.PayloadAddress.Addr(), datagram.Customer):
		return reasonForbidden
	case datagram.Packet == nil:
		return reasonUnreadable
	case shard.CheckDatagram(d.GetRegistry(), datagram.Engineer, datagram.Packet, false) != nil:
		return reasonForbidden
	default:
		return ""
	}
}

// readPackets passes done the packets of datagrams by log index. It repeats a failed read until the packet is lost or has left the queue.
// It also waits for the end of a replay, during which findDiscardReason would take a lost payload for a removed one.
func (d *Store) readPackets(class custody.Class, datagrams []custody.Datagram, done func(map[uint64][]byte)) {
	references := make([]commandlog.Body, len(datagrams))
	for position, datagram := range datagrams {
		references[position] = commandlog.Body{Reference: datagram.Index, Length: datagram.Length}
	}
	d.Log.ReadBodies(references, func(bodies [][]byte, mayRetry bool) {
		packets := make(map[uint64][]byte, len(datagrams))
		for position, datagram := range datagrams {
			packets[datagram.Index] = bodies[position]
		}
		if !mayRetry && d.GetRegistry().Recovery.Suspension != fleet.SuspensionReplaying {
			done(packets)
			return
		}
		d.Loop.NewTimer(func() {
			var queued []custody.Datagram
			for _, datagram := range d.Queue.ListDatagrams(class) {
				if _, isSelected := packets[datagram.Index]; isSelected {
					queued = append(queued, datagram)
				}
			}
			if len(queued) == 0 || d.IsStopped {
				done(nil)
			} else {
				d.readPackets(class, queued, done)
			}
		}).Reset(leader.ReadRetryDelay)
	})
}

// ReturnDatagrams implements link.Store. It calls the shard's leader, which may by now be another gateway. A refusal has its event.
func (d *Store) ReturnDatagrams(datagrams []custody.TakenDatagram) {
	for _, taken := range datagrams {
		datagram := shard.Datagram{DeviceAddress: taken.DeviceAddress, PayloadAddress: taken.PayloadAddress, Packet: taken.Packet}
		d.HostLoop.Post(func() {
			if err := d.Client.Datagrams.QueueDatagram(datagram, taken.Deadline, func(error) {}); errors.Is(err, shard.ErrForbidden) {
				d.reportTakenDatagram(&taken, custody.EventDatagramExpired, reasonForbidden)
			}
		})
	}
}

// DeliverDatagram implements link.Store.
func (d *Store) DeliverDatagram(customer fleet.CustomerID, deadline fleet.Time, packet []byte) {
	var source, destination netip.Addr
	if len(packet) >= ipv4HeaderBytes && packet[0]>>4 == 4 {
		source, destination = netip.AddrFrom4([4]byte(packet[12:16])), netip.AddrFrom4([4]byte(packet[16:20]))
	}
	if device, isAllowed := d.authorize(customer, source, destination, packet); isAllowed && custody.IsDue(deadline, d.GetTime()) {
		d.Client.ReportDiscardedLinkPacket(packet, custody.ReasonLifetime)
	} else if isAllowed {
		d.Client.Notices.SendNotice(shard.Notice{Kind: shard.NoticeDatagram, Device: device, Packet: packet})
	} else if payload := d.GetRegistry().GetPayloadByAddress(source); payload != nil && payload.Customer == customer && payload.Spacecraft == d.Spacecraft.ID {
		d.Client.ReportDiscardedLinkPacket(packet, reasonForbidden)
	}
}
