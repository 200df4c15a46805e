package edge

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file moves devices to gateways that have fewer. The receiving gateway
// starts a handshake, so a client that it cannot reach stays where it is. A device on the floating address moves only with that.

func (g *Gateway) balanceDevices() {
	now, isHealthy := g.getTime(), g.gate.IsOpen() && g.config.CheckHealth() == nil
	if !isHealthy {
		g.unhealthyAt = now
	}
	online := slices.DeleteFunc(g.listDevices(), func(device *ownedDevice) bool { return !g.countsAsLoad(device) })
	g.onlineCount.Store(int64(len(online)))
	totalCount := g.group.countOnlineDevices()
	var loads []handover.Load
	for _, name := range g.service.ListLiveGateways() {
		if name != g.config.Name && g.isFirstWorker() && now.Sub(g.unhealthyAt) >= g.timing.BalanceDelay {
			g.service.NotifyGateway(name, shard.Notice{Kind: shard.NoticeDeviceCount, Gateway: g.config.Name, DeviceCount: totalCount})
		}
		if load := g.loads[name]; now.Sub(load.ReportedAt) < 3*g.timing.BalanceInterval/2 {
			loads = append(loads, load)
		}
	}
	// During a failover the counts are in flux, and a move would wait for the same shards as the takeover.
	if g.gate.IsOpen() && (!isHealthy || now.Sub(g.monitor.liveChangedAt) >= g.timing.BalanceDelay) {
		receivers := handover.PlanMoves(totalCount, isHealthy, loads)
		g.random.Shuffle(len(receivers), func(i, j int) { receivers[i], receivers[j] = receivers[j], receivers[i] })
		g.random.Shuffle(len(online), func(i, j int) { online[i], online[j] = online[j], online[i] })
		// Each worker makes its share of the moves, rounded up. At a fixed time in each round, a periodic writer would always await an ACK.
		for _, receiver := range receivers[:(len(receivers)*len(online)+max(totalCount, 1)-1)/max(totalCount, 1)] {
			g.RunAfter(time.Duration(g.random.Int64N(int64(g.timing.BalanceInterval))), func() { online = g.moveNextDevice(online, receiver) })
		}
	}
}

func (g *Gateway) countsAsLoad(device *ownedDevice) bool {
	age := g.getTrafficAge(device)
	return age != 0 && (age < g.timing.OnlineTimeout || len(device.streams) > 0)
}

// moveNextDevice offers the first of devices that may move now, and returns those after it.
func (g *Gateway) moveNextDevice(devices []*ownedDevice, receiver string) []*ownedDevice {
	now := g.getTime()
	for index, device := range devices {
		endpoint := g.tunnel.GetEndpoint(device.address)
		if device.IsEnded || now.Sub(device.moveStartedAt) < g.timing.MoveRetryInterval || !endpoint.IsValid() || device.claim.isFloating || !g.isBetweenWrites(device) {
			continue
		}
		g.service.NotifyGateway(receiver, shard.Notice{Kind: shard.NoticeTryHandshake, Device: device.device, Endpoint: endpoint})
		device.moveStartedAt = now
		g.counters[startedMoves]++
		// A client roams at the initiation, even if its response is lost.
		device.RunAfter(g.timing.MoveTimeout, func() { g.repeatConnect(device, endpoint, 0, g.timing.FirstConnectDelay) })
		return devices[index+1:]
	}
	return nil
}

// isBetweenWrites is false if a packet for the device is due: an ACK, a reopened window, or more of a download. That would make it roam back during its move.
func (g *Gateway) isBetweenWrites(device *ownedDevice) bool {
	now := g.getTime()
	for _, s := range device.streams {
		if p := s.pump; p != nil {
			isReceiving := p.delivery.offset > 0 && now.Sub(p.delivery.lastWrite) < g.timing.MinIdleDuration
			if isReceiving || p.isPaused || p.committed.saved < s.conn.CountReceivedBytes() {
				return false
			}
		}
	}
	return device.isListed && len(device.openings) == 0
}
