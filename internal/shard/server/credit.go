package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/merge"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const (
	minWindowBytes = 4 << 10
	maxWindowBytes = 4 << 20
	// Credit is memory on the edge. A window needs the node's budget only beyond guaranteedWindowBytes.
	guaranteedWindowBytes = 64 << 10
	// Window scaling and avoidance of short segments can leave this much credit unusable.
	exhaustedCreditBytes = 2 << 10
	// A TCP window is rounded down to units of 128 bytes, so a small stream needs one unit more than its length.
	smallCreditBytes = admission.SmallStreamBytes + 128

	// Up to loop.SliceLength writers of a queue look for credit in each creditRetryInterval, and the rest in each crowdRetryInterval.
	creditRetryInterval, crowdRetryInterval = 100 * time.Millisecond, time.Second
	// An attachment that has not renewed its watch for this long is taken to be gone.
	watchGracePeriod = 3 * time.Second
)

// writerTable tracks the attachments of a queue's streams, and the bytes that they may still write.
// Credit is not replicated: an attachment tells a new leader how much it holds, and keeps it.
type writerTable struct {
	*queueContext
	admission    *admitter
	reservations *reservationTable
	receiver     *receive.Receiver
	bulk         *bulk.Proposer
	merges       *merge.Queue

	memory   credit.Accounts
	byStream idmap.Map[uint64, writer]
	// retained has no stream of byStream.
	retained idmap.Map[uint64, retainedCredit]
	// starved and crowd have the writers that wait for credit, and unwatched those whose attachment may be gone.
	starved, crowd, unwatched *loop.WorkQueue[uint64]
	lastVersion               uint64
}

// writer is the leader's state of a stream that has an attachment.
type writer struct {
	customer fleet.CustomerID
	// totals and creditedBytes are those of customer, in the node and in the queue.
	totals        *leader.CustomerTotals
	creditedBytes *int64
	credit        uint64
	reservedBytes int64
	holders       creditHolders
	// The status shows refusal only once its event is committed, which makes it loggedRefusal.
	refusal, loggedRefusal *shard.RefusalError
	status                 shard.Status
	version                uint64
	// finalRefusal is the refusal that ends the direction.
	finalRefusal *shard.RefusalError
	// blockedEnd is the highest WatchRequest.BlockedEnd.
	blockedEnd uint64
	// awaitsInheritedCredit says that the writer has no credit, and that it is not yet known whether to refuse it.
	awaitsInheritedCredit bool
	// proposedEnd is the end of the bytes in the log, and parked has the appends that arrived ahead of it.
	proposedEnd uint64
	parked      []*pendingAppend
	// The reply to an append gave the handle repliedID the status of repliedVersion, so its watch need not.
	repliedID, repliedVersion uint64
	// lastAppenderID is the handle that saved the last bytes, or 0 if another has attached or appended since.
	lastAppenderID uint64
	// allowedGeneration is that of the latest registry that let the stream's own device write at any time, or 0.
	allowedGeneration uint64
	// watches usually has one element, which is then firstWatch.
	watches    []watch
	firstWatch [1]watch
	lastSeenAt time.Duration
}

func newWriterTable(q *queueLeader) *writerTable {
	t := &writerTable{queueContext: q.queueContext, admission: q.admission, receiver: q.receiver, bulk: q.bulk, merges: q.merges}
	t.starved, t.unwatched = loop.NewWorkQueue(t.Loop, creditRetryInterval, t.publishWriter), loop.NewWorkQueue(t.Loop, watchGracePeriod, t.sweepWriter)
	t.crowd = loop.NewWorkQueue(t.Loop, crowdRetryInterval, t.publishWriter)
	t.memory = credit.NewAccounts(t.host.budgets.WriteMemory)
	t.reservations = newReservationTable(q.admission, t.getCredit)
	return t
}

// attachWriter returns the stream's writer, which holds at least heldCredit.
func (t *writerTable) attachWriter(stream *custody.Stream, heldCredit uint64) *writer {
	number := stream.ID.Number
	w := t.byStream.Get(number)
	if w == nil {
		w = &writer{customer: stream.Spec.Customer}
		w.watches = w.firstWatch[:0]
		if r := t.retained.Get(number); r != nil {
			w.holders, w.credit = r.holders, t.takeRetainedCredit(number)
		}
		t.byStream.Set(number, w)
	}
	w.credit, w.lastSeenAt = max(w.credit, heldCredit), t.Loop.Now()
	if len(w.watches) == 0 {
		t.unwatched.Add(number)
	}
	t.refreshWriter(number)
	return w
}

// findOrAttachWriter is attachWriter without the refresh of a known writer, which follows each of its commands anyway.
func (t *writerTable) findOrAttachWriter(stream *custody.Stream, heldCredit uint64) *writer {
	if w := t.byStream.Get(stream.ID.Number); w != nil && len(w.watches) > 0 && w.credit >= heldCredit {
		return w
	}
	return t.attachWriter(stream, heldCredit)
}

