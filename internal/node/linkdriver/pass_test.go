package linkdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestYieldWithBothDirectionsSaturated(t *testing.T) {
	for name, test := range map[string]struct {
		pass                   pass
		minUplink, minDownlink float64
	}{
		"typical":     {pass{"gs-1", 3, 33, uplinkBPS, 10e6, 57, defaultLoss}, 0.96, 0.95},
		"slow":        {pass{"gs-1", 3, 403, 9600, 9600, 20, 0}, 0.93, 0.93},
		"asymmetric":  {pass{"gs-1", 3, 203, 9600, 1e6, 20, defaultLoss}, 0.88, 0.93},
		"slow return": {pass{"gs-1", 3, 63, 9600, 10e6, 30, defaultLoss}, 0.88, 0.85},
		"high loss":   {pass{"gs-1", 3, 63, uplinkBPS, 2e6, 120, 0.1}, 0.93, 0.93},
		"long delay":  {pass{"gs-1", 3, 103, 1e6, 1e6, 600, defaultLoss}, 0.92, 0.92},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, test.pass)
			f.saturateLink()
			uplink, downlink := f.measureYield(test.pass)
			f.assertRange("uplink yield", uplink, test.minUplink, 1)
			f.assertRange("downlink yield", downlink, test.minDownlink, 1)
		})
	}
}

func TestYieldWithSlowStorage(t *testing.T) {
	measured := buildPass("gs-1", 3, 63)
	f := newFixture(t, 1, measured)
	f.groundStore.CommitDelay, f.groundStore.LoadDelay, f.spaceStore.CommitDelay = 300*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond
	f.addBacklog(f.groundStore, 60, 500e3)
	uplink, _ := f.measureYield(measured)
	f.assertRange("uplink yield", uplink, 0.96, 1)
}

func TestYieldWithSmallStreams(t *testing.T) {
	measured := buildPass("gs-1", 3, 63)
	f := newFixture(t, 1, measured)
	f.addBacklog(f.groundStore, 3000, 8000)
	uplink, _ := f.measureYield(measured)
	f.assertRange("uplink yield", uplink, 0.95, 1)
}

func TestFastDownlink(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 5, uplinkBPS, 300e6, 10, 0})
	f.addBacklog(f.spaceStore, 3, 1e9)
	_, downlink := f.measureGoodput(3.4, 3.8)
	f.assertRange("downlink utilization", downlink/300e6, 0.96, 1)
}

// measureCommandDelay returns the seconds from AOS to the arrival of a command that was queued behind bulk traffic in the gap.
func measureCommandDelay(t testing.TB, seed uint64, passes ...pass) float64 {
	f, start := newFixture(t, seed, passes...), passes[len(passes)-1].start
	f.addBacklog(f.groundStore, 6, 30e6)
	f.runUntil(start - 0.5)
	command := f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 200)
	f.runUntil(start)
	return f.measureArrival(f.spaceStore, command)
}

func TestCommandDelay(t *testing.T) {
	lossless := pass{"gs-2", 6, 60, uplinkBPS, downlinkBPS, 57, 0}
	for name, test := range map[string]struct {
		passes   []pass
		maxDelay float64
	}{
		"new session":         {[]pass{lossless}, 0.26},
		"established session": {[]pass{buildPass("gs-1", 3, 5), lossless}, 0.15},
		"after a faster pass": {[]pass{buildPass("gs-1", 3, 5), {"gs-2", 6, 60, 64000, downlinkBPS, 57, 0}}, 0.6},
	} {
		if delay := measureCommandDelay(t, 1, test.passes...); delay > test.maxDelay {
			t.Errorf("%s: delay is %.3f s, expected at most %g s", name, delay, test.maxDelay)
		}
	}
}

func TestCustomersShareUplink(t *testing.T) {
	f := newFixture(t, 1, buildPass("gs-1", 3, 63))
	single := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 1e9)
	oldest := f.openStream(f.groundStore, 2, fleet.PriorityNormal, 1e9)
	for range 20 {
		f.openStream(f.groundStore, 2, fleet.PriorityNormal, 1e9)
	}
	bulk := f.openStream(f.groundStore, 3, fleet.PriorityBulk, 1e9)
	f.runUntil(50)
	getShare := func(number uint64) float64 {
		return float64(f.spaceStore.Streams[number].Report.Durable) / float64(f.spaceStore.ReceivedBytes)
	}
	f.assertRange("share of the single stream", getShare(single), 0.45, 0.5)
	f.assertRange("share of the oldest of 21 streams", getShare(oldest), 0.45, 0.5)
	f.assertRange("share of the bulk stream", getShare(bulk), 0.04, 0.06)
	f.assertRange("delay of a small stream", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 2, fleet.PriorityNormal, 200)), 0, 0.2)
}

func TestDatagramsWaitForNextPass(t *testing.T) {
	first, second := pass{"gs-1", 3, 5, uplinkBPS, downlinkBPS, 57, 0}, pass{"gs-2", 10, 20, uplinkBPS, downlinkBPS, 57, 0}
	f := newFixture(t, 1, first, second)
	for range 1000 {
		f.groundStore.QueueDatagram(1420)
	}
	f.runUntil(9)
	f.assertRange("datagrams in the first pass", float64(len(f.spaceStore.ReceivedDatagrams)), 200, 350)
	f.runUntil(20)
	f.assertRange("datagrams in both passes", float64(len(f.spaceStore.ReceivedDatagrams)), 1000, 1000)
}

