package link

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

const (
	// Datagrams leave custody for good when they are taken, so only this much airtime of them is taken ahead.
	datagramAheadTime = 50 * time.Millisecond
	// They overtake every stream on the hop. So they are charged for their header, and 1/datagramMarginDivisor
	// more, which covers framing and repairs and leaves gaps for commands.
	datagramHeaderBytes   = 3
	datagramMarginDivisor = 10
)

// datagramQueue takes datagrams from custody at their share of the link. They skip the
// streams' queue, so it runs a scheduler of its own, in which each class of waiting streams has a stand-in.
type datagramQueue struct {
	config *Config
	// An item's value says whether it is a class of datagrams.
	shares schedule.Scheduler[bool]
	// isStale says that custody may have datagrams.
	isStale, isOpen bool
	// scheduledUntil is the end of the airtime that shares has given out.
	scheduledUntil time.Duration
	lastCallAt     time.Duration
	// taken has the fragments that have their airtime, and unscheduled the rest of each class's large datagrams.
	taken       []takenFragment
	takenBytes  int
	unscheduled map[custody.Class][]takenFragment
}

// reportDatagrams reports the datagrams of a segment that no receipt has shown received.
func (c *channel) reportDatagrams(sent *sentSegment, hasSessionEnded bool) {
	if c.events.store != nil {
		for _, datagram := range sent.datagrams {
			c.events.store.ReportUnconfirmedDatagram(datagram, hasSessionEnded)
		}
	}
}

// reportUnconfirmed follows the end of a session, whose last segments the station or the next leader may have dropped.
func (c *channel) reportUnconfirmed() {
	c.flight.removeSegments(func(_ *laneFlight, sent *sentSegment) bool { return len(sent.datagrams) > 0 }, func(sent *sentSegment) { c.reportDatagrams(sent, true) })
}

// takenFragment is a datagram that fits one frame, or a fragment of a larger one.
type takenFragment struct {
	customer fleet.CustomerID
	deadline fleet.Time
	packet   []byte
	// whole is set in a datagram's last fragment. The datagram cannot arrive without it, so until then it may be queued again.
	whole *custody.TakenDatagram
}

func (q *datagramQueue) listUnscheduledClasses() []custody.Class {
	return slices.SortedFunc(maps.Keys(q.unscheduled), func(a, b custody.Class) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Customer, b.Customer))
	})
}

// listBacklogs is Store.ListDatagrams with the unscheduled fragments.
func (q *datagramQueue) listBacklogs() []custody.DatagramBacklog {
	backlogs := q.config.Store.ListDatagrams()
	for _, class := range q.listUnscheduledClasses() {
		if !slices.ContainsFunc(backlogs, func(other custody.DatagramBacklog) bool {
			return other.Customer == class.Customer && other.Priority == class.Priority
		}) {
			backlogs = append(backlogs, custody.DatagramBacklog{Customer: class.Customer, Priority: class.Priority, Bytes: uint64(len(q.unscheduled[class]) * ipfragment.MaxFragmentBytes)})
		}
	}
	return backlogs
}

// setOpen gives the taken datagrams back to custody, which alone can expire them, once there is no two-way path.
// The unconfirmed ones stay, since the path also ends when the peer restarts.
func (q *datagramQueue) setOpen(isOpen bool) {
	if q.isOpen = isOpen; isOpen || len(q.taken)+len(q.unscheduled) == 0 {
		return
	}
	for _, fragment := range q.taken {
		q.takenBytes -= len(fragment.packet)
	}
	for _, class := range q.listUnscheduledClasses() {
		q.taken = append(q.taken, q.unscheduled[class]...)
	}
	var returned []custody.TakenDatagram
	for _, fragment := range q.taken {
		if fragment.whole != nil {
			returned = append(returned, *fragment.whole)
		}
	}
	q.config.Counters.ReturnedDatagrams += uint64(len(returned))
	q.config.Store.ReturnDatagrams(returned)
	q.taken, q.unscheduled = nil, nil
}

// takeDatagrams shares the airtime since its last call with competitors, and returns when to call it again.
func (q *datagramQueue) takeDatagrams(now time.Duration, rate airtime.Rate, competitors []*class) time.Duration {
	aheadBytes := max(rate.CountBytes(datagramAheadTime), fleet.MaxFrameBytes)
	q.scheduledUntil, q.lastCallAt = max(q.scheduledUntil, now-datagramAheadTime), now
	for q.isStale && q.takenBytes < aheadBytes {
		if q.scheduledUntil > now {
			return q.scheduledUntil
		}
		backlogs := q.listBacklogs()
		if q.isStale = len(backlogs) > 0; !q.isStale {
			break
		}
		rank, isDatagram := q.selectTurn(backlogs, competitors)
		if quantumBytes := aheadBytes / 4; isDatagram {
			q.takeClass(rank, rate, quantumBytes)
		} else {
			q.chargeAirtime(rank, rate, quantumBytes, 0)
		}
	}
	return airtime.Never
}

func (q *datagramQueue) chargeAirtime(rank schedule.Rank, rate airtime.Rate, byteCount, overheadBytes int) {
	q.shares.Charge(rank, byteCount)
	q.scheduledUntil += rate.ComputeTime(byteCount + overheadBytes)
}

