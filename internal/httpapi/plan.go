package httpapi

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
)

// maxPlanBytes holds about 500,000 contacts.
const maxPlanBytes = 96 << 20

// buildRequestID scopes the idempotency key to the account and the operation.
func (r *request) buildRequestID() string {
	key := r.incoming.Header.Get(api.IdempotencyKeyHeader)
	if key == "" {
		return ""
	}
	scope := fmt.Sprint("customer ", r.account.Customer)
	if r.isOperator() {
		scope = fmt.Sprint("operator ", r.account.ID)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s %q %s", r.account.ID, r.incoming.Method, r.incoming.URL.Path, key))
	return fmt.Sprintf("%x%s%s", digest, control.RequestScopeSeparator, scope)
}

func (r *request) getPlan() (any, error) {
	selected, version := r.utcPlan, r.parseUint("version", math.MaxInt64)
	err := r.parameterErr
	if err == nil && version != 0 {
		selected, err = r.Control.GetPlanVersion(r.ctx, version)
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
	return convertAll(planfile.ListRows([]fleet.Contact{*contact}), func(row planfile.Row) api.Contact {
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
		start, startErr := parseTime("start", row.Start)
		end, endErr := parseTime("end", row.End)
		if err := cmp.Or(startErr, endErr); err != nil {
			return nil, newError(api.CodeInvalidRequest, "contacts[%d].%v", index, err)
		}
		contacts[index] = planfile.Row{
			ID: fleet.ContactID(row.ID), Station: row.Station, Spacecraft: row.Spacecraft,
			Start: start, End: end, UplinkBPS: row.UplinkBPS, DownlinkBPS: row.DownlinkBPS,
		}.ToContact()
	}
	return contacts, nil
}

func (r *request) applyPlan() (any, error) { return r.changePlan(false) }

func (r *request) diffPlan() (any, error) { return r.changePlan(true) }

func (r *request) changePlan(isDryRun bool) (any, error) {
	var body api.PlanRequest
	if err := r.decodeBody(&body, maxPlanBytes); err != nil {
		return nil, err
	}
	horizon, err := parseTime("horizon", body.Horizon)
	if err := cmp.Or(err, checkTextLength("comment", body.Comment)); err != nil {
		return nil, err
	}
	change := control.PlanChange{
		IsMerge: body.IsMerge, Horizon: horizon, ExpectedVersion: body.ExpectedVersion, IsForced: body.IsForced,
		IsDryRun: isDryRun, IsCountOnly: body.IsCountOnly, Author: r.account.Name, Comment: body.Comment, IsOverbookingAllowed: body.IsOverbookingAllowed,
	}
	for index, row := range body.Cancellations {
		start, startErr := parseTime("start", row.Start)
		end, endErr := parseTime("end", row.End)
		if err := cmp.Or(startErr, endErr); err != nil {
			return nil, newError(api.CodeInvalidRequest, "cancellations[%d].%v", index, err)
		}
		change.Cancellations = append(change.Cancellations, fleet.Contact{ID: fleet.ContactID(row.ID), Station: row.Station, Spacecraft: row.Spacecraft, Start: start, End: end})
	}
	if change.PackedContacts = body.PackedContacts; body.PackedContacts != nil && len(body.Contacts) > 0 {
		return nil, newError(api.CodeInvalidRequest, "contacts and packed_contacts are both set, expected one of them")
	}
	if change.Contacts, err = ParseContacts(body.Contacts); err != nil {
		return nil, err
	}
	result, err := r.Control.ChangePlan(r.ctx, r.buildRequestID(), change)
	diff, err := r.buildPlanDiff(result, err)
	if err == nil && isDryRun {
		diff.LateStreams, err = r.listLateStreams(new(plan.Shifter).ShiftPlan(result.Preview, -r.registry.UTCOffset))
	}
	return diff, err
}

func (r *request) rollbackPlan() (any, error) {
	var body api.RollbackRequest
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	options := control.PlanChange{ExpectedVersion: body.ExpectedVersion, IsCountOnly: body.IsCountOnly, Author: r.account.Name}
	return r.buildPlanDiff(r.Control.RollbackPlan(r.ctx, r.buildRequestID(), body.Version, options))
}

func (r *request) buildPlanDiff(result control.PlanResult, err error) (api.PlanDiff, error) {
	diff, now := api.PlanDiff{Version: result.Version, Changes: []api.ContactChange{}}, r.registry.ConvertToUTC(r.Clock.Now())
	diff.AddedCount, diff.ModifiedCount, diff.RemovedCount, diff.LiveCount = result.AddedCount, result.ModifiedCount, result.RemovedCount, result.LiveCount
	diff.PreviousHorizon, diff.Horizon = result.Summary.PreviousHorizon.ToTime(), result.Summary.Horizon.ToTime()
	for _, contact := range result.Summary.Removed {
		diff.Changes = append(diff.Changes, api.ContactChange{Kind: "removed", Before: ConvertContact(contact), IsLive: contact.ContainsTime(now), IsCut: contact.ContainsTime(now)})
	}
	for _, change := range result.Summary.Modified {
		diff.Changes = append(diff.Changes, api.ContactChange{
			Kind: "modified", Before: ConvertContact(change.Before), After: ConvertContact(change.After), IsLive: change.Before.ContainsTime(now),
			IsCut: isPassCut(change.Before, change.After, now),
		})
	}
	for _, contact := range result.Summary.Added {
		diff.Changes = append(diff.Changes, api.ContactChange{Kind: "added", After: ConvertContact(contact)})
	}
	return diff, err
}

// isPassCut reports whether a contact in progress loses its link, or a direction of it for some of the remaining time.
func isPassCut(before, after *fleet.Contact, now fleet.Time) bool {
	if !before.ContainsTime(now) {
		return false
	}
	if !after.ContainsTime(now) || after.End < before.End || after.Station != before.Station || after.Spacecraft != before.Spacecraft {
		return true
	}
	return slices.ContainsFunc(slices.Concat(before.Rates, after.Rates), func(segment fleet.RateSegment) bool {
		at := max(segment.Start, now)
		old, next := before.GetRate(at), after.GetRate(at)
		return at < before.End && (old.UplinkBPS > 0 && next.UplinkBPS == 0 || old.DownlinkBPS > 0 && next.DownlinkBPS == 0)
	})
}

func (r *request) listPlanVersions() (any, error) {
	versions, err := r.Control.ListPlanVersions(r.ctx)
	return api.PlanHistory{Versions: convertAll(versions, func(version control.PlanVersion) api.PlanVersion {
		return api.PlanVersion{
			Version: version.Version, Time: version.Time.ToTime(), Author: version.Author, Comment: version.Comment, ContactCount: version.ContactCount,
		}
	})}, err
}