func (t *writerTable) removeWriter(number uint64) {
	if w := t.byStream.Get(number); w != nil && len(w.parked) == 0 {
		t.byStream.Delete(number)
		t.retainCredit(number, w)
		t.reservations.updateReservation(number)
		t.side.observeWriterRemoval(number)
	}
}

func (t *writerTable) sweepWriter(number uint64) {
	w := t.byStream.Get(number)
	if w == nil || len(w.watches) > 0 {
		return
	}
	if t.Loop.Now()-w.lastSeenAt >= watchGracePeriod {
		t.removeWriter(number)
	}
	t.unwatched.Add(number)
}

func (t *writerTable) returnAllCredit() {
	for _, w := range t.byStream.Iterate {
		t.setReservedBytes(w, 0)
	}
	t.byStream = idmap.Map[uint64, writer]{}
	for _, number := range t.retained.ListIDs() {
		t.takeRetainedCredit(number)
	}
	t.reservations.removeAllReservations()
}

func (t *writerTable) setReservedBytes(w *writer, byteCount int64) {
	if w.totals == nil {
		w.totals, w.creditedBytes = t.host.totals.GetCustomerTotals(w.customer), t.admission.getCreditedBytes(w.customer)
	}
	*w.creditedBytes += byteCount - w.reservedBytes
	t.host.totals.ReservedBytes.Add(byteCount - w.reservedBytes)
	w.totals.PromisedBytes.Add(byteCount - w.reservedBytes)
	t.memory.ChargeBytes(w.customer, max(byteCount, guaranteedWindowBytes)-max(w.reservedBytes, guaranteedWindowBytes))
	w.reservedBytes = byteCount
}

// refreshWriter tops up an attached stream's credit and recomputes its status.
func (t *writerTable) refreshWriter(number uint64) {
	t.updateRetainedCredit(number)
	t.reservations.updateReservation(number)
	w, stream := t.byStream.Get(number), t.Queue.GetStream(number)
	if w == nil || stream == nil {
		return
	}
	w.credit, w.proposedEnd = max(w.credit, stream.Out.Saved), max(w.proposedEnd, stream.Out.Saved)
	isWriteCut := t.shard.machine.IsWriteCut(stream)
	w.awaitsInheritedCredit = false
	if stream.Out.End == custody.EndNone && !isWriteCut {
		t.grantCredit(stream, w)
		t.reservations.updateReservation(number)
	} else {
		w.refusal = nil
		t.setReservedBytes(w, 0)
	}
	if w.refusal == nil {
		w.loggedRefusal = nil
	}
	in, readable := &stream.In, t.receiver.GetReadableEnd(stream)
	status := shard.Status{
		Saved: stream.Out.Saved, IsFINSaved: stream.Out.End == custody.EndFIN,
		Credit: w.credit, Refusal: w.loggedRefusal, IsWriteCut: isWriteCut,
		Readable: readable, ReadLimit: in.GetReadLimit(), ReadEnd: in.End, HasMore: in.IsReceiving() && in.PeerSaved > readable,
		IsReadableFinal: in.End != custody.EndNone || in.PeerEnd != custody.EndNone && readable >= in.PeerSaved,
		Delivered:       in.Delivered, IsReadCut: in.IsCut && in.Stop != custody.StopComplete, IsConnectOverdue: stream.IsConnectOverdue,
		IsUnconfirmed: t.shard.machine.PostponesReset(stream), ReadDeadlines: in.ListReadDeadlines(), OverdueAt: t.shard.machine.GetProgressRequest(stream),
		IsUnattended: t.side.IsIncoming(stream.ID) && (stream.IsUnattended || !stream.IsEstablished && stream.HasWaited(t.host.config.Clock.Now())),
	}
	if status.IsReadPostponed = t.mustPostponeRead(stream, readable); status.IsReadPostponed {
		if t.host.config.Clock.Now() == 0 {
			status.MayTrickle = !t.shard.machine.IsOverdueWithoutClock(stream, t.host.Incarnation, t.host.getUptime())
			t.saveUptimeIfDue()
		}
		t.starved.Add(number) // Nothing else refreshes the status when the clock is set.
	}
	if isWriteCut && stream.Out.IsRefused { // After any other cut, the event of finalRefusal may be uncommitted.
		status.Refusal, status.IsWriteRefused = w.finalRefusal, true
	}
	if status.HasMore && t.side.PassesThrough() {
		w.status.Delivered = status.Delivered // During a download it waits for another change.
		if in.PeerSaved >= protocol.MinDirectBytes && t.receiver.HasCurrentReader(stream) {
			status.Announced, status.IsAnnouncedFinal = in.PeerSaved, in.PeerEnd != custody.EndNone
		}
	}
	if status != w.status || w.version == 0 {
		t.lastVersion++
		w.status, w.version = status, t.lastVersion
	}
}

