package control

import (
	"fmt"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file keeps long lists of groups out of the change log. A replay gives each account the same grants as it had: a sign-in
// logs the groups that have a grant, and a group's first grant logs its members. The other groups return with the next sign-in.

// maxLoggedGroupBytes is the size up to which a sign-in logs all its groups. All replicas must use the same.
const maxLoggedGroupBytes = 128

// groupMembers lists accounts of Group, as varints of the differences between their IDs.
type groupMembers struct {
	Group       string
	Differences []byte
}

// shareGroups returns signIn as the change log stores it.
func shareGroups(current *fleet.Registry, signIn SignIn) *SignIn {
	signIn.MayShareGroups = false
	if source := findAccountWithGroups(current, &signIn); source != nil {
		signIn.Groups, signIn.GroupsOf = "", source.ID
		return &signIn
	}
	if len(signIn.Groups) <= maxLoggedGroupBytes {
		return &signIn
	}
	isUnlogged, skippedCount := map[string]bool{}, uint64(0)
	for _, name := range signIn.Groups.ListNames() {
		isUnlogged[name] = true
	}
	for _, name := range listGrantedGroups(current, signIn.Customer) {
		if skippedCount++; isUnlogged[name] {
			signIn.KnownGroups, skippedCount, isUnlogged[name] = wire.AppendVarints(signIn.KnownGroups, skippedCount-1), 0, false
		}
	}
	signIn.Groups, signIn.OmitsGroups = "", true
	return &signIn
}

// findAccountWithGroups prefers the person's own account, because a replay may have only some of the groups of another.
// It skips an account with HasOmittedGroups, which can have more groups in the replay from another backup.
func findAccountWithGroups(current *fleet.Registry, signIn *SignIn) *fleet.Engineer {
	isSource := func(account *fleet.Engineer) bool {
		return account != nil && account.Customer == signIn.Customer && account.Groups == signIn.Groups && !account.HasOmittedGroups
	}
	if provider := findProvider(current, signIn); provider != nil {
		if own := FindPerson(current, provider, signIn); isSource(own) {
			return own
		}
	}
	for index := range current.Engineers {
		if account := &current.Engineers[index]; isSource(account) {
			return account
		}
	}
	return nil
}

// expandGroups reverses shareGroups, except for the omitted groups. The result has OmitsGroups if it may lack some.
func expandGroups(current *fleet.Registry, signIn *SignIn) (*SignIn, error) {
	expanded := *signIn
	if signIn.GroupsOf != 0 {
		source := current.GetEngineer(signIn.GroupsOf)
		if source == nil {
			return nil, fmt.Errorf("%w: engineer %d", ErrNotFound, signIn.GroupsOf)
		}
		expanded.Groups, expanded.OmitsGroups = source.Groups, source.HasOmittedGroups
	} else if len(signIn.KnownGroups) > 0 {
		var names []string
		granted, reader := listGrantedGroups(current, signIn.Customer), wire.NewUnversionedReader(signIn.KnownGroups)
		for reader.CountUnreadBytes() > 0 {
			index := reader.ReadVarint(uint64(len(granted)))
			if reader.HasFailed() || index == uint64(len(granted)) {
				return nil, fmt.Errorf("%w: the logged groups exceed those of customer %d", ErrInvalid, signIn.Customer)
			}
			names, granted = append(names, granted[index]), granted[index+1:]
		}
		expanded.Groups = fleet.NewGroupSet(names...)
	}
	return &expanded, nil
}

// listGrantedGroups returns the group of each of the customer's grants that has one, in the registry's order.
func listGrantedGroups(current *fleet.Registry, customer fleet.CustomerID) (names []string) {
	for index := range current.Grants {
		if row := &current.Grants[index]; row.Customer == customer && row.Group != "" {
			names = append(names, row.Group)
		}
	}
	return names
}

// recordOmittedGroups modifies the current registry, which applying logged has just created.
func (s *State) recordOmittedGroups(logged *RegistryChange) {
	if logged.SignIn != nil && logged.SignIn.OmitsGroups {
		s.view.Registry.Recovery.HasOmittedGroups = true
	}
}

// listOmittedMembers returns the accounts of previous whose sign-ins may have omitted a group that gets its first grant in added.
func listOmittedMembers(previous *fleet.Registry, added []fleet.Grant) (listed []groupMembers) {
	if !previous.Recovery.HasOmittedGroups {
		return nil
	}
	for _, row := range added {
		if row.Group == "" || previous.CountSubjectGrants(&row) > 0 {
			continue
		}
		members, lastID := groupMembers{Group: row.Group}, fleet.EngineerID(0)
		for index := range previous.Engineers {
			account := &previous.Engineers[index]
			if account.Customer == row.Customer && len(account.Groups) > maxLoggedGroupBytes && slices.Contains(account.Groups.ListNames(), row.Group) {
				members.Differences, lastID = wire.AppendVarints(members.Differences, uint64(account.ID-lastID)), account.ID
			}
		}
		if lastID != 0 {
			listed = append(listed, members)
		}
	}
	return listed
}

// addOmittedMembers returns current with the groups of listOmittedMembers.
func addOmittedMembers(current *fleet.Registry, listed []groupMembers) *fleet.Registry {
	if len(listed) == 0 {
		return current
	}
	namesByAccount := map[fleet.EngineerID][]string{}
	for _, members := range listed {
		var id fleet.EngineerID
		for reader := wire.NewUnversionedReader(members.Differences); reader.CountUnreadBytes() > 0 && !reader.HasFailed(); {
			id += fleet.EngineerID(reader.ReadVarint(math.MaxUint32))
			namesByAccount[id] = append(namesByAccount[id], members.Group)
		}
	}
	return modifyAccounts(current, func(account *fleet.Engineer) {
		if names := namesByAccount[account.ID]; names != nil {
			account.Groups = fleet.NewGroupSet(append(names, account.Groups.ListNames()...)...)
		}
	})
}
