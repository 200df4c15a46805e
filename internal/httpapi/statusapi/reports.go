package statusapi

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// parseTimeParameter accepts an RFC 3339 time, or a date for its start in UTC.
func parseTimeParameter(r *call.Request, name string, defaultValue fleet.Time) (value fleet.Time) {
	text := r.Query.Get(name)
	if !r.Query.Has(name) {
		return defaultValue
	}
	if value.UnmarshalText([]byte(text)) != nil && value.UnmarshalText([]byte(text+"T00:00:00Z")) != nil && r.ParameterErr == nil {
		r.ParameterErr = call.NewError(api.CodeInvalidRequest, "%s is %q, expected a date such as 2027-01-31 or an RFC 3339 time", name, text)
	}
	return value
}

// parseReportFilter returns From and To in UTC.
func parseReportFilter(r *call.Request, defaultTo fleet.Time) (shard.ReportFilter, error) {
	filter := shard.ReportFilter{
		Customer: r.Account.Customer, Spacecraft: r.ParseSpacecraftFilter(), Limit: r.ParseLimit(),
		From: parseTimeParameter(r, "from", 0), To: parseTimeParameter(r, "to", defaultTo),
	}
	if r.ParameterErr == nil && filter.From >= filter.To {
		return filter, call.NewError(api.CodeInvalidRequest, "from is %s, expected a time before to (%s), which is exclusive", filter.From, filter.To)
	}
	return filter, r.ParameterErr
}

func ListPassReports(r *call.Request) (any, error) {
	now := r.Clock.Now()
	filter, err := parseReportFilter(r, r.Registry.ConvertToUTC(now))
	if err != nil {
		return nil, err
	}
	filter.From, filter.To = r.Registry.ConvertFromUTC(filter.From), r.Registry.ConvertFromUTC(filter.To)
	records, err := call.RunListing(r, filter.Limit, func() ([]passlog.PassRecord, error) { return r.Shards.ListPasses(r.Context, filter) })
	if err != nil {
		return nil, err
	}
	isRemovedVisible := findVisibleRemovedSpacecraft(r)
	isHidden := func(contact *fleet.Contact) bool {
		spacecraft := r.Registry.GetSpacecraftByName(contact.Spacecraft)
		if spacecraft == nil {
			return filter.Spacecraft != 0 || !isRemovedVisible[contact.Spacecraft]
		}
		return !r.CanSeeSpacecraft(spacecraft) || filter.Spacecraft != 0 && spacecraft.ID != filter.Spacecraft
	}
	planned := slices.DeleteFunc(slices.Clone(r.Plan.ListContacts(filter.From, filter.To)), isHidden)
	unrecorded, err := listUnrecordedContacts(r, filter, planned, records, now)
	if err != nil {
		return nil, err
	}
	for _, contact := range unrecorded {
		records = append(records, passlog.PassRecord{PassObservation: passlog.PassObservation{Contact: contact}})
	}
	records = slices.DeleteFunc(records, func(record passlog.PassRecord) bool { return isHidden(record.Contact) })
	slices.SortFunc(records, func(a, b passlog.PassRecord) int {
		return cmp.Or(cmp.Compare(a.Contact.Start, b.Contact.Start), cmp.Compare(a.Contact.ID, b.Contact.ID))
	})
	reports := call.ConvertAll(records[max(0, len(records)-filter.Limit):], func(record passlog.PassRecord) api.PassReport {
		return buildPassReport(r, &record, r.Account.Customer, now)
	})
	addPassRecordings(r, reports)
	return api.PassReportList{Reports: reports, IsTruncated: len(records) > filter.Limit}, nil
}

// findVisibleRemovedSpacecraft returns the names of those on which the caller's customer has had a payload, or all for an operator.
func findVisibleRemovedSpacecraft(r *call.Request) map[string]bool {
	isVisible := map[string]bool{}
	for _, tombstone := range r.Registry.Tombstones {
		if id := tombstone.Key.Spacecraft; r.Registry.IsSpacecraftRemoved(id) && (r.IsOperator() || tombstone.Customer == r.Account.Customer && !r.Account.IsRestricted) {
			isVisible[r.GetSpacecraftName(id)] = true
		}
	}
	return isVisible
}

