package control

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// A recovery override may lose the end of the log. Stations, spacecraft and gateways still know its revisions and IDs.
const (
	// overrideVersionCount leaves room for this many lost changes of the registry and the plan.
	overrideVersionCount  = 1 << 20
	overrideCustomerCount = 1 << (customerGenerationShift - 1)
)

// GetOverrideEpoch returns the highest Command.OverrideEpoch.
func (s *State) GetOverrideEpoch() uint64 { return s.overrideEpoch }

// recordOverride makes every node take the next view for a later one than those that were lost.
func (s *State) recordOverride(epoch uint64, now fleet.Time) {
	if epoch <= s.overrideEpoch {
		return
	}
	s.deriveRecovery()
	registry := s.view.Registry
	remainingCount := fleet.GetBaseVersion(fleet.GetGeneration(registry.Version)+1) - registry.Version
	registry.Version += min((epoch-s.overrideEpoch)*overrideVersionCount, remainingCount/2)
	s.overrideEpoch = epoch
	s.skipLostIDs()
	s.lastIDs.Customer += overrideCustomerCount
	if registry.Recovery.Suspension != fleet.SuspensionReplaying { // The replay continues the log from its last entry.
		s.logChange(nil, now)
	}
	s.addAuditEntry(AuditEntry{Time: now, Action: "override recovery", Subject: "the latest changes may be missing"})
}
