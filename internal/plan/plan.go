// Package plan holds the contact plan: its validation, versions, differences
// and volume arithmetic. It has no I/O.
//
// A Plan is immutable and safe for concurrent use. Versions share the contacts
// and indexes that did not change, so callers must not modify what they are
// given. Contacts of one station and spacecraft never overlap, and IDs are unique.
package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"passvpn/internal/fleet"
)

// MaxTime is the upper bound of an unbounded time range.
const MaxTime fleet.Time = math.MaxInt64

// Plan is one version of the contact plan. The zero value is the empty version 0.
type Plan struct {
	version      uint64
	horizon      fleet.Time
	contactCount int
	bySpacecraft map[string]*timeline
	byStation    map[string]*timeline
}

// timeline holds the contacts of one node, ordered by compareContacts.
type timeline struct {
	contacts    []*fleet.Contact
	maxDuration time.Duration
}

// New validates contacts and builds a plan from them. It merges adjacent rows
// of one link and generates missing IDs. A horizon of 0 means the latest end.
func New(version uint64, horizon fleet.Time, contacts []fleet.Contact) (*Plan, error) {
	empty := &Plan{}
	diff, _, err := empty.PrepareEdit(Edit{Contacts: contacts, Horizon: horizon})
	if err != nil {
		return nil, err
	}
	diff.Version = version
	return empty.ApplyDiff(diff)
}

// GetVersion returns the plan's version.
func (p *Plan) GetVersion() uint64 { return p.version }

// GetHorizon returns the time up to which the plan is known to be complete.
func (p *Plan) GetHorizon() fleet.Time { return p.horizon }

// CountContacts returns the number of contacts.
func (p *Plan) CountContacts() int { return p.contactCount }

// CountUpcomingContacts returns the number of contacts with End > now.
func (p *Plan) CountUpcomingContacts(now fleet.Time) int {
	count := p.contactCount
	for _, line := range p.bySpacecraft {
		count -= line.countEnded(now)
	}
	return count
}

// ListSpacecraftNames returns the spacecraft that have contacts, sorted.
func (p *Plan) ListSpacecraftNames() []string { return slices.Sorted(maps.Keys(p.bySpacecraft)) }

// GetContact returns a spacecraft's contact with the given ID, or nil.
func (p *Plan) GetContact(spacecraft string, id fleet.ContactID) *fleet.Contact {
	for _, contact := range p.bySpacecraft[spacecraft].listAll() {
		if contact.ID == id {
			return contact
		}
	}
	return nil
}

// ListContacts returns the contacts with End > from and Start < to, by start time.
func (p *Plan) ListContacts(from, to fleet.Time) []*fleet.Contact {
	var contacts []*fleet.Contact
	for _, line := range p.bySpacecraft {
		contacts = append(contacts, line.listRange(from, to)...)
	}
	slices.SortFunc(contacts, compareContacts)
	return contacts
}

// ListSpacecraftContacts is ListContacts for one spacecraft.
func (p *Plan) ListSpacecraftContacts(spacecraft string, from, to fleet.Time) []*fleet.Contact {
	return p.bySpacecraft[spacecraft].listRange(from, to)
}

// ListStationContacts is ListContacts for one station.
func (p *Plan) ListStationContacts(station string, from, to fleet.Time) []*fleet.Contact {
	return p.byStation[station].listRange(from, to)
}

// SelectStation returns the same version with only one station's contacts.
func (p *Plan) SelectStation(station string) *Plan {
	selected := (&Plan{}).replaceContacts(nil, p.byStation[station].listAll())
	selected.version, selected.horizon = p.version, p.horizon
	return selected
}

func compareContacts(a, b *fleet.Contact) int {
	if a.Start != b.Start {
		return cmp.Compare(a.Start, b.Start)
	}
	return cmp.Compare(a.ID, b.ID)
}

func (t *timeline) listAll() []*fleet.Contact {
	if t == nil {
		return nil
	}
	return t.contacts
}

// listCandidates returns a suffix of the timeline that includes every contact with End > from.
func (t *timeline) listCandidates(from fleet.Time) []*fleet.Contact {
	contacts := t.listAll()
	return contacts[sort.Search(len(contacts), func(index int) bool { return contacts[index].Start.Add(t.maxDuration) > from }):]
}

// countEnded returns the number of contacts with End <= now.
func (t *timeline) countEnded(now fleet.Time) (count int) {
	for _, contact := range t.contacts {
		if contact.Start >= now {
			break
		}
		if contact.End <= now {
			count++
		}
	}
	return count
}

func (t *timeline) listRange(from, to fleet.Time) []*fleet.Contact {
	var contacts []*fleet.Contact
	for _, contact := range t.listCandidates(from) {
		if contact.Start >= to {
			break
		}
		if contact.End > from {
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

// replaceContacts returns a plan without version and horizon. It rebuilds only the affected timelines.
func (p *Plan) replaceContacts(removed, added []*fleet.Contact) *Plan {
	return &Plan{
		contactCount: p.contactCount - len(removed) + len(added),
		bySpacecraft: updateIndex(p.bySpacecraft, removed, added, getSpacecraftName),
		byStation:    updateIndex(p.byStation, removed, added, getStationName),
	}
}

func getSpacecraftName(contact *fleet.Contact) string { return contact.Spacecraft }
func getStationName(contact *fleet.Contact) string    { return contact.Station }

func groupContacts(contacts []*fleet.Contact, getKey func(*fleet.Contact) string) map[string][]*fleet.Contact {
	groups := map[string][]*fleet.Contact{}
	for _, contact := range contacts {
		key := getKey(contact)
		groups[key] = append(groups[key], contact)
	}
	return groups
}

func updateIndex(index map[string]*timeline, removed, added []*fleet.Contact, getKey func(*fleet.Contact) string) map[string]*timeline {
	updated := make(map[string]*timeline, len(index))
	maps.Copy(updated, index)
	removedByKey, addedByKey := groupContacts(removed, getKey), groupContacts(added, getKey)
	for key := range removedByKey {
		if _, isListed := addedByKey[key]; !isListed {
			addedByKey[key] = nil
		}
	}
	isRemoved := map[*fleet.Contact]bool{}
	for key, contacts := range addedByKey {
		clear(isRemoved)
		for _, contact := range removedByKey[key] {
			isRemoved[contact] = true
		}
		for _, contact := range index[key].listAll() {
			if !isRemoved[contact] {
				contacts = append(contacts, contact)
			}
		}
		if len(contacts) == 0 {
			delete(updated, key)
			continue
		}
		slices.SortFunc(contacts, compareContacts)
		line := &timeline{contacts: contacts}
		for _, contact := range contacts {
			line.maxDuration = max(line.maxDuration, contact.End.Sub(contact.Start))
		}
		updated[key] = line
	}
	return updated
}
