package frozen

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
)

const (
	// HoldBackBytes is the least of a paused upload that a spacecraft holds back, to trickle it to the server.
	HoldBackBytes = 512
	// DefaultTrickleInterval is the time between two held-back bytes.
	DefaultTrickleInterval = 20 * time.Second
	// holdBackDivisor limits the held share of the received bytes, so that a slow link still delivers nearly all that it carries.
	holdBackDivisor = 32
)

// ComputeHoldBackBytes returns how many of a paused upload's receivedBytes are held back. At most, they last for its lifetime.
func ComputeHoldBackBytes(receivedBytes uint64, lifetime time.Duration) uint64 {
	lifetimeBytes := uint64(min(lifetime, fleet.DefaultStreamLifetime) / DefaultTrickleInterval)
	return max(min(receivedBytes/holdBackDivisor, lifetimeBytes), HoldBackBytes)
}

// GetHoldBackBytes returns how many received bytes of a stream this side's edge may hold until more arrive.
func (m *Machine) GetHoldBackBytes(stream *Stream) uint64 {
	if m.isOnBoard {
		return ComputeHoldBackBytes(stream.In.Saved, stream.Spec.Lifetime)
	}
	return 0
}
