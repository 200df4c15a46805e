package linkdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// measureSeedYield returns the downlink yield of a saturated pass in an established session.
func measureSeedYield(t testing.TB, seed uint64, measured pass, burstFrames float64, uplinkStreamCount int) float64 {
	f := newFixtureWithConditions(t, seed, conditions{backhaulDelay: 30 * time.Millisecond, burstFrames: burstFrames}, pass{"gs-1", 1, 4, uplinkBPS, 20e6, 10, 0}, measured)
	f.runUntil(5)
	f.addBacklog(f.spaceStore, 24, 50e6)
	f.addBacklog(f.groundStore, uplinkStreamCount, 1e6)
	_, downlink := f.measureYield(measured)
	return downlink
}

// measureMedianYield returns the median downlink yield of three seeds, because one fade of a narrow uplink at AOS can dominate a pass.
func measureMedianYield(t *testing.T, measured pass, burstFrames float64, uplinkStreamCount int) float64 {
	var yields []float64
	for seed := range uint64(3) {
		yields = append(yields, measureSeedYield(t, 4+seed, measured, burstFrames, uplinkStreamCount))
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

func TestLostFramesOfANarrowUplinkDoNotWasteAPass(t *testing.T) {
	t.Parallel()
	const seedCount = 12
	for _, test := range []struct{ burstFrames, minMean float64 }{{0, 0.89}, {3, 0.8}} {
		mean := 0.0
		for seed := range uint64(seedCount) {
			mean += measureSeedYield(t, 100+seed, pass{"gs-1", 22, 82, 9600, 2e6, 10, 0.3}, test.burstFrames, 6) / seedCount
		}
		if t.Logf("burstFrames %g: %.3f", test.burstFrames, mean); mean < test.minMean {
			t.Errorf("with burstFrames %g the mean downlink yield is %.3f, expected at least %g", test.burstFrames, mean, test.minMean)
		}
	}
}

// BenchmarkNarrowUplink reports the downlink yield beside a saturated uplink of 9.6 kbit/s, one seed for each iteration.
func BenchmarkNarrowUplink(b *testing.B) {
	for _, test := range []struct{ loss, burstFrames float64 }{{0.3, 0}, {0.3, 3}, {0.1, 3}, {0.01, 3}} {
		b.Run(fmt.Sprintf("loss-%g-burst-%g", test.loss, test.burstFrames), func(b *testing.B) {
			yields, sum := []float64{}, 0.0
			for seed := uint64(1000); b.Loop(); seed++ {
				yield := measureSeedYield(b, seed, pass{"gs-1", 22, 82, 9600, 20e6, 10, test.loss}, test.burstFrames, 6)
				yields, sum = append(yields, yield), sum+yield
			}
			slices.Sort(yields)
			b.ReportMetric(sum/float64(len(yields)), "mean-yield")
			b.ReportMetric(yields[len(yields)/2], "median-yield")
			b.ReportMetric(yields[0], "worst-yield")
		})
	}
}
