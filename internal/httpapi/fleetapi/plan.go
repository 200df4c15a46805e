package fleetapi

import (
	"cmp"
	"math"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/statusapi"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
)

// maxPlanBytes holds about 500,000 contacts.
const maxPlanBytes = 96 << 20

func GetPlan(r *call.Request) (any, error) {
	selected, version := r.UTCPlan, r.ParseUint("version", math.MaxInt64)
	err := r.ParameterErr
	if err == nil && version != 0 {
		selected, err = r.Control.GetPlanVersion(r.Context, version)
	}
	if err != nil {
		return nil, err
	}
	response := api.Plan{Version: selected.GetVersion(), Horizon: selected.GetHorizon().ToTime(), Contacts: []api.Contact{}}
	if selected.GetStatedHorizon() == 0 {
		response.DerivedHorizon = response.Horizon
	}
	for _, contact := range selected.ListContacts(0, plan.MaxTime) {
		response.Contacts = append(response.Contacts, ConvertContact(contact)...)
	}
	return response, nil
}

// ConvertContact returns one row for each of a contact's rates.
func ConvertContact(contact *fleet.Contact) []api.Contact {
	return call.ConvertAll(planfile.ListRows([]fleet.Contact{*contact}), func(row planfile.Row) api.Contact {
		return api.Contact{
			ID: string(row.ID), Station: row.Station, Spacecraft: row.Spacecraft,
			Start: row.Start.ToTime(), End: row.End.ToTime(), UplinkBPS: row.UplinkBPS, DownlinkBPS: row.DownlinkBPS,
		}
	})
}

// ParseContacts returns one contact for each row.
func ParseContacts(rows []api.Contact) ([]fleet.Contact, error) {
	contacts := make([]fleet.Contact, len(rows))
	for index, row := range rows {
		start, startErr := call.ParseTime("start", row.Start)
		end, endErr := call.ParseTime("end", row.End)
		if err := cmp.Or(startErr, endErr); err != nil {
			return nil, call.NewError(api.CodeInvalidRequest, "contacts[%d].%v", index, err)
		}
		contacts[index] = planfile.Row{
			ID: fleet.ContactID(row.ID), Station: row.Station, Spacecraft: row.Spacecraft,
			Start: start, End: end, UplinkBPS: row.UplinkBPS, DownlinkBPS: row.DownlinkBPS,
		}.ToContact()
	}
	return contacts, nil
}

func ApplyPlan(r *call.Request) (any, error) { return changePlan(r, false) }

func DiffPlan(r *call.Request) (any, error) { return changePlan(r, true) }

func changePlan(r *call.Request, isDryRun bool) (any, error) {
	var body api.PlanRequest
	if err := r.DecodeBody(&body, maxPlanBytes); err != nil {
		return nil, err
	}
	horizon, err := call.ParseTime("horizon", body.Horizon)
	if err := cmp.Or(err, call.CheckTextLength("comment", body.Comment)); err != nil {
		return nil, err
	}
	change := control.PlanChange{
		IsMerge: body.IsMerge, Horizon: horizon, ExpectedVersion: body.ExpectedVersion, IsForced: body.IsForced,
		IsDryRun: isDryRun, IsCountOnly: body.IsCountOnly, Author: r.Account.Name, Comment: body.Comment, IsOverbookingAllowed: body.IsOverbookingAllowed,
	}
	for index, row := range body.Cancellations {
		start, startErr := call.ParseTime("start", row.Start)
		end, endErr := call.ParseTime("end", row.End)
		if err := cmp.Or(startErr, endErr); err != nil {
			return nil, call.NewError(api.CodeInvalidRequest, "cancellations[%d].%v", index, err)
		}
		change.Cancellations = append(change.Cancellations, fleet.Contact{ID: fleet.ContactID(row.ID), Station: row.Station, Spacecraft: row.Spacecraft, Start: start, End: end})
	}
	if change.PackedContacts = body.PackedContacts; body.PackedContacts != nil && len(body.Contacts) > 0 {
		return nil, call.NewError(api.CodeInvalidRequest, "contacts and packed_contacts are both set, expected one of them")
	}
	if change.Contacts, err = ParseContacts(body.Contacts); err != nil {
		return nil, err
	}
	result, err := r.Control.ChangePlan(r.Context, r.BuildRequestID(), change)
	diff, err := buildPlanDiff(r, result, err)
	if err == nil && isDryRun {
		diff.LateStreams, err = statusapi.ListLateStreams(r, new(plan.Shifter).ShiftPlan(result.Preview, -r.Registry.UTCOffset))
	}
	return diff, err
}

func RollbackPlan(r *call.Request) (any, error) {
	var body api.RollbackRequest
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	options := control.PlanChange{ExpectedVersion: body.ExpectedVersion, IsCountOnly: body.IsCountOnly, Author: r.Account.Name}
	result, err := r.Control.RollbackPlan(r.Context, r.BuildRequestID(), body.Version, options)
	return buildPlanDiff(r, result, err)
}

func buildPlanDiff(r *call.Request, result control.PlanResult, err error) (api.PlanDiff, error) {
	diff, now := api.PlanDiff{Version: result.Version, Changes: []api.ContactChange{}}, r.Registry.ConvertToUTC(r.Clock.Now())
	diff.AddedCount, diff.ModifiedCount, diff.RemovedCount, diff.LiveCount = result.AddedCount, result.ModifiedCount, result.RemovedCount, result.LiveCount
	diff.PreviousHorizon, diff.Horizon = result.Summary.PreviousHorizon.ToTime(), result.Summary.Horizon.ToTime()
	for _, contact := range result.Summary.Removed {
		diff.Changes = append(diff.Changes, api.ContactChange{Kind: "removed", Before: ConvertContact(contact), IsLive: contact.ContainsTime(now), IsCut: contact.ContainsTime(now)})
	}
	for _, change := range result.Summary.Modified {
		diff.Changes = append(diff.Changes, api.ContactChange{
			Kind: "modified", Before: ConvertContact(change.Before), After: ConvertContact(change.After), IsLive: change.Before.ContainsTime(now),
			IsCut: statusapi.IsPassCut(change.Before, change.After, now),
		})
	}
	for _, contact := range result.Summary.Added {
		diff.Changes = append(diff.Changes, api.ContactChange{Kind: "added", After: ConvertContact(contact)})
	}
	return diff, err
}

func ListPlanVersions(r *call.Request) (any, error) {
	versions, err := r.Control.ListPlanVersions(r.Context)
	return api.PlanHistory{Versions: call.ConvertAll(versions, func(version control.PlanVersion) api.PlanVersion {
		return api.PlanVersion{
			Version: version.Version, Time: version.Time.ToTime(), Author: version.Author, Comment: version.Comment, ContactCount: version.ContactCount,
		}
	})}, err
}
