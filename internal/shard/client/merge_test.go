package client

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMergeGetsTheFirstItemsAtACostThatFollowsTheLimit(t *testing.T) {
	const itemCount, shardCount = 30_000, 28
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.2, 1, shardCount-1)
	for name, selectShard := range map[string]func(position int) int{
		"even":      func(int) int { return random.IntN(shardCount) },
		"zipf":      func(int) int { return int(zipf.Uint64()) },
		"one shard": func(int) int { return 3 },
		"blocks":    func(position int) int { return position * shardCount / itemCount },
		"bursts":    func(position int) int { return position / 70 % shardCount },
	} {
		sources := make([][]sortKey, shardCount)
		for position := range itemCount {
			index := selectShard(position)
			sources[index] = append(sources[index], sortKey{int64(position)})
		}
		for _, limit := range []int{1, 30, 1000, 5000, 2 * itemCount} {
			for _, lookaheadCount := range []int{1, lateEventCount} {
				state := merge{limit: limit, lookaheadCount: lookaheadCount, shards: make([]shardProgress, shardCount)}
				var roundCount int
				for indexes := state.planRound(); len(indexes) > 0; indexes = state.planRound() {
					for _, index := range indexes {
						state.shards[index].keys = sources[index][:min(len(sources[index]), state.shards[index].requestedCount)]
					}
					roundCount++
				}
				var fetched []sortKey
				for _, progress := range state.shards {
					fetched = append(fetched, progress.keys...)
				}
				slices.SortFunc(fetched, compareSortKeys)
				if last := min(limit, itemCount) - 1; len(fetched) <= last || fetched[last][0] != int64(last) {
					t.Errorf("%s, limit %d: the %d fetched items lack one of the first %d", name, limit, len(fetched), last+1)
				}
				if maxCount := 4*limit + 3*shardCount*(extraItemCount+lookaheadCount); len(fetched) > maxCount || roundCount > 8 {
					t.Errorf("%s, limit %d: fetched %d items in %d rounds, expected at most %d in 8", name, limit, len(fetched), roundCount, maxCount)
				}
			}
		}
	}
}
