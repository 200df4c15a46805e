package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// checkQuotas checks only the kinds that a customer added, so one that is above a lowered quota can still remove records.
func checkQuotas(next *fleet.Registry, added *fleet.Records) error {
	return cmp.Or(
		checkQuota(next, "accounts", next.Engineers, added.Engineers,
			func(quota fleet.Quota) uint32 { return quota.AccountCount }, func(row fleet.Engineer) fleet.EngineerID { return row.ID }),
		checkQuota(next, "tokens and invitations", next.Tokens, added.Tokens,
			func(quota fleet.Quota) uint32 { return quota.TokenCount }, func(row fleet.Token) fleet.EngineerID { return row.Engineer }),
		checkQuota(next, "active devices", next.Devices, added.Devices,
			func(quota fleet.Quota) uint32 { return quota.DeviceCount }, func(row fleet.Device) fleet.EngineerID {
				if !row.RetainsAddress() {
					return 0
				}
				return row.Engineer
			}),
		checkRevocationLimit(next, added.Devices),
	)
}

// A customer may add devices until it has revoked this many times its device quota. Their addresses
// are never reused, so without a limit one customer could use up those of all.
const revocationQuotaFactor = 2

func checkRevocationLimit(registry *fleet.Registry, added []fleet.Device) error {
	for _, row := range added {
		customer := findCustomer(registry, row.Engineer)
		if customer != nil && customer.RevokedDeviceCount/revocationQuotaFactor >= customer.Quota.ApplyDefaults().DeviceCount {
			return fmt.Errorf("%w: customer %q has revoked %d devices, %d times its device quota; an operator can raise the quota",
				ErrConflict, customer.Name, customer.RevokedDeviceCount, revocationQuotaFactor)
		}
	}
	return nil
}

// countRevocations charges each address that change uses up to its customer. That of an ended session is reusable while its account exists.
func countRevocations(current *fleet.Registry, records *fleet.Records, change *RegistryChange) {
	counts := map[fleet.CustomerID]uint32{}
	for _, row := range change.Update.Devices {
		isUsedUp := !row.RetainsAddress() || slices.ContainsFunc(change.Remove.Engineers, func(removed fleet.Engineer) bool { return removed.ID == row.Engineer })
		if customer, old := findCustomer(current, row.Engineer), current.GetDevice(row.ID); customer != nil && isUsedUp && old != nil && old.RetainsAddress() {
			counts[customer.ID]++
		}
	}
	if len(counts) > 0 {
		records.Customers = slices.Clone(records.Customers)
		for index, customer := range records.Customers {
			records.Customers[index].RevokedDeviceCount += counts[customer.ID]
		}
	}
}

func findCustomer(registry *fleet.Registry, id fleet.EngineerID) *fleet.Customer {
	if account := registry.GetEngineer(id); account != nil {
		return registry.GetCustomer(account.Customer)
	}
	return nil
}

func checkQuota[Row any](registry *fleet.Registry, kind string, all, added []Row, getLimit func(fleet.Quota) uint32, getOwner func(Row) fleet.EngineerID) error {
	getCustomer := func(row Row) *fleet.Customer { return findCustomer(registry, getOwner(row)) }
	if len(added) == 0 {
		return nil
	}
	counts := map[*fleet.Customer]uint32{}
	for _, row := range all {
		counts[getCustomer(row)]++
	}
	for _, row := range added {
		if customer := getCustomer(row); customer != nil && counts[customer] > getLimit(customer.Quota.ApplyDefaults()) {
			return fmt.Errorf("%w: customer %q has reached its quota of %d %s", ErrConflict, customer.Name, getLimit(customer.Quota.ApplyDefaults()), kind)
		}
	}
	return nil
}
