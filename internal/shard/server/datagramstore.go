package server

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
)

const (
	ipv4HeaderBytes = 20
	// interruptedTakeTimeout is how long a deposed leader waits to learn that its removal of datagrams was committed.
	interruptedTakeTimeout = time.Minute
)

// datagramStore is the datagram part of link.Store.
type datagramStore struct {
	*queueContext
	taken map[custody.Class]*takenDatagrams
	// lockTimer is armed while the datagrams are unlocked.
	lockTimer loop.Timer
}

// takenDatagrams describes the datagrams of a class whose removal is under way.
type takenDatagrams struct {
	lastIndex uint64
	byteCount uint64
}

// ListDatagrams implements link.Store.
func (d *datagramStore) ListDatagrams() []custody.DatagramBacklog {
	if d.host.IsDraining.Load() {
		return nil
	}
	backlog := d.queue.ListDatagramBacklog()
	for index, entry := range backlog {
		if taken := d.taken[custody.Class{Customer: entry.Customer, Priority: entry.Priority}]; taken != nil {
			backlog[index].Bytes -= min(taken.byteCount, entry.Bytes)
		}
	}
	return slices.DeleteFunc(backlog, func(entry custody.DatagramBacklog) bool { return entry.Bytes == 0 })
}

// TakeDatagrams implements link.Store. It reads the packets first, because committing their removal frees them.
func (d *datagramStore) TakeDatagrams(customer fleet.CustomerID, priority fleet.Priority, maxBytes int, done func([]custody.TakenDatagram)) {
	class := custody.Class{Customer: customer, Priority: priority}
	if d.taken[class] == nil {
		d.taken[class] = &takenDatagrams{}
	}
	taken, byteCount := d.taken[class], 0
	var indexes []uint64
	var selected []custody.Datagram
	for _, datagram := range d.queue.ListDatagrams(class) {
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
		d.host.config.Loop.Post(func() { done(nil) })
		return
	}
	command := &custody.TakeDatagrams{Class: class, FirstIndex: indexes[0], LastIndex: indexes[len(indexes)-1]}
	taken.lastIndex, taken.byteCount = command.LastIndex, taken.byteCount+uint64(byteCount)
	d.readPackets(class, selected, func(payloads map[uint64][]byte) {
		d.proposeRemoval(command, func(result *custody.Result) {
			taken.byteCount -= uint64(byteCount)
			var datagrams []custody.TakenDatagram
			for _, index := range result.TakenDatagrams {
				position, isFound := slices.BinarySearch(indexes, index)
				if !isFound {
					continue
				}
				datagram := custody.TakenDatagram{Datagram: selected[position], Customer: customer, Packet: payloads[index]}
				if reason := d.findDiscardReason(&datagram); reason != "" {
					d.host.Counters.UndeliverableNotices.Add(1)
					d.reportTakenDatagram(&datagram, custody.EventDatagramExpired, reason)
				} else {
					datagrams = append(datagrams, datagram)
				}
			}
			if d.isStopped {
				d.ReturnDatagrams(datagrams)
			} else {
				done(datagrams)
			}
		})
	})
}

// proposeRemoval calls done when the command is applied, even after the leadership has ended, since only this node has the packets then.
func (d *datagramStore) proposeRemoval(command *custody.TakeDatagrams, done func(*custody.Result)) {
	if d.isStopped || d.host.IsDraining.Load() {
		return
	}
	d.unlockDatagrams()
	d.host.MarkDatagramsInFlight()
	d.host.LastCounter++
	id, removals := d.host.Incarnation+d.host.LastCounter, d.shard.datagramRemovals
	command.CallID, removals[id] = id, done
	d.shard.submitProposal(custody.Command{Stream: fleet.StreamID{Spacecraft: d.spacecraft.ID}, Operation: command}, nil, func(result *custody.Result) {
		if result == nil {
			d.host.config.Loop.NewTimer(func() { delete(removals, id) }).Reset(interruptedTakeTimeout)
		}
	})
}

