package edge

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file moves idle devices to gateways that have fewer. The receiving gateway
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
	if g.gate.IsOpen() {
		receivers := handover.PlanMoves(totalCount, isHealthy, loads)
		g.random.Shuffle(len(receivers), func(i, j int) { receivers[i], receivers[j] = receivers[j], receivers[i] })
		// Each worker makes its share of the moves, rounded up.
		g.moveDevices(online, receivers[:(len(receivers)*len(online)+max(totalCount, 1)-1)/max(totalCount, 1)], isHealthy && g.limiter.IsRefusing())
	}
}

func (g *Gateway) countsAsLoad(device *ownedDevice) bool {
	age := g.getTrafficAge(device)
	return age != 0 && (age < g.timing.OnlineTimeout || len(device.streams) > 0)
}

// moveDevices also moves devices between two of their writes if isOverloaded, because those that stay silent carry no load.
func (g *Gateway) moveDevices(devices []*ownedDevice, receivers []string, isOverloaded bool) {
	now := g.getTime()
	for _, device := range devices {
		if len(receivers) == 0 {
			return
		}
		endpoint, age := g.tunnel.GetEndpoint(device.address), g.getTrafficAge(device)
		isIdle := age >= g.timing.MinIdleDuration
		if isOverloaded {
			isIdle = age >= g.timing.OverloadIdleDuration && !device.awaitsAnswer()
		}
		if !isIdle || now.Sub(device.moveStartedAt) < g.timing.MoveRetryInterval || !endpoint.IsValid() || device.claim.isFloating {
			continue
		}
		g.service.NotifyGateway(receivers[0], shard.Notice{Kind: shard.NoticeTryHandshake, Device: device.device, Endpoint: endpoint})
		device.moveStartedAt, receivers = now, receivers[1:]
		g.counters[startedMoves]++
		// A client roams at the initiation, even if its response is lost.
		device.RunAfter(g.timing.MoveTimeout, func() { g.repeatConnect(device, endpoint, 0, g.timing.FirstConnectDelay) })
	}
}

// awaitsAnswer reports whether the device only seems idle. An ACK or a reopened window would make it roam back during its move.
func (d *ownedDevice) awaitsAnswer() bool {
	for _, s := range d.streams {
		if s.pump != nil && (s.pump.isPaused || s.pump.committed.saved < s.conn.CountReceivedBytes()) {
			return true
		}
	}
	return len(d.openings) > 0
}
