package controlplane

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// delayMessages delays updates by updateDelay, and other messages by delay. It returns the count of whole views that are sent.
func (c *testCluster) delayMessages(delay, updateDelay time.Duration) (wholeViewCount *int) {
	wholeViewCount = new(int)
	c.memory.Route = func(_, _ transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
		var header message
		body, err := wire.Decode(data, &header)
		if err != nil || protocol != transport.ProtocolControl || header.Kind != kindUpdate {
			return delay, true
		}
		var update control.Update
		if _, err := wire.Decode(body, &update); err == nil && update.BaseRevision == 0 {
			*wholeViewCount++
		}
		return updateDelay, true
	}
	return wholeViewCount
}

func TestPlanChangeReachesStationInOneDelay(t *testing.T) {
	cluster := newTestCluster(t)
	wholeViewCount := cluster.delayMessages(740*time.Millisecond, 740*time.Millisecond)
	for range 3 {
		cluster.extendPlan()
	}
	cluster.RunFor(760 * time.Millisecond)
	cluster.checkStation(103, true)
	if cluster.RunFor(10 * time.Second); *wholeViewCount != 0 {
		t.Errorf("the station was sent %d whole views, expected 0", *wholeViewCount)
	}
}

func TestSlowWholeViewIsSentOnce(t *testing.T) {
	cluster := newTestCluster(t)
	wholeViewCount := cluster.delayMessages(30*time.Millisecond, 5*time.Second)
	cluster.stationStore.data = nil
	cluster.restartStation()
	for range 2 * maxBaseCount {
		cluster.extendPlan()
	}
	cluster.RunFor(11 * time.Second)
	if cluster.checkStation(100+2*maxBaseCount, true); *wholeViewCount != 1 {
		t.Errorf("the station was sent %d whole views, expected 1", *wholeViewCount)
	}
}

func TestConfirmationNeedsTheLatestPlan(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.delayMessages(100*time.Millisecond, 8*time.Second)
	cluster.stationLoop.Post(cluster.station.sendSubscriptions)
	cluster.RunFor(time.Millisecond)
	cluster.stationLoop.Pause() // A notice of the old revision waits for it.
	cluster.RunFor(time.Second)
	cluster.extendPlan()
	cluster.station.RequestConfirmation()
	cluster.stationLoop.Resume()
	cluster.RunUntil(time.Minute, func() bool { return !cluster.station.IsConfirmationPending() })
	cluster.checkStation(101, true)

	cluster.memory.RemoveNode(leaderName)
	cluster.station.RequestConfirmation()
	if cluster.RunFor(confirmationTimeout); cluster.station.IsConfirmationPending() {
		t.Error("a station without gateways still waits after confirmationTimeout")
	}
}
