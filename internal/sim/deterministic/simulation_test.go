package deterministic

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeeds, and the seed of TestWholeFleet")
	seedCount = flag.Int("seeds", 8, "the number of seeds of TestSeeds")
	isLogging = flag.Bool("log", false, "print the log of each run")
	fleetTime = flag.Duration("fleet", 0, "the virtual time of TestWholeFleet, such as 24h")
)

func runSeed(t *testing.T, options Options) Result {
	t.Helper()
	if *isLogging {
		options.Log = os.Stdout
	}
	result := Run(options)
	if result.Violation != nil {
		t.Errorf("seed %d: %v", options.Seed, result.Violation)
	}
	return result
}

// runSeeds runs seeds on all cores, and returns the sums of their counts.
func runSeeds(t *testing.T, seeds []uint64) map[string]int {
	var mutex sync.Mutex
	var workers sync.WaitGroup
	totals, slots := map[string]int{}, make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, seed := range seeds {
		slots <- struct{}{}
		workers.Go(func() {
			result := runSeed(t, Options{Seed: seed})
			<-slots
			mutex.Lock()
			defer mutex.Unlock()
			totals["virtual seconds"] += int(result.Duration.Seconds())
			for name, count := range result.Counts {
				totals[name] += count
			}
		})
	}
	workers.Wait()
	return totals
}

func logCounts(t *testing.T, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%12d %s", counts[name], name)
	}
}

func TestSeeds(t *testing.T) {
	seeds := make([]uint64, *seedCount)
	for index := range seeds {
		seeds[index] = *firstSeed + uint64(index)
	}
	logCounts(t, runSeeds(t, seeds))
}

func TestWholeFleet(t *testing.T) {
	if *fleetTime == 0 {
		t.Skip("needs -fleet")
	}
	size := &FleetOptions{SpacecraftCount: 300, StationCount: 24, EngineerCount: 2000, Duration: *fleetTime}
	logCounts(t, runSeed(t, Options{Seed: *firstSeed, Fleet: size}).Counts)
}