// mustPostponeRead applies the rule of onboardSide.MustDelayOffer to the bytes of an established connection.
// With a clock, it postpones overdue bytes until their cut is committed, which follows their arrival or an election only after minExpiryInterval.
func (t *writerTable) mustPostponeRead(stream *custody.Stream, readable uint64) bool {
	in := &stream.In
	if in.CountHeldBytes() == 0 && len(in.Extents)+len(in.PeerDeadlines) == 0 {
		return false
	}
	now := t.host.config.Clock.Now()
	if now == 0 {
		return !t.side.PassesThrough() && in.CountHeldBytes() > 0
	}
	return in.IsOverdue(now) || readable > in.Saved && len(in.PeerDeadlines) > 0 && in.PeerDeadlines[0].Deadline <= now
}

func (t *writerTable) publishWriter(number uint64) {
	t.refreshWriter(number)
	t.shard.wakeWaiters(t.BuildID(number))
}

// isRefusalPending reports whether the status must wait for the decision on a refusal, or for the commit of its event.
func (w *writer) isRefusalPending() bool {
	return w.refusal != nil && w.loggedRefusal == nil || w.awaitsInheritedCredit
}

// needsCredit reports whether a lack of further credit refuses a byte. A TCP sender cannot say whether it has one, so its zero window
// always counts. A dialled host may only be receiving, so its edge leaves the window open until it sends.
func (t *writerTable) needsCredit(stream *custody.Stream, w *writer) bool {
	if t.side.IsIncoming(stream.ID) && stream.Out.Saved == 0 {
		return w.credit < w.blockedEnd
	}
	return stream.Spec.DeviceAddress.Port() != 0 || w.credit < max(stream.ExpectedBytes, w.blockedEnd)
}

func growWindow(initialBytes int64, savedBytes uint64) int64 {
	return min(initialBytes+2*int64(min(savedBytes, maxWindowBytes)), maxWindowBytes)
}

// computeWindow starts small and grows with use, so that idle connections cannot fill a queue.
func (t *writerTable) computeWindow(w *writer, savedBytes uint64) int64 {
	initial := min(max(t.side.getLimitBytes()/int64(max(8*t.byStream.Len(), 1024)), minWindowBytes), admission.SmallStreamBytes)
	window := growWindow(initial, savedBytes)
	if window <= guaranteedWindowBytes {
		return window
	}
	return min(window, max(w.reservedBytes, guaranteedWindowBytes)+t.memory.CountCreditBytes(w.customer))
}

func (t *writerTable) grantCredit(stream *custody.Stream, w *writer) {
	t.setReservedBytes(w, int64(w.credit-stream.Out.Saved))
	window := t.computeWindow(w, stream.Out.Saved)
	if w.reservedBytes >= window*3/4 {
		w.refusal = nil
		return
	}
	freeBytes, reservedBytes, reason := t.reservations.countGrantableBytes(stream, w)
	// Credit cannot be withdrawn, so a connection that becomes idle must hold only a fraction of the free space.
	if window = min(window, max((freeBytes+w.reservedBytes)/8, admission.SmallStreamBytes, w.reservedBytes+reservedBytes)); w.reservedBytes >= window {
		w.refusal = nil
		return
	}
	grant := min(window-w.reservedBytes, reservedBytes+t.admission.limitByInheritedCredit(&stream.Spec, w.credit, freeBytes-reservedBytes))
	w.awaitsInheritedCredit = grant == 0 && freeBytes > 0 && w.reservedBytes < exhaustedCreditBytes
	if w.credit >= admission.SmallStreamBytes {
		grant = t.side.limitGrant(stream, grant)
	}
	w.credit += uint64(grant)
	t.setReservedBytes(w, w.reservedBytes+grant)
	isStarved := grant == 0 && w.reservedBytes < exhaustedCreditBytes
	if grant == 0 && t.starved.CountKeys() < loop.SliceLength {
		t.starved.Add(stream.ID.Number)
	} else if grant == 0 {
		t.crowd.Add(stream.ID.Number)
	}
	switch {
	case !isStarved || freeBytes > 0, !t.needsCredit(stream, w):
		w.refusal = nil
	case w.refusal == nil || w.status.Saved != stream.Out.Saved:
		w.refusal = t.admission.logRefusal(stream.BuildEvent(custody.EventRefused), reason, func(logged *shard.RefusalError) {
			w.loggedRefusal = logged
			t.refreshWriter(stream.ID.Number)
			t.shard.wakeWaiters(stream.ID)
		})
	}
}
