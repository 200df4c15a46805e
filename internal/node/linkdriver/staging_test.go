package linkdriver

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/station"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

var earlierPass = buildPass("gs-2", 1, 2)

func (f *fixture) cutBackhaul(stationName string) {
	f.backhauls[stationName] = transport.Conditions{IsDown: true}
}

func (f *fixture) changeLeader() {
	f.killNode("gateway-1", f.groundStore)
	f.scheduler.RunFor(time.Second)
	f.startLeader("gateway-2", 6)
}

// measureIdleTime returns the longest time in seconds without uplink data that began between two times.
func (f *fixture) measureIdleTime(start, end float64) (seconds float64) {
	for _, record := range f.records {
		if at := fleet.FromTime(record.Time); record.Type == channel.TypeUplinkIdle && at >= toTime(start) && at < toTime(end) {
			seconds = max(seconds, record.End.Sub(record.Time).Seconds())
		}
	}
	return seconds
}

func (f *fixture) cancelStream(number uint64) {
	f.groundStore.UpdateStream(number, func(stream *linktest.Stream) { stream.Report.IsCut, stream.SendEnd = true, stream.SendStart })
}

func (f *fixture) countDurableBytes(number uint64) float64 {
	return float64(cmp.Or(f.spaceStore.Streams[number], &linktest.Stream{}).Report.Durable)
}

func TestRestartTakesOneHandshakeWhileSpoolUpdatesAreDelayed(t *testing.T) {
	f := newFixtureWithConditions(t, 1, conditions{backhaulDelay: 740 * time.Millisecond, burstFrames: 3}, buildPass("gs-1", 0, 200))
	f.runUntil(10)
	// A retransmission delays their class by a round trip, but not that of an initiation.
	f.memory.Route = func(from, to transport.Peer, protocol transport.Protocol, message []byte) (time.Duration, bool) {
		delay, isDelivered := f.routeMessage(from, to, protocol, message)
		if protocol == transport.ProtocolBackhaul && radio.GetKind(message) == backhaul.KindSpoolUpdate {
			delay *= 3
		}
		return delay, isDelivered
	}
	counters := &f.gateways["gateway-1"].Counters
	for bootID := uint64(2); bootID <= 3; bootID++ { // The second restart precedes the first segment of the session.
		f.killNode("sat-1", f.spaceStore)
		f.startSpacecraft(bootID)
		f.assertRange("delay of the handshake", f.measureDelay(func() bool { return counters.Sessions == bootID }), 0, 8)
	}
	f.assertRange("delay of a command", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)), 0, 10)
	f.assertRange("session count", float64(counters.Sessions), 3, 3)
}

func TestPassWithoutBackhaulUnderALeaderWithoutSession(t *testing.T) {
	measured := buildPass("gs-1", 20, 80)
	f := newFixture(t, 1, earlierPass, measured)
	f.runUntil(3)
	f.addBacklog(f.groundStore, 3, 2e6)
	f.runUntil(5)
	f.changeLeader()
	f.addBacklog(f.groundStore, 6, 2e6)
	command := f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 200)
	f.runUntil(15)
	f.cutBackhaul("gs-1")
	f.runUntil(20)
	f.assertRange("command delay", f.measureArrival(f.spaceStore, command), 0, 0.09)
	f.runUntil(81)
	f.assertRange("uplink yield", float64(f.spaceStore.ReceivedBytes)/(60*uplinkBPS/8*(1-defaultLoss)), 0.975, 1)
	f.assertRange("spooled bytes for each byte saved", float64(f.stations["gs-1"].RelayCounters.Spool.SpooledBytes)/18e6, 0.8, 1.02)
	f.assertRange("spool bytes after LOS", float64(f.stations["gs-1"].CountSpoolBytes()), 0, 0)
}

