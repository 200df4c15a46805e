package linkdriver

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/generate"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// This file tests spacecraft that pass several sites with slow backhauls.

var (
	firstSiteSeed = flag.Uint64("site-seed", 1, "the first seed of BenchmarkSlowSites")
	siteSeedCount = flag.Uint64("site-seeds", 4, "its number of seeds")
)

const (
	firstSite, secondSite           = "gs-01", "gs-02"
	firstSpacecraft, lastSpacecraft = "sat-001", "sat-002"
)

// chain builds a workload whose radios carry 2 MB a second.
type chain struct{ workload.Workload }

// newChain takes the rates of the two sites' backhauls in bytes a second.
func newChain(seconds, recorderBytes float64, rates ...float64) *chain {
	c := &chain{workload.Workload{Scenario: workload.Scenario{Duration: seconds, GatewayCount: 1, RecorderLimitBytes: int64(recorderBytes)}}}
	for index, rate := range rates {
		c.Network = append(c.Network, workload.Path{A: fmt.Sprintf("gs-%02d", 1+index), B: workload.Gateways, End: seconds, DelayMS: 150, RateBPS: int64(8 * rate)})
	}
	return c
}

func (c *chain) addPass(site, spacecraft string, start, end float64) {
	c.Contacts = append(c.Contacts, workload.Contact{Station: site, Spacecraft: spacecraft, Start: start, End: end, UplinkBPS: 256e3, DownlinkBPS: 16e6})
}

func (c *chain) addOutage(site string, start, end float64) {
	c.Network = append(c.Network, workload.Path{A: site, B: workload.Gateways, Start: start, End: end, Loss: 1})
}

func (c *chain) addFiles(spacecraft, customer, priority string, start float64, count int, byteCount int64) {
	for range count {
		c.Traffic = append(c.Traffic, workload.Traffic{Start: start, Customer: customer, Spacecraft: spacecraft, Kind: workload.KindFile, Bytes: byteCount, Priority: priority})
	}
}

func (c *chain) addScenes(spacecraft string, count int, byteCount int64) {
	c.addFiles(spacecraft, "customer", history.PriorityBulk, 0, count, byteCount)
}

func (c *chain) assertYield(t *testing.T, minimum float64) {
	t.Helper()
	f := newSiteFleet(t, &c.Workload)
	f.assertRange("share of the maximum flow", f.runWorkload(), minimum, 1)
}

func (c *chain) assertExpeditedDelay(t *testing.T, maxSeconds float64) {
	t.Helper()
	f := newSiteFleet(t, &c.Workload)
	f.runWorkload()
	f.assertRange("delay of the expedited file", slices.Max(f.expeditedDelays), 0, maxSeconds)
}

func TestReturningSiteDoesNotSendWhatAnotherHasDelivered(t *testing.T) {
	t.Parallel()
	c := newChain(40, 100e6, 200e3, 4e6)
	c.addOutage(firstSite, 0.5, 20)
	c.addPass(firstSite, firstSpacecraft, 2, 6)
	c.addPass(secondSite, firstSpacecraft, 8, 16)
	c.addScenes(firstSpacecraft, 100, 40e3)
	f := newSiteFleet(t, &c.Workload)
	f.assertRange("share of the maximum flow", f.runWorkload(), 0.999, 1.001)
	returned := f.recorders[workload.FormatRecorderName(firstSite)]
	f.assertRange("bytes that the first site sent", float64(returned.Holder.Counters.SentBytes), 0, 0.5e6)
	f.assertRange("bytes that it holds", float64(returned.Store.GetSpace().UsedBytes), 0, 0)
}

func TestIdleAirtimeRepeatsASilentSitesBytesToASiteWithABacklog(t *testing.T) {
	t.Parallel()
	c := newChain(60, 100e6, 1e6, 400e3)
	c.addOutage(firstSite, 0.5, 60)
	c.addPass(firstSite, firstSpacecraft, 2, 7)
	c.addPass(secondSite, firstSpacecraft, 10, 17)
	c.addScenes(firstSpacecraft, 12, 1e6)
	c.assertYield(t, 0.99)
}

