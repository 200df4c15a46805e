package controlplane

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// This file ends a station's passes after one one-way delay, however long the plan's update takes.

const (
	summaryDuration    = 15 * time.Minute
	maxSummaryContacts = 64
)

// planSummary has all contacts of one station that overlap the time from Start to End.
type planSummary struct {
	Start, End fleet.Time
	Contacts   []contactSummary `cbor:",omitempty"`
}

type contactSummary struct {
	Spacecraft string
	Start, End fleet.Time
}

func buildPlanSummary(schedule *plan.Plan, station string, now fleet.Time) *planSummary {
	summary := &planSummary{Start: now, End: now.Add(summaryDuration)}
	for _, contact := range schedule.ListStationContacts(station, summary.Start, summary.End) {
		if len(summary.Contacts) >= maxSummaryContacts && contact.Start > now {
			summary.End = contact.Start
			break
		}
		summary.Contacts = append(summary.Contacts, contactSummary{contact.Spacecraft, contact.Start, contact.End})
	}
	return summary
}

// recordSummary keeps the summary of the highest revision.
func (f *Follower) recordSummary(notice message) {
	if notice.Summary != nil && notice.Revision > max(f.summaryRevision, f.GetView().GetRevision()) {
		f.summary, f.summaryRevision = *notice.Summary, notice.Revision
	}
}

// IsContactWithdrawn reports whether a plan that is later than the view is known to have no contact of this station with spacecraft at now.
func (f *Follower) IsContactWithdrawn(spacecraft string, now fleet.Time) bool {
	if f.summaryRevision <= f.GetView().GetRevision() || now < f.summary.Start || now >= f.summary.End {
		return false
	}
	return !slices.ContainsFunc(f.summary.Contacts, func(contact contactSummary) bool {
		return contact.Spacecraft == spacecraft && contact.Start <= now && now < contact.End
	})
}
