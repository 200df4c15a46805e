package control

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// The history keeps the current and the previous version, and older ones within both limits.
const (
	maxHistoryVersionCount = 10
	maxHistoryChangeCount  = 250_000
)

// PlanChange is an operator's request to change the plan. See plan.Edit for the first four fields.
type PlanChange struct {
	Contacts      plan.ContactList
	IsMerge       bool
	Horizon       fleet.Time
	Cancellations []fleet.Contact `cbor:",omitempty"`
	// IsOverbookingAllowed allows more simultaneous contacts than a station has antennas.
	IsOverbookingAllowed bool `cbor:",omitempty"`
	// PackedContacts, if set, is the encoding of Contacts.
	PackedContacts []byte
	// RollbackVersion, if not 0, is the retained version whose contacts and horizon replace the plan, without force.
	RollbackVersion uint64
	// ExpectedVersion, if not 0, must be the current version.
	ExpectedVersion uint64
	// IsForced allows a replacement to remove more than half of the contacts that have not ended.
	IsForced bool
	// IsDryRun computes the result without changing anything. It needs no force.
	IsDryRun bool
	// IsCountOnly leaves the contacts out of the Summary of the result.
	IsCountOnly     bool
	Author, Comment string
}

// PlanCommand is a PlanChange resolved against one version. It applies only to that version.
type PlanCommand struct {
	Diff            plan.Diff
	Author, Comment string
}

// PlanResult is the effect of a plan change.
type PlanResult struct {
	// Version is the plan's version after the change. A dry run, or a change without effect, keeps the current one.
	Version uint64
	Summary plan.Summary
	// LiveCount counts the modified and removed contacts that were in progress.
	AddedCount, ModifiedCount, RemovedCount, LiveCount int
	// Preview, after a dry run, is the plan that the change would create.
	Preview *plan.Plan `cbor:"-"`
}

// BuildResult returns the result of the change from its summary. now is in UTC, and elsewhere in cluster time.
func (c PlanChange) BuildResult(version uint64, summary plan.Summary, now fleet.Time) PlanResult {
	result := PlanResult{Version: version, AddedCount: len(summary.Added), ModifiedCount: len(summary.Modified), RemovedCount: len(summary.Removed)}
	countIfLive := func(contact *fleet.Contact) {
		if contact.ContainsTime(now) {
			result.LiveCount++
		}
	}
	for _, contact := range summary.Removed {
		countIfLive(contact)
	}
	for _, modification := range summary.Modified {
		countIfLive(modification.Before)
	}
	result.Summary = plan.Summary{PreviousHorizon: summary.PreviousHorizon, Horizon: summary.Horizon}
	if !c.IsCountOnly {
		summary.SortByStart()
		result.Summary = summary
	}
	return result
}

// ResolvePlanChange returns the command that makes a change to this state, and its
// result, whose Version only Apply can give. With an error the command is a barrier.
func (s *State) ResolvePlanChange(requestID string, change PlanChange, now fleet.Time) (Command, PlanResult, error) {
	utc := s.view.Registry.ConvertToUTC(now)
	requestID, err := s.resolveRequestID(requestID, true)
	if err != nil {
		return Command{}, PlanResult{}, err
	}
	if first, isRepeat := s.findResult(requestID, true); isRepeat {
		var summary plan.Summary
		index := slices.IndexFunc(s.history.Versions, func(version PlanVersion) bool { return version.Version == first.PlanVersion })
		if first.IsPlanChanged && index > 0 {
			base := s.history.Plans[index-1]
			utc = s.history.Versions[index].Time
			summary = base.SummarizeDiff(plan.ComputeDiff(base, s.history.Plans[index]), utc)
		}
		return Command{PlanRequestID: requestID}, change.BuildResult(0, summary, utc), nil
	}
	if change.RollbackVersion != 0 {
		retained, err := s.history.GetPlan(change.RollbackVersion)
		if err != nil {
			return Command{}, PlanResult{}, err
		}
		change.Contacts, change.Horizon, change.IsMerge, change.IsForced = retained.CopyContacts(), retained.GetStatedHorizon(), false, true
		registry := s.view.Registry
		change.Contacts = slices.DeleteFunc(change.Contacts, func(contact fleet.Contact) bool {
			return contact.End <= utc && (registry.GetStation(contact.Station) == nil || registry.GetSpacecraftByName(contact.Spacecraft) == nil)
		})
		change.IsOverbookingAllowed = true
	}
	command, summary, err := PreparePlanChange(s.view, change, now)
	if err != nil {
		return Command{}, PlanResult{}, err
	}
	return Command{RequestID: requestID, Time: now, Plan: command}, change.BuildResult(0, summary, utc), nil
}

