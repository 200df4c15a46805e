package httpapi

import (
	"errors"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

// This file lets administrators manage grants. restriction.go applies them.

var errUnchanged = errors.New("the registry already has the change")

func (r *request) convertGrant(row fleet.Grant) api.Grant {
	converted := api.Grant{
		ID: row.ID, Account: grant.GroupPrefix + row.Group, Customer: r.getCustomerName(row.Customer),
		Targets: row.Targets, Ports: grant.FormatPorts(row.Ports), ReadPaths: row.ReadPaths, WritePaths: row.WritePaths, AllowsExec: row.AllowsExec,
	}
	if row.Engineer != 0 {
		converted.Account = r.getEngineerName(row.Engineer)
	}
	return converted
}

// listVisibleGrants returns the customer's grants to an administrator, and to another account those that apply to it.
func (r *request) listVisibleGrants() []api.Grant {
	if !r.isAdministrator() {
		return convertAll(slices.Collect(r.registry.IterateGrants(r.account)), func(row *fleet.Grant) api.Grant { return r.convertGrant(*row) })
	}
	return convertSelected(r.registry.Grants, func(row fleet.Grant) bool { return r.canSeeCustomer(row.Customer) }, r.convertGrant)
}

// resolveGrantSubject returns a grant that has only its customer, and its account or group.
func (r *request) resolveGrantSubject(body api.Grant) (row fleet.Grant, _ error) {
	if body.Customer != "" {
		customer, err := r.resolveCustomer(body.Customer)
		if err != nil {
			return row, err
		}
		row.Customer = customer.ID
	}
	if group, isGroup := strings.CutPrefix(body.Account, grant.GroupPrefix); isGroup {
		visible := slices.DeleteFunc(slices.Clone(r.registry.Customers), func(customer fleet.Customer) bool {
			return !r.canSeeCustomer(customer.ID) || row.Customer != 0 && customer.ID != row.Customer
		})
		if len(visible) > 1 { // Only a provider for people assigns groups.
			visible = slices.DeleteFunc(visible, func(customer fleet.Customer) bool {
				return !slices.ContainsFunc(customer.IdentityProviders, func(row fleet.IdentityProvider) bool { return row.CIAccount == "" })
			})
		}
		if len(visible) != 1 {
			return row, newError(api.CodeInvalidRequest, "customer is empty, expected the one that has %s (--customer)", body.Account)
		}
		return fleet.Grant{Customer: visible[0].ID, Group: group}, nil
	}
	switch account, err := r.resolveEngineer(body.Account); {
	case err != nil:
		return row, err
	case account.Role == fleet.AccessOperator:
		return row, newError(api.CodeInvalidRequest, "account %q is an operator, expected a customer's account", account.Name)
	case row.Customer != 0 && row.Customer != account.Customer:
		return row, newError(api.CodeInvalidRequest, "account %q does not belong to customer %q", account.Name, body.Customer)
	case account.ID == r.account.ID:
		return row, newError(api.CodeConflict, "account %q cannot restrict itself, because it could not undo that", account.Name)
	default:
		return fleet.Grant{Customer: account.Customer, Engineer: account.ID}, nil
	}
}

func (r *request) parseGrant(body api.Grant) (fleet.Grant, error) {
	row, err := r.resolveGrantSubject(body)
	if err != nil {
		return row, err
	}
	row.Targets, row.ReadPaths, row.WritePaths, row.AllowsExec = body.Targets, body.ReadPaths, body.WritePaths, body.AllowsExec
	for _, text := range body.Ports {
		ports, err := grant.ParsePorts(text)
		if err != nil {
			return row, newError(api.CodeInvalidRequest, "%v", err)
		}
		row.Ports = append(row.Ports, ports)
	}
	if row, err = grant.Normalize(row); err != nil {
		return row, newError(api.CodeInvalidRequest, "%v", err)
	}
	return row, nil
}

func (r *request) findGrant(id string) *fleet.Grant {
	if index := slices.IndexFunc(r.registry.Grants, func(row fleet.Grant) bool { return row.ID == id && r.canSeeCustomer(row.Customer) }); index >= 0 {
		return &r.registry.Grants[index]
	}
	return nil
}

// addGrant waits for the stations as a revocation does, because an account's first grant takes its other access.
func (r *request) addGrant() (any, error) {
	var body api.Grant
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	var row fleet.Grant
	result, err := r.updateRegistry(func(change *control.RegistryChange) (err error) {
		if row, err = r.parseGrant(body); err == nil && r.findGrant(row.ID) != nil {
			return errUnchanged
		}
		change.Add.Grants = []fleet.Grant{row}
		return err
	})
	if errors.Is(err, errUnchanged) {
		result.RegistryVersion, err = r.registry.GetLastChange().Version, nil
	}
	stored, err := r.describeRemoval(result.RegistryVersion, err)
	response := r.convertGrant(row)
	response.MissingStationCount = stored.MissingStationCount
	return response, err
}

func (r *request) removeGrant() (any, error) {
	if err := r.refreshView(); err != nil {
		return nil, err
	}
	row := r.findGrant(r.incoming.PathValue("id"))
	if row == nil {
		return nil, newNotFoundError("grant", r.incoming.PathValue("id"))
	}
	return r.removeRecords(fleet.Records{Grants: []fleet.Grant{*row}})
}

func (r *request) clearRestriction() (any, error) {
	var account fleet.Engineer
	_, err := r.updateRegistry(func(change *control.RegistryChange) error {
		current, err := r.resolveEngineer(r.incoming.PathValue("name"))
		if err == nil {
			account = *current
			account.IsRestricted = false
			change.Update.Engineers = []fleet.Engineer{account}
		}
		return err
	})
	return r.convertEngineer(account), err
}
