package linkdriver

import (
	"slices"
	"testing"
	"time"
)

// At 9.6 kbit/s one lost frame is a fade of over a second, so single passes differ widely.
func TestHeavyLossWithANarrowUplink(t *testing.T) {
	t.Parallel()
	var f *fixture
	var yields []float64
	for seed := range uint64(3) {
		measured := pass{"gs-1", 10, 70, 9600, 20e6, 10, 0.3}
		f = newFixtureWithConditions(t, 4+seed, conditions{backhaulDelay: 30 * time.Millisecond, burstFrames: 1}, pass{"gs-1", 1, 4, uplinkBPS, 20e6, 10, 0}, measured)
		f.runUntil(5)
		f.addBacklog(f.spaceStore, 24, 50e6)
		_, downlink := f.measureYield(measured)
		yields = append(yields, downlink)
	}
	slices.Sort(yields)
	f.assertRange("median downlink yield", yields[1], 0.9, 1)
}
