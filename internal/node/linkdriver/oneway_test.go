package linkdriver

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
)

// addFade loses all frames of one station between two times.
func (f *fixture) addFade(stationName string, start, end float64) {
	fade := channel.Condition{Window: channel.Window{Station: stationName, Spacecraft: "sat-1", Start: toTime(start), End: toTime(end)}, DelayMS: 10, Loss: 0.9999999}
	if err := f.radio.SetSchedule(channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true, Conditions: []channel.Condition{fade}}); err != nil {
		f.t.Fatal(err)
	}
}

func TestReceiveOnlyPassFollowsAnUnansweredHandshake(t *testing.T) {
	for _, test := range []struct {
		name        string
		downlinkBPS uint64
		isCutOff    bool
	}{{"uplink-only", 0, false}, {"cut off", downlinkBPS, true}, {"uplink-only and cut off", 0, true}} {
		f := newFixture(t, 1, earlierPass, pass{"gs-1", 12, 16, uplinkBPS, test.downlinkBPS, 10, 0}, pass{"gs-2", 25, 35, 0, 10e6, 10, 0})
		f.runUntil(4)
		f.changeLeader()
		if f.runUntil(11.9); test.isCutOff {
			f.cutBackhaul("gs-1")
		}
		f.runUntil(20)
		f.addBacklog(f.spaceStore, 1, 2e6)
		f.runUntil(36)
		f.assertRange(test.name+": bytes on the ground", float64(f.groundStore.ReceivedBytes), 2e6, 2e6)
	}
}

func TestIdleBroadcastRepeatsWhatTheGroundMissed(t *testing.T) {
	for name, fade := range map[string][2]float64{"fade": {12, 13}, "missed pass": {9, 31}} {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 10, 30, 0, 10e6, 10, 0}, pass{"gs-2", 40, 70, 0, 10e6, 10, 0})
		f.runUntil(4)
		f.addFade("gs-2", fade[0], fade[1])
		f.addBacklog(f.spaceStore, 1, 12e6)
		f.runUntil(71)
		f.assertRange(name+": bytes on the ground", float64(f.groundStore.ReceivedBytes), 12e6, 12e6)
	}
}

func TestReceiveOnlyPassIsUsedBesideACutOffStation(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 10, 50), pass{"gs-2", 15, 30, 0, downlinkBPS, 10, 0})
	f.runUntil(6)
	f.cutBackhaul("gs-1")
	f.addBacklog(f.spaceStore, 1, 1e9)
	_, downlink := f.measureGoodput(15, 30)
	f.assertRange("downlink utilization", downlink/downlinkBPS, 0.7, 1)
	f.runUntil(35)
	delete(f.backhauls, "gs-1")
	_, downlink = f.measureGoodput(40, 49)
	f.assertRange("downlink utilization with the backhaul", downlink/downlinkBPS, 0.9, 1)
}

func TestNewLeaderContinuesAfterAnUplinkOnlyPass(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 12, 22, uplinkBPS, 0, 10, defaultLoss}, pass{"gs-1", 42, 52, uplinkBPS, 0, 10, defaultLoss})
	for _, gateway := range f.gateways {
		gateway.config.StagingLead = 8 * time.Second
	}
	f.runUntil(3)
	f.addBacklog(f.groundStore, 1, 3.5e6)
	f.runUntil(25)
	f.changeLeader()
	f.runUntil(53)
	f.assertRange("bytes on board", float64(f.spaceStore.ReceivedBytes), 3.5e6, 3.5e6)
}

func TestLiveCommandPassesAfterAnUplinkOnlyPassIsInterrupted(t *testing.T) {
	for _, applied := range []conditions{defaultConditions, conditionsWithoutStaging} {
		for _, cause := range []string{"carrier", "backhaul"} {
			f := newFixtureWithConditions(t, 1, applied, earlierPass, pass{"gs-2", 12, 100, uplinkBPS, 0, 10, 0})
			if cause == "carrier" {
				outage := channel.Condition{Window: channel.Window{Station: "gs-2", Spacecraft: "sat-1", Start: toTime(15), End: toTime(18)}, DelayMS: 10, Loss: 1}
				if err := f.radio.SetSchedule(channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true, Conditions: []channel.Condition{outage}}); err != nil {
					t.Fatal(err)
				}
			} else {
				f.runUntil(15)
				f.cutBackhaul("gs-2")
				f.runUntil(18)
				delete(f.backhauls, "gs-2")
			}
			f.runUntil(25)
			command := f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 200)
			f.groundStore.UpdateStream(command, func(stream *linktest.Stream) { stream.StageableUntil = 0 })
			f.assertRange("delay after a loss of the "+cause, f.measureArrival(f.spaceStore, command), 0, 1)
		}
	}
}

