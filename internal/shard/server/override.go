package server

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// recordOverride reports whether the fence's epoch is committed. If not, it commits it, and runs startServing again.
func (r *replica) recordOverride() bool {
	if r.fence.Epoch <= r.machine.GetOverrideEpoch() {
		return true
	}
	// The lost commands may have cancelled streams for a change that the registry has lost too.
	if isReplayed := r.host.config.IsOverrideReplayed; isReplayed != nil && !isReplayed(r.fence.Epoch) {
		r.startTimer.Reset(clockPollInterval)
		return false
	}
	r.ProposeCommand(custody.Command{Operation: &custody.RecordOverride{Epoch: r.fence.Epoch}}, nil, func(*custody.Result) { r.startServing() })
	return false
}

// firstTerm is that of a new group's first leader.
const firstTerm = 2

// recordRestarts is like recordOverride, for the restarts of a gateway that has the only replica. Each of its starts is one term.
func (r *replica) recordRestarts() bool {
	count := r.fence.Term
	if r.fence.Epoch == 0 {
		count -= min(count, firstTerm)
	}
	if placement := r.host.config.GetRegistry().GetPlacement(r.id); r.host.isOnBoard() || placement == nil || len(placement.Replicas) != 1 || count <= r.machine.GetRestartCount() {
		return true
	}
	r.ProposeCommand(custody.Command{Operation: &custody.RecordRestarts{Count: count}}, nil, func(*custody.Result) { r.startServing() })
	return false
}

// getLossTime returns the time of the latest restore or recovery override, or 0. A counted epoch is from an earlier release, which recorded no time.
func (r *replica) getLossTime() fleet.Time {
	lostAt := r.host.config.GetRegistry().Recovery.RestoredAt
	if fleet.IsClockEpoch(r.machine.GetOverrideEpoch()) {
		lostAt = max(lostAt, r.machine.GetOverrideEvent().Time)
	}
	return lostAt
}

// getKeyLossTime is getLossTime, or 0 once the idempotency keys that were lost then would have expired.
func (r *replica) getKeyLossTime() fleet.Time {
	lostAt := r.getLossTime()
	if r.host.config.Clock.Now().Sub(lostAt) > custody.Retention {
		return 0
	}
	return lostAt
}

// insertOverrideEvent adds override to the first limit events above the sequence after.
func insertOverrideEvent(events []custody.Event, override custody.Event, after uint64, limit int) []custody.Event {
	if override.Sequence <= after {
		return events
	}
	events = append(events, override)
	slices.SortFunc(events, func(a, b custody.Event) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return events[:min(len(events), limit)]
}
