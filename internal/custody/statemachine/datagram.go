package statemachine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// maxDatagramMarks bounds the senders whose latest datagram a queue remembers. An edge process has one for each customer.
const maxDatagramMarks = 4096

// datagramMark has the last saved and the last refused datagram of an edge process, and its last LocalEvent.
type datagramMark struct {
	Incarnation, Counter, RefusedCounter uint64
	EventSequence                        uint64 `cbor:",omitempty"`
	RefusalReason                        string `cbor:",omitempty"`
	// Refusals are those of the latest batch, in order. Snapshots share the array.
	Refusals []refusalRange `cbor:",omitempty"`
}

// refusalRange is consecutive datagrams of one sender that were refused for one reason.
type refusalRange struct {
	First, Last uint64
	Reason      string
}

// findRefusalReason returns "" unless Refusals has counter.
func (m *datagramMark) findRefusalReason(counter uint64) string {
	index, _ := slices.BinarySearchFunc(m.Refusals, counter, func(refusal refusalRange, counter uint64) int { return cmp.Compare(refusal.Last, counter) })
	if index == len(m.Refusals) || counter < m.Refusals[index].First {
		return ""
	}
	return m.Refusals[index].Reason
}

func (m *datagramMark) recordRefusal(counter uint64, reason string) {
	added, earlier := refusalRange{counter, counter, reason}, m.Refusals
	if last := len(earlier) - 1; last >= 0 && earlier[last].Reason == reason && earlier[last].Last > m.Counter {
		added.First, earlier = earlier[last].First, earlier[:last]
	}
	m.Refusals = append(slices.Clip(earlier), added)
}

// ListDatagrams returns a class's datagrams, oldest first and read-only.
func (q *Queue) ListDatagrams(class custody.Class) []custody.Datagram { return q.datagrams[class] }

// ListDatagramBacklog returns the classes that have datagrams, in a fixed order.
func (q *Queue) ListDatagramBacklog() []custody.DatagramBacklog {
	var backlog []custody.DatagramBacklog
	for _, class := range q.listDatagramClasses() {
		backlog = append(backlog, custody.DatagramBacklog{Customer: class.Customer, Priority: class.Priority, Bytes: uint64(q.datagramBytes[class])})
	}
	return backlog
}

func (q *Queue) listDatagramClasses() []custody.Class {
	return slices.SortedFunc(maps.Keys(q.datagrams), func(a, b custody.Class) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Customer, b.Customer))
	})
}

func (q *Queue) chargeDatagram(class custody.Class, datagram *custody.Datagram, sign int) {
	usage, byteCount := q.GetCustomerUsage(class.Customer), int64(sign*datagram.Length)
	usage.DatagramCount += sign
	usage.OutboundBytes += byteCount
	usage.AddPending(class.Priority, byteCount)
	q.datagramBytes[class] += byteCount
}

func (q *Queue) setDatagrams(class custody.Class, datagrams []custody.Datagram) {
	if len(datagrams) == 0 {
		delete(q.datagrams, class)
	} else {
		q.datagrams[class] = datagrams
	}
}

// touchMark returns a sender's mark, and makes it the most recent one.
func (t *transaction) touchMark(incarnation uint64) *datagramMark {
	q, mark := t.queue, datagramMark{Incarnation: incarnation}
	if index := slices.IndexFunc(q.datagramMarks, func(other datagramMark) bool { return other.Incarnation == incarnation }); index >= 0 {
		mark = q.datagramMarks[index]
		q.datagramMarks = slices.Delete(q.datagramMarks, index, index+1)
	}
	q.datagramMarks = append(q.datagramMarks[max(0, len(q.datagramMarks)+1-maxDatagramMarks):], mark)
	return &q.datagramMarks[len(q.datagramMarks)-1]
}

