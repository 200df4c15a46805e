package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"passvpn/internal/fleet"
	"passvpn/internal/wire"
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
	var statedIDs []fleet.ContactID
	for _, contact := range contacts {
		if edit.IsMerge && contact.ID != "" {
			statedIDs = append(statedIDs, contact.ID)
		}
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
	diff := Diff{BaseVersion: p.version, Version: p.version + 1, Horizon: horizon}
	targets := groupContacts(contacts, getSpacecraftName)
	if edit.IsMerge {
		p.addKeptContacts(targets, statedIDs, edit.Now)
	} else {
		for name := range p.bySpacecraft {
			if targets[name] == nil {
				targets[name] = nil
			}
		}
	}
	for name, target := range targets {
		target = slices.DeleteFunc(target, func(contact *fleet.Contact) bool { return isPrunable(contact, edit.Now) })
		diff.addChange(name, p.bySpacecraft[name].listAll(), sortContacts(target))
	}
	diff.sortChanges()
	return diff, p.SummarizeDiff(diff, edit.Now), nil
}

func isPrunable(contact *fleet.Contact, now fleet.Time) bool { return contact.End.Add(Retention) < now }

// appendOverlapping appends the existing contacts of the same link that overlap contact.
func (p *Plan) appendOverlapping(overlapping []*fleet.Contact, contact *fleet.Contact) []*fleet.Contact {
	for _, other := range p.bySpacecraft[contact.Spacecraft].listCandidates(contact.Start) {
		if other.Start >= contact.End {
			break
		}
		if other.End > contact.Start && other.Station == contact.Station {
			overlapping = append(overlapping, other)
		}
	}
	return overlapping
}

// addKeptContacts adds to targets the existing contacts that a merge keeps, for each spacecraft that it affects.
func (p *Plan) addKeptContacts(targets map[string][]*fleet.Contact, statedIDs []fleet.ContactID, now fleet.Time) {
	namedBySpacecraft := groupContacts(p.findContacts(statedIDs), getSpacecraftName)
	for name, line := range p.bySpacecraft {
		superseded := namedBySpacecraft[name]
		if targets[name] == nil && superseded == nil && line.countEndedContacts(now.Add(-Retention)) == 0 {
			continue
		}
		for _, contact := range targets[name] {
			superseded = p.appendOverlapping(superseded, contact)
		}
		targets[name] = mergeSorted(line.contacts, slices.Compact(sortContacts(superseded)), sortContacts(targets[name]))
	}
}

// assignIDs gives each contact without an ID that of the existing contact that it overlaps most, or else an unused one.
func (p *Plan) assignIDs(contacts []*fleet.Contact) {
	isAssigned := make(map[fleet.ContactID]bool, len(contacts))
	var unassigned, overlapping []*fleet.Contact
	for _, contact := range contacts {
		if contact.ID == "" {
			unassigned = append(unassigned, contact)
		} else {
			isAssigned[contact.ID] = true
		}
	}
	for _, contact := range unassigned {
		var maxOverlap fleet.Time
		overlapping = p.appendOverlapping(overlapping[:0], contact)
		for _, other := range overlapping {
			if overlap := min(contact.End, other.End) - max(contact.Start, other.Start); overlap > maxOverlap && !isAssigned[other.ID] {
				contact.ID, maxOverlap = other.ID, overlap
			}
		}
		isAssigned[contact.ID] = true
	}
	for attempt := 0; ; attempt++ {
		if unassigned = slices.DeleteFunc(unassigned, func(contact *fleet.Contact) bool { return contact.ID != "" }); len(unassigned) == 0 {
			return
		}
		ids := make([]fleet.ContactID, len(unassigned))
		for index, contact := range unassigned {
			ids[index] = generateID(contact, attempt)
		}
		for _, existing := range p.findContacts(ids) {
			isAssigned[existing.ID] = true
		}
		for index, id := range ids {
			if !isAssigned[id] {
				unassigned[index].ID, isAssigned[id] = id, true
			}
		}
	}
}

func generateID(contact *fleet.Contact, attempt int) fleet.ContactID {
	key := wire.AppendBytes(wire.AppendBytes(make([]byte, 0, 64), contact.Station), contact.Spacecraft)
	digest := sha256.Sum256(wire.AppendVarints(key, uint64(contact.Start), uint64(attempt)))
	return fleet.ContactID(hex.AppendEncode(append(make([]byte, 0, 16), "c-"...), digest[:6]))
}
