package deterministic

import "testing"

func TestRecordersCostOnlyTime(t *testing.T) {
	var seeds []uint64
	for index := range uint64(8) {
		seeds = append(seeds, FirstRecorderSeed+index)
	}
	counts := runSeeds(t, seeds)
	for _, name := range []string{"fault site cut off", "fault dishonest recorder", "damaged recorder disk"} {
		if counts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
}
