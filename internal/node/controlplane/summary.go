package controlplane

import (
	"reflect"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// This file starts and ends a station's passes after one one-way delay, however long the plan's update takes.

const (
	summaryDuration    = 15 * time.Minute
	maxSummaryContacts = 64
	// A contact has at most maxSummaryRateCount rates in a summary, from the current one on.
	maxSummaryRateCount = 4
)

// planSummary has all contacts of one station that overlap the time from Start to End.
type planSummary struct {
	Start, End fleet.Time
	Contacts   plan.ContactList `cbor:",omitempty"`
}

func buildPlanSummary(schedule *plan.Plan, station string, now fleet.Time) *planSummary {
	summary := &planSummary{Start: now, End: now.Add(summaryDuration)}
	for _, contact := range schedule.ListStationContacts(station, summary.Start, summary.End) {
		if len(summary.Contacts) >= maxSummaryContacts && contact.Start > now {
			summary.End = contact.Start
			break
		}
		summary.Contacts = append(summary.Contacts, summarizeContact(contact, now))
	}
	return summary
}

// recordSummary keeps the summary of the highest revision.
func (f *Follower) recordSummary(notice message) {
	lacksRates := func(contact fleet.Contact) bool { return len(contact.Rates) == 0 }
	if notice.Summary != nil && !slices.ContainsFunc(notice.Summary.Contacts, lacksRates) && notice.Revision > max(f.summaryRevision, f.GetView().GetRevision()) {
		f.summary, f.summaryRevision = *notice.Summary, notice.Revision
	}
}

// ListStationContacts is that of the view's plan, unless a later plan has a summary for from. station must be this node.
func (f *Follower) ListStationContacts(station string, from, to fleet.Time) (contacts []*fleet.Contact) {
	planned := f.GetPlan().ListStationContacts(station, from, to)
	if f.summaryRevision <= f.GetView().GetRevision() || from < f.summary.Start || from >= f.summary.End {
		return planned
	}
	for index := range f.summary.Contacts {
		if contact := &f.summary.Contacts[index]; contact.End > from && contact.Start < to {
			contacts = append(contacts, contact)
		}
	}
	for _, contact := range planned {
		index := slices.IndexFunc(contacts, func(summarized *fleet.Contact) bool { return summarized.ID == contact.ID })
		switch {
		case index < 0 && contact.Start >= f.summary.End:
			contacts = append(contacts, contact)
		case index >= 0 && reflect.DeepEqual(*contacts[index], summarizeContact(contact, f.summary.Start)):
			contacts[index] = contact // It has all of its rates.
		}
	}
	return contacts
}

func summarizeContact(contact *fleet.Contact, now fleet.Time) fleet.Contact {
	summary, first := *contact, slices.Index(contact.Rates, contact.GetRate(now))
	summary.Rates = slices.Clone(contact.Rates[first:min(first+maxSummaryRateCount, len(contact.Rates))])
	summary.Rates[0].Start = contact.Start
	return summary
}
