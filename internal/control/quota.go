package control

import (
	"cmp"
	"fmt"

	"passvpn/internal/fleet"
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
				if row.IsRevoked {
					return 0
				}
				return row.Engineer
			}),
	)
}

func checkQuota[Row any](registry *fleet.Registry, kind string, all, added []Row, getLimit func(fleet.Quota) uint32, getOwner func(Row) fleet.EngineerID) error {
	getCustomer := func(row Row) *fleet.Customer {
		if account := registry.GetEngineer(getOwner(row)); account != nil {
			return registry.GetCustomer(account.Customer)
		}
		return nil
	}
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