// observeDatagramResult follows each applied command, on leaders and followers.
func (r *replica) observeDatagramResult(command *custody.Command, result *custody.Result) {
	if take := custody.GetOperation[custody.TakeDatagrams](command); take != nil {
		if done := r.datagramRemovals[take.CallID]; done != nil {
			delete(r.datagramRemovals, take.CallID)
			done(result)
		}
	}
	if result.HasNewEventBatch && r.queues[command.Stream.Spacecraft] != nil {
		r.queues[command.Stream.Spacecraft].changes.notifyDatagrams()
	}
}

// findDiscardReason returns "" if a datagram may be transmitted.
func (d *datagramStore) findDiscardReason(datagram *custody.TakenDatagram) string {
	switch {
	case d.host.IsDatagramRevoked(&datagram.Datagram):
		return reasonDeviceRevoked
	case !d.host.config.GetRegistry().IsPayloadOfCustomer(datagram.PayloadAddress.Addr(), datagram.Customer):
		return reasonForbidden
	case datagram.Packet == nil:
		return reasonUnreadable
	case shard.CheckDatagram(d.host.config.GetRegistry(), datagram.Engineer, datagram.Packet, false) != nil:
		return reasonForbidden
	default:
		return ""
	}
}

// readPackets passes done the packets of datagrams by log index. It repeats a failed read until the packet is lost or has left the queue.
// It also waits for the end of a replay, during which findDiscardReason would take a lost payload for a removed one.
func (d *datagramStore) readPackets(class custody.Class, datagrams []custody.Datagram, done func(map[uint64][]byte)) {
	references := make([]commandlog.Payload, len(datagrams))
	for position, datagram := range datagrams {
		references[position] = commandlog.Payload{Reference: datagram.Index, Length: datagram.Length}
	}
	d.shard.log.ReadPayloads(references, func(payloads [][]byte, mayRetry bool) {
		packets := make(map[uint64][]byte, len(datagrams))
		for position, datagram := range datagrams {
			packets[datagram.Index] = payloads[position]
		}
		if !mayRetry && d.host.config.GetRegistry().Recovery.Suspension != fleet.SuspensionReplaying {
			done(packets)
			return
		}
		d.loop.NewTimer(func() {
			var queued []custody.Datagram
			for _, datagram := range d.queue.ListDatagrams(class) {
				if _, isSelected := packets[datagram.Index]; isSelected {
					queued = append(queued, datagram)
				}
			}
			if len(queued) == 0 || d.isStopped {
				done(nil)
			} else {
				d.readPackets(class, queued, done)
			}
		}).Reset(readRetryDelay)
	})
}

// ReturnDatagrams implements link.Store. It calls the shard's leader, which may by now be another gateway. A refusal has its event.
func (d *datagramStore) ReturnDatagrams(datagrams []custody.TakenDatagram) {
	for _, taken := range datagrams {
		datagram := shard.Datagram{DeviceAddress: taken.DeviceAddress, PayloadAddress: taken.PayloadAddress, Packet: taken.Packet}
		d.host.config.Loop.Post(func() {
			if err := d.host.Datagrams.QueueDatagram(datagram, taken.Deadline, func(error) {}); errors.Is(err, shard.ErrForbidden) {
				d.reportTakenDatagram(&taken, custody.EventDatagramExpired, reasonForbidden)
			}
		})
	}
}

// DeliverDatagram implements link.Store.
func (d *datagramStore) DeliverDatagram(customer fleet.CustomerID, packet []byte) {
	var source, destination netip.Addr
	if len(packet) >= ipv4HeaderBytes && packet[0]>>4 == 4 {
		source, destination = netip.AddrFrom4([4]byte(packet[12:16])), netip.AddrFrom4([4]byte(packet[16:20]))
	}
	if device, isAllowed := d.side.authorizeDatagram(customer, source, destination, packet); isAllowed {
		d.host.Notices.SendNotice(shard.Notice{Kind: shard.NoticeDatagram, Device: device, Packet: packet})
	} else if payload := d.host.config.GetRegistry().GetPayloadByAddress(source); payload != nil && payload.Customer == customer && payload.Spacecraft == d.spacecraft.ID {
		d.host.ReportDiscardedLinkPacket(packet, reasonForbidden)
	}
}
