package edge

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file moves idle devices to gateways that have fewer. The receiving gateway
// starts a handshake, so a client that it cannot reach stays where it is. A device on the floating address moves only with that.

const (
	balanceInterval = time.Second
	// maxMoveCount limits the moves from one gateway in a balanceInterval.
	maxMoveCount = 20
	// A gateway receives devices once it has been healthy for balanceDelay, so one that keeps failing gets none.
	balanceDelay = 10 * time.Second
	// A device counts as load while it has a stream, or was heard within onlineTimeout. It may move after minIdleDuration of silence.
	onlineTimeout   = time.Minute
	minIdleDuration = 2 * time.Second
	// A device that has not moved moveTimeout after an attempt is tried again after moveRetryInterval.
	moveTimeout       = 2 * time.Second
	moveRetryInterval = 10 * time.Minute
)

// gatewayLoad is a healthy gateway's latest shard.NoticeDeviceCount.
type gatewayLoad struct {
	name        string
	deviceCount int
	reportedAt  time.Time
}

func (g *gateway) balanceDevices() {
	for healthySince := time.Now(); sleep.For(g.ctx, balanceInterval) == nil; {
		isHealthy := g.gate.isOpen() && g.config.CheckHealth(g.ctx) == nil
		if !isHealthy {
			healthySince = time.Now()
		}
		online := slices.DeleteFunc(g.listDevices(), func(device *ownedDevice) bool { return !g.isOnline(device) })
		var loads []gatewayLoad
		for _, name := range g.service.ListLiveGateways() {
			if name != g.config.Name && time.Since(healthySince) >= balanceDelay {
				g.service.NotifyGateway(name, shard.Notice{Kind: shard.NoticeDeviceCount, Gateway: g.config.Name, DeviceCount: len(online)})
			}
			if value, isFound := g.loads.Load(name); isFound && time.Since(value.(gatewayLoad).reportedAt) < 3*balanceInterval/2 {
				loads = append(loads, value.(gatewayLoad))
			}
		}
		if g.gate.isOpen() {
			g.moveDevices(online, planMoves(len(online), isHealthy, loads))
		}
	}
}

func (g *gateway) isOnline(device *ownedDevice) bool {
	age := g.getTrafficAge(device)
	return age != 0 && (age < onlineTimeout || device.hasStreams())
}

// planMoves returns the receiving gateway of each move. An unhealthy gateway, as one that drains, keeps no device.
// Reports lag and all gateways act at once, so each round closes only part of a difference.
func planMoves(deviceCount int, isHealthy bool, loads []gatewayLoad) (receivers []string) {
	for len(loads) > 0 && len(receivers) < min(maxMoveCount, deviceCount) {
		slices.SortFunc(loads, func(a, b gatewayLoad) int { return cmp.Compare(a.deviceCount, b.deviceCount) })
		if isHealthy && deviceCount-len(receivers)-loads[0].deviceCount <= max(deviceCount/10, 4) {
			break
		}
		receivers = append(receivers, loads[0].name)
		loads[0].deviceCount += 4 * len(loads)
	}
	return receivers
}

func (g *gateway) moveDevices(devices []*ownedDevice, receivers []string) {
	for _, device := range devices {
		if len(receivers) == 0 {
			return
		}
		endpoint := g.config.Server.GetEndpoint(device.address)
		if g.getTrafficAge(device) < minIdleDuration || time.Since(device.moveStartedAt) < moveRetryInterval || !endpoint.IsValid() ||
			device.isFloating.Load() {
			continue
		}
		g.service.NotifyGateway(receivers[0], shard.Notice{Kind: shard.NoticeTryHandshake, Device: device.device, Endpoint: endpoint})
		device.moveStartedAt, receivers = time.Now(), receivers[1:]
		g.incrementCounter(startedMoves)
		device.workers.startTask(func() {
			// A client roams at the initiation, even if its response is lost.
			if sleep.For(device.ctx, moveTimeout) == nil {
				g.repeatConnect(device, endpoint, 0)
			}
		})
	}
}
