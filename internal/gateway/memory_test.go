package gateway

import "testing"

func TestHeapGrowsFivefoldOnlyAtAHighAllocationRate(t *testing.T) {
	for _, test := range []struct {
		liveMiB, mebibytesPerSecond uint64
		expectedPercent             int
	}{{0, 0, 400}, {64, 1, 200}, {200, 10, 100}, {200, 50, 200}, {1700, 220, 400}} {
		if percent := computeGarbagePercent(test.liveMiB<<20, float64(test.mebibytesPerSecond<<20)); percent != test.expectedPercent {
			t.Errorf("the percentage for %+v is %d", test, percent)
		}
	}
}