func TestGatewayFaultsLeaveNoUplinkIdle(t *testing.T) {
	for name, inject := range map[string]func(*fixture){
		"kill":      (*fixture).changeLeader,
		"pause":     func(f *fixture) { f.loops["gateway-1"].Pause() },
		"partition": func(f *fixture) { f.cutBackhaul("gs-1") },
	} {
		f := newFixtureWithConditions(t, 1, conditions{backhaulDelay: 400 * time.Millisecond}, earlierPass, pass{"gs-1", 5, 30, uplinkBPS, 2e6, 57, defaultLoss})
		f.saturateLink()
		f.runUntil(12)
		inject(f)
		uplink, _ := f.measureGoodput(13, 29)
		f.assertRange(name+": uplink utilization", uplink/uplinkBPS, 0.96, 1)
		f.assertRange(name+": idle time", f.measureIdleTime(12, 29), 0, 0.03)
	}
}

func TestTwoCutOffStationsHandOver(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 40), buildPass("gs-2", 30, 70))
	f.addBacklog(f.groundStore, 200, 100e3)
	f.runUntil(9)
	f.cutBackhaul("gs-1")
	f.cutBackhaul("gs-2")
	uplink, _ := f.measureYield(buildPass("", 10, 70))
	f.assertRange("uplink yield", uplink, 0.97, 1)
	f.assertRange("idle time", f.measureIdleTime(10, 69), 0, 0.1)
}

func TestStationWithBackhaulTakesOverFromOneWithout(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 30, uplinkBPS, 5e6, 30, 0}, pass{"gs-2", 4, 30, uplinkBPS, 5e6, 30, 0})
	f.saturateLink()
	f.runUntil(8)
	f.cutBackhaul("gs-1")
	_, downlink := f.measureGoodput(14, 24)
	f.assertRange("downlink utilization", downlink/5e6, 0.95, 1.02)
	f.assertRange("idle time", f.measureIdleTime(8, 24), 0, 0.1)
}

func TestRestartedStationIsFilledAgain(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 40, uplinkBPS, 5e6, 30, defaultLoss})
	f.addBacklog(f.groundStore, 30, 100e3)
	f.addBacklog(f.spaceStore, 3, 2e6)
	f.runUntil(6)
	f.restartStation(station.CoreConfig{Name: "gs-1"})
	f.assertRange("time to drain", f.measureDelay(func() bool { return f.groundStore.IsDrained() && f.spaceStore.IsDrained() }), 9, 11)
}

func TestCancellationRevokesStagedSegments(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 20))
	f.runUntil(3)
	// One segment holds all three.
	revoked, late, kept := f.openStream(f.groundStore, 1, 0, 200), f.openStream(f.groundStore, 1, 0, 200), f.openStream(f.groundStore, 1, 0, 200)
	assertSpools := func(number uint64, expected ...custody.SpoolInfo) {
		t.Helper()
		f.scheduler.RunFor(time.Second)
		if actual := f.gateways["gateway-1"].ListSpools(fleet.StreamID{Spacecraft: 1, Number: number}); !slices.Equal(actual, expected) {
			t.Errorf("spools of stream %d are %+v, expected %+v", number, actual, expected)
		}
	}
	assertSpools(revoked, custody.SpoolInfo{Contact: "contact-2", Station: "gs-1", End: toTime(20), Bytes: 200})
	f.cancelStream(revoked)
	assertSpools(revoked)
	f.cutBackhaul("gs-1")
	f.cancelStream(late)
	assertSpools(late, custody.SpoolInfo{Contact: "contact-2", Station: "gs-1", End: toTime(20), IsRecalling: true, IsCutOff: true})
	f.runUntil(15)
	f.assertRange("revoked bytes on board", f.countDurableBytes(revoked), 0, 0)
	f.assertRange("other bytes on board", f.countDurableBytes(late)+f.countDurableBytes(kept), 400, 400)
}