// yieldAirtime follows a status of a station whose repairs leave it less airtime than the datagrams take.
func (q *datagramQueue) yieldAirtime() {
	q.scheduledUntil = max(q.scheduledUntil, q.lastCallAt+segmentcache.StatusInterval)
}

func (q *datagramQueue) selectTurn(backlogs []custody.DatagramBacklog, competitors []*class) (rank schedule.Rank, isDatagram bool) {
	var items []*schedule.Item[bool]
	addItem := func(rank schedule.Rank, isDatagram bool) {
		items = append(items, &schedule.Item[bool]{Value: isDatagram})
		q.shares.Update(items[len(items)-1], rank, true)
	}
	for _, backlog := range backlogs {
		addItem(schedule.Rank{Customer: backlog.Customer, Priority: backlog.Priority, IsSmall: backlog.Bytes <= custody.OpeningBytes}, true)
	}
	for _, other := range competitors {
		if other.queuedBytes > custody.OpeningBytes {
			addItem(schedule.Rank{Customer: other.customer, Priority: other.priority, IsShort: other.isShort, Sequence: 1}, false)
		}
	}
	next := q.shares.Peek()
	for _, item := range items {
		q.shares.Update(item, item.GetRank(), false)
	}
	return next.GetRank(), next.Value
}

func (q *datagramQueue) takeClass(rank schedule.Rank, rate airtime.Rate, maxBytes int) {
	class := custody.Class{Customer: rank.Customer, Priority: rank.Priority}
	if len(q.unscheduled[class]) > 0 {
		q.scheduleFragments(rank, rate, maxBytes, nil)
		return
	}
	reservedBytes := max(maxBytes, fleet.MaxFrameBytes)
	q.takenBytes += reservedBytes
	q.config.Store.TakeDatagrams(rank.Customer, rank.Priority, maxBytes, func(taken []custody.TakenDatagram) {
		q.takenBytes, q.isStale = q.takenBytes-reservedBytes, true
		q.scheduleFragments(rank, rate, maxBytes, taken)
		q.setOpen(q.isOpen)
		q.config.OnWork()
	})
}

// scheduleFragments adds datagrams to their class, and gives airtime to its next maxBytes, or to one fragment.
// A large datagram thus delays other traffic no longer than small ones do.
func (q *datagramQueue) scheduleFragments(rank schedule.Rank, rate airtime.Rate, maxBytes int, datagrams []custody.TakenDatagram) {
	class := custody.Class{Customer: rank.Customer, Priority: rank.Priority}
	fragments := q.unscheduled[class]
	for index := range datagrams {
		for _, packet := range ipfragment.SplitPacket(datagrams[index].Packet) {
			fragments = append(fragments, takenFragment{customer: datagrams[index].Customer, deadline: datagrams[index].Deadline, packet: packet})
		}
		fragments[len(fragments)-1].whole = &datagrams[index]
	}
	for byteCount := 0; len(fragments) > 0 && (byteCount == 0 || byteCount+len(fragments[0].packet) <= maxBytes); fragments = fragments[1:] {
		length := len(fragments[0].packet)
		q.taken, q.takenBytes, byteCount = append(q.taken, fragments[0]), q.takenBytes+length, byteCount+length
		q.chargeAirtime(rank, rate, length, datagramHeaderBytes+length/datagramMarginDivisor)
	}
	if delete(q.unscheduled, class); len(fragments) > 0 {
		if q.unscheduled == nil {
			q.unscheduled = map[custody.Class][]takenFragment{}
		}
		q.unscheduled[class] = fragments
	}
}

// advanceDatagrams takes datagrams while the path is known to work, and returns when to call it again.
// A closed queue would return each one at once, and every removal from custody counts as usage.
func (c *channel) advanceDatagrams(now time.Duration, competitors *outbox) time.Duration {
	if !c.isConfirmed || !c.path.isReliable || !c.datagrams.isOpen {
		return airtime.Never
	}
	return c.datagrams.takeDatagrams(now, c.path.rates.Send, competitors.planner.classes)
}

// sealDatagrams returns a segment of taken datagrams for lane, or nil. The replay window drops any second copy of it.
func (c *channel) sealDatagrams(now time.Duration, lane hop.Lane) []byte {
	queue, builder, record := &c.datagrams, c.startSegment(), &sentSegment{}
	for len(queue.taken) > 0 && len(builder.Plaintext) < maxSegmentBytes {
		packet := queue.taken[0].packet
		builder.AddDatagram(queue.taken[0].customer, queue.taken[0].deadline, packet)
		if whole := queue.taken[0].whole; whole != nil {
			record.datagrams = append(record.datagrams, custody.TakenDatagram{Datagram: whole.Datagram, Customer: whole.Customer})
			c.nextSyncAt = min(c.nextSyncAt, now+c.computeProgressInterval()) // Its probe asks for a receipt.
		}
		queue.taken[0], queue.taken, queue.takenBytes = takenFragment{}, queue.taken[1:], queue.takenBytes-len(packet)
	}
	if len(builder.Plaintext) == 0 {
		return nil
	}
	if !record.hasContent() {
		record = nil
	}
	return c.sealSegment(now, lane, builder, record)
}
