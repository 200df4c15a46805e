package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
)

// fadeLoss loses every frame but keeps the lock.
const fadeLoss = 0.9999999

func buildLoss(stationName string, start, end, loss float64) channel.Condition {
	return channel.Condition{Window: channel.Window{Station: stationName, Spacecraft: "sat-1", Start: toTime(start), End: toTime(end)}, DelayMS: 10, Loss: loss}
}

func (f *fixture) setLosses(losses ...channel.Condition) {
	if err := f.radio.SetSchedule(channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true, Conditions: losses}); err != nil {
		f.t.Fatal(err)
	}
}

// buildOverlap has a two-way pass of gs-1 inside an uplink-only pass of gs-2.
func buildOverlap(t *testing.T, twoWayBPS, oneWayBPS uint64) *fixture {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 12, 42, twoWayBPS, 1e6, 10, 0}, pass{"gs-2", 12, 60, oneWayBPS, 0, 10, 0})
	f.runUntil(4)
	return f
}

func TestUplinkOnlyStationWaitsForATwoWayOneWithOrWithoutABackhaul(t *testing.T) {
	for _, cutOff := range []string{"none", "gs-1", "gs-2"} {
		for _, oneWayBPS := range []uint64{uplinkBPS, 2 * uplinkBPS} {
			f := buildOverlap(t, uplinkBPS, oneWayBPS)
			f.addBacklog(f.groundStore, 1, 1e9)
			f.runUntil(9)
			f.cutBackhaul(cutOff)
			uplink, _ := f.measureGoodput(12, 42)
			f.assertRange(fmt.Sprintf("utilization beside %d bit/s, %s cut off", oneWayBPS, cutOff), uplink/uplinkBPS, 0.96, 1)
		}
	}
}

func TestOneOfTwoUplinkOnlyStationsTransmits(t *testing.T) {
	for _, cutOff := range []string{"none", "gs-1", "gs-2"} {
		f := newFixture(t, 1, earlierPass, pass{"gs-1", 12, 42, uplinkBPS, 0, 10, 0}, pass{"gs-2", 13, 42, uplinkBPS, 0, 10, 0})
		f.runUntil(4)
		volumeBytes, _ := f.plan.GetUplinkVolume("sat-1", toTime(12), toTime(42))
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, volumeBytes)
		f.runUntil(9)
		f.cutBackhaul(cutOff)
		f.runUntil(43)
		f.assertRange(cutOff+" cut off: share of the planned volume", f.countDurableBytes(upload)/float64(volumeBytes), 1, 1)
	}
}

func TestFadeOfAFasterUplinkOnlyStationDelaysNoStream(t *testing.T) {
	for _, byteCount := range []uint64{0, 200, 20_000} {
		f := buildOverlap(t, 64_000, uplinkBPS)
		f.addFade("gs-2", 15, 18)
		f.runUntil(16)
		stream := f.openStream(f.groundStore, 1, fleet.PriorityNormal, byteCount)
		f.openStream(f.groundStore, 1, fleet.PriorityBulk, 1e9)
		delay := f.measureDelay(func() bool {
			return f.spaceStore.Streams[stream] != nil && f.countDurableBytes(stream) == float64(byteCount)
		})
		f.assertRange(fmt.Sprintf("delay of %d bytes", byteCount), delay, 0, 1+float64(byteCount)/6000)
	}
}

func TestUplinkOnlyStationTransmitsWhileTheTwoWayOneFails(t *testing.T) {
	for name, loss := range map[string]float64{"no lock": 1, "fade": fadeLoss} {
		f := buildOverlap(t, uplinkBPS, uplinkBPS)
		f.setLosses(buildLoss("gs-1", 11, 30, loss))
		f.addBacklog(f.groundStore, 1, 1e9)
		f.runUntil(20)
		f.assertRange(name+": delay of a live command", f.measureArrival(f.spaceStore, f.openLiveStream(2, 200, 90)), 0, 1)
		failed, _ := f.measureGoodput(21, 30)
		recovered, _ := f.measureGoodput(33, 41)
		f.assertRange(name+": utilization of the uplink-only station", failed/uplinkBPS, 0.75, 1)
		f.assertRange(name+": utilization of the two-way station", recovered/uplinkBPS, 0.95, 1.05)
	}
}

func TestDrainedStationLeavesTheUplinkToAnActiveOne(t *testing.T) {
	for name, test := range map[string]struct {
		drainedStations []string
		expectedStation string
		minUtilization  float64
	}{
		"two-way drained":     {[]string{"gs-1"}, "gs-2", 0.8},
		"uplink-only drained": {[]string{"gs-2"}, "gs-1", 0.96},
		"both drained":        {[]string{"gs-1", "gs-2"}, "gs-1", 0.96},
	} {
		f := buildOverlap(t, uplinkBPS, uplinkBPS)
		for _, station := range test.drainedStations {
			f.registry.GetStation(station).IsDraining = true
		}
		f.addBacklog(f.groundStore, 1, 1e9)
		uplink, _ := f.measureGoodput(12, 41)
		f.assertRange(name+": utilization", uplink/uplinkBPS, test.minUtilization, 1)
		for stationName, core := range f.stations {
			if transmittedBytes := core.RelayCounters.Spool.TransmittedBytes; (transmittedBytes > 0) != (stationName == test.expectedStation) {
				t.Errorf("%s: %s has transmitted %d bytes, expected only %s to transmit", name, stationName, transmittedBytes, test.expectedStation)
			}
		}
	}
}
