package plan

import (
	"errors"
	"fmt"
	"slices"

	"passvpn/internal/fleet"
)

// ErrVersionMismatch reports a Diff that was computed from another version.
var ErrVersionMismatch = errors.New("plan version mismatch")

// Diff turns version BaseVersion into version Version.
type Diff struct {
	BaseVersion, Version uint64
	Horizon              fleet.Time
	// Changes is sorted by spacecraft name, without duplicates.
	Changes []SpacecraftDiff
}

// SpacecraftDiff changes one spacecraft's contacts. A modified contact is both removed and added.
type SpacecraftDiff struct {
	Spacecraft string
	Removed    []fleet.ContactID
	Added      []*fleet.Contact
}

// CountChanges returns the number of removals and additions.
func (d Diff) CountChanges() int {
	changeCount := 0
	for _, change := range d.Changes {
		changeCount += len(change.Removed) + len(change.Added)
	}
	return changeCount
}

// ComputeDiff returns the difference that turns base into target.
func ComputeDiff(base, target *Plan) Diff {
	diff := Diff{BaseVersion: base.version, Version: target.version, Horizon: target.horizon}
	names := append(base.ListSpacecraftNames(), target.ListSpacecraftNames()...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		before, after := base.bySpacecraft[name], target.bySpacecraft[name]
		if before == after {
			continue
		}
		change := SpacecraftDiff{Spacecraft: name, Added: subtractContacts(after.listAll(), before.listAll())}
		for _, contact := range subtractContacts(before.listAll(), after.listAll()) {
			change.Removed = append(change.Removed, contact.ID)
		}
		if len(change.Added)+len(change.Removed) > 0 {
			diff.Changes = append(diff.Changes, change)
		}
	}
	return diff
}

func indexByID(contacts []*fleet.Contact) map[fleet.ContactID]*fleet.Contact {
	byID := make(map[fleet.ContactID]*fleet.Contact, len(contacts))
	for _, contact := range contacts {
		byID[contact.ID] = contact
	}
	return byID
}

// subtractContacts returns the contacts that have no equal in others.
func subtractContacts(contacts, others []*fleet.Contact) []*fleet.Contact {
	byID := indexByID(others)
	var remaining []*fleet.Contact
	for _, contact := range contacts {
		other := byID[contact.ID]
		if other == nil || other.Station != contact.Station || other.End != contact.End || !slices.Equal(other.Rates, contact.Rates) {
			remaining = append(remaining, contact)
		}
	}
	return remaining
}

// ApplyDiff returns the next version. diff must come from ComputeDiff or
// PrepareEdit. The cost is proportional to the timelines that it changes.
func (p *Plan) ApplyDiff(diff Diff) (*Plan, error) {
	if diff.BaseVersion != p.version {
		return nil, fmt.Errorf("%w: the change is based on version %d, but the plan is at version %d", ErrVersionMismatch, diff.BaseVersion, p.version)
	}
	var removed, added []*fleet.Contact
	for index, change := range diff.Changes {
		if index > 0 && change.Spacecraft <= diff.Changes[index-1].Spacecraft {
			return nil, fmt.Errorf("%w: changes of spacecraft %q are out of order", ErrInvalid, change.Spacecraft)
		}
		byID := indexByID(p.bySpacecraft[change.Spacecraft].listAll())
		for _, id := range change.Removed {
			if byID[id] == nil {
				return nil, fmt.Errorf("%w: spacecraft %q has no contact %q to remove", ErrInvalid, change.Spacecraft, id)
			}
			removed = append(removed, byID[id])
			delete(byID, id)
		}
		for _, contact := range change.Added {
			if err := ValidateContact(contact); err != nil {
				return nil, fmt.Errorf("%w: contact %q: %w", ErrInvalid, contact.ID, err)
			}
			if byID[contact.ID] != nil {
				return nil, fmt.Errorf("%w: contact %q already exists", ErrInvalid, contact.ID)
			}
		}
		added = append(added, change.Added...)
	}
	next := p.replaceContacts(removed, added)
	next.version, next.horizon = diff.Version, diff.Horizon
	return next, nil
}

// Summary describes the difference between two versions for an operator. Each list is ordered by start time.
type Summary struct {
	Added, Removed []*fleet.Contact
	Modified       []Modification
}

// Modification is a contact that kept its ID.
type Modification struct{ Before, After *fleet.Contact }

// SummarizeDiff describes a diff whose base is p. It omits removed contacts that ended more than Retention before now.
func (p *Plan) SummarizeDiff(diff Diff, now fleet.Time) Summary {
	var summary Summary
	removed := map[fleet.ContactID]*fleet.Contact{}
	for _, change := range diff.Changes {
		byID := indexByID(p.bySpacecraft[change.Spacecraft].listAll())
		for _, id := range change.Removed {
			removed[id] = byID[id]
		}
	}
	for _, change := range diff.Changes {
		for _, contact := range change.Added {
			if before := removed[contact.ID]; before != nil {
				summary.Modified = append(summary.Modified, Modification{Before: before, After: contact})
				delete(removed, contact.ID)
			} else {
				summary.Added = append(summary.Added, contact)
			}
		}
	}
	for _, contact := range removed {
		if !isPrunable(contact, now) {
			summary.Removed = append(summary.Removed, contact)
		}
	}
	slices.SortFunc(summary.Added, compareContacts)
	slices.SortFunc(summary.Removed, compareContacts)
	slices.SortFunc(summary.Modified, func(a, b Modification) int { return compareContacts(a.After, b.After) })
	return summary
}
