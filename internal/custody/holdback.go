package custody

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// HoldBackBytes is the least of a paused upload that a spacecraft holds back, to trickle it to the server.
	HoldBackBytes = 512
	// DefaultTrickleInterval is the time between two held-back bytes.
	DefaultTrickleInterval = 20 * time.Second
)

// ComputeHoldBackBytes returns the most bytes of a paused upload that are held back. They last for its lifetime.
func ComputeHoldBackBytes(lifetime time.Duration) uint64 {
	return max(uint64(min(lifetime, fleet.DefaultStreamLifetime)/DefaultTrickleInterval), HoldBackBytes)
}
