package station

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestP2GateClosesAtPlannedLOSWhileModemKeepsLock(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 5))
	f.startUnroutedUplink()
	f.killNode("radio-1")
	nodeLoop, network := f.addNode("radio-1", fleet.RoleRadio)
	network.SetHandler(transport.ProtocolModem, func(_ transport.Peer, message []byte) {
		if radio.GetKind(message) == radio.KindFrames {
			f.recordArrival("radio-1", buildBatch())
		}
	})
	loop.StartTicker(nodeLoop, radio.StatusInterval, func() {
		status := radio.Status{Contact: "gs-1-sat-1", Link: radio.Link{IsLocked: true, UplinkBPS: uplinkBPS}, StationTime: f.loops["gs-1"].Now()}
		radio.SendMessage(network, "gs-1", radio.EncodeValue(radio.KindStatus, status))
		radio.SendMessage(network, "gs-1", radio.Frames{Contact: status.Contact}.EncodeHeader(), buildBatch())
	})
	f.runUntil(4)
	f.stations["gs-1"].timer.Stop() // The gate must close without the timer that ends the pass.
	f.runUntil(9)
	for _, receiver := range []string{"radio-1", "gateway-1"} {
		f.assertArrivals(receiver, 4, 5, 49, 101)
		f.assertArrivals(receiver, 5.06, 9, 0, 0)
	}
}

func TestP2PausedStationForwardsNothingAfterLOS(t *testing.T) {
	for name, plannedEnd := range map[string]float64{"planned LOS": 5, "early LOS": 60} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, buildContact("gs-1", "sat-1", 1, plannedEnd))
			f.setOutage(5, 60)
			f.startUnroutedUplink()
			f.runUntil(4)
			f.loops["gs-1"].Pause()
			f.assertRoutesAt(8)
			f.loops["gs-1"].Resume()
			f.assertRoutesAt(9)
			f.assertArrivals("sat-1", 3, 4, 99, 101)
			f.assertRecordCount(channel.TypeLateFrame, 0, 0)
			f.assertRecordCount(channel.TypeRejectedFrame, 0, 0)
			f.assertArrivals("gateway-1", 4.1, 9, 0, 0)
			if count := f.gateways["gateway-1"].GetCounters().LateFrameCount; count != 0 {
				t.Errorf("the station forwarded %d late downlink frames, expected 0", count)
			}
		})
	}
}

func TestP2StatusQueuedDuringPauseDoesNotOpenGate(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 2, 60))
	f.setOutage(4, 60)
	f.startUnroutedUplink()
	f.runUntil(1.5)
	f.loops["gs-1"].Pause()
	f.runUntil(8)
	f.loops["gs-1"].Resume()
	f.runUntil(9)
	f.assertRecordCount(channel.TypeLock, 0, 1)
	f.assertRecordCount(channel.TypeRejectedFrame, 0, 0)
	f.assertArrivals("gateway-1", 0, 9, 0, 0)
}

func TestP2WriteDelayedAfterCheckIsRejectedByModem(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.setOutage(5, 60)
	f.runUntil(4)
	f.addedDelays[transport.ProtocolModem] = 4 * time.Second
	f.gateways["gateway-1"].SendFrame(1, "gs-1", "gs-1-sat-1", []byte{0})
	f.runUntil(9)
	f.assertRecordCount(channel.TypeRejectedFrame, 8, 1)
	f.assertRecordCount(channel.TypeLateFrame, 0, 0)
}

func TestP2WriteDelayedAfterCheckIsRejectedByGateway(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.setOutage(5, 60)
	f.runUntil(4)
	f.addedDelays[transport.ProtocolBackhaul] = 4 * time.Second
	f.assertRoutesAt(8.5)
	f.runUntil(10)
	f.assertArrivals("gateway-1", 4.1, 10, 0, 0)
	if f.gateways["gateway-1"].GetCounters().LateFrameCount == 0 {
		t.Error("LateFrameCount is 0, expected the delayed frames")
	}
}

