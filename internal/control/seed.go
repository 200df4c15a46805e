package control

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// Bootstrap is the first content of a cluster. Its JSON form is the bootstrap
// file. Records are completed as in RegistryChange.Add.
type Bootstrap struct {
	Records  fleet.Records   `json:"records"`
	Contacts []fleet.Contact `json:"contacts,omitempty"`
	// Horizon is how far the plan is known. 0 means the latest end in Contacts.
	Horizon fleet.Time      `json:"horizon,omitempty"`
	History RegistryHistory `json:"history,omitzero"`
	// CreatedAt is the time of `cluster init`, in its file only.
	CreatedAt time.Time `json:"created_at,omitzero"`
	// IsUsed says that the cluster of that file has run.
	IsUsed bool `json:"is_used,omitempty"`
	// IdempotencyKeys is a list of custody.KeyRecord, which the shards restore. It can exceed the memory,
	// so readers and writers keep only a placeholder here, and use package jsonarray.
	IdempotencyKeys json.RawMessage `json:"idempotency_keys,omitempty"`
}

// The JSON keys that lead to Bootstrap.IdempotencyKeys, in a bootstrap file and in an api.Backup.
var (
	BootstrapKeysPath = []string{"idempotency_keys"}
	BackupKeysPath    = []string{"content", "idempotency_keys"}
)

// RegistryHistory is what the current records do not show of earlier changes.
type RegistryHistory struct {
	LastIDs  IDCounters   `json:"last_ids"`
	AuditLog []AuditEntry `json:"audit_log"`
}

// ExportRegistry returns the registry and its history, without the plan. The result is immutable.
func (s *State) ExportRegistry() Bootstrap {
	return Bootstrap{Records: s.view.Registry.Records, History: RegistryHistory{s.lastIDs, slices.Clip(s.auditLog)}}
}

// Seed is a validated Bootstrap: version 1 of the registry and of the plan.
type Seed struct {
	Records fleet.Records
	Plan    plan.Diff
	History RegistryHistory `cbor:",omitzero"`
}

// PrepareSeed validates a bootstrap, and allocates its missing IDs, addresses and shards.
func PrepareSeed(bootstrap Bootstrap) (*Seed, error) {
	state := NewState()
	if err := state.seedRegistry(bootstrap.Records, 0); err != nil {
		return nil, err
	}
	// The plan of a backup has been accepted before, and may exceed an antenna count.
	command, _, err := PreparePlanChange(state.view, PlanChange{Contacts: bootstrap.Contacts, Horizon: bootstrap.Horizon, IsOverbookingAllowed: true}, 0)
	if err != nil {
		return nil, err
	}
	return &Seed{Records: state.view.Registry.Records, Plan: command.Diff, History: bootstrap.History}, nil
}

// StampRestore returns a copy of the seed in which a restore has the cluster time now. The operator's machine cannot know
// that time, because the backup can lack a correction.
func (s Seed) StampRestore(now fleet.Time) *Seed {
	if s.Records.Recovery.RestoredAt != 0 {
		s.Records.Recovery.RestoredAt = now
	}
	return &s
}

// applySeed ignores every seed after the first.
func (s *State) applySeed(seed Seed, now fleet.Time) error {
	if s.IsSeeded() {
		return nil
	}
	first, err := s.view.Plan.ApplyDiff(seed.Plan)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := s.seedRegistry(seed.Records, now); err != nil {
		return err
	}
	s.recordPlan(first, PlanVersion{Time: now, Comment: "bootstrap", ChangeCount: first.CountContacts()})
	last, saved := s.lastIDs, seed.History.LastIDs
	s.lastIDs = IDCounters{
		max(last.Spacecraft, saved.Spacecraft), max(last.Customer, saved.Customer), max(last.Engineer, saved.Engineer), max(last.Device, saved.Device), saved.DeviceAddress,
	}
	s.auditLog = slices.Clip(seed.History.AuditLog)
	s.acceptLostMarks(now)
	if !seed.Records.Recovery.IsSuspended() {
		s.logChange(nil, now)
	}
	return nil
}

// seedRegistry makes records the first version of their generation.
func (s *State) seedRegistry(records fleet.Records, now fleet.Time) error {
	if _, err := s.applyRegistryChange(RegistryChange{Add: records, UTCOffset: &records.UTCOffset}, now); err != nil {
		return err
	}
	s.view.Registry.Version += fleet.GetBaseVersion(fleet.GetGeneration(records.Version))
	s.view.Registry.ChangeLog, s.view.Registry.Recovery = records.ChangeLog, records.Recovery
	// A revoked device can name a removed account, whose ID must not be used again.
	for _, device := range records.Devices {
		s.lastIDs.Engineer = max(s.lastIDs.Engineer, device.Engineer)
	}
	return nil
}
