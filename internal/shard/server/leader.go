package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// queueContext is what all parts of one queue's leader share.
type queueContext struct {
	host       *Host
	shard      *replica
	spacecraft *fleet.Spacecraft
	queue      *custody.Queue
	side       queueSide
	// loop is closed, and isStopped set, when the leadership ends.
	loop        *loop.Scope
	isStopped   bool
	maintenance *scanner
	// savedUptime is the uptime at the last proposal of SaveUptime.
	savedUptime time.Duration
}

func newQueueContext(shard *replica, spacecraft *fleet.Spacecraft) *queueContext {
	c := &queueContext{host: shard.host, shard: shard, spacecraft: spacecraft, queue: shard.machine.GetQueue(spacecraft.ID), loop: loop.NewScope(shard.host.config.Loop)}
	c.maintenance = newScanner(c.loop, c.openView)
	return c
}

func (c *queueContext) buildID(number uint64) fleet.StreamID {
	return fleet.StreamID{Spacecraft: c.spacecraft.ID, Number: number}
}

// proposeCommand logs a command for stream number, or for the queue if number is 0.
func (c *queueContext) proposeCommand(number uint64, command custody.Command, payload []byte, done func(*custody.Result)) {
	if !c.isStopped {
		command.Stream = c.buildID(number)
		c.shard.proposeCommand(command, payload, done)
	}
}

func (c *queueContext) openView() *custody.View { return c.shard.machine.OpenView(c.queue) }

func (c *queueContext) getDownlinkLimitBytes() int64 {
	return admission.ComputeDownlinkLimit(c.spacecraft.DownlinkLimitBytes, c.shard.getFreeBytes()+c.host.totals.heldBytes.Load())
}

// mayConnectStream reports whether the ground has allowed this boot to connect the stream.
// Without that, a spacecraft started from an old disk could connect a finished stream again.
func (c *queueContext) mayConnectStream(stream *custody.Stream) bool {
	return stream.ConnectBoot == c.host.config.BootID
}

// queueLeader is the leader's volatile state for one spacecraft. It builds the parts, and tells them of each applied command.
type queueLeader struct {
	*queueContext
	admission *admitter
	writers   *writerTable
	bulk      *bulkProposer
	receiver  *receiver
	changes   *changeNotifier
	store     *linkStore
	offers    *offerer
	inbox     *inboxKeeper
	isolation *isolator
	expiry    *expirer
	estimates *estimator
	queries   map[fleet.CustomerID]*scanner
	isStarted bool
}

func newQueueLeader(shard *replica, spacecraft *fleet.Spacecraft) *queueLeader {
	context := newQueueContext(shard, spacecraft)
	estimates := newEstimator(context, &forecaster{config: &shard.host.config, spacecraft: spacecraft, queue: context.queue})
	q := &queueLeader{
		queueContext: context, admission: newAdmitter(context, estimates), changes: newChangeNotifier(context.loop),
		bulk: newBulkProposer(context, shard.writeWindow), isolation: &isolator{queueContext: context},
		expiry: newExpirer(context), estimates: estimates, queries: map[fleet.CustomerID]*scanner{},
	}
	q.receiver = newReceiver(context, q.changes, func(number uint64) { q.writers.publishWriter(number) })
	q.writers, q.store = newWriterTable(q), newLinkStore(context, q.changes, q.receiver)
	q.offers = newOfferer(context, q.writers, q.receiver.pressure)
	q.inbox = newInboxKeeper(context)
	q.side = q.host.newQueueSide(q)
	return q
}

