package fleetapi

import (
	"errors"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

// This file lets administrators manage grants. Package call applies them.

var errUnchanged = errors.New("the registry already has the change")

func convertGrant(r *call.Request, row fleet.Grant) api.Grant {
	converted := api.Grant{
		ID: row.ID, Account: grant.GroupPrefix + row.Group, Customer: r.GetCustomerName(row.Customer),
		Targets: row.Targets, Ports: grant.FormatPorts(row.Ports), ReadPaths: row.ReadPaths, WritePaths: row.WritePaths, AllowsExec: row.AllowsExec,
	}
	if row.Engineer != 0 {
		converted.Account = r.GetEngineerName(row.Engineer)
	}
	return converted
}

// listVisibleGrants returns the customer's grants to an administrator, and to another account those that apply to it.
func listVisibleGrants(r *call.Request) []api.Grant {
	if !r.IsAdministrator() {
		return call.ConvertAll(slices.Collect(r.Registry.IterateGrants(r.Account)), func(row *fleet.Grant) api.Grant { return convertGrant(r, *row) })
	}
	return call.ConvertSelected(r.Registry.Grants, func(row fleet.Grant) bool { return r.CanSeeCustomer(row.Customer) }, call.Bind(r, convertGrant))
}

// resolveGrantSubject returns a grant that has only its customer, and its account or group.
func resolveGrantSubject(r *call.Request, body api.Grant) (row fleet.Grant, _ error) {
	if body.Customer != "" {
		customer, err := r.ResolveCustomer(body.Customer)
		if err != nil {
			return row, err
		}
		row.Customer = customer.ID
	}
	if group, isGroup := strings.CutPrefix(body.Account, grant.GroupPrefix); isGroup {
		visible := slices.DeleteFunc(slices.Clone(r.Registry.Customers), func(customer fleet.Customer) bool {
			return !r.CanSeeCustomer(customer.ID) || row.Customer != 0 && customer.ID != row.Customer
		})
		if len(visible) > 1 { // Only a provider for people assigns groups.
			visible = slices.DeleteFunc(visible, func(customer fleet.Customer) bool {
				return !slices.ContainsFunc(customer.IdentityProviders, func(row fleet.IdentityProvider) bool { return row.CIAccount == "" })
			})
		}
		if len(visible) != 1 {
			return row, call.NewError(api.CodeInvalidRequest, "customer is empty, expected the one that has %s (--customer)", body.Account)
		}
		return fleet.Grant{Customer: visible[0].ID, Group: group}, nil
	}
	switch account, err := resolveEngineer(r, body.Account); {
	case err != nil:
		return row, err
	case account.Role == fleet.AccessOperator:
		return row, call.NewError(api.CodeInvalidRequest, "account %q is an operator, expected a customer's account", account.Name)
	case row.Customer != 0 && row.Customer != account.Customer:
		return row, call.NewError(api.CodeInvalidRequest, "account %q does not belong to customer %q", account.Name, body.Customer)
	case account.ID == r.Account.ID:
		return row, call.NewError(api.CodeConflict, "account %q cannot restrict itself, because it could not undo that", account.Name)
	default:
		return fleet.Grant{Customer: account.Customer, Engineer: account.ID}, nil
	}
}

func parseGrant(r *call.Request, body api.Grant) (fleet.Grant, error) {
	row, err := resolveGrantSubject(r, body)
	if err != nil {
		return row, err
	}
	row.Targets, row.ReadPaths, row.WritePaths, row.AllowsExec = body.Targets, body.ReadPaths, body.WritePaths, body.AllowsExec
	for _, text := range body.Ports {
		ports, err := grant.ParsePorts(text)
		if err != nil {
			return row, call.NewError(api.CodeInvalidRequest, "%v", err)
		}
		row.Ports = append(row.Ports, ports)
	}
	if row, err = grant.Normalize(row); err != nil {
		return row, call.NewError(api.CodeInvalidRequest, "%v", err)
	}
	return row, nil
}

func findGrant(r *call.Request, id string) *fleet.Grant {
	if index := slices.IndexFunc(r.Registry.Grants, func(row fleet.Grant) bool { return row.ID == id && r.CanSeeCustomer(row.Customer) }); index >= 0 {
		return &r.Registry.Grants[index]
	}
	return nil
}

// AddGrant waits for the stations as a revocation does, because an account's first grant takes its other access.
func AddGrant(r *call.Request) (any, error) {
	var body api.Grant
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	var row fleet.Grant
	result, err := updateRegistry(r, func(change *control.RegistryChange) (err error) {
		if row, err = parseGrant(r, body); err == nil && findGrant(r, row.ID) != nil {
			return errUnchanged
		}
		change.Add.Grants = []fleet.Grant{row}
		return err
	})
	if errors.Is(err, errUnchanged) {
		result.RegistryVersion, err = r.Registry.GetLastChange().Version, nil
	}
	stored, err := describeRemoval(r, result.RegistryVersion, err)
	response := convertGrant(r, row)
	response.MissingStationCount = stored.MissingStationCount
	return response, err
}

func RemoveGrant(r *call.Request) (any, error) {
	if err := refreshView(r); err != nil {
		return nil, err
	}
	row := findGrant(r, r.Incoming.PathValue("id"))
	if row == nil {
		return nil, call.NewNotFoundError("grant", r.Incoming.PathValue("id"))
	}
	return removeRecords(r, fleet.Records{Grants: []fleet.Grant{*row}})
}

func ClearRestriction(r *call.Request) (any, error) {
	var account fleet.Engineer
	_, err := updateRegistry(r, func(change *control.RegistryChange) error {
		current, err := resolveEngineer(r, r.Incoming.PathValue("name"))
		if err == nil {
			account = *current
			account.IsRestricted = false
			change.Update.Engineers = []fleet.Engineer{account}
		}
		return err
	})
	return convertEngineer(r, account), err
}
