package control

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file keeps the names of groups out of the change log, where the registry already has them. A replay has the same accounts as the sign-in had.

// knownGroupAccountCount bounds the work of each sign-in, and of its replay. It is part of the stored format.
const knownGroupAccountCount = 64

// shareGroups returns signIn as the change log stores it.
func shareGroups(current *fleet.Registry, signIn SignIn) *SignIn {
	signIn.MayShareGroups = false
	for index := range current.Engineers {
		if account := &current.Engineers[index]; account.Customer == signIn.Customer && account.Groups == signIn.Groups {
			signIn.Groups, signIn.GroupsOf = "", account.ID
			return &signIn
		}
	}
	var newNames []string
	var distances []byte
	known := listKnownGroups(current, signIn.Customer)
	for _, name := range signIn.Groups.ListNames() {
		if index, isKnown := slices.BinarySearch(known, name); isKnown {
			distances, known = wire.AppendVarints(distances, uint64(index)), known[index+1:]
		} else {
			newNames = append(newNames, name)
		}
	}
	signIn.Groups, signIn.KnownGroups = fleet.NewGroupSet(newNames...), distances
	return &signIn
}

// expandGroups reverses shareGroups.
func expandGroups(current *fleet.Registry, signIn *SignIn) (*SignIn, error) {
	expanded := *signIn
	if signIn.GroupsOf != 0 {
		source := current.GetEngineer(signIn.GroupsOf)
		if source == nil {
			return nil, fmt.Errorf("%w: engineer %d", ErrNotFound, signIn.GroupsOf)
		}
		expanded.Groups = source.Groups
	} else if len(signIn.KnownGroups) > 0 {
		names, known, reader := signIn.Groups.ListNames(), listKnownGroups(current, signIn.Customer), wire.NewUnversionedReader(signIn.KnownGroups)
		for reader.CountUnreadBytes() > 0 {
			index := reader.ReadVarint(uint64(len(known)))
			if reader.HasFailed() || index == uint64(len(known)) {
				return nil, fmt.Errorf("%w: the logged groups exceed those of customer %d", ErrInvalid, signIn.Customer)
			}
			names, known = append(names, known[index]), known[index+1:]
		}
		expanded.Groups = fleet.NewGroupSet(names...)
	}
	return &expanded, nil
}

// listKnownGroups returns, in ascending order, the groups of the customer's latest accounts that have any.
func listKnownGroups(current *fleet.Registry, customer fleet.CustomerID) []string {
	names, accountCount := map[string]struct{}{}, 0
	for index := len(current.Engineers) - 1; index >= 0 && accountCount < knownGroupAccountCount; index-- {
		if account := &current.Engineers[index]; account.Customer == customer && account.Groups != "" {
			accountCount++
			for _, name := range account.Groups.ListNames() {
				names[name] = struct{}{}
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}