func TestFailedPassReleasesNothingThatMustGoLive(t *testing.T) {
	for name, test := range map[string]struct {
		conditions
		stageableUntil fleet.Time
	}{"opted out": {defaultConditions, 0}, "expires before LOS": {defaultConditions, toTime(11)}} {
		f := newFixtureWithConditions(t, 1, test.conditions, earlierPass, pass{"gs-1", 9, 12, uplinkBPS, downlinkBPS, 57, 1}, buildPass("gs-2", 14, 16))
		started := f.groundStore.Streams[f.openStream(f.groundStore, 1, fleet.PriorityNormal, 1e9)]
		started.StageableUntil = 0
		f.runUntil(6)
		limit, command := started.SendLimit, f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 200)
		f.groundStore.UpdateStream(command, func(stream *linktest.Stream) { stream.StageableUntil = test.stageableUntil })
		if f.runUntil(14); f.groundStore.Streams[command].IsReleased || started.SendLimit != limit || limit == 0 {
			t.Errorf("%s: a failed pass released the command, or raised SendLimit from %d to %d", name, limit, started.SendLimit)
		}
		f.assertRange(name+": delay in the next pass", f.measureArrival(f.spaceStore, command), 0, 0.2)
	}
}

func TestOperatorLimitsAutonomy(t *testing.T) {
	f := newFixture(t, 1, buildPass("gs-1", 3, 40))
	f.restartStation(station.CoreConfig{Name: "gs-1", MaxAutonomy: 5 * time.Second})
	f.addBacklog(f.groundStore, 3, 1e9)
	f.runUntil(10)
	f.cutBackhaul("gs-1")
	within, _ := f.measureGoodput(10, 14)
	beyond, _ := f.measureGoodput(15.5, 20)
	delete(f.backhauls, "gs-1")
	restored, _ := f.measureGoodput(22, 30)
	f.assertRange("utilization within the limit and afterwards", min(within, restored)/uplinkBPS, 0.93, 1.02)
	f.assertRange("bit/s beyond the limit", beyond, 0, 0)
}

func TestSmallSpoolIsRefilledDuringThePass(t *testing.T) {
	const limitBytes = 6 << 20
	measured := buildPass("gs-1", 10, 70)
	f := newFixture(t, 1, earlierPass, measured)
	f.restartStation(station.CoreConfig{Name: "gs-1", SpoolLimitBytes: limitBytes})
	f.addBacklog(f.groundStore, 3, 1e9)
	f.runUntil(10)
	f.assertRange("spool bytes", float64(f.stations["gs-1"].CountSpoolBytes()), limitBytes/4, limitBytes)
	uplink, _ := f.measureYield(measured)
	f.assertRange("uplink yield", uplink, 0.975, 1)
}

func TestP2CutOffStationStopsAtLOS(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 5, 10))
	f.saturateLink()
	f.runUntil(4)
	f.cutBackhaul("gs-1")
	f.runUntil(9)
	f.loops["gs-1"].Pause()
	f.runUntil(13)
	f.loops["gs-1"].Resume()
	delete(f.backhauls, "gs-1")
	uplink, downlink := f.measureGoodput(13, 16)
	f.assertRange("bit/s after LOS", uplink+downlink, 0, 0)
	for _, record := range f.records {
		if record.Type == channel.TypeLateFrame || record.Type == channel.TypeRejectedFrame {
			t.Errorf("the radio recorded %+v", record)
		}
	}
}

func TestYieldBehindLossyGeostationaryBackhaul(t *testing.T) {
	measured := pass{"gs-1", 20, 60, uplinkBPS, 10e6, 30, defaultLoss}
	f := newFixture(t, 1, earlierPass, measured)
	f.backhauls["gs-1"] = transport.Conditions{Delay: 270 * time.Millisecond, Loss: 0.005, RateBytesPerSecond: 4e6 / 8}
	f.runUntil(3)
	f.saturateLink()
	uplink, downlink := f.measureYield(measured)
	f.assertRange("uplink yield", uplink, 0.97, 1)
	f.assertRange("backhaul utilization", downlink*10e6/4e6, 0.9, 1.02)
}

func TestSecondPassInARowWithoutBackhaul(t *testing.T) {
	measured := buildPass("gs-2", 50, 80)
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 40), measured)
	f.gateways["gateway-1"].config.StagingLead = 8 * time.Second
	f.addBacklog(f.groundStore, 3, 1e9)
	f.runUntil(9)
	f.cutBackhaul("gs-1")
	f.runUntil(40)
	f.groundStore.UnheardBytes = 30 * uplinkBPS / 8
	f.runUntil(49)
	f.cutBackhaul("gs-2")
	uplink, _ := f.measureYield(measured)
	f.assertRange("uplink yield", uplink, 0.96, 1)
}

