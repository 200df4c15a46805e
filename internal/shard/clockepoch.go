package shard

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// getNewClockEpoch returns the clock's epoch, or 0 if the machine already has it.
func (r *replica) getNewClockEpoch() fleet.Time {
	if getEpoch := r.host.config.GetClockEpoch; getEpoch != nil {
		if epoch := getEpoch(); epoch != r.machine.GetClockEpoch() {
			return epoch
		}
	}
	return 0
}

// GetTimeOffset implements link.Store. A running leader's clock can step before it has committed the new epoch.
func (s *linkStore) GetTimeOffset() time.Duration {
	if epoch, config := s.shard.getNewClockEpoch(), &s.host.config; epoch != 0 && config.GetClockOrigin != nil {
		return s.shard.machine.PredictLinkOffset(epoch, config.GetClockOrigin(), config.Clock.Now())
	}
	return s.shard.machine.GetLinkOffset()
}

// recordClockEpoch reports whether the clock's epoch is committed. If not, it commits it, and runs startServing again.
// A leader compares stored times with its own before it proposes any other command.
func (r *replica) recordClockEpoch() bool {
	if r.getNewClockEpoch() == 0 {
		return true
	}
	r.proposeCommand(custody.Command{}, nil, func(*custody.Result) { r.startServing() })
	return false
}