// startQueueLeader reads a long queue over several turns. The link starts, and the shard takes calls, only after that.
func startQueueLeader(shard *replica, spacecraft *fleet.Spacecraft) *queueLeader {
	q := newQueueLeader(shard, spacecraft)
	q.receiver.pressure.updatePressure()
	q.isolation.startScan()
	q.side.startSide()
	q.visitStreams(q.offers.restoreOffer, func() {
		q.visitStreams(func(stream *custody.Stream) {
			q.isolation.cutIfForbidden(stream)
			q.writers.reservations.restoreReservation(stream)
			q.host.index.restoreMerges(q.queueContext, stream)
			q.inbox.observeStream(stream)
			q.inbox.updateReceipt(stream.ID.Number, stream)
			q.offers.updateOffer(stream.ID.Number, stream)
			q.side.observeWriterRemoval(stream.ID.Number)
		}, q.finishStart)
	})
	return q
}

// visitStreams visits the queue's streams, oldest first, and then calls done. It visits the first slice in this turn.
func (c *queueContext) visitStreams(visit func(*custody.Stream), done func()) {
	readStreams := c.queue.OpenCursor()
	var timer loop.Timer
	visitSlice := func() {
		streams, isLast := readStreams(loop.SliceLength)
		for _, stream := range streams {
			visit(stream)
		}
		if isLast {
			done()
		} else {
			timer.Reset(0)
		}
	}
	timer = c.loop.NewTimer(visitSlice)
	visitSlice()
}

func (q *queueLeader) finishStart() {
	q.expiry.scheduleExpiry(q.shard.machine.FindNextDeadline(q.queue))
	q.isStarted = true
	q.host.Receipts.MarkComplete()
	q.loop.NewTimer(func() { q.admission.inherited = inheritedCredit{} }).Reset(watchGracePeriod)
	q.host.config.Links.Start(q.spacecraft, q.shard.fence.AddGeneration(fleet.GetGeneration(q.host.config.GetRegistry().Version)), q.store)
	q.shard.serveIfStarted()
}

func (q *queueLeader) stop() {
	if q.isStarted {
		q.host.config.Links.Stop(q.spacecraft.ID)
	}
	q.writers.returnAllCredit()
	q.bulk.discardAll()
	q.receiver.releaseMemory()
	q.isStopped = true
	q.loop.Close()
}

// observeResult updates the volatile state after a command for this queue was applied.
func (q *queueLeader) observeResult(command *custody.Command, result *custody.Result) {
	q.side.observeResult(command, result)
	for _, number := range result.Changed {
		if result.IsPlainAppend {
			q.writers.refreshWriter(number)
			q.changes.notifyLink(number)
			continue
		}
		stream := q.queue.GetStream(number)
		if stream != nil {
			q.expiry.scheduleExpiry(q.shard.machine.GetNextDeadline(stream))
			q.isolation.cutIfForbidden(stream)
			q.inbox.observeStream(stream)
		}
		q.receiver.trimBuffer(number, stream)
		q.receiver.exports.observeStream(number, stream)
		q.receiver.pressure.observeStream(number, stream)
		q.writers.refreshWriter(number)
		q.inbox.updateReceipt(number, stream)
		q.offers.updateOffer(number, stream)
		q.changes.notifyLink(number)
	}
	if q.queue.HasUnresolvedDependents() {
		q.expiry.scheduleExpiry(q.shard.machine.FindNextDeadline(q.queue))
	}
	for _, number := range result.Unknown {
		q.store.reportUnknown(number)
		q.receiver.exports.observeStream(number, nil)
	}
	for _, datagram := range result.ExpiredDatagrams {
		q.host.Notices.SendNotice(shard.Notice{Kind: shard.NoticeDatagramExpired, Device: datagram.Device, Packet: datagram.Quote})
	}
	switch operation := command.Operation.(type) {
	case *custody.SaveDatagram:
		q.expiry.scheduleExpiry(operation.Datagram.Deadline)
		q.changes.notifyDatagrams()
	case *custody.Append:
		q.host.index.addExtent(q.queueContext, result.Stream, false, operation.Offset)
	case *custody.Receive:
		q.host.index.addExtent(q.queueContext, result.Stream, true, operation.Offset)
	}
}
