package control

import (
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file bounds what one customer's changes leave in the state.

// maxAccountTombstoneCount applies to each customer's accounts, and to its devices. Only operators cause the other tombstones.
// One that blocks a sign-in stays. Each of those has used up an address, which checkRevocationLimit bounds.
const maxAccountTombstoneCount = 8000

// trimOldest returns rows without the first match if there are over maxCount. It does not modify rows.
func trimOldest[Row any](rows []Row, maxCount int, isMatch func(*Row) bool) []Row {
	matchCount := 0
	for index := len(rows) - 1; index >= 0; index-- {
		if isMatch(&rows[index]) {
			if matchCount++; matchCount > maxCount {
				return slices.Concat(rows[:index], rows[index+1:])
			}
		}
	}
	return rows
}

func pruneTombstones(records *fleet.Records, added []fleet.Tombstone) {
	for _, tombstone := range added {
		records.Tombstones = trimOldest(records.Tombstones, maxAccountTombstoneCount, func(other *fleet.Tombstone) bool {
			if tombstone.Key.Device != 0 {
				return other.Key.Device != 0 && other.Key.DeviceCustomer == tombstone.Key.DeviceCustomer
			}
			return other.Key.Engineer != 0 && other.Customer == tombstone.Customer && other.BlockedIdentity == ""
		})
		if tombstone.RetainedGrants != nil {
			pruneRetainedGrants(records.Tombstones, tombstone.Customer)
		}
	}
}

// pruneRetainedGrants lets the latest tombstones of customer keep as many grants as it may have. It modifies tombstones, which the change has just created.
func pruneRetainedGrants(tombstones []fleet.Tombstone, customer fleet.CustomerID) {
	grantCount := 0
	for index, removed := range slices.Backward(tombstones) {
		if removed.Customer == customer {
			if grantCount += len(removed.ListRetainedGrants()); grantCount > maxCustomerGrantCount {
				tombstones[index].RetainedGrants = nil
			}
		}
	}
}

func pruneTokens(current *fleet.Registry, records *fleet.Records, added []fleet.Token, now fleet.Time) {
	for _, token := range added {
		records.Tokens = slices.DeleteFunc(slices.Clone(records.Tokens), func(other fleet.Token) bool {
			return other.Expiry != 0 && other.Expiry <= now && other.Hash != token.Hash && findCustomer(current, other.Engineer) == findCustomer(current, token.Engineer)
		})
	}
}

// recordRequest keeps maxRequestCount results for each scope, and as many of its plan changes.
func (s *State) recordRequest(requestID string, isPlan bool, result Result) {
	id, scope, _ := strings.Cut(requestID, RequestScopeSeparator)
	s.requests = append(s.requests, completedRequest{ID: id, IsPlan: isPlan, Result: result, Scope: scope})
	s.requests = trimOldest(s.requests, maxRequestCount, func(other *completedRequest) bool {
		return other.Scope == scope && (scope == "" || other.IsPlan == isPlan)
	})
}
