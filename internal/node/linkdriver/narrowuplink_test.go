package linkdriver

import (
	"slices"
	"testing"
	"time"
)

// measureMedianYield returns the median downlink yield of three seeds, because one fade of a narrow uplink at AOS can dominate a pass.
func measureMedianYield(t *testing.T, measured pass, burstFrames float64, uplinkStreamCount int) float64 {
	var yields []float64
	for seed := range uint64(3) {
		f := newFixtureWithConditions(t, 4+seed, conditions{backhaulDelay: 30 * time.Millisecond, burstFrames: burstFrames}, pass{"gs-1", 1, 4, uplinkBPS, 20e6, 10, 0}, measured)
		f.runUntil(5)
		f.addBacklog(f.spaceStore, 24, 50e6)
		f.addBacklog(f.groundStore, uplinkStreamCount, 1e6)
		_, downlink := f.measureYield(measured)
		yields = append(yields, downlink)
	}
	slices.Sort(yields)
	return yields[1]
}

func TestLossJustBeforeLOSDoesNotWasteTheRestOfAPass(t *testing.T) {
	t.Parallel()
	if yield := measureMedianYield(t, pass{"gs-1", 10, 14, 256e3, 100e6, 38, defaultLoss}, 3, 0); yield < 0.935 {
		t.Errorf("the downlink yield of 4 s is %.3f, expected at least 0.935", yield)
	}
}

func TestHeavyLossWithANarrowUplink(t *testing.T) {
	t.Parallel()
	if yield := measureMedianYield(t, pass{"gs-1", 10, 70, 9600, 20e6, 10, 0.3}, 1, 0); yield < 0.9 {
		t.Errorf("the downlink yield is %.3f, expected at least 0.9", yield)
	}
}

func TestHeavyLossWithASaturatedNarrowUplink(t *testing.T) {
	t.Parallel()
	if yield := measureMedianYield(t, pass{"gs-1", 10, 70, 9600, 8e6, 10, 0.3}, 0, 6); yield < 0.87 {
		t.Errorf("the downlink yield is %.3f, expected at least 0.87", yield)
	}
}
