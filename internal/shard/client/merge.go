package client

import (
	"context"
	"errors"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// A listing takes the first items of the merged lists of several shards. Each shard is first asked for its share of the limit,
// and for more only while its next item may be in the answer. So the work follows the answer, not the limit times the shards.
// See journal/queries.md.

const (
	// extraItemCount covers the variation of a shard's share, so that evenly spread items need one round.
	extraItemCount = 12
	// maxGrowthFactor bounds the items that a shard sends in vain, as a multiple of those that are used, while many shards may have more.
	maxGrowthFactor = 3
)

// sortKey is an item's position in the answer, in ascending order.
type sortKey [3]int64

func compareSortKeys(a, b sortKey) int { return slices.Compare(a[:], b[:]) }

// shardProgress is what a merge has of one shard.
type shardProgress struct {
	// keys are in the shard's order.
	keys []sortKey
	// requestedCount is the length that keys has if the shard may have more.
	requestedCount int
}

// merge decides how many items to request from each shard.
type merge struct {
	limit int
	// lookaheadCount is how many of a shard's last items must be outside the answer. It is 1 if the shard's order is that of the keys.
	lookaheadCount int
	shards         []shardProgress
}

// planRound raises the requestedCount of the shards to call next, and returns their indexes. After the last round it returns none.
func (m *merge) planRound() (indexes []int) {
	var allKeys []sortKey
	for index := range m.shards {
		if progress := &m.shards[index]; progress.requestedCount == 0 {
			share := m.limit / len(m.shards)
			progress.requestedCount, indexes = min(m.limit, share+share/8+extraItemCount+m.lookaheadCount), append(indexes, index)
		}
		allKeys = append(allKeys, m.shards[index].keys...)
	}
	if indexes != nil {
		return indexes
	}
	slices.SortFunc(allKeys, compareSortKeys)
	// gaps has how many items of the answer may follow the known ones of each shard.
	gaps := make([]int, len(m.shards))
	for index, progress := range m.shards {
		if count := progress.requestedCount; count < m.limit && len(progress.keys) >= count {
			rank, _ := slices.BinarySearchFunc(allKeys, slices.MinFunc(progress.keys[count-m.lookaheadCount:], compareSortKeys), compareSortKeys)
			gaps[index], indexes = m.limit-rank-1, append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return gaps[b] - gaps[a] })
	plannedCount := 0
	for position, index := range indexes {
		if gaps[index] <= plannedCount { // The replies of the shards before it may complete the answer.
			return indexes[:position]
		}
		progress := &m.shards[index]
		count := min(m.limit, max(progress.requestedCount*maxGrowthFactor, m.limit/len(indexes)), progress.requestedCount+gaps[index])
		plannedCount, progress.requestedCount = plannedCount+count-progress.requestedCount, count
	}
	return indexes
}

// listing describes a query of which mergeShards needs the first limit items. Each index is one of shards.
type listing[Request, Item any] struct {
	shards                []fleet.GroupID
	method                rpc.Method[Request, []Item]
	limit, lookaheadCount int
	// buildRequest asks for what the shard lacks of its first itemCount items.
	buildRequest func(index, itemCount int) Request
	// addReply returns the keys of all that the shard has sent.
	addReply func(index int, reply []Item) []sortKey
}

// mergeShards passes addReply enough of each shard's items. A shard that fails keeps its earlier replies, and is not called again.
func mergeShards[Request, Item any](ctx context.Context, hosts *hostSet, query listing[Request, Item]) error {
	state := merge{limit: max(query.limit, 1), lookaheadCount: max(query.lookaheadCount, 1), shards: make([]shardProgress, len(query.shards))}
	var errs []error
	for indexes := state.planRound(); len(indexes) > 0; indexes = state.planRound() {
		shards := make([]fleet.GroupID, len(indexes))
		for position, index := range indexes {
			shards[position] = query.shards[index]
		}
		buildRequest := func(position int) Request {
			return query.buildRequest(indexes[position], state.shards[indexes[position]].requestedCount)
		}
		if err := callShards(ctx, hosts, shards, query.method, buildRequest, func(position int, reply []Item, err error) {
			if index := indexes[position]; err == nil {
				state.shards[index].keys = query.addReply(index, reply)
			} else if !slices.Contains(errs, err) {
				errs = append(errs, err)
			}
		}); err != nil {
			return err
		}
	}
	return errors.Join(errs...)
}

// gatherFirstItems is mergeShards for a method that always starts at a shard's first item. It concatenates the last replies.
func gatherFirstItems[Request, Item any](
	ctx context.Context, hosts *hostSet, query listing[Request, Item], buildKey func(*Item) sortKey,
) ([]Item, error) {
	replies := make([][]Item, len(query.shards))
	query.addReply = func(index int, reply []Item) []sortKey {
		keys := make([]sortKey, len(reply))
		for position := range reply {
			keys[position] = buildKey(&reply[position])
		}
		replies[index] = reply
		return keys
	}
	err := mergeShards(ctx, hosts, query)
	return slices.Concat(replies...), err
}
