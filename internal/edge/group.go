package edge

import (
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// GatewayGroup is the edge of one gateway. Its workers divide the devices by tunnel.SelectWorker, and share only the tunnel and the limiter.
// The first also speaks for the gateway to the others. The group implements tunnel.SessionHandler, and is safe for concurrent use.
type GatewayGroup struct{ Workers []*Gateway }

// NewGatewayGroup starts a worker for each of configs, before their loops run.
func NewGatewayGroup(configs ...GatewayConfig) (*GatewayGroup, error) {
	group := &GatewayGroup{Workers: make([]*Gateway, len(configs))}
	for index, config := range configs {
		var err error
		if group.Workers[index], err = newGateway(config, group); err != nil {
			return nil, err
		}
	}
	configs[0].Service.SetNoticeHandler(group.routeNotice)
	return group, nil
}

func (g *GatewayGroup) getWorker(address netip.Addr) *Gateway {
	return g.Workers[tunnel.SelectWorker(address, len(g.Workers))]
}

func (g *GatewayGroup) getDeviceWorker(id fleet.DeviceID) *Gateway {
	return g.getWorker(g.Workers[0].findDeviceAddress(id))
}

// SplitPackets passes visit each run of the tunnel's packets that belongs to one worker.
func (g *GatewayGroup) SplitPackets(packets [][]byte, visit func(worker int, packets [][]byte)) {
	selectWorker := func(index int) int { return tunnel.SelectWorker(getSource(packets[index]), len(g.Workers)) }
	for len(packets) > 0 {
		worker, count := selectWorker(0), 1
		for count < len(packets) && selectWorker(count) == worker {
			count++
		}
		visit(worker, packets[:count])
		packets = packets[count:]
	}
}

// routeNotice runs on the loop of the first worker. The notices of a device keep their order.
func (g *GatewayGroup) routeNotice(notice shard.Notice) {
	first := g.Workers[0]
	forwardTo := func(target *Gateway) {
		if target == first {
			target.handleNotice(notice)
		} else {
			target.Post(func() { target.handleNotice(notice) })
		}
	}
	switch isWhole := len(notice.Packet) >= header.IPv4MinimumSize; {
	case notice.Kind == shard.NoticeFloatingHolder, notice.Kind == shard.NoticeDeviceCount:
		for _, worker := range g.Workers {
			forwardTo(worker)
		}
	case notice.Kind == shard.NoticeDatagram && isWhole:
		forwardTo(g.getWorker(getDestination(notice.Packet)))
	case notice.Kind == shard.NoticeDatagramExpired && isWhole:
		forwardTo(g.getWorker(getSource(notice.Packet)))
	default: // Without a device, that is the first.
		forwardTo(g.getDeviceWorker(notice.Device))
	}
}

// HandleKeepalive implements tunnel.SessionHandler.
func (g *GatewayGroup) HandleKeepalive(address netip.Addr) {
	worker := g.getWorker(address)
	worker.Post(func() { worker.recordActivity(address) })
}

// HandleMisdirectedMessage implements tunnel.SessionHandler.
func (g *GatewayGroup) HandleMisdirectedMessage(message tunnel.MisdirectedMessage) {
	g.getDeviceWorker(message.Device).handleMisdirectedMessage(message)
}

// MayTransmit implements tunnel.SessionHandler.
func (g *GatewayGroup) MayTransmit(address netip.Addr, isUnsolicited bool) bool {
	return g.getWorker(address).mayTransmit(address, isUnsolicited)
}

// ResendPackets implements tunnel.SessionHandler.
func (g *GatewayGroup) ResendPackets(packets [][]byte) {
	worker := g.getWorker(getDestination(packets[0]))
	worker.Post(func() { worker.sendUnexpired(packets) })
}

func (g *GatewayGroup) countOnlineDevices() (count int) {
	for _, worker := range g.Workers {
		count += int(worker.onlineCount.Load())
	}
	return count
}
