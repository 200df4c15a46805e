package plan

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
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
	// Cancellations are also removed by a merge: by ID or, without one, by overlap on the same link.
	Cancellations []fleet.Contact
	// Horizon is the new horizon. 0 means the latest end of a contact, but a
	// merge keeps a stated horizon unless it adds a later contact.
	Horizon fleet.Time
	// Now, if not 0, prunes the contacts that ended more than Retention before it.
	Now fleet.Time
}

// PrepareEdit validates an edit and returns the diff to the next version.
func (p *Plan) PrepareEdit(edit Edit) (Diff, Summary, error) {
	if edit.Horizon < 0 || edit.Horizon > maxContactTime {
		return Diff{}, Summary{}, fmt.Errorf("%w: horizon %s is outside the years 1970 to 2200", ErrInvalid, edit.Horizon)
	}
	normalized, err := normalizeRows(edit.Contacts)
	if err != nil {
		return Diff{}, Summary{}, err
	}
	targets := make(map[string][]*fleet.Contact, len(normalized.bySpacecraft))
	var unassigned []*fleet.Contact
	for _, contacts := range normalized.bySpacecraft {
		name := contacts[0].Spacecraft
		targets[name], unassigned = contacts, p.bySpacecraft[name].inheritIDs(contacts, normalized.byStatedID, unassigned)
	}
	p.generateIDs(unassigned, normalized.byStatedID)
	if edit.IsMerge {
		cancelled, err := p.findCancelledContacts(edit.Cancellations)
		if err != nil {
			return Diff{}, Summary{}, err
		}
		p.addKeptContacts(targets, append(p.findContacts(slices.Collect(maps.Keys(normalized.byStatedID))), cancelled...), edit.Now)
	} else {
		for name := range p.bySpacecraft {
			if targets[name] == nil {
				targets[name] = nil
			}
		}
	}
	diff := Diff{BaseVersion: p.version, Version: p.version + 1, Horizon: cmp.Or(edit.Horizon, p.computeDefaultHorizon(targets, edit.IsMerge))}
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		target := slices.DeleteFunc(targets[name], func(contact *fleet.Contact) bool { return isPrunable(contact, edit.Now) })
		diff.addChange(name, p.bySpacecraft[name].listAll(), sortContacts(target))
	}
	return diff, p.SummarizeDiff(diff, edit.Now), nil
}

func isPrunable(contact *fleet.Contact, now fleet.Time) bool { return contact.End.Add(Retention) < now }

// iterateOverlapping yields the contacts of the same station that overlap contact, with their indexes.
func (t *timeline) iterateOverlapping(contact *fleet.Contact) iter.Seq2[int, *fleet.Contact] {
	return func(yield func(int, *fleet.Contact) bool) {
		contacts := t.listAll()
		for index := len(contacts) - len(t.listCandidates(contact.Start)); index < len(contacts) && contacts[index].Start < contact.End; index++ {
			if other := contacts[index]; other.End > contact.Start && other.Station == contact.Station && !yield(index, other) {
				return
			}
		}
	}
}

func (p *Plan) findCancelledContacts(cancellations []fleet.Contact) (cancelled []*fleet.Contact, err error) {
	var ids []fleet.ContactID
	for index, cancellation := range cancellations {
		switch {
		case cancellation.ID != "":
			ids = append(ids, cancellation.ID)
		case cancellation.Start <= 0 || cancellation.End <= cancellation.Start:
			return nil, fmt.Errorf("%w: cancellation %d: expected an id, or a start and a later end", ErrInvalid, index+1)
		default:
			for _, contact := range p.bySpacecraft[cancellation.Spacecraft].iterateOverlapping(&cancellation) {
				cancelled = append(cancelled, contact)
			}
		}
	}
	return append(cancelled, p.findContacts(ids)...), nil
}

// addKeptContacts adds to targets the existing contacts that a merge keeps, for each spacecraft that it affects.
func (p *Plan) addKeptContacts(targets map[string][]*fleet.Contact, named []*fleet.Contact, now fleet.Time) {
	namedBySpacecraft := groupBySpacecraft(named)
	for name, line := range p.bySpacecraft {
		superseded := namedBySpacecraft[name]
		if targets[name] == nil && superseded == nil && line.countEndedContacts(now.Add(-Retention)) == 0 {
			continue
		}
		superseded = slices.Grow(superseded, len(targets[name]))
		for _, contact := range targets[name] {
			for _, other := range line.iterateOverlapping(contact) {
				superseded = append(superseded, other)
			}
		}
		targets[name] = mergeSorted(line.contacts, slices.Compact(sortContacts(superseded)), sortContacts(targets[name]))
	}
}

// inheritIDs gives each of a spacecraft's contacts without an ID that of the existing
// contact that it overlaps most. It appends those that get none to unassigned.
func (t *timeline) inheritIDs(contacts []*fleet.Contact, byStatedID map[fleet.ContactID]*fleet.Contact, unassigned []*fleet.Contact) []*fleet.Contact {
	isInherited := make([]bool, len(t.listAll()))
	for _, contact := range contacts {
		if contact.ID != "" {
			continue
		}
		bestIndex, maxOverlap := -1, fleet.Time(0)
		for index, other := range t.iterateOverlapping(contact) {
			overlap := min(contact.End, other.End) - max(contact.Start, other.Start)
			if overlap > maxOverlap && !isInherited[index] && byStatedID[other.ID] == nil {
				bestIndex, maxOverlap = index, overlap
			}
		}
		if bestIndex < 0 {
			unassigned = append(unassigned, contact)
		} else {
			contact.ID, isInherited[bestIndex] = t.contacts[bestIndex].ID, true
		}
	}
	return unassigned
}

// generateIDs gives each contact an ID that is neither in the plan nor stated.
func (p *Plan) generateIDs(contacts []*fleet.Contact, byStatedID map[fleet.ContactID]*fleet.Contact) {
	// isUsed has only the IDs that may collide.
	isUsed, proposed := map[fleet.ContactID]bool{}, newIDFilter(len(contacts))
	unassigned := slices.Clone(contacts)
	for attempt := 0; len(unassigned) > 0; attempt++ {
		ids := make([]fleet.ContactID, len(unassigned))
		for index, contact := range unassigned {
			ids[index] = generateID(contact, attempt)
			hash := hashID(ids[index])
			if proposed.mayContain(hash) {
				isUsed[ids[index]] = false
			}
			proposed.addHash(hash)
		}
		for _, existing := range p.findContacts(ids) {
			isUsed[existing.ID] = true
		}
		markUsed := func(id fleet.ContactID) {
			if _, mayCollide := isUsed[id]; mayCollide {
				isUsed[id] = true
			}
		}
		for _, contact := range contacts {
			markUsed(contact.ID)
		}
		for index, id := range ids {
			if !isUsed[id] && byStatedID[id] == nil {
				unassigned[index].ID = id
				markUsed(id)
			}
		}
		unassigned = slices.DeleteFunc(unassigned, func(contact *fleet.Contact) bool { return contact.ID != "" })
	}
}

func generateID(contact *fleet.Contact, attempt int) fleet.ContactID {
	key := wire.AppendBytes(wire.AppendBytes(make([]byte, 0, 64), contact.Station), contact.Spacecraft)
	digest := sha256.Sum256(wire.AppendVarints(key, uint64(contact.Start), uint64(attempt)))
	return fleet.ContactID(hex.AppendEncode(append(make([]byte, 0, 16), "c-"...), digest[:6]))
}