func TestReceiveOnlyPasses(t *testing.T) {
	for _, test := range []struct{ loss, minYield float64 }{{defaultLoss, 0.75}, {0.3, 0}} {
		t.Run(fmt.Sprint("loss ", test.loss), func(t *testing.T) {
			first, second := pass{"gs-2", 10, 30, 0, 10e6, 57, test.loss}, pass{"gs-2", 40, 60, 0, 10e6, 57, test.loss}
			f := newFixture(t, 1, buildPass("gs-1", 3, 5), first, second, buildPass("gs-1", 70, 90))
			f.runUntil(6)
			f.addBacklog(f.spaceStore, 6, 10e6)
			for _, measured := range []pass{first, second} {
				_, downlink := f.measureYield(measured)
				f.assertRange("downlink yield", downlink, test.minYield, 1)
			}
			f.runUntil(70)
			remainingSeconds := float64(60e6-f.groundStore.ReceivedBytes) * 8 / downlinkBPS
			f.assertRange("time to drain", f.measureDelay(f.spaceStore.IsDrained), remainingSeconds, remainingSeconds*1.05+1.5)
		})
	}
}

func TestReceiveOnlyPassDeliversSmallStreams(t *testing.T) {
	f := newFixture(t, 1, buildPass("gs-1", 3, 5), pass{"gs-2", 10, 120, 0, 10e6, 57, 0.03})
	for index := range 100 {
		f.runUntil(float64(11 + index))
		f.openStream(f.spaceStore, 1, fleet.PriorityExpedited, 3000)
	}
	f.runUntil(119)
	f.assertRange("delivered share", float64(f.groundStore.ReceivedBytes)/300e3, 0.98, 1)
}

// BenchmarkPassYield reports the yield of seven-minute passes, one seed for each iteration.
func BenchmarkPassYield(b *testing.B) {
	for name, measured := range map[string]pass{
		"standard":       buildPass("gs-2", 10, 430),
		"receive-only":   {"gs-2", 10, 430, 0, downlinkBPS, 57, defaultLoss},
		"receive-only-5": {"gs-2", 10, 430, 0, downlinkBPS, 57, 0.05},
	} {
		b.Run(name, func(b *testing.B) {
			var uplinks, downlinks []float64
			for b.Loop() {
				f := newFixture(b, uint64(len(uplinks)), buildPass("gs-1", 3, 5), measured)
				f.runUntil(6)
				f.saturateLink()
				uplink, downlink := f.measureYield(measured)
				uplinks, downlinks = append(uplinks, uplink), append(downlinks, downlink)
			}
			if b.ReportMetric(slices.Min(downlinks), "worst-downlink-yield"); measured.uplinkBPS > 0 {
				b.ReportMetric(slices.Min(uplinks), "worst-uplink-yield")
			}
		})
	}
}

// BenchmarkGigabitDownlink measures the processor time of both ends, the station and the radio together.
func BenchmarkGigabitDownlink(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		measured := pass{"gs-1", 3, 23, uplinkBPS, 1.2e9, 30, defaultLoss}
		f := newFixture(b, 1, measured)
		f.saturateLink()
		uplink, downlink := f.measureYield(measured)
		b.SetBytes(int64(f.groundStore.ReceivedBytes))
		b.ReportMetric(uplink, "uplink-yield")
		b.ReportMetric(downlink, "downlink-yield")
	}
}

// BenchmarkCommandDelay reports the delay from AOS in an established session, one seed for each iteration.
func BenchmarkCommandDelay(b *testing.B) {
	var delays []float64
	for b.Loop() {
		delays = append(delays, measureCommandDelay(b, uint64(len(delays)), buildPass("gs-1", 3, 5), buildPass("gs-2", 6, 60)))
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2], "median-s")
	b.ReportMetric(delays[len(delays)*995/1000], "p99.5-s")
	b.ReportMetric(delays[len(delays)-1], "max-s")
}

func TestSparseDatagramsSurviveMostFadesAndNeverRepeat(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 110, uplinkBPS, downlinkBPS, 57, 0.1})
	for index := range 200 {
		f.runUntil(5 + float64(index)/2)
		f.groundStore.QueueDatagram(200)
	}
	f.runUntil(109)
	f.assertRange("received datagrams", float64(len(f.spaceStore.ReceivedDatagrams)), 193, 200)
}

