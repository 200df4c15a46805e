package idmap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMapEqualsBuiltInMapWhileItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, idCount := range []uint64{1, 3, 40, 2000} {
		var actual Map[uint64, int]
		expected := map[uint64]*int{}
		for _, setPercent := range []int{90, 50, 0, 100, 2} {
			for step := range 8 * int(idCount) {
				id := random.Uint64N(idCount) << (idCount % 7 * 8)
				if actual.Prefetch(id); random.IntN(100) < setPercent {
					expected[id] = new(step)
					actual.Set(id, expected[id])
				} else {
					delete(expected, id)
					actual.Delete(id)
				}
				if other := random.Uint64N(idCount) << (idCount % 7 * 8); actual.Get(id) != expected[id] || actual.Get(other) != expected[other] || actual.Len() != len(expected) {
					t.Fatalf("the maps differ at ID %d or %d, or in their lengths of %d and %d", id, other, actual.Len(), len(expected))
				}
			}
			if !maps.Equal(maps.Collect(actual.Iterate), expected) || !slices.Equal(actual.ListIDs(), slices.Sorted(maps.Keys(expected))) {
				t.Fatalf("got the IDs %v, expected those of %v", actual.ListIDs(), expected)
			}
			if len(actual.slots) > shrinkDivisor*(actual.Len()+1) {
				t.Errorf("%d IDs have %d slots", actual.Len(), len(actual.slots))
			}
		}
	}
}
