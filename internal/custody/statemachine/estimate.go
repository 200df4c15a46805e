package statemachine

import (
	"iter"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
)

const (
	// minStepBytes is what the link releases at a time at 2 Mbit/s.
	minStepBytes = 25_000
	// A step grows to 1/stepDivisor of the bytes before it, so 2 GiB take under 10,000 steps.
	stepDivisor = 2048
)

// pendingTraffic is the unsent part of a stream, or of a class's datagrams if position is nil.
type pendingTraffic struct {
	position   *custody.Position
	byteCount  uint64
	dependency uint64
}

// blockedTraffic is a stream that the scheduler gets once its dependency is delivered.
type blockedTraffic struct {
	traffic pendingTraffic
	rank    schedule.Rank
}

func (p pendingTraffic) isShort() bool {
	return p.position != nil && p.byteCount <= schedule.MaxShortBytes
}

// GetCarriedBytes returns a counter of the stream bytes that the peer has saved. It differs between replicas by a constant.
func (q *Queue) GetCarriedBytes() uint64 { return q.carriedBytes }

// CountStreams returns the number of unfinished streams.
func (q *Queue) CountStreams() int { return q.index.all.Len() }

// CountPendingStreams returns the number of streams with bytes that need the link.
func (q *Queue) CountPendingStreams() int { return q.index.pending.Len() }

// ListPositions runs the link's scheduler on the queue, and returns the streams
// with pending bytes in their order of delivery.
func (q *Queue) ListPositions() []custody.Position {
	return listPositions(iterateTree(q.index.pending), q.ListDatagramBacklog())
}

func listPositions(pending iter.Seq[*custody.Stream], datagrams []custody.DatagramBacklog) []custody.Position {
	scheduler, dependents := buildScheduler(pending, datagrams)
	var positions []custody.Position
	var sentBytes uint64
	for item := scheduler.Peek(); item != nil; item = scheduler.Peek() {
		rank, stepBytes := item.GetRank(), min(item.Value.byteCount, max(minStepBytes, sentBytes/stepDivisor))
		scheduler.Charge(rank, int(stepBytes))
		sentBytes += stepBytes
		item.Value.byteCount -= stepBytes
		position := item.Value.position
		rank.IsShort = item.Value.isShort()
		if scheduler.Update(item, rank, item.Value.byteCount > 0); item.Value.byteCount == 0 && position != nil {
			position.Bytes = sentBytes
			positions = append(positions, *position)
			for _, dependent := range dependents[position.Number] {
				scheduler.Update(&schedule.Item[pendingTraffic]{Value: dependent.traffic}, dependent.rank, true)
			}
		}
	}
	return positions
}

// buildScheduler returns a scheduler with the pending traffic, and, by stream number, the dependents that must wait for that stream.
// pending yields the oldest stream first.
func buildScheduler(pending iter.Seq[*custody.Stream], datagrams []custody.DatagramBacklog) (*schedule.Scheduler[pendingTraffic], map[uint64][]blockedTraffic) {
	scheduler, dependents := &schedule.Scheduler[pendingTraffic]{}, map[uint64][]blockedTraffic{}
	addItem := func(class custody.Class, sequence uint64, isSmall bool, traffic pendingTraffic) {
		rank := schedule.Rank{Customer: class.Customer, Priority: class.Priority, IsSmall: isSmall, IsShort: traffic.isShort(), Sequence: sequence}
		if others, isPending := dependents[traffic.dependency]; isPending {
			dependents[traffic.dependency] = append(others, blockedTraffic{traffic, rank})
			return
		}
		scheduler.Update(&schedule.Item[pendingTraffic]{Value: traffic}, rank, true)
	}
	type pendingStream struct {
		class    custody.Class
		sequence uint64
		pendingTraffic
	}
	var streams []pendingStream
	for stream := range pending {
		position := &custody.Position{
			Number: stream.ID.Number, SavedBytes: stream.Out.Saved, UnreleasedBytes: stream.CountUnreleasedBytes(), PendingBytes: stream.Out.CountPendingBytes(),
			EstimatedPassEnd: stream.GetBaselinePassEnd(),
		}
		if stream.HasDependents {
			dependents[stream.ID.Number] = nil
		}
		class := custody.Class{Customer: stream.Spec.Customer, Priority: stream.Spec.Priority}
		streams = append(streams, pendingStream{class, stream.GetScheduleSequence(), pendingTraffic{position, position.PendingBytes, stream.Dependency}})
	}
	hasLaterSmallStream := map[custody.Class]bool{}
	for _, stream := range slices.Backward(streams) {
		// A small stream's release also opens the streams before it, which can leave them a small remainder.
		isSmall := stream.byteCount <= custody.OpeningBytes || hasLaterSmallStream[stream.class] && stream.byteCount <= 2*custody.OpeningBytes
		hasLaterSmallStream[stream.class] = hasLaterSmallStream[stream.class] || isSmall
		addItem(stream.class, stream.sequence, isSmall, stream.pendingTraffic)
	}
	for _, backlog := range datagrams {
		addItem(custody.Class{Customer: backlog.Customer, Priority: backlog.Priority}, 0, backlog.Bytes <= custody.OpeningBytes, pendingTraffic{byteCount: backlog.Bytes})
	}
	return scheduler, dependents
}

func (t *transaction) setEstimates(estimates []custody.Estimate) {
	for _, estimate := range estimates {
		stream := t.loadStream(estimate.Number)
		if stream == nil {
			continue
		}
		isWaiting, hasBaseline := stream.Out.CountPendingBytes() > 0, stream.GetBaselinePassEnd() != 0
		if estimate.IsOnBoard {
			// An earlier estimate was only for the bytes that were saved before its pass ended.
			savedAt := stream.GetOnboardWaitStart()
			isWaiting, hasBaseline = savedAt != 0, savedAt < stream.EstimatedPassEnd
		}
		if !isWaiting {
			continue
		}
		if hasBaseline && (estimate.Arrival == 0 || estimate.Arrival > stream.EstimatedPassEnd) {
			event := stream.BuildEvent(custody.EventDelayed)
			event.EstimatedDelivery = estimate.Arrival
			t.addEvent(event)
		}
		stream.EstimatedPassEnd = estimate.PassEnd
	}
}
