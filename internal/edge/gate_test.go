package edge

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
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