func (t *transaction) saveDatagram(command *custody.SaveDatagram) {
	mark := t.touchMark(command.Incarnation)
	if len(mark.Refusals) > 0 && mark.Refusals[0].First < command.BatchStart {
		mark.Refusals = nil
	}
	if t.result.RefusalReason = mark.findRefusalReason(command.Counter); t.result.RefusalReason != "" {
		t.result.Failure = custody.FailureConflict
		return
	}
	if command.Counter <= mark.Counter {
		return
	}
	if t.bodyBytes == 0 || command.Counter <= mark.RefusedCounter {
		if command.Refusal != nil && command.Counter > mark.RefusedCounter {
			mark.RefusalReason, t.result.HasRefused = command.Refusal.Reason, true
			if t.addEvent(*command.Refusal); command.BatchStart != 0 {
				mark.recordRefusal(command.Counter, command.Refusal.Reason)
			}
		}
		t.result.RefusalReason = mark.RefusalReason
		mark.RefusedCounter, t.result.Failure = max(mark.RefusedCounter, command.Counter), custody.FailureConflict
		return
	}
	mark.Counter = command.Counter
	datagram := command.Datagram
	datagram.Index, datagram.Length, t.isBodyKept = t.index, int(t.bodyBytes), true
	t.queue.datagrams[command.Class] = append(t.queue.datagrams[command.Class], datagram)
	t.queue.chargeDatagram(command.Class, &datagram, +1)
	t.queue.trackDatagramOrder(command.Class, t.queue.datagrams[command.Class])
}

func (t *transaction) removeDatagram(class custody.Class, datagram *custody.Datagram) {
	t.queue.chargeDatagram(class, datagram, -1)
	t.result.FreedBodies = append(t.result.FreedBodies, datagram.Index)
	if custody.IsDue(anchorDeadline(datagram.Deadline, t.latestStart), t.now) {
		t.reportDiscardedDatagram(class, datagram, custody.ReasonLifetime)
	} else {
		t.queue.passLog.CountTraffic(t.now, passlog.Traffic{Customer: class.Customer, UplinkBytes: uint64(datagram.Length)})
		t.result.TakenDatagrams = append(t.result.TakenDatagrams, datagram.Index)
	}
}

func (t *transaction) takeDatagrams(command *custody.TakeDatagrams) {
	datagrams := t.queue.datagrams[command.Class]
	var earlier []custody.Datagram
	for ; len(datagrams) > 0 && datagrams[0].Index <= command.LastIndex; datagrams = datagrams[1:] {
		if datagrams[0].Index < command.FirstIndex {
			earlier = append(earlier, datagrams[0])
		} else {
			t.removeDatagram(command.Class, &datagrams[0])
		}
	}
	if earlier != nil {
		datagrams = append(earlier, datagrams...)
	}
	t.queue.setDatagrams(command.Class, datagrams)
}

func (t *transaction) reportDiscardedDatagram(class custody.Class, datagram *custody.Datagram, reason string) {
	t.result.ExpiredDatagrams = append(t.result.ExpiredDatagrams, *datagram)
	t.addDatagramEvent(class, datagram, custody.EventDatagramExpired, reason)
}

func (t *transaction) addDatagramEvent(class custody.Class, datagram *custody.Datagram, kind custody.EventKind, reason string) {
	t.addEvent(custody.Event{
		Kind: kind, Customer: class.Customer, Engineer: datagram.Engineer, IsDatagram: true,
		Stream: fleet.StreamID{Spacecraft: t.queue.spacecraft}, Reason: reason,
		DeviceAddress: datagram.DeviceAddress, PayloadAddress: datagram.PayloadAddress,
	})
}

func (t *transaction) cancelDatagrams(device fleet.DeviceID, reason string) {
	for _, class := range t.queue.listDatagramClasses() {
		var remaining []custody.Datagram // a new array, because snapshots share the old one
		for _, datagram := range t.queue.datagrams[class] {
			if datagram.Device != device {
				remaining = append(remaining, datagram)
				continue
			}
			t.queue.chargeDatagram(class, &datagram, -1)
			t.result.FreedBodies = append(t.result.FreedBodies, datagram.Index)
			t.reportDiscardedDatagram(class, &datagram, reason)
		}
		t.queue.setDatagrams(class, remaining)
	}
}
