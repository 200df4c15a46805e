package linkdriver

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestHandoverLosesNoFrames(t *testing.T) {
	for _, delaysMS := range [][2]float64{{10, 57}, {57, 10}, {10, 120}} {
		t.Run(fmt.Sprint(delaysMS), func(t *testing.T) {
			f := newFixture(t, 1, pass{"gs-1", 3, 10, uplinkBPS, 5e6, delaysMS[0], 0}, pass{"gs-2", 6, 20, uplinkBPS, 5e6, delaysMS[1], 0})
			f.saturateLink()
			f.runUntil(5)
			f.gateways["gateway-1"].Counters.DuplicateFrames = 0 // The handshake repeats its response.
			uplink, downlink := f.measureGoodput(5, 19)
			f.assertRange("uplink utilization", uplink/uplinkBPS, 0.965, 1)
			f.assertRange("downlink utilization", downlink/5e6, 0.95, 1)
			f.assertRange("lost uplink frames", float64(f.stations["gs-1"].RelayCounters.Hop.LostFrames+f.stations["gs-2"].RelayCounters.Hop.LostFrames), 0, 0)
			f.assertRange("downlink segments that arrived twice", float64(f.gateways["gateway-1"].Counters.DuplicateFrames), 0, 0)
		})
	}
}

func TestPacingFollowsUnplannedRateChange(t *testing.T) {
	const actualBPS = 600_000
	f := newFixture(t, 1, pass{"gs-1", 1, 60, uplinkBPS, 2e6, 10, 0})
	window := channel.Window{Station: "gs-1", Spacecraft: "sat-1", Start: toTime(3), End: toTime(60)}
	schedule := channel.Schedule{Version: channel.ScheduleVersion, Contacts: []channel.Contact{{Window: window, UplinkBPS: actualBPS, DownlinkBPS: 2e6}}}
	if err := f.radio.SetSchedule(schedule); err != nil {
		t.Fatal(err)
	}
	f.addBacklog(f.groundStore, 3, 1e9)
	uplink, _ := f.measureGoodput(5, 25)
	f.assertRange("uplink utilization", uplink/actualBPS, 0.97, 1)
	f.assertRange("command delay", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)), 0, 0.15)
}

func TestStalledRouteIsReplaced(t *testing.T) {
	f := newFixture(t, 1, buildPass("gs-1", 3, 30), buildPass("gs-2", 4, 30))
	f.addBacklog(f.groundStore, 3, 1e9)
	f.runUntil(6)
	f.lossyStation = "gs-1"
	uplink, _ := f.measureGoodput(6, 16)
	f.assertRange("uplink utilization", uplink/uplinkBPS, 0.9, 1)
}

func TestUplinkResumesAfterBackhaulLoss(t *testing.T) {
	for _, outageSeconds := range []float64{0.3, 5} {
		f := newFixture(t, 1, buildPass("gs-1", 3, 30))
		f.addBacklog(f.groundStore, 3, 1e9)
		f.runUntil(6)
		f.lossyStation = "gs-1"
		f.runUntil(6 + outageSeconds)
		f.lossyStation = ""
		uplink, _ := f.measureGoodput(6+outageSeconds, 16+outageSeconds)
		f.assertRange("uplink utilization", uplink/uplinkBPS, 0.9, 1)
	}
}

func TestLeaderChangeResumesBothDirections(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 30, uplinkBPS, 5e6, 57, 0})
	f.saturateLink()
	f.runUntil(6)
	f.killNode("gateway-1", f.groundStore)
	f.runUntil(6.7)
	f.startLeader("gateway-2", 6)
	uplinkBytes, downlinkBytes := f.spaceStore.ReceivedBytes, f.groundStore.ReceivedBytes
	uplinkDelay := f.measureDelay(func() bool { return f.spaceStore.ReceivedBytes > uplinkBytes })
	f.assertRange("time to new uplink bytes", uplinkDelay, 0, 0.13)
	f.assertRange("time to new downlink bytes", uplinkDelay+f.measureDelay(func() bool { return f.groundStore.ReceivedBytes > downlinkBytes }), 0, 0.5)
}

func TestRebootedSpacecraftRequestsSession(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 30, uplinkBPS, downlinkBPS, 57, 0})
	f.runUntil(5)
	f.killNode("sat-1", f.spaceStore)
	f.runUntil(6)
	f.startSpacecraft(2)
	f.assertRange("time to first byte", f.measureArrival(f.groundStore, f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 100)), 0, 0.6)
	if peer := f.groundStore.GetLastBoot(); peer.ID != 2 || peer.StartedBefore < toTime(6) || peer.StartedBefore > toTime(6.2) {
		t.Errorf("peer is %+v, expected boot 2 and a time just after %s", peer, toTime(6))
	}
}

func TestDelayedAcknowledgementsCauseNoRetransmission(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 30, uplinkBPS, downlinkBPS, 30, 0})
	f.addBacklog(f.groundStore, 3, 1e9)
	for start := 6 * time.Second; start < 24*time.Second; start += 3 * time.Second {
		f.scheduler.Schedule(start, f.loops["sat-1"].Pause)
		f.scheduler.Schedule(start+400*time.Millisecond, f.loops["sat-1"].Resume)
	}
	uplink, _ := f.measureGoodput(5, 25)
	f.assertRange("uplink utilization", uplink/uplinkBPS, 0.975, 1)
}

func TestCongestedBackhaulLimitsDownlink(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 3, 60, uplinkBPS, 10e6, 30, defaultLoss})
	f.backhauls["gs-1"] = transport.Conditions{RateBytesPerSecond: 4e6 / 8}
	f.saturateLink()
	uplink, downlink := f.measureGoodput(20, 40)
	f.assertRange("uplink utilization", uplink/uplinkBPS, 0.93, 1.02)
	f.assertRange("backhaul utilization", downlink/4e6, 0.9, 1.02)
	f.assertRange("delay of a small reply", f.measureArrival(f.groundStore, f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 100)), 0, 0.6)
	delete(f.backhauls, "gs-1")
	_, downlink = f.measureGoodput(43, 55)
	f.assertRange("downlink utilization afterwards", downlink/10e6, 0.94, 1)
}
