package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/bulk"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/estimator"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/inboxkeeper"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/isolation"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/merge"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
)

// queueLeader is the leader's volatile state for one spacecraft. It builds the parts, and tells them of each applied command.
type queueLeader struct {
	*queueContext
	admission *admitter
	writers   *writerTable
	bulk      *bulk.Proposer
	merges    *merge.Queue
	receiver  *receive.Receiver
	store     *linkStore
	offers    *offer.Offerer
	inbox     *inboxkeeper.Keeper
	isolation *isolation.Isolator
	expiry    *expirer
	estimates *estimator.Estimator
	queries   map[fleet.CustomerID]*leader.Scanner
	isStarted bool
}

func newQueueLeader(shard *replica, spacecraft *fleet.Spacecraft) *queueLeader {
	q := &queueLeader{queueContext: newQueueContext(shard, spacecraft), queries: map[fleet.CustomerID]*leader.Scanner{}}
	q.side = q.host.newQueueSide(q)
	context := q.Context
	q.estimates = estimator.New(context, q.side.EstimateDelivery)
	q.admission, q.expiry = newAdmitter(q.queueContext, q.estimates), newExpirer(q.queueContext)
	q.bulk, q.isolation = bulk.NewProposer(context, shard.writeWindow, nil), isolation.New(context, q.side)
	q.merges = q.host.index.AddQueue(context, shard.receiveWindow.Window)
	q.receiver = receive.NewReceiver(context, q.side, shard.receiveWindow, &q.host.Node.exportHandler, func(number uint64) { q.writers.publishWriter(number) })
	q.writers, q.store = newWriterTable(q), newLinkStore(q.queueContext, q.receiver)
	q.offers = offer.NewOfferer(context, q.side, q.isAttached, q.receiver.Pressure.IsPausedForStorage)
	q.inbox = inboxkeeper.New(context, &q.host.Receipts, &q.host.Node.transferQueryHandler)
	return q
}

// startQueueLeader reads a long queue over several turns. The link starts, and the shard takes calls, only after that.
func startQueueLeader(shard *replica, spacecraft *fleet.Spacecraft) *queueLeader {
	q := newQueueLeader(shard, spacecraft)
	q.receiver.Pressure.UpdatePressure()
	q.isolation.StartScan()
	q.side.startSide()
	q.visitStreams(q.offers.RestoreOffer, func() {
		q.visitStreams(func(stream *custody.Stream) {
			q.isolation.CutIfForbidden(stream)
			q.writers.reservations.restoreReservation(stream)
			q.merges.RestoreMerges(stream)
			q.inbox.ObserveStream(stream)
			q.inbox.UpdateReceipt(stream.ID.Number, stream)
			q.offers.UpdateOffer(stream.ID.Number, stream)
			q.side.observeWriterRemoval(stream.ID.Number)
		}, q.finishStart)
	})
	return q
}

func (q *queueLeader) isAttached(number uint64) bool { return q.writers.byStream.Get(number) != nil }

func (q *queueLeader) finishStart() {
	q.expiry.scheduleExpiry(q.shard.machine.FindNextDeadline(q.Queue))
	q.isStarted = true
	q.host.Receipts.MarkComplete()
	q.Loop.NewTimer(func() { q.admission.inherited = inheritedCredit{} }).Reset(watchGracePeriod)
	q.host.config.Links.Start(q.Spacecraft, q.shard.fence.AddGeneration(fleet.GetGeneration(q.host.config.GetRegistry().Version)), q.store)
	q.shard.serveIfStarted()
}

func (q *queueLeader) stop() {
	if q.isStarted {
		q.host.config.Links.Stop(q.Spacecraft.ID)
	}
	q.writers.returnAllCredit()
	q.bulk.DiscardAll()
	q.receiver.ReleaseMemory()
	q.IsStopped = true
	q.Loop.Close()
}

// updateParts updates the volatile state after a command for this queue was applied.
func (q *queueLeader) updateParts(command *custody.Command, result *custody.Result) {
	q.side.observeResult(command, result)
	for _, number := range result.Changed {
		if result.IsPlainAppend {
			q.writers.refreshWriter(number)
			q.Changes.NotifyBacklogGrowth(number)
			continue
		}
		stream := q.Queue.GetStream(number)
		if stream != nil {
			q.expiry.scheduleExpiry(q.shard.machine.GetNextDeadline(stream))
			q.isolation.CutIfForbidden(stream)
			q.inbox.ObserveStream(stream)
		}
		q.receiver.ObserveStream(number, stream)
		q.writers.refreshWriter(number)
		q.inbox.UpdateReceipt(number, stream)
		q.offers.UpdateOffer(number, stream)
		q.Changes.NotifyLink(number)
	}
	if q.Queue.HasUnresolvedDependents() {
		q.expiry.scheduleExpiry(q.shard.machine.FindNextDeadline(q.Queue))
	}
	for _, number := range result.Unknown {
		q.store.reportUnknown(number)
		q.receiver.ObserveUnknownStream(number)
	}
	for _, datagram := range result.ExpiredDatagrams {
		q.host.Notices.SendNotice(shard.Notice{Kind: shard.NoticeDatagramExpired, Device: datagram.Device, Packet: datagram.Quote})
	}
	switch operation := command.Operation.(type) {
	case *custody.SaveDatagram:
		q.expiry.scheduleExpiry(operation.Datagram.Deadline)
		q.Changes.NotifyDatagrams()
	case *custody.Append:
		q.merges.AddExtent(result.Stream, false, operation.Offset)
	case *custody.Receive:
		q.merges.AddExtent(result.Stream, true, operation.Offset)
	}
}
