package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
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
	for name, before := range base.bySpacecraft {
		if after := target.bySpacecraft[name]; before != after {
			diff.addChange(name, before.contacts, after.listAll())
		}
	}
	for name, after := range target.bySpacecraft {
		if base.bySpacecraft[name] == nil {
			diff.addChange(name, nil, after.contacts)
		}
	}
	diff.sortChanges()
	return diff
}

// ComputeStationDiff is ComputeDiff for only one station's contacts.
func ComputeStationDiff(base, target *Plan, station string) Diff {
	diff := Diff{BaseVersion: base.version, Version: target.version, Horizon: target.horizon}
	removed, added := findDifferences(base.byStation[station].listAll(), target.byStation[station].listAll())
	indexes := make(map[string]int, max(len(removed), len(added)))
	diff.Changes = slices.Grow(diff.Changes, max(len(removed), len(added)))
	getChange := func(spacecraft string) *SpacecraftDiff {
		index, isListed := indexes[spacecraft]
		if !isListed {
			index = len(diff.Changes)
			diff.Changes, indexes[spacecraft] = append(diff.Changes, SpacecraftDiff{Spacecraft: spacecraft}), index
		}
		return &diff.Changes[index]
	}
	for _, contact := range removed {
		change := getChange(contact.Spacecraft)
		change.Removed = append(change.Removed, contact.ID)
	}
	for _, contact := range added {
		change := getChange(contact.Spacecraft)
		change.Added = append(change.Added, contact)
	}
	diff.sortChanges()
	return diff
}

// addChange adds the difference, if any, between two sorted lists of one spacecraft's contacts.
func (d *Diff) addChange(spacecraft string, before, after []*fleet.Contact) {
	removed, added := findDifferences(before, after)
	change := SpacecraftDiff{Spacecraft: spacecraft, Added: added}
	for _, contact := range removed {
		change.Removed = append(change.Removed, contact.ID)
	}
	if len(removed)+len(added) > 0 {
		d.Changes = append(d.Changes, change)
	}
}

func (d *Diff) sortChanges() {
	slices.SortFunc(d.Changes, func(a, b SpacecraftDiff) int { return strings.Compare(a.Spacecraft, b.Spacecraft) })
}

// indexByID replaces the content of byID.
func indexByID(byID map[fleet.ContactID]*fleet.Contact, contacts []*fleet.Contact) {
	clear(byID)
	for _, contact := range contacts {
		byID[contact.ID] = contact
	}
}

// findDifferences returns the contacts of each sorted list that have no equal in the other.
func findDifferences(before, after []*fleet.Contact) (removed, added []*fleet.Contact) {
	for len(before) > 0 && len(after) > 0 {
		switch old, next := before[0], after[0]; {
		case old == next || old.End == next.End && compareContacts(old, next) == 0 && slices.Equal(old.Rates, next.Rates):
			before, after = before[1:], after[1:]
		case compareContacts(old, next) <= 0:
			removed, before = append(removed, old), before[1:]
		default:
			added, after = append(added, next), after[1:]
		}
	}
	return append(removed, before...), append(added, after...)
}