// BenchmarkExtremeLinks reports the yield where acknowledgements compete with the uplink, one seed for each iteration.
func BenchmarkExtremeLinks(b *testing.B) {
	for name, measured := range map[string]pass{
		"1.2G-32k":    {"gs-2", 10, 70, 32e3, 1.2e9, 30, defaultLoss},
		"1.2G-64k":    {"gs-2", 10, 70, 64e3, 1.2e9, 30, defaultLoss},
		"loss-25-64k": {"gs-2", 10, 430, 64e3, downlinkBPS, 30, 0.25},
	} {
		b.Run(name, func(b *testing.B) {
			for seed := uint64(1); b.Loop(); seed++ {
				f := newFixture(b, seed, buildPass("gs-1", 3, 5), measured)
				f.runUntil(6)
				f.addBacklog(f.groundStore, 60, 3e6)
				f.addBacklog(f.spaceStore, 12, 1e9)
				f.uplinkTotals = channel.Totals{}
				uplink, downlink := f.measureYield(measured)
				b.ReportMetric(uplink*(1-measured.loss)/(1-float64(f.uplinkTotals.LostBytes)/float64(f.uplinkTotals.TransmittedBytes)), "uplink-efficiency")
				b.ReportMetric(downlink, "downlink-yield")
			}
		})
	}
}

func TestKeystrokesShortenTheQueueWithoutLoweringYield(t *testing.T) {
	const keystrokeCount = 100
	f := newFixture(t, 1, pass{"gs-1", 3, 63, uplinkBPS, 2e6, 30, 0})
	f.saturateLink()
	number := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 1)
	f.runUntil(10)
	measureMeanDelay := func(byteCount uint64) (seconds float64) {
		for range keystrokeCount {
			f.groundStore.AppendBytes(number, byteCount)
			seconds += f.measureDelay(func() bool {
				sent, _ := f.groundStore.GetStream(number)
				received, _ := f.spaceStore.GetStream(number)
				return received.Report.Durable == sent.SendEnd
			})
		}
		return seconds / keystrokeCount
	}
	otherDelay, keystrokeDelay := measureMeanDelay(200), measureMeanDelay(36)
	f.assertRange("gain for keystrokes", otherDelay-keystrokeDelay, 0.01, 0.03)
	now := f.scheduler.Now().Seconds()
	uplink, _ := f.measureGoodput(now, now+4)
	f.assertRange("uplink goodput", uplink/uplinkBPS, 0.93, 1.02)
}

func TestManyOneByteWritersLeaveTheUplinkItsYield(t *testing.T) {
	for _, writeInterval := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		checkYieldBesideOneByteWriters(t, writeInterval)
	}
}

func checkYieldBesideOneByteWriters(t *testing.T, writeInterval time.Duration) {
	f := newFixture(t, 1, buildPass("gs-1", 3, 63))
	f.groundStore.CommitDelay = 100 * time.Millisecond
	var numbers []uint64
	for range 500 {
		numbers = append(numbers, f.openStream(f.groundStore, 1, fleet.PriorityNormal, 1))
	}
	loop.StartTicker(f.scheduler.NewLoop(), writeInterval, func() {
		for _, number := range numbers {
			f.groundStore.AppendBytes(number, 1)
		}
	})
	f.runUntil(7)
	f.openStream(f.groundStore, 2, fleet.PriorityBulk, 1e9)
	uplink, _ := f.measureGoodput(8, 20)
	f.assertRange("uplink goodput", uplink/uplinkBPS, 0.94, 1)
}

func TestRepairKeepsUpWithHundredsOfLossesInARoundTrip(t *testing.T) {
	f := newFixtureWithConditions(t, 1, conditions{burstFrames: 1}, pass{"gs-1", 1, 20, uplinkBPS, 100e6, 250, 0.05})
	f.addBacklog(f.spaceStore, 3, 1e9)
	_, downlink := f.measureGoodput(5, 15)
	f.assertRange("downlink yield", downlink/100e6/0.95, 0.9, 1.08)
}

func TestDatagramFloodDelaysNoOtherCustomersCommand(t *testing.T) {
	for _, test := range []struct {
		packetBytes    int
		loss, maxDelay float64
	}{{28, 0, 0.3}, {228, defaultLoss, 0.3}, {1420, 0.2, 1}} {
		f := newFixture(t, 1, pass{"gs-1", 3, 200, uplinkBPS, downlinkBPS, 30, test.loss})
		for range 6_000_000 / test.packetBytes {
			f.groundStore.QueueDatagram(test.packetBytes)
		}
		for index := range 5 {
			f.runUntil(float64(8 + 2*index))
			f.assertRange("command delay", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 2, fleet.PriorityExpedited, 200)), 0, test.maxDelay)
		}
		share := float64(len(f.spaceStore.ReceivedDatagrams)*test.packetBytes*8) / (uplinkBPS * (1 - test.loss) * 13)
		f.assertRange("share of the datagrams", share, 0.7, 1)
	}
}

func TestSegmentsThatAreSealedAheadSurviveLOS(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, pass{"gs-1", 3, 3.7, uplinkBPS, 2.1e9, 10, defaultLoss}, pass{"gs-2", 6, 20, uplinkBPS, 400e6, 10, defaultLoss})
	f.addBacklog(f.spaceStore, 3, 60e6)
	f.runUntil(6)
	f.assertRange("bytes of the fast pass", float64(f.groundStore.ReceivedBytes), 10e6, 170e6)
	f.runUntil(15)
	f.assertRange("bytes of both passes", float64(f.groundStore.ReceivedBytes), 180e6, 180e6)
}
