package control

import (
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// snapshot is followed by the encoded list of storedPlan.
type snapshot struct {
	Records       fleet.Records
	LastIDs       IDCounters
	Requests      []completedRequest
	AuditLog      []AuditEntry
	ReplayShards  map[string]fleet.GroupID `cbor:",omitempty"`
	OverrideEpoch uint64                   `cbor:",omitempty"`
	Unjoined      UnjoinedReplicas         `cbor:",omitempty"`
	TrafficMark   fleet.Time               `cbor:",omitempty"`
	Marks         markHistory              `cbor:",omitzero"`
}

// storedPlan is a version as its diff from the previous retained one, or from the empty plan.
type storedPlan struct {
	Version PlanVersion
	Diff    plan.Diff
}

// Snapshot captures the state. The returned function encodes it on any goroutine.
func (s *State) Snapshot() (encode func() []byte) {
	captured := snapshot{Records: s.view.Registry.Records, LastIDs: s.lastIDs, Requests: slices.Clone(s.requests), AuditLog: s.auditLog, OverrideEpoch: s.overrideEpoch}
	captured.ReplayShards = s.replayShards
	captured.Unjoined, captured.TrafficMark, captured.Marks = s.unjoined, s.trafficMark, s.marks
	encodeHistory := s.encodeHistory
	return func() []byte { return slices.Concat(wire.Encode(captured), encodeHistory()) }
}

func (h History) encodePlans() []byte {
	var stored []storedPlan
	previous := &plan.Plan{}
	for index, current := range h.Plans {
		stored, previous = append(stored, storedPlan{h.Versions[index], plan.ComputeDiff(previous, current)}), current
	}
	return wire.Encode(stored)
}

// RestoreState decodes a snapshot. Empty data gives the state before the seed.
func RestoreState(data []byte) (*State, error) {
	state := NewState()
	if len(data) == 0 {
		return state, nil
	}
	var stored snapshot
	var plans []storedPlan
	data, err := wire.DecodeStored(data, &stored)
	if err == nil {
		_, err = wire.DecodeStored(data, &plans)
	}
	if err != nil {
		return nil, fmt.Errorf("decode control snapshot: %w", err)
	}
	state.view.Registry, state.lastIDs, state.requests = fleet.NewRegistry(stored.Records), stored.LastIDs, stored.Requests
	state.auditLog, state.overrideEpoch, state.unjoined = stored.AuditLog, stored.OverrideEpoch, stored.Unjoined
	state.replayShards, state.trafficMark, state.marks = stored.ReplayShards, stored.TrafficMark, stored.Marks
	for _, entry := range plans {
		next, err := state.view.Plan.ApplyDiff(entry.Diff)
		if err != nil {
			return nil, fmt.Errorf("restore plan version %d: %w", entry.Version.Version, err)
		}
		state.recordPlan(next, entry.Version)
	}
	return state, nil
}
