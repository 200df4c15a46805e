package handover

import (
	"bytes"
	"crypto/sha256"
	"net/netip"
	"slices"
)

// SortGateways returns the names in the cyclic order in which the device at address changes gateway. Clients and gateways
// compute the same order, so a failover claims a device once. Each device has its own, so the survivors get equal shares.
func SortGateways(address netip.Addr, names []string) []string {
	ranks := make(map[string][]byte, len(names))
	for _, name := range names {
		rank := sha256.Sum256(append(address.AsSlice(), name...))
		ranks[name] = rank[:]
	}
	return slices.SortedFunc(slices.Values(names), func(a, b string) int { return bytes.Compare(ranks[a], ranks[b]) })
}

// SelectSuccessor returns the candidate that follows failed in that order, or failed if there is no other.
func SelectSuccessor(address netip.Addr, failed string, candidates []string) string {
	sorted := slices.Compact(SortGateways(address, append([]string{failed}, candidates...)))
	return sorted[(slices.Index(sorted, failed)+1)%len(sorted)]
}
