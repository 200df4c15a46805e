package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
)

func TestGapOfABroadcastInAFadeIsRepeatedAtLOS(t *testing.T) {
	const rateBPS = 2e6
	for _, isLeaderKilled := range []bool{false, true} {
		f := newFixture(t, 1, pass{"gs-1", 1, 30, uplinkBPS, rateBPS, 10, 0}, pass{"gs-2", 8, 70, 0, rateBPS, 10, 0})
		losses := []channel.Condition{buildLoss("gs-1", 5, 30, fadeLoss)}
		if !isLeaderKilled {
			losses = append(losses, buildLoss("gs-2", 7, 13, 1))
		}
		f.setLosses(losses...)
		f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 1e9)
		if f.runUntil(10); isLeaderKilled {
			f.changeLeader()
		}
		_, downlink := f.measureGoodput(8, 68)
		f.assertRange(fmt.Sprintf("seconds of delivered airtime with isLeaderKilled=%t", isLeaderKilled), 60*downlink/rateBPS, 0.8*(68-30), 60)
	}
}

func TestReplyOvertakesTheRepeatOfAFade(t *testing.T) {
	f := newFixture(t, 1, pass{"gs-1", 1, 30, uplinkBPS, 2e6, 10, 0}, pass{"gs-2", 8, 70, 0, 2e6, 10, 0})
	f.addFade("gs-1", 5, 30)
	f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 1e9)
	f.runUntil(33)
	f.assertRange("the reply's delay", f.measureArrival(f.groundStore, f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 100)), 0, 1)
}

func TestAlternatingLossCausesFewHandovers(t *testing.T) {
	const loss, duration = 0.5, 120
	for _, period := range []float64{3, 4, 5, 6, 7.5, 10, 12, 15, 20, 30} {
		f := newFixture(t, 1, pass{"gs-1", 1, 130, uplinkBPS, 2e6, 10, 0}, pass{"gs-2", 3, 130, uplinkBPS, 2e6, 10, 0})
		var losses []channel.Condition
		for index := range int(duration / period) {
			start := 4 + period*float64(index)
			losses = append(losses, buildLoss(fmt.Sprintf("gs-%d", 1+index%2), start, start+period, loss))
		}
		f.setLosses(losses...)
		f.addBacklog(f.groundStore, 1, 1e9)
		uplink, _ := f.measureGoodput(4, 4+duration)
		f.assertRange(fmt.Sprintf("goodput relative to one station's with a period of %g s", period), uplink/(uplinkBPS*(1-loss/2)), 0.9, 1.34)
	}
}

func TestDatagramsLeaveAReplacedStation(t *testing.T) {
	const datagramCount = 100
	for seed := range uint64(6) {
		f := newFixture(t, seed, pass{"gs-1", 1, 50, 1e6, 2e6, 10, 0}, pass{"gs-2", 3, 50, 1e6, 2e6, 10, 0})
		f.setLosses(buildLoss("gs-1", 5, 50, 0.9))
		f.addBacklog(f.groundStore, 1, 1e9)
		for index := range datagramCount {
			f.runUntil(18 + float64(index)/5)
			f.groundStore.QueueDatagram(1000)
		}
		f.runUntil(40)
		f.assertRange(fmt.Sprintf("received datagrams with seed %d", seed), float64(len(f.spaceStore.ReceivedDatagrams)), datagramCount, datagramCount)
	}
}

func TestNewLeaderReceivesABroadcastBesideAFadedStation(t *testing.T) {
	const byteCount = 4_000_000
	f := newFixture(t, 1, pass{"gs-1", 1, 60, uplinkBPS, 2e6, 10, 0}, pass{"gs-2", 3, 60, 0, 2e6, 10, 0})
	f.addFade("gs-1", 8, 60)
	f.addBacklog(f.spaceStore, 1, byteCount)
	f.runUntil(13)
	f.changeLeader()
	f.runUntil(50)
	f.assertRange("received bytes", float64(f.groundStore.ReceivedBytes), byteCount, byteCount)
}
