package shard

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file has both sides of the calls that describe streams and queues.

const DefaultListLimit = 100_000

func MatchesUnlessZero[T comparable](expected, actual T) bool {
	return expected == *new(T) || expected == actual
}

func (f StreamFilter) MatchesStream(stream *custody.Stream) bool {
	return MatchesUnlessZero(f.Customer, stream.Spec.Customer) && MatchesUnlessZero(f.Engineer, stream.Engineer) && MatchesUnlessZero(f.Spacecraft, stream.ID.Spacecraft) &&
		(MatchesUnlessZero(f.Device, stream.Device) || slices.Contains(stream.OtherDevices, f.Device)) && MatchesUnlessZero(f.Label, stream.Label) &&
		MatchesUnlessZero(f.IsPending, !stream.State.IsOutcome()) && MatchesUnlessZero(f.State, stream.State) &&
		MatchesUnlessZero(f.Port, stream.Spec.PayloadAddress.Port()) && MatchesUnlessZero(f.IsAbandoned, stream.IsAbandoned) &&
		MatchesUnlessZero(f.Payload, stream.Spec.PayloadAddress.Addr()) && MatchesUnlessZero(f.IsRetryable, stream.IsRetryable()) &&
		MatchesUnlessZero(f.IsFromGround, !stream.ID.IsFromSpace()) && (f.IncludesUnused || !stream.IsUnused() && !stream.IsRefused)
}

func (f StreamFilter) GetLimit() int { return cmp.Or(max(f.Limit, 0), DefaultListLimit) }

// KeepNewest sorts and limits infos. Of a stream that finished between two reads, it keeps the later description.
func (f StreamFilter) KeepNewest(infos []custody.StreamInfo) []custody.StreamInfo {
	slices.Reverse(infos)
	slices.SortStableFunc(infos, func(a, b custody.StreamInfo) int {
		return cmp.Or(cmp.Compare(b.OpenedAt, a.OpenedAt), cmp.Compare(b.ID.Spacecraft, a.ID.Spacecraft), cmp.Compare(b.ID.Number, a.ID.Number))
	})
	infos = slices.CompactFunc(infos, func(a, b custody.StreamInfo) bool { return a.ID == b.ID })
	return infos[:min(len(infos), f.GetLimit())]
}
