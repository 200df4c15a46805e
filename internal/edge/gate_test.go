package edge

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// partialList has one more shard, which never lists its devices.
type partialList struct{ groupMember }

func (s partialList) VisitDevices(gateway string, isLinearizable bool, visit func([]custody.DeviceOwner), _ func(error)) {
	s.groupMember.VisitDevices(gateway, isLinearizable, visit, func(error) {})
}

func TestWithheldPacketIsSentOnceItsDevicesShardHasAnswered(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	_ = f.gateway.Close()
	f.gateway, f.endpoint = f.startGateway(gatewayNames[0], partialList{groupMember{f.newGroundService(), group, gatewayNames[0]}})
	f.client.SetEndpoint(f.endpoint)
	f.saveBytes([]byte("command"))
	packet := buildPacket(payloadService.Addr(), deviceAddress, 777, 0)
	var isReceived atomic.Bool
	f.client.SetReceiver(func(packets [][]byte) {
		for _, received := range packets {
			isReceived.CompareAndSwap(false, len(received) == len(packet))
		}
	})
	f.gateway.pauseMonitor()
	time.Sleep(timing.StallTimeout + 2*timing.MonitorInterval)
	f.gateway.sendPacket(packet)
	f.gateway.resumeMonitor()
	f.waitUntil("the packet arrives", isReceived.Load)
}

func TestOnlyAPauseOfTheMainLoopSuspendsTransmission(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	g := &Gateway{Edge: &Edge{Scope: lifetime.Scope{Loop: scheduler.NewLoop()}, timing: timing}, config: GatewayConfig{MainLoop: scheduler.NewLoop()}}
	var pause, allowance time.Duration
	g.config.GetSilenceAllowance = func() time.Duration { return allowance }
	g.gate.Start(func() time.Duration { return g.Loop.Now() + pause }, timing)
	g.startMonitor()
	g.monitor.ticker.Stop() // The edge's loop is busy.
	if scheduler.RunFor(time.Minute); !g.gate.IsOpen() {
		t.Error("a busy edge has suspended transmission, although no gateway can have taken its devices")
	}
	allowance = time.Second
	scheduler.RunFor(time.Second)
	pause, allowance = time.Second, 0
	if scheduler.RunFor(time.Second); !g.gate.IsOpen() {
		t.Error("a pause that the other gateways tolerate has suspended transmission")
	}
	pause += timing.StallTimeout
	if scheduler.RunFor(time.Second); g.gate.IsOpen() {
		t.Errorf("transmission continues after a pause of %v in the main loop", timing.StallTimeout)
	}
}
