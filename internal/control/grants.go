package control

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

const (
	// maxSubjectGrantCount limits the grants of one account or group, which each of its connections is compared with.
	maxSubjectGrantCount  = 256
	maxCustomerGrantCount = 8000
	maxGroupSetBytes      = 16 << 10
)

// cascadeGrants removes the grants of removed accounts and customers, and of an account whose mark is cleared.
func cascadeGrants(current *fleet.Registry, change *RegistryChange) {
	losesGrants := map[fleet.EngineerID]bool{}
	for _, row := range change.Remove.Engineers {
		losesGrants[row.ID] = true
	}
	for _, row := range change.Update.Engineers {
		losesGrants[row.ID] = losesGrants[row.ID] || !row.IsRestricted
	}
	if len(losesGrants)+len(change.Remove.Customers) == 0 {
		return
	}
	for _, row := range current.Grants {
		if losesGrants[row.Engineer] || slices.ContainsFunc(change.Remove.Customers, func(removed fleet.Customer) bool { return removed.ID == row.Customer }) {
			change.Remove.Grants = append(change.Remove.Grants, row)
		}
	}
}

// retainGrants implements RegistryChange.RetainsGrants.
func retainGrants(current *fleet.Registry, change *RegistryChange) {
	for index, removed := range change.Add.Tombstones {
		if account := current.GetEngineer(removed.Key.Engineer); change.RetainsGrants && account != nil {
			change.Add.Tombstones[index].IsRestricted = account.IsRestricted // The record in the change may be older.
			var grants []fleet.Grant
			for row := range current.IterateGrants(account) {
				grants = append(grants, *row)
			}
			if change.Add.Tombstones[index].IsRetired = true; grants != nil {
				change.Add.Tombstones[index].RetainedGrants = &grants
			}
		}
	}
}

// restrictAccounts marks each account of next to which a grant applies that did not apply in current. It adds them to change, for the audit log.
// A group's grant marks no administrator. A seed keeps the marks of its backup, which an administrator may have cleared.
func restrictAccounts(current, next *fleet.Registry, change *RegistryChange) *fleet.Registry {
	if len(next.Grants) == 0 || len(change.Add.Grants)+len(change.Add.Engineers)+len(change.Update.Engineers) == 0 {
		return next
	}
	return modifyAccounts(next, func(account *fleet.Engineer) {
		previous := current.GetEngineer(account.ID)
		if account.IsRestricted || len(change.Add.Grants) == 0 && previous != nil && previous.Groups == account.Groups {
			return
		}
		for row := range next.IterateGrants(account) {
			isNew := previous == nil || !slices.Contains(previous.Groups.ListNames(), row.Group) ||
				slices.ContainsFunc(change.Add.Grants, func(added fleet.Grant) bool { return added.ID == row.ID })
			account.IsRestricted = account.IsRestricted || row.Engineer != 0 || isNew && account.Role == fleet.AccessEngineer && current.Version != 0
		}
		if account.IsRestricted {
			change.Update.Engineers = append(change.Update.Engineers, *account)
		}
	})
}

// recordNarrowing sets the NarrowedVersion of each account that may do less in next than in current.
func recordNarrowing(current, next *fleet.Registry, change *RegistryChange) *fleet.Registry {
	if len(change.Remove.Grants)+len(change.Update.Engineers) == 0 {
		return next
	}
	return modifyAccounts(next, func(account *fleet.Engineer) {
		previous := current.GetEngineer(account.ID)
		if previous == nil {
			return
		}
		if account.NarrowedVersion = previous.NarrowedVersion; account.IsRestricted && (!previous.IsRestricted || previous.Groups != account.Groups) {
			account.NarrowedVersion = next.Version
		}
		for row := range current.IterateGrants(previous) {
			if account.IsRestricted && slices.ContainsFunc(change.Remove.Grants, func(removed fleet.Grant) bool { return removed.ID == row.ID }) {
				account.NarrowedVersion = next.Version
			}
		}
	})
}

// modifyAccounts passes modify a copy of each account, and returns a registry with the results.
func modifyAccounts(registry *fleet.Registry, modify func(*fleet.Engineer)) *fleet.Registry {
	records := registry.Records
	var account fleet.Engineer
	for index := range registry.Engineers {
		account = registry.Engineers[index]
		if modify(&account); account == registry.Engineers[index] {
			continue
		}
		if fleet.IsSameSlice(records.Engineers, registry.Engineers) {
			records.Engineers = slices.Clone(records.Engineers)
		}
		records.Engineers[index] = account
	}
	return registry.DeriveRegistry(records)
}

func (v *validator) checkGrants(previous []fleet.Grant) {
	counts := map[fleet.CustomerID]int{}
	for _, row := range v.registry.Grants {
		counts[row.Customer]++
	}
	fleet.VisitChangedRows(previous, v.registry.Grants, getGrantID, isSameGrant, func(_, row *fleet.Grant) {
		if row == nil {
			return
		}
		v.checkName("grant", row.ID)
		switch account, err := v.registry.GetEngineer(row.Engineer), grant.Validate(row); {
		case err != nil:
			v.reportError(ErrInvalid, "%v", err)
		case v.registry.GetCustomer(row.Customer) == nil || row.Engineer != 0 && (account == nil || account.Customer != row.Customer):
			v.reportError(ErrConflict, "refers to customer %d and its engineer %d, who would not be registered", row.Customer, row.Engineer)
		case v.registry.CountSubjectGrants(row) > maxSubjectGrantCount || counts[row.Customer] > maxCustomerGrantCount:
			v.reportError(ErrConflict, "exceeds the limit of %d grants for an account or group, or of %d for a customer", maxSubjectGrantCount, maxCustomerGrantCount)
		}
	})
}

func getGrantID(row *fleet.Grant) string { return row.ID }

// isSameGrant needs only the IDs, because checkUpdates rejects the update of a grant.
func isSameGrant(a, b *fleet.Grant) bool { return a.ID == b.ID }

func describeGrant(registry *fleet.Registry, row *fleet.Grant) string {
	subject := cmp.Or(registry.GetEngineer(row.Engineer), &fleet.Engineer{Name: grant.GroupPrefix + row.Group})
	return row.ID + " of " + subject.Name + ": " + grant.Describe(row)
}
