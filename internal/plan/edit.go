package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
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
	if edit.IsMerge {
		contacts = append(contacts, p.listUnaffected(contacts)...)
	}
	contacts = slices.DeleteFunc(contacts, func(contact *fleet.Contact) bool { return isPrunable(contact, edit.Now) })
	target := &Plan{version: p.version + 1, horizon: horizon, bySpacecraft: updateIndex(nil, nil, contacts, getSpacecraftName)}
	diff := ComputeDiff(p, target)
	return diff, p.SummarizeDiff(diff, edit.Now), nil
}

func isPrunable(contact *fleet.Contact, now fleet.Time) bool { return contact.End.Add(Retention) < now }

// listOverlapping returns the existing contacts of the same link that overlap contact.
func (p *Plan) listOverlapping(contact *fleet.Contact) []*fleet.Contact {
	return slices.DeleteFunc(p.ListSpacecraftContacts(contact.Spacecraft, contact.Start, contact.End),
		func(other *fleet.Contact) bool { return other.Station != contact.Station })
}

// listUnaffected returns the existing contacts that a merge of contacts keeps, in no particular order.
func (p *Plan) listUnaffected(contacts []*fleet.Contact) []*fleet.Contact {
	superseded := indexByID(contacts)
	for _, contact := range contacts {
		for _, other := range p.listOverlapping(contact) {
			superseded[other.ID] = other
		}
	}
	var unaffected []*fleet.Contact
	for _, line := range p.bySpacecraft {
		for _, contact := range line.contacts {
			if superseded[contact.ID] == nil {
				unaffected = append(unaffected, contact)
			}
		}
	}
	return unaffected
}

func (p *Plan) assignIDs(contacts []*fleet.Contact) {
	assigned := indexByID(contacts)
	isExisting := make(map[fleet.ContactID]bool, p.contactCount)
	for _, line := range p.bySpacecraft {
		for _, contact := range line.contacts {
			isExisting[contact.ID] = true
		}
	}
	for _, contact := range contacts {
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
		for attempt := 0; contact.ID == ""; attempt++ {
			if id := generateID(contact, attempt); assigned[id] == nil && !isExisting[id] {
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
