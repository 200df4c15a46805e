package bodystore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/wal"
)

func FuzzBodyIndexRoundTrip(f *testing.F) {
	f.Add([]byte("0123456789abcdefghijklmn"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Index
		if first.UnmarshalBinary(encoded) != nil {
			return
		}
		canonical, _ := first.MarshalBinary()
		if err := second.UnmarshalBinary(canonical); err != nil || second.CountLocations() != first.CountLocations() || !maps.Equal(first.SegmentBytes, second.SegmentBytes) {
			t.Fatalf("decoding %x gave segment sizes %v and error %v, expected %v", canonical, second.SegmentBytes, err, first.SegmentBytes)
		}
	})
}

func TestIndexAndItsCloneEqualAMap(t *testing.T) {
	random, actual, expected := rand.New(rand.NewPCG(1, 2)), NewIndex(), map[uint64]wal.Location{}
	clone, expectedClone := actual.CloneTree(), maps.Clone(expected)
	for step, lastIndex := uint32(1), uint64(0); step < 5000; step++ {
		index := lastIndex - min(lastIndex, random.Uint64N(2*maxTailLength))
		switch random.IntN(40) {
		case 0:
			actual.DeleteLocation(index)
			delete(expected, index)
		case 1:
			clone, expectedClone = actual.CloneTree(), maps.Clone(expected)
		default:
			lastIndex += 1 + random.Uint64N(2)
			index = lastIndex
			fallthrough
		case 2:
			expected[index] = wal.Location{Length: step}
			actual.SetLocation(index, expected[index])
		}
		if other := lastIndex + 1 - min(lastIndex, random.Uint64N(2*maxTailLength)); actual.GetLocation(index) != expected[index] || actual.GetLocation(other) != expected[other] {
			t.Fatalf("step %d: the location of index %d or %d differs", step, index, other)
		}
	}
	for index, expected := range map[*Index]map[uint64]wal.Location{actual: expected, clone: expectedClone} {
		var keys []uint64
		for key := range index.IterateLocations() {
			keys = append(keys, key)
		}
		if !maps.Equal(maps.Collect(index.IterateLocations()), expected) || !slices.IsSorted(keys) || index.CountLocations() != len(expected) {
			t.Errorf("the index has the keys %v, expected the %d of the map in order", keys, len(expected))
		}
	}
}