func TestUplinkOnlyPassCarriesItsPlannedVolume(t *testing.T) {
	for _, test := range []struct{ oneWayBPS, twoWayBPS uint64 }{
		{64_000, 0}, {256_000, 0}, {uplinkBPS, 0}, {10e6, 0}, {uplinkBPS, 64_000}, {uplinkBPS, 1_400_000}, {uplinkBPS, 1_550_000},
	} {
		passes := []pass{earlierPass, {"gs-2", 12, 132, test.oneWayBPS, 0, 10, 0}}
		if test.twoWayBPS > 0 {
			passes = append(passes, pass{"gs-1", 12, 132, test.twoWayBPS, 5e6, 10, 0})
		}
		f := newFixture(t, 1, passes...)
		f.runUntil(4)
		f.addBacklog(f.groundStore, 1, 1e9)
		f.runUntil(133)
		volumeBytes, _ := f.plan.GetUplinkVolume("sat-1", toTime(12), toTime(132))
		f.assertRange(fmt.Sprintf("share of the planned volume at %+v", test), float64(f.spaceStore.ReceivedBytes)/float64(volumeBytes), 0.99, 1.1)
	}
}

func TestUplinkOnlyPassWithoutBackhaulIsStagedWhole(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 30, 90, uplinkBPS, 0, 10, 0})
	f.runUntil(4)
	f.addBacklog(f.groundStore, 1, 1e9)
	f.runUntil(29)
	f.cutBackhaul("gs-2")
	uplink, _ := f.measureGoodput(30, 90.2)
	f.assertRange("utilization", uplink/uplinkBPS, 0.84, 1)
}

// addLockLoss loses the frames of one station from fadeStart, and also its lock from start, until end.
func (f *fixture) addLockLoss(stationName string, fadeStart, start, end float64) {
	outages := []channel.Condition{{Window: channel.Window{Station: stationName, Spacecraft: "sat-1", Start: toTime(start), End: toTime(end)}, DelayMS: 10, Loss: 1}}
	if fadeStart < start {
		outages = append(outages, channel.Condition{Window: channel.Window{Station: stationName, Spacecraft: "sat-1", Start: toTime(fadeStart), End: toTime(start)}, DelayMS: 10, Loss: 0.9999999})
	}
	if err := f.radio.SetSchedule(channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true, Conditions: outages}); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) openLiveStream(customer fleet.CustomerID, byteCount uint64, deadline float64) uint64 {
	number := f.openStream(f.groundStore, customer, fleet.PriorityNormal, byteCount)
	f.groundStore.UpdateStream(number, func(stream *linktest.Stream) {
		stream.StageableUntil, stream.Report.Spec.ConnectDeadline = 0, toTime(deadline)
	})
	return number
}

func TestNewLeaderSendsLiveStreamsInAnUplinkOnlyPass(t *testing.T) {
	for _, applied := range []conditions{defaultConditions, conditionsWithoutStaging} {
		for _, changeTime := range []float64{4, 15} {
			f := newFixtureWithConditions(t, 1, applied, earlierPass, pass{"gs-2", 12, 40, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 60, 100))
			f.runUntil(changeTime)
			f.changeLeader()
			command := f.openLiveStream(1, 200, 90)
			f.runUntil(40)
			name := fmt.Sprintf("%+v, leader change at %g s: ", applied, changeTime)
			f.assertRange(name+"bytes of the command", f.countDurableBytes(command), 200, 200)
		}
	}
}

func TestUplinkOnlyStationContinuesAfterALossOfLock(t *testing.T) {
	for name, test := range map[string]struct{ fadeStart, byteCount float64 }{
		"sudden loss": {52, 14e6}, "fade before the loss": {49, 14e6}, "long fade, with time for a repeat": {20, 4e6},
	} {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 92, uplinkBPS, 0, 10, 0})
		f.addLockLoss("gs-2", test.fadeStart, 52, 53)
		f.runUntil(4)
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, uint64(test.byteCount))
		f.runUntil(93)
		f.assertRange(name+": durable bytes", f.countDurableBytes(upload), test.byteCount, test.byteCount)
	}
}

