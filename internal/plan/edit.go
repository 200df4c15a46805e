package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"passvpn/internal/fleet"
)

// Retention is how long a contact stays in the plan after its end.
const Retention = time.Hour

// Edit is a requested change of the plan.
type Edit struct {
	// Contacts need not be sorted. One without an ID takes the ID of the
	// existing contact of its link that it overlaps most, or a generated one.
	Contacts []fleet.Contact
	// IsMerge keeps the existing contacts, except those that Contacts name by ID
	// or overlap on the same link. Otherwise Contacts replace the whole plan.
	IsMerge bool
	// Horizon is the new horizon. 0 means the latest end in Contacts, and in a
	// merge no less than the current horizon.
	Horizon fleet.Time
	// Now, if not 0, prunes the contacts that ended more than Retention before it.
	Now fleet.Time
}

// PrepareEdit validates an edit and returns the diff to the next version.
func (p *Plan) PrepareEdit(edit Edit) (Diff, Summary, error) {
	if edit.Horizon < 0 || edit.Horizon > maxContactTime {
		return Diff{}, Summary{}, fmt.Errorf("%w: horizon %s is outside the years 1970 to 2200", ErrInvalid, edit.Horizon)
	}
	contacts, err := normalizeContacts(edit.Contacts)
	if err != nil {
		return Diff{}, Summary{}, err
	}
	p.assignIDs(contacts)
	horizon := edit.Horizon
	if horizon == 0 {
		if edit.IsMerge {
			horizon = p.horizon
		}
		for _, contact := range contacts {
			horizon = max(horizon, contact.End)
		}
	}
	var shared map[string]*timeline
	if edit.IsMerge {
		contacts, shared = p.mergeContacts(contacts, edit.Now)
	}
	contacts = slices.DeleteFunc(contacts, func(contact *fleet.Contact) bool { return isPrunable(contact, edit.Now) })
	target := &Plan{version: p.version + 1, horizon: horizon, bySpacecraft: updateIndex(shared, nil, contacts, getSpacecraftName)}
	diff := ComputeDiff(p, target)
	return diff, p.SummarizeDiff(diff, edit.Now), nil
}

func isPrunable(contact *fleet.Contact, now fleet.Time) bool { return contact.End.Add(Retention) < now }

// listOverlapping returns the existing contacts of the same link that overlap contact.
func (p *Plan) listOverlapping(contact *fleet.Contact) []*fleet.Contact {
	return slices.DeleteFunc(p.ListSpacecraftContacts(contact.Spacecraft, contact.Start, contact.End),
		func(other *fleet.Contact) bool { return other.Station != contact.Station })
}

// mergeContacts returns the timelines that a merge leaves unchanged, and the resulting contacts of all others in no particular order.
func (p *Plan) mergeContacts(contacts []*fleet.Contact, now fleet.Time) (merged []*fleet.Contact, shared map[string]*timeline) {
	superseded, shared := indexByID(contacts), maps.Clone(p.bySpacecraft)
	for _, contact := range contacts {
		delete(shared, contact.Spacecraft)
		for _, other := range p.listOverlapping(contact) {
			superseded[other.ID] = other
		}
	}
	isRemoved := func(contact *fleet.Contact) bool { return superseded[contact.ID] != nil || isPrunable(contact, now) }
	for name, line := range p.bySpacecraft {
		if shared[name] != nil && !slices.ContainsFunc(line.contacts, isRemoved) {
			continue
		}
		delete(shared, name)
		for _, contact := range line.contacts {
			if superseded[contact.ID] == nil {
				contacts = append(contacts, contact)
			}
		}
	}
	return contacts, shared
}

// selectIDs returns the set of the plan's IDs that match.
func (p *Plan) selectIDs(matchID func(fleet.ContactID) bool) map[fleet.ContactID]bool {
	selected := map[fleet.ContactID]bool{}
	for _, line := range p.bySpacecraft {
		for _, contact := range line.contacts {
			if matchID(contact.ID) {
				selected[contact.ID] = true
			}
		}
	}
	return selected
}

// assignIDs builds the set of all existing IDs, which is slow for a large plan, only after a collision.
func (p *Plan) assignIDs(contacts []*fleet.Contact) {
	assigned, firstIDs, isFirstID := indexByID(contacts), make([]fleet.ContactID, len(contacts)), make(map[fleet.ContactID]bool, len(contacts))
	for index, contact := range contacts {
		firstIDs[index] = generateID(contact, 0)
		isFirstID[firstIDs[index]] = true
	}
	isColliding := p.selectIDs(func(id fleet.ContactID) bool { return isFirstID[id] })
	getAllIDs := sync.OnceValue(func() map[fleet.ContactID]bool { return p.selectIDs(func(fleet.ContactID) bool { return true }) })
	for index, contact := range contacts {
		if contact.ID != "" {
			continue
		}
		var maxOverlap fleet.Time
		for _, other := range p.listOverlapping(contact) {
			overlap := min(contact.End, other.End) - max(contact.Start, other.Start)
			if overlap > maxOverlap && assigned[other.ID] == nil {
				contact.ID, maxOverlap = other.ID, overlap
			}
		}
		if id := firstIDs[index]; contact.ID == "" && assigned[id] == nil && !isColliding[id] {
			contact.ID = id
		}
		for attempt := 1; contact.ID == ""; attempt++ {
			if id := generateID(contact, attempt); assigned[id] == nil && !getAllIDs()[id] {
				contact.ID = id
			}
		}
		assigned[contact.ID] = contact
	}
}

func generateID(contact *fleet.Contact, attempt int) fleet.ContactID {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%d\n%d", contact.Station, contact.Spacecraft, contact.Start, attempt))
	return fleet.ContactID("c-" + hex.EncodeToString(digest[:6]))
}