// listUnrecordedContacts returns the planned contacts that are not in records, except those whose record may have been evicted.
func listUnrecordedContacts(r *call.Request, filter shard.ReportFilter, planned []*fleet.Contact, records []passlog.PassRecord, now fleet.Time) ([]*fleet.Contact, error) {
	recordsByID := map[fleet.ContactID][]*passlog.PassRecord{}
	for index := range records {
		recordsByID[records[index].Contact.ID] = append(recordsByID[records[index].Contact.ID], &records[index])
	}
	contacts := slices.DeleteFunc(planned, func(contact *fleet.Contact) bool {
		return slices.ContainsFunc(recordsByID[contact.ID], func(record *passlog.PassRecord) bool { return record.IsOfContact(contact) })
	})
	if !slices.ContainsFunc(contacts, func(contact *fleet.Contact) bool { return contact.End < now }) {
		return contacts, nil
	}
	filter.From, filter.To = 0, plan.MaxTime
	kept, err := r.Shards.ListPasses(r.Context, filter)
	counts, firstStarts := map[string]int{}, map[string]fleet.Time{}
	for _, record := range kept {
		name, start := record.Contact.Spacecraft, record.Contact.Start
		counts[name], firstStarts[name] = counts[name]+1, min(start, cmp.Or(firstStarts[name], start))
	}
	return slices.DeleteFunc(contacts, func(contact *fleet.Contact) bool {
		return counts[contact.Spacecraft] == passlog.MaxPassCount && contact.Start <= firstStarts[contact.Spacecraft]
	}), err
}

func ListUsage(r *call.Request) (any, error) {
	filter, err := parseReportFilter(r, plan.MaxTime)
	if err != nil {
		return nil, err
	}
	for _, bound := range []fleet.Time{filter.From, filter.To} {
		if bound != plan.MaxTime && bound%fleet.Time(24*time.Hour) != 0 {
			return nil, call.NewError(api.CodeInvalidRequest, "usage is counted by UTC day, so from and to must be dates, not %s", bound)
		}
	}
	records, err := call.RunListing(r, filter.Limit, func() ([]shard.SpacecraftUsage, error) { return r.Shards.ListUsage(r.Context, filter) })
	usage := call.ConvertAll(records, func(record shard.SpacecraftUsage) api.Usage {
		return api.Usage{
			Date:     record.Day.ToTime().Format(time.DateOnly),
			Customer: cmp.Or(r.GetCustomerName(record.Customer), fmt.Sprint("removed customer ", record.Customer)),
			Station:  record.Station, Spacecraft: r.GetSpacecraftName(record.Spacecraft),
			UplinkBytes: record.UplinkBytes, DownlinkBytes: record.DownlinkBytes,
		}
	})
	slices.SortFunc(usage, func(a, b api.Usage) int {
		return slices.Compare([]string{a.Date, a.Customer, a.Spacecraft, a.Station}, []string{b.Date, b.Customer, b.Spacecraft, b.Station})
	})
	return api.UsageList{Usage: usage}, err
}

func ListLatestEvents(r *call.Request) (any, error) {
	filter, err := parseReportFilter(r, plan.MaxTime)
	if err != nil {
		return nil, err
	}
	if filter.Payload = r.ParsePayloadFilter(); r.Account.IsRestricted {
		filter.Engineer = r.Account.ID
	}
	events, err := call.RunListing(r, filter.Limit, func() ([]custody.Event, error) { return r.Shards.ListLatestEvents(r.Context, filter) })
	// A leader of release 0.4 ignores filter.Engineer.
	events = slices.DeleteFunc(events, func(event custody.Event) bool { return !r.CanSeeRecordOf(event.Engineer) })
	return api.EventList{Events: call.ConvertAll(events, r.ConvertEvent)}, err
}
