package control

import (
	"fmt"
	"slices"

	"passvpn/internal/fleet"
	"passvpn/internal/plan"
	"passvpn/internal/wire"
)

type snapshot struct {
	Records  fleet.Records
	LastIDs  idCounters
	Requests []completedRequest
	AuditLog []AuditEntry
	Plans    []storedPlan
}

// storedPlan is a version as its diff from the previous retained one, or from the empty plan.
type storedPlan struct {
	Version PlanVersion
	Diff    plan.Diff
}

// Snapshot captures the state. The returned function encodes it on any goroutine.
func (s *State) Snapshot() (encode func() []byte) {
	captured := snapshot{Records: s.view.Registry.Records, LastIDs: s.lastIDs, Requests: slices.Clone(s.requests), AuditLog: s.auditLog}
	history := s.history
	return func() []byte {
		stored, previous := captured, &plan.Plan{}
		for index, current := range history.Plans {
			stored.Plans = append(stored.Plans, storedPlan{history.Versions[index], plan.ComputeDiff(previous, current)})
			previous = current
		}
		return wire.Encode(stored)
	}
}

// RestoreState decodes a snapshot. Empty data gives the state before the seed.
func RestoreState(data []byte) (*State, error) {
	state := NewState()
	if len(data) == 0 {
		return state, nil
	}
	var stored snapshot
	if _, err := wire.Decode(data, &stored); err != nil {
		return nil, fmt.Errorf("decode control snapshot: %w", err)
	}
	state.view.Registry, state.lastIDs, state.requests = fleet.NewRegistry(stored.Records), stored.LastIDs, stored.Requests
	state.auditLog = stored.AuditLog
	for _, entry := range stored.Plans {
		next, err := state.view.Plan.ApplyDiff(entry.Diff)
		if err != nil {
			return nil, fmt.Errorf("restore plan version %d: %w", entry.Version.Version, err)
		}
		state.recordPlan(next, entry.Version)
	}
	return state, nil
}
