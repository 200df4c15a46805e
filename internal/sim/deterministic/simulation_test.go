package deterministic

import (
	"flag"
	"maps"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed of TestSeeds, and the seed of TestWholeFleet")
	seedCount   = flag.Int("seeds", 3, "the number of seeds of TestSeeds")
	isReplaying = flag.Bool("replay", false, "run every seed twice, and compare the traces")
	isLogging   = flag.Bool("log", false, "print the log of each run")
	fleetTime   = flag.Duration("fleet", 0, "the virtual time of TestWholeFleet, such as 24h")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(200)
	os.Exit(m.Run())
}

func runSeed(t *testing.T, options Options) Result {
	t.Helper()
	if *isLogging {
		options.Log = os.Stdout
	}
	result := Run(options)
	if result.Violation != nil {
		t.Errorf("seed %d: %v", options.Seed, result.Violation)
	}
	if *isReplaying && Run(options).TraceHash != result.TraceHash {
		t.Errorf("seed %d: the second run has another trace hash", options.Seed)
	}
	return result
}

// runSeeds runs seeds on all cores, and returns the sums of their counts. Odd seeds lose counters.
func runSeeds(t *testing.T, seeds []uint64) map[string]int {
	t.Parallel()
	var mutex sync.Mutex
	var workers sync.WaitGroup
	totals, slots := map[string]int{}, make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, seed := range seeds {
		slots <- struct{}{}
		workers.Go(func() {
			result := runSeed(t, Options{Seed: seed, LosesCounters: seed%2 == 1})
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

// TestPromises runs seeds that fail if the mechanism of a promise is removed. See journal/simulator.md.
func TestPromises(t *testing.T) {
	counts := runSeeds(t, []uint64{6, 9})
	for _, name := range []string{"downlink bytes passed through", "downlink bytes stored"} {
		if counts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
}

func TestPromisesHoldWithUplinkOnlyPasses(t *testing.T) {
	runSeeds(t, []uint64{FirstUplinkOnlySeed, FirstUplinkOnlySeed + 1, FirstUplinkOnlySeed + 2, FirstUplinkOnlySeed + 3})
}

func TestCorrectionsOfAllClocksMoveNoDeadline(t *testing.T) {
	counts := runSeeds(t, []uint64{FirstClockSeed, FirstClockSeed + 1, FirstClockSeed + 2, FirstClockSeed + 3})
	for _, name := range []string{"fault step of all clocks", "event expired", "event delivered"} {
		if counts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
}

func TestDownloadsSurviveFaultsOfSaturatedGateways(t *testing.T) {
	counts := runSeeds(t, []uint64{FirstSaturationSeed, FirstSaturationSeed + 1})
	for _, name := range []string{"fault saturation", "downlink bytes direct"} {
		if counts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
}

func TestDiskLossDuringABackfillLosesNoByte(t *testing.T) {
	const name = "fault while a gateway is rebuilding: empty disk"
	if counts := runSeeds(t, []uint64{FirstBackfillSeed + 1, FirstBackfillSeed + 7}); counts[name] == 0 {
		t.Errorf("the count of %s is 0", name)
	}
}

func TestOverrideFromAnOldDiskRunsNoCancelledStream(t *testing.T) {
	counts := runSeeds(t, []uint64{FirstOverrideSeed + 5, FirstOverrideSeed + 42, FirstOverrideSeed + 191, FirstOverrideSeed + 262, FirstOverrideSeed + 426})
	for _, name := range []string{"cancellation before the loss", "stream failed across an override"} {
		if counts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	const seed = 103
	first, second := runSeed(t, Options{Seed: seed}), runSeed(t, Options{Seed: seed})
	if first.Counts["delivered bytes"] == 0 || !reflect.DeepEqual(first, second) {
		t.Fatalf("seed %d gave %+v, then %+v", seed, first, second)
	}
}

func TestWholeFleet(t *testing.T) {
	if *fleetTime == 0 {
		t.Skip("needs -fleet")
	}
	size := &FleetOptions{SpacecraftCount: 300, StationCount: 24, EngineerCount: 2000, Duration: *fleetTime}
	logCounts(t, runSeed(t, Options{Seed: *firstSeed, Fleet: size}).Counts)
}