func TestOldSessionDoesNotOccupySlowBackhaul(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 60, uplinkBPS, 20e6, 30, 0})
	f.backhauls["gs-1"] = transport.Conditions{Delay: 270 * time.Millisecond, RateBytesPerSecond: 4e6 / 8}
	f.saturateLink()
	f.runUntil(10)
	f.changeLeader()
	receivedBytes := f.groundStore.ReceivedBytes
	f.assertRange("time to new downlink bytes", f.measureDelay(func() bool { return f.groundStore.ReceivedBytes > receivedBytes }), 0, 1.7)
}

func TestFirstPassBeginsWithoutBackhaul(t *testing.T) {
	measured := buildPass("gs-1", 10, 110)
	f := newFixture(t, 1, measured)
	f.addBacklog(f.groundStore, 15, 2e6)
	cancelled := f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 200)
	f.runUntil(8)
	f.cutBackhaul("gs-1")
	f.runUntil(40)
	if stream := f.groundStore.Streams[cancelled]; stream.IsReleased || len(f.spaceStore.Streams) > 0 {
		t.Errorf("before the first handshake, the command is %+v, and %d streams are on board", stream, len(f.spaceStore.Streams))
	}
	f.groundStore.UpdateStream(cancelled, func(*linktest.Stream) { delete(f.groundStore.Streams, cancelled) })
	delete(f.backhauls, "gs-1")
	f.runUntil(111)
	f.assertRange("uplink yield from the return of the backhaul", float64(f.spaceStore.ReceivedBytes)/(70*uplinkBPS/8*(1-defaultLoss)), 0.965, 1)
	f.assertRange("cancelled bytes on board", f.countDurableBytes(cancelled), 0, 0)
}

func TestUplinkIsIdleOnlyUntilTheFirstHandshake(t *testing.T) {
	measured := pass{"gs-1", 3, 13, uplinkBPS, 2e6, 100, 0}
	f := newFixture(t, 1, measured)
	f.addBacklog(f.groundStore, 3, 1e9)
	f.runUntil(14)
	f.assertRange("idle time in the first half second", f.measureIdleTime(3, 3.5), 0, 0.3)
	f.assertRange("idle time afterwards", f.measureIdleTime(3.5, 12), 0, 0.06)
}

// The next process of a spacecraft without a counter may connect no stream that was released to the previous one.
func TestNothingIsReleasedToAStoppedSpacecraftWithoutCounter(t *testing.T) {
	applied := defaultConditions
	applied.lacksCounter = true
	for name, loss := range map[string]float64{"no lock": defaultLoss, "lock without an answer": fadeLoss} {
		f := newFixtureWithConditions(t, 1, applied, earlierPass, pass{"gs-1", 9, 12, uplinkBPS, downlinkBPS, 57, loss}, buildPass("gs-2", 14, 18))
		f.runUntil(3)
		command := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)
		if f.runUntil(8); loss == defaultLoss {
			f.killNode("sat-1", f.spaceStore)
		}
		if f.runUntil(13); f.groundStore.Streams[command].IsReleased {
			t.Errorf("%s: the command was released before the spacecraft answered", name)
		}
		f.killNode("sat-1", f.spaceStore)
		f.startSpacecraft(2)
		f.runUntil(14)
		f.assertRange(name+": delay in the next pass", f.measureArrival(f.spaceStore, command), 0, 1.5)
	}
}

func TestUplinkOnlyPassServesASpacecraftWithoutCounter(t *testing.T) {
	applied := defaultConditions
	applied.lacksCounter = true
	f := newFixtureWithConditions(t, 1, applied, earlierPass, pass{"gs-1", 9, 12, uplinkBPS, 0, 57, 0})
	f.runUntil(3)
	command := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)
	f.runUntil(12)
	f.assertRange("bytes on board", f.countDurableBytes(command), 200, 200)
}