func TestP2PartitionedStationFollowsItsPlan(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 8))
	f.startUnroutedUplink()
	f.assertRoutesAt(3, "gs-1")
	f.partitionedNode = "gs-1"
	f.assertRoutesAt(4.6)
	if sessions := f.gateways["gateway-1"].ListSessions(); sessions[0].IsReachable || !sessions[1].IsReachable {
		t.Errorf("sessions are %+v, expected only gs-2", sessions)
	}
	f.partitionedNode = ""
	f.assertRoutesAt(5, "gs-1")
	f.partitionedNode = "gs-1"
	f.runUntil(8.01)
	f.assertRecordCount(channel.TypeUnlock, 8, 1)
	f.partitionedNode = ""
	f.assertRoutesAt(12)
	f.assertArrivals("sat-1", 5.1, 12, 0, 0)
	f.assertRecordCount(channel.TypeRejectedFrame, 0, 0)
}

func TestP2GatewayRejectsFramesOutsideSendersContact(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 5))
	f.setOutage(0, 60)
	for index, station := range []string{"gs-2", "gs-1"} {
		f.runUntil(3 * float64(index+1))
		downlink := backhaul.Downlink{Contact: "gs-1-sat-1", Deadline: toTime(1000), Items: [][]byte{{0}}}
		f.networks[station].Send("gateway-1", transport.ProtocolBackhaul, transport.ClassBulk, downlink.Encode()...)
	}
	f.runUntil(7)
	if count := f.gateways["gateway-1"].GetCounters().LateFrameCount; count != 2 {
		t.Errorf("LateFrameCount is %d, expected 2", count)
	}
}

func TestP2RestartedStationNeedsTimeAndCurrentPlan(t *testing.T) {
	for _, isClockUnset := range []bool{false, true} {
		f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
		f.startUnroutedUplink()
		f.runUntil(3)
		f.killNode("gs-1")
		f.isClockUnset, f.isPlanStale = isClockUnset, !isClockUnset
		f.startStation("gs-1")
		f.assertRoutesAt(6)
		f.isClockUnset, f.isPlanStale = false, false
		f.assertRoutesAt(6.1, "gs-1")
		f.runUntil(7)
		f.assertArrivals("sat-1", 3.1, 6, 0, 0)
		f.assertArrivals("gateway-1", 3.1, 6, 0, 0)
		f.assertArrivals("sat-1", 6, 7, 90, 100)
	}
}

func TestP2PlanChangeEndsLivePass(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.startUnroutedUplink()
	f.assertRoutesAt(3, "gs-1")
	f.setPlan(buildContact("gs-1", "sat-1", 4, 60))
	f.assertRoutesAt(3)
	f.assertRoutesAt(4.1, "gs-1")
	f.assertArrivals("sat-1", 3.03, 4, 0, 0)
	f.assertArrivals("gateway-1", 3.06, 4, 0, 0)
}

func TestP2PausedStationForwardsNothingUntilItsPlanIsConfirmed(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.confirmationDelay = time.Second
	f.startUnroutedUplink()
	f.runUntil(4)
	f.loops["gs-1"].Pause()
	f.runUntil(9)
	f.loops["gs-1"].Resume()
	if f.runUntil(9.9); f.stations["gs-1"].caches[0].servedAt > f.loops["gs-1"].Now()-5*time.Second {
		t.Error("messages that waited during the pause renewed servedAt")
	}
	f.runUntil(12)
	f.assertArrivals("sat-1", 4.1, 10, 0, 0)
	f.assertArrivals("gateway-1", 4.1, 10, 0, 0)
	f.assertArrivals("gateway-1", 11, 12, 195, 205)
}

func TestP2WithdrawnContactEndsBeforeThePlanArrives(t *testing.T) {
	f := newFixture(t, buildContact("gs-1", "sat-1", 1, 60))
	f.startUnroutedUplink()
	f.withdrawnSpacecraft = "sat-2"
	f.assertRoutesAt(3, "gs-1")
	f.withdrawnSpacecraft = "sat-1"
	f.assertRoutesAt(3.5)
	f.runUntil(6)
	f.assertArrivals("sat-1", 3.5, 6, 0, 0)
	f.assertArrivals("gateway-1", 3.5, 6, 0, 0)
	f.withdrawnSpacecraft = ""
	f.assertRoutesAt(7, "gs-1")
}
