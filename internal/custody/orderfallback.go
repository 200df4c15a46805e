package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file lets a staged stream be connected in a pass without a backhaul, once the predecessors that were not staged have expired.

// MaxFallbackDistance bounds the work for one report.
const MaxFallbackDistance = 64

// OrderFallback replaces a predecessor that has not arrived by Deadline with After, which may be 0.
// No stream between the two can be connected after Deadline.
type OrderFallback struct {
	Deadline fleet.Time `cbor:",omitempty"`
	After    uint64     `cbor:",omitempty"`
}

// buildOrderFallback skips predecessor and the streams before it, while nothing of them may be transmitted.
func (m *Machine) buildOrderFallback(spacecraft fleet.SpacecraftID, predecessor uint64) (fallback OrderFallback) {
	for range MaxFallbackDistance {
		// The deadline of a stream without bytes can still rise.
		skipped := m.queues[spacecraft].streams[predecessor]
		if skipped == nil || !skipped.IsOnlyOrdered || skipped.Out.Saved == 0 {
			break
		}
		predecessor = m.findPredecessor(skipped)
		fallback = OrderFallback{max(fallback.Deadline, max(skipped.Spec.ConnectDeadline, skipped.Out.getDeadline())), predecessor}
	}
	return fallback
}