// PlanVersion describes one version of the plan.
type PlanVersion struct {
	Version                   uint64
	Time                      fleet.Time
	Author, Comment           string
	ContactCount, ChangeCount int
}

// History holds the retained plan versions, oldest first. Plans[i] is described by Versions[i].
type History struct {
	Versions []PlanVersion
	Plans    []*plan.Plan
}

// GetPlan returns a retained version.
func (h History) GetPlan(version uint64) (*plan.Plan, error) {
	retained := make([]uint64, len(h.Plans))
	for index, candidate := range h.Plans {
		if retained[index] = candidate.GetVersion(); retained[index] == version {
			return candidate, nil
		}
	}
	return nil, fmt.Errorf("%w: plan version %d; the retained versions are %v", ErrNotFound, version, retained)
}

// PreparePlanChange validates a change against view and computes its diff. It
// is the costly part of a change, so callers run it off the loop.
func PreparePlanChange(view View, change PlanChange, now fleet.Time) (*PlanCommand, plan.Summary, error) {
	now = view.Registry.ConvertToUTC(now)
	if change.ExpectedVersion != 0 {
		if err := checkVersion("plan", change.ExpectedVersion, view.Plan.GetVersion()); err != nil {
			return nil, plan.Summary{}, err
		}
	}
	if len(change.Comment) > maxCommentBytes {
		return nil, plan.Summary{}, fmt.Errorf("%w: comment has %d bytes, expected at most %d", ErrInvalid, len(change.Comment), maxCommentBytes)
	}
	if change.PackedContacts != nil {
		if err := change.Contacts.UnmarshalBinary(change.PackedContacts); err != nil {
			return nil, plan.Summary{}, fmt.Errorf("%w: packed_contacts: %w", ErrInvalid, err)
		}
	}
	diff, summary, err := view.Plan.PrepareEdit(plan.Edit{Contacts: change.Contacts, IsMerge: change.IsMerge, Horizon: change.Horizon, Cancellations: change.Cancellations, Now: now})
	if err != nil {
		return nil, plan.Summary{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := cmp.Or(checkContactNames(view.Registry, diff), checkCancelledNames(view.Registry, change)); err != nil {
		return nil, plan.Summary{}, err
	}
	if !change.IsOverbookingAllowed {
		if err := checkAntennaCounts(view, summary, now); err != nil {
			return nil, plan.Summary{}, err
		}
	}
	if !change.IsMerge && !change.IsForced && !change.IsDryRun {
		if err := checkRemovedShare(view.Plan, summary, now); err != nil {
			return nil, plan.Summary{}, err
		}
	}
	if len(summary.Added)+len(summary.Modified)+len(summary.Removed) == 0 && diff.Horizon == view.Plan.GetHorizon() {
		diff.Changes = nil // Pruning alone would create a version, and a rollback would restore the one before it.
	}
	return &PlanCommand{Diff: diff, Author: change.Author, Comment: change.Comment}, summary, nil
}

// PreviewPlanChange returns the result of a dry run.
func PreviewPlanChange(view View, change PlanChange, now fleet.Time) (PlanResult, error) {
	command, summary, err := PreparePlanChange(view, change, now)
	if err != nil {
		return PlanResult{}, err
	}
	result := change.BuildResult(view.Plan.GetVersion(), summary, view.Registry.ConvertToUTC(now))
	result.Preview, err = view.Plan.ApplyDiff(command.Diff)
	return result, err
}

func checkVersion(subject string, expected, actual uint64) error {
	if expected != actual {
		return fmt.Errorf("%w: the %s is at version %d, expected %d", ErrVersionMismatch, subject, actual, expected)
	}
	return nil
}

func checkContactNames(registry *fleet.Registry, diff plan.Diff) error {
	for _, change := range diff.Changes {
		for _, contact := range change.Added {
			if registry.GetSpacecraftByName(contact.Spacecraft) == nil {
				return fmt.Errorf("%w: the contact at %s names spacecraft %q, which is not registered", ErrInvalid, contact.Start, contact.Spacecraft)
			}
			if registry.GetStation(contact.Station) == nil {
				return fmt.Errorf("%w: the contact at %s names station %q, which is not registered", ErrInvalid, contact.Start, contact.Station)
			}
		}
	}
	return nil
}

// checkCancelledNames refuses a cancellation by link that a misspelt name would leave without effect.
func checkCancelledNames(registry *fleet.Registry, change PlanChange) error {
	var byLink plan.SpacecraftDiff
	for _, cancellation := range change.Cancellations {
		if change.IsMerge && cancellation.ID == "" {
			byLink.Added = append(byLink.Added, &cancellation)
		}
	}
	return checkContactNames(registry, plan.Diff{Changes: []plan.SpacecraftDiff{byLink}})
}

func checkAntennaCounts(view View, summary plan.Summary, now fleet.Time) error {
	antennaCounts := map[string]int{}
	for _, station := range view.Registry.Stations {
		antennaCounts[station.Name] = station.AntennaCount
	}
	if found := view.Plan.FindOverbooking(summary, now, func(station string) int { return antennaCounts[station] }); found != nil {
		return fmt.Errorf("%w: station %q would have %d contacts at %s, but its antenna count is %d; remove a contact, or raise the count with fleet station set-antennas",
			ErrInvalid, found.Station, found.ContactCount, found.Time, found.AntennaCount)
	}
	return nil
}

func checkRemovedShare(current *plan.Plan, summary plan.Summary, now fleet.Time) error {
	removedCount := 0
	for _, contact := range summary.Removed {
		if contact.End > now {
			removedCount++
		}
	}
	if upcomingCount := current.CountUpcomingContacts(now); 2*removedCount > upcomingCount {
		return fmt.Errorf("%w: the replacement removes %d of %d upcoming contacts; merge to keep them, or force the change",
			ErrForceRequired, removedCount, upcomingCount)
	}
	return nil
}

// applyPlanCommand creates no version for a diff that changes nothing.
func (s *State) applyPlanCommand(command PlanCommand, now fleet.Time) error {
	if err := checkVersion("plan", command.Diff.BaseVersion, s.view.Plan.GetVersion()); err != nil {
		return err
	}
	if len(command.Diff.Changes) == 0 && command.Diff.Horizon == s.view.Plan.GetHorizon() {
		return nil
	}
	if err := checkContactNames(s.view.Registry, command.Diff); err != nil {
		return err
	}
	command.Diff.Version = command.Diff.BaseVersion + 1
	next, err := s.view.Plan.ApplyDiff(command.Diff)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s.recordPlan(next, PlanVersion{Time: now, Author: command.Author, Comment: command.Comment, ChangeCount: command.Diff.CountChanges()})
	subject := fmt.Sprintf("version %d with %d changes", next.GetVersion(), command.Diff.CountChanges())
	s.addAuditEntry(AuditEntry{Time: now, Author: command.Author, Action: "update plan", Subject: subject})
	return nil
}

func (s *State) recordPlan(next *plan.Plan, version PlanVersion) {
	version.Version, version.ContactCount, version.Time = next.GetVersion(), next.CountContacts(), s.view.Registry.ConvertToUTC(version.Time)
	first, changeCount := max(0, len(s.history.Versions)-1), version.ChangeCount
	for first > 0 && len(s.history.Versions)-first+1 < maxHistoryVersionCount {
		if changeCount += s.history.Versions[first].ChangeCount; changeCount > maxHistoryChangeCount {
			break
		}
		first--
	}
	s.view.Plan = next
	s.history = History{
		Versions: append(slices.Clone(s.history.Versions[first:]), version),
		Plans:    append(slices.Clone(s.history.Plans[first:]), next),
	}
	s.encodeHistory = sync.OnceValue(s.history.encodePlans)
}