// ApplyDiff returns the next version. diff must come from ComputeDiff or
// PrepareEdit. The cost is proportional to the timelines that it changes.
func (p *Plan) ApplyDiff(diff Diff) (*Plan, error) {
	if diff.BaseVersion != p.version {
		return nil, fmt.Errorf("%w: the change is based on version %d, but the plan is at version %d", ErrVersionMismatch, diff.BaseVersion, p.version)
	}
	next := &Plan{version: diff.Version, horizon: diff.Horizon, contactCount: p.contactCount, bySpacecraft: cloneIndex(p.bySpacecraft)}
	byID, stations := map[fleet.ContactID]*fleet.Contact{}, stationChanges{}
	var removed, added []*fleet.Contact
	for index, change := range diff.Changes {
		if index > 0 && change.Spacecraft <= diff.Changes[index-1].Spacecraft {
			return nil, fmt.Errorf("%w: changes of spacecraft %q are out of order", ErrInvalid, change.Spacecraft)
		}
		existing := p.bySpacecraft[change.Spacecraft].listAll()
		indexByID(byID, existing)
		removed, added = removed[:0], append(added[:0], change.Added...)
		for _, id := range change.Removed {
			contact := byID[id]
			if contact == nil {
				return nil, fmt.Errorf("%w: spacecraft %q has no contact %q to remove", ErrInvalid, change.Spacecraft, id)
			}
			removed, byID[id] = append(removed, contact), nil
		}
		for _, contact := range added {
			if err := ValidateContact(contact); err != nil {
				return nil, fmt.Errorf("%w: contact %q: %w", ErrInvalid, contact.ID, err)
			}
			if byID[contact.ID] != nil {
				return nil, fmt.Errorf("%w: contact %q already exists", ErrInvalid, contact.ID)
			}
		}
		next.contactCount += len(added) - len(removed)
		setTimeline(next.bySpacecraft, change.Spacecraft, newSpacecraftTimeline(mergeSorted(existing, sortContacts(removed), sortContacts(added))))
		stations.addChanges(removed, added)
	}
	for _, line := range next.bySpacecraft {
		next.latestEnd = max(next.latestEnd, line.getLatestEnd())
	}
	next.byStation = stations.updateIndex(p.byStation)
	return next, nil
}

// Summary describes the difference between two versions for an operator.
type Summary struct {
	Added, Removed []*fleet.Contact
	Modified       []Modification
	// PreviousHorizon and Horizon are GetStatedHorizon before and after the change.
	PreviousHorizon, Horizon fleet.Time `cbor:",omitempty"`
}

// Modification is a contact that kept its ID.
type Modification struct{ Before, After *fleet.Contact }

// SummarizeDiff describes a diff whose base is p. It omits removed contacts that ended more than Retention before now.
func (p *Plan) SummarizeDiff(diff Diff, now fleet.Time) Summary {
	summary := Summary{Modified: slices.Grow([]Modification(nil), min(p.contactCount, diff.CountChanges()/2))}
	summary.PreviousHorizon, summary.Horizon = p.GetStatedHorizon(), p.findStatedHorizon(diff)
	// pairContacts removes from removed the contacts that have the ID of an added one.
	pairContacts := func(removed map[fleet.ContactID]*fleet.Contact, added []*fleet.Contact) {
		for _, contact := range added {
			if before := removed[contact.ID]; before != nil {
				summary.Modified = append(summary.Modified, Modification{Before: before, After: contact})
				delete(removed, contact.ID)
			} else {
				summary.Added = append(summary.Added, contact)
			}
		}
	}
	// Pairing within each spacecraft first keeps the maps small.
	byID := map[fleet.ContactID]*fleet.Contact{}
	for _, change := range diff.Changes {
		indexByID(byID, p.bySpacecraft[change.Spacecraft].listAll())
		pairContacts(byID, change.Added)
		for _, id := range change.Removed {
			if contact := byID[id]; contact != nil {
				summary.Removed = append(summary.Removed, contact)
			}
		}
	}
	added, addedIDs := summary.Added, newIDFilter(len(summary.Added))
	for _, contact := range added {
		addedIDs.addHash(hashID(contact.ID))
	}
	mayHaveMoved := func(contact *fleet.Contact) bool { return addedIDs.mayContain(hashID(contact.ID)) }
	clear(byID)
	for _, contact := range summary.Removed {
		if mayHaveMoved(contact) {
			byID[contact.ID] = contact
		}
	}
	summary.Added = added[:0]
	pairContacts(byID, added)
	summary.Removed = slices.DeleteFunc(summary.Removed, func(contact *fleet.Contact) bool {
		return isPrunable(contact, now) || mayHaveMoved(contact) && byID[contact.ID] == nil
	})
	return summary
}

// SortByStart orders each list in place by start time.
func (s Summary) SortByStart() {
	sortContacts(s.Added)
	sortContacts(s.Removed)
	sortByContact(s.Modified, func(modification Modification) *fleet.Contact { return modification.After })
}
