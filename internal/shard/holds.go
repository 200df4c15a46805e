package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/fleet"
	"passvpn/internal/loop"
)

// This file decides, on board, when the holds of custody.Hold start, are renewed and end.

const (
	defaultRestartWindow = 3 * time.Minute
	holdTickInterval     = time.Second
	maxRenewalInterval   = 10 * time.Second
	// A hold starts after this many ticks without a connection. Ticks, unlike time, stop while the process is paused.
	firstHoldTickCount = 2
	// After a hold has ended, the edge has this many ticks to connect.
	laterHoldTickCount = 10
	// The monotonic clock and cluster time differ in rate by at most 1/clockDriftDivisor.
	clockDriftDivisor = 1000
)

type holdState struct {
	timer loop.Timer
	// renewedAt is when all holds were last renewed or extended.
	renewedAt               time.Duration
	isCommitting, isStopped bool
}

// holdProgress is the volatile state of one stream's hold.
type holdProgress struct {
	// remainingTicks counts down to the start of a hold.
	remainingTicks int
	// endsAt is a monotonic time after the Until of every copy of the disk.
	endsAt time.Duration
	// isAnswered says that the payload answered a SYN during the hold.
	isAnswered bool
}

func (q *queueLeader) getRenewalInterval() time.Duration {
	return min(q.getRestartWindow()/8, maxRenewalInterval)
}

func (q *queueLeader) getRestartWindow() time.Duration {
	return cmp.Or(q.host.config.RestartWindow, defaultRestartWindow)
}

// getHoldDuration leaves a whole restart window just before a renewal.
func (q *queueLeader) getHoldDuration() time.Duration {
	return q.getRestartWindow() + q.getRenewalInterval() + holdTickInterval
}

func (q *queueLeader) computeHoldEnd() time.Duration {
	duration := q.getHoldDuration()
	return q.host.config.Loop.Now() + duration + duration/clockDriftDivisor
}

// observeAttach follows the edge's attempt to save the connection of a waiting stream.
func (q *queueLeader) observeAttach(number uint64, failure custody.Failure) {
	switch entry := q.offers.waiting[number]; {
	case entry == nil:
	case failure == custody.FailureHeld:
		entry.hold.isAnswered, entry.hold.remainingTicks = true, laterHoldTickCount
	default:
		entry.hold.remainingTicks = max(entry.hold.remainingTicks, firstHoldTickCount)
	}
}

// addLiftRequest asks the ground to lift the hold of a stream whose payload has answered.
func (q *queueLeader) addLiftRequest(stream *custody.Stream, report *custody.Report) {
	if !stream.Hold.IsActive() {
		return
	}
	if entry := q.offers.waiting[stream.ID.Number]; entry != nil && entry.hold.isAnswered {
		report.Hold.Epoch, report.Hold.IsLifted = stream.Hold.Epoch, true
	}
}

func (q *queueLeader) updateHolds() {
	state, now := &q.holds, q.host.config.Loop.Now()
	if len(q.offers.waiting) == 0 || state.isStopped {
		return
	}
	if state.timer.Reset(holdTickInterval); state.isCommitting {
		return
	}
	elapsed := now - state.renewedAt
	command := &custody.UpdateHolds{Extension: custody.BootUptime{BootID: q.host.config.BootID, Uptime: elapsed - elapsed/clockDriftDivisor}}
	isRenewalDue := elapsed >= q.getRenewalInterval()
	if isRenewalDue {
		state.renewedAt = now
	}
	for _, stream := range q.listHoldCandidates() {
		number := stream.ID.Number
		switch progress := &q.offers.waiting[number].hold; {
		case !q.mayConnectStream(stream):
			if isRenewalDue && stream.Hold.IsActive() {
				command.Extend, progress.endsAt = append(command.Extend, number), q.computeHoldEnd()
			}
		case !stream.Hold.IsActive():
			if progress.remainingTicks--; progress.remainingTicks <= 0 && q.outlivesHold(stream) {
				command.Renew, progress.endsAt = append(command.Renew, number), q.computeHoldEnd()
			}
		case progress.isAnswered:
			if now >= progress.endsAt {
				command.End = append(command.End, number)
			}
		case isRenewalDue && q.outlivesHold(stream):
			command.Renew, progress.endsAt = append(command.Renew, number), q.computeHoldEnd()
		}
	}
	q.proposeHolds(command, func() {})
}

// outlivesHold reports whether a hold from now on would end in time to connect the stream.
func (q *queueLeader) outlivesHold(stream *custody.Stream) bool {
	return stream.Spec.ConnectDeadline.Sub(q.host.config.Clock.Now()) > q.getHoldDuration()+laterHoldTickCount*holdTickInterval
}

// listHoldCandidates leaves out streams without bytes, which any boot may connect.
func (q *queueLeader) listHoldCandidates() (streams []*custody.Stream) {
	for _, number := range slices.Sorted(maps.Keys(q.offers.waiting)) {
		if stream := q.queue.GetStream(number); stream != nil && stream.In.Saved > 0 {
			streams = append(streams, stream)
		}
	}
	return streams
}

func (q *queueLeader) proposeHolds(command *custody.UpdateHolds, done func()) {
	if len(command.Renew)+len(command.Extend)+len(command.End) == 0 {
		done()
		return
	}
	command.Until, q.holds.isCommitting = q.host.config.GetEarliestTime().Add(q.getHoldDuration()), true
	q.proposeCommand(0, custody.Command{UpdateHolds: command}, nil, func(*custody.Result) {
		q.holds.isCommitting = false
		done()
	})
}

// PrepareShutdown commits, on board, that this boot connects none of its waiting
// streams, so that they survive any downtime. It runs on the loop, and then calls done.
func (h *Host) PrepareShutdown(spacecraft fleet.SpacecraftID, done func()) {
	shard := h.replicas[h.findShard(spacecraft)]
	if shard == nil || shard.queues[spacecraft] == nil {
		done()
		return
	}
	q, command := shard.queues[spacecraft], &custody.UpdateHolds{IsFinal: true}
	q.holds.isStopped = true
	for _, stream := range q.listHoldCandidates() {
		if q.mayConnectStream(stream) {
			command.Renew = append(command.Renew, stream.ID.Number)
		}
	}
	q.proposeHolds(command, done)
}