func TestUplinkOnlyStationRepeatsCommandsAfterALossOfLock(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 92, uplinkBPS, 0, 10, 0})
	f.addLockLoss("gs-2", 20, 52, 53)
	f.runUntil(4)
	f.openStream(f.groundStore, 2, fleet.PriorityBulk, 1e9)
	f.runUntil(22)
	command := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)
	f.runUntil(56)
	f.assertRange("bytes of the command", f.countDurableBytes(command), 200, 200)
}

func TestInterruptedUplinkOnlyPassHoldsNoCommand(t *testing.T) {
	for _, lossStart := range []float64{12, 15} {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 40, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 60, 100))
		f.addLockLoss("gs-2", lossStart, lossStart, 20)
		f.runUntil(lossStart + 1.5)
		command := f.openLiveStream(1, 200, 90)
		f.runUntil(17)
		f.changeLeader()
		f.runUntil(40)
		f.assertRange(fmt.Sprintf("bytes on board after a loss of lock at %g s", lossStart), f.countDurableBytes(command), 200, 200)
	}
}

func TestSlowOrShortUplinkOnlyPassCarriesAnUploadOfItsPlannedVolume(t *testing.T) {
	for _, test := range []struct {
		rateBPS           uint64
		sendTime, endTime float64
	}{{1200, 4, 612}, {2400, 4, 132}, {4800, 4, 486}, {9600, 4, 22}, {9600, 4, 72}, {9600, 4, 612}, {9600, 100, 132}, {19_200, 4, 42}, {64_000, 4, 22}} {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, test.endTime, test.rateBPS, 0, 10, 0})
		f.runUntil(test.sendTime)
		volumeBytes, _ := f.plan.GetUplinkVolume("sat-1", f.Now(), toTime(test.endTime))
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, volumeBytes)
		f.runUntil(test.endTime + 1)
		f.assertRange(fmt.Sprintf("durable bytes at %+v", test), f.countDurableBytes(upload), max(float64(volumeBytes), 4000), float64(volumeBytes))
	}
}

func TestIdleUplinkOnlyStationRepeatsWhatAFadeHasLost(t *testing.T) {
	for name, test := range map[string]struct {
		fadeStart, fadeEnd, byteCount float64
		isCutOff                      bool
	}{
		"command": {11, 14, 200, false}, "upload": {14, 22, 1e6, false}, "without a backhaul": {14, 22, 1e6, true},
		"beyond the receive buffer": {14, 16, 5e6, false}, "beyond the retention of the hop": {14, 50, 1e6, false},
	} {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 92, uplinkBPS, 0, 10, 0})
		f.addFade("gs-2", test.fadeStart, test.fadeEnd)
		f.runUntil(4)
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, uint64(test.byteCount))
		if f.runUntil(11); test.isCutOff {
			f.cutBackhaul("gs-2")
		}
		f.runUntil(93)
		f.assertRange(name+": durable bytes", f.countDurableBytes(upload), test.byteCount, test.byteCount)
	}
}

func TestRepeatIncludesThePermitOfANewLeader(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 50, uplinkBPS, 0, 10, 0})
	f.addFade("gs-2", 14, 20)
	f.runUntil(15)
	f.changeLeader()
	command := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)
	f.runUntil(30)
	f.assertRange("durable bytes", f.countDurableBytes(command), 200, 200)
}

func TestNewBytesDoNotWaitForRepeats(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 70, uplinkBPS, 0, 10, 0})
	f.runUntil(4)
	f.openStream(f.groundStore, 1, fleet.PriorityNormal, 4e6)
	f.runUntil(40)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityBulk, 400e3)
	f.assertRange("delay of an upload", f.measureDelay(func() bool { return f.countDurableBytes(upload) == 400e3 }), 0, 2.5)
	for _, sendTime := range []float64{50, 55.1, 60.2, 69.5} {
		f.runUntil(sendTime)
		f.assertRange("delay of a command", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)), 0, 0.3)
	}
}

func TestCutOffStationRepeatsNothingBesideAnotherUplink(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 92, uplinkBPS, 0, 10, 0}, pass{"gs-1", 30, 60, uplinkBPS, downlinkBPS, 10, 0})
	f.runUntil(4)
	f.openStream(f.groundStore, 1, fleet.PriorityNormal, 2e6)
	f.runUntil(11)
	f.cutBackhaul("gs-2")
	f.addBacklog(f.groundStore, 1, 1e9)
	uplink, _ := f.measureGoodput(33, 59)
	f.assertRange("utilization", uplink/uplinkBPS, 0.95, 1)
}