func TestTwoSitesDoNotSendTheSameStreamAtOnce(t *testing.T) {
	t.Parallel()
	c := newChain(45, 100e6, 200e3, 300e3)
	c.addPass(firstSite, firstSpacecraft, 1, 8)
	c.addPass(secondSite, firstSpacecraft, 9, 17)
	c.addPass(firstSite, lastSpacecraft, 9, 17)
	c.addScenes(firstSpacecraft, 1, 13e6)
	c.addScenes(lastSpacecraft, 1, 13e6)
	c.assertYield(t, 0.65)
}

func TestSiteThatIsShortOfSpaceGetsStreamsThatNeedNotWait(t *testing.T) {
	t.Parallel()
	for name, fileCount := range map[string]int{"another stream": 2, "the earlier bytes": 1} {
		c := newChain(40, 12e6, 50e3, 600e3)
		c.addPass(firstSite, firstSpacecraft, 1, 5)
		c.addPass(secondSite, firstSpacecraft, 10, 20)
		c.addScenes(firstSpacecraft, fileCount, 30e6)
		t.Run(name, func(t *testing.T) { c.assertYield(t, 0.6) })
	}
}

func TestFullRecorderEvictsBytesThatWaitForASilentSite(t *testing.T) {
	t.Parallel()
	c := newChain(50, 10e6, 1e6, 400e3)
	c.addOutage(firstSite, 0.5, 50)
	c.addOutage(secondSite, 0.5, 15)
	c.addPass(firstSite, firstSpacecraft, 1, 4)
	c.addPass(secondSite, firstSpacecraft, 6, 13)
	c.addPass(secondSite, lastSpacecraft, 20, 27)
	c.addScenes(firstSpacecraft, 1, 30e6)
	c.addScenes(lastSpacecraft, 30, 1e6)
	f := newSiteFleet(t, &c.Workload)
	f.runWorkload()
	f.assertRange("bytes of the later pass on the ground", float64(f.groundStores[lastSpacecraft].ReceivedBytes), 9e6, 14e6)
}

func TestFullRecorderTakesAnExpeditedFile(t *testing.T) {
	t.Parallel()
	c := newChain(60, 6e6, 100e3)
	c.addPass(firstSite, firstSpacecraft, 1, 13)
	c.addScenes(firstSpacecraft, 30, 1e6)
	c.addFiles(firstSpacecraft, "customer", history.PriorityExpedited, 10, 1, 1e6)
	c.assertExpeditedDelay(t, 16)
}

func TestExpeditedFilePassesTheBacklogOfAStationWithoutARecorder(t *testing.T) {
	t.Parallel()
	c := newChain(30, 100e6, 100e3)
	c.Faults = []workload.Fault{{Action: history.ActionKill, Target: workload.FormatRecorderName(firstSite), Duration: 30}}
	c.addPass(firstSite, firstSpacecraft, 2, 14)
	c.addScenes(firstSpacecraft, 30, 1e6)
	c.addFiles(firstSpacecraft, "customer", history.PriorityExpedited, 5, 1, 300e3)
	c.assertExpeditedDelay(t, 6)
}

func TestExpeditedFileGoesFirstOnABackhaulOfManyCustomers(t *testing.T) {
	t.Parallel()
	c := newChain(60, 100e6, 200e3)
	c.addPass(firstSite, firstSpacecraft, 1, 13)
	for index := range 5 {
		c.addFiles(firstSpacecraft, fmt.Sprint("customer-", index), history.PriorityNormal, 0, 1, 3e6)
	}
	c.addFiles(firstSpacecraft, "customer", history.PriorityExpedited, 9, 1, 2e6)
	c.assertExpeditedDelay(t, 16)
}

func buildSlowSites(t testing.TB, seed uint64) *workload.Workload {
	options := generate.DefaultOptions()
	options.Seed = seed
	built, err := generate.BuildWorkload("slow-sites", options)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

// BenchmarkSlowSites takes about 20 s of one core for each seed.
func BenchmarkSlowSites(b *testing.B) {
	for seed := *firstSiteSeed; seed < *firstSiteSeed+*siteSeedCount; seed++ {
		b.Run(fmt.Sprint("seed-", seed), func(b *testing.B) {
			for b.Loop() {
				f := newSiteFleet(b, buildSlowSites(b, seed))
				b.ReportMetric(f.runWorkload(), "flow-yield")
				b.ReportMetric(slices.Max(f.expeditedDelays), "expedited-s")
			}
		})
	}
}
