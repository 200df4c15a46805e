package edge

import (
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// GatewayGroup is the edge of one gateway. Its partitions divide the devices by tunnel.SelectPartition, and share only the tunnel and the limiter.
// The first also speaks for the gateway to the others. The group implements tunnel.SessionHandler, and is safe for concurrent use.
type GatewayGroup struct{ Partitions []*Gateway }

// NewGatewayGroup starts a partition for each of configs, before their loops run.
func NewGatewayGroup(configs ...GatewayConfig) (*GatewayGroup, error) {
	group := &GatewayGroup{Partitions: make([]*Gateway, len(configs))}
	for index, config := range configs {
		var err error
		if group.Partitions[index], err = newGateway(config, group); err != nil {
			return nil, err
		}
	}
	configs[0].Service.SetNoticeHandler(group.routeNotice)
	return group, nil
}

func (g *GatewayGroup) getPartition(address netip.Addr) *Gateway {
	return g.Partitions[tunnel.SelectPartition(address, len(g.Partitions))]
}

func (g *GatewayGroup) getDevicePartition(id fleet.DeviceID) *Gateway {
	return g.getPartition(g.Partitions[0].findDeviceAddress(id))
}

// SplitPackets passes visit each run of the tunnel's packets that belongs to one partition.
func (g *GatewayGroup) SplitPackets(packets [][]byte, visit func(partition int, packets [][]byte)) {
	selectPartition := func(index int) int { return tunnel.SelectPartition(getSource(packets[index]), len(g.Partitions)) }
	for len(packets) > 0 {
		partition, count := selectPartition(0), 1
		for count < len(packets) && selectPartition(count) == partition {
			count++
		}
		visit(partition, packets[:count])
		packets = packets[count:]
	}
}

// routeNotice runs on the loop of the first partition. The notices of a device keep their order.
func (g *GatewayGroup) routeNotice(notice shard.Notice) {
	first := g.Partitions[0]
	forwardTo := func(target *Gateway) {
		if target == first {
			target.handleNotice(notice)
		} else {
			target.post(func() { target.handleNotice(notice) })
		}
	}
	switch isWhole := len(notice.Packet) >= header.IPv4MinimumSize; {
	case notice.Kind == shard.NoticeFloatingHolder, notice.Kind == shard.NoticeDeviceCount:
		for _, partition := range g.Partitions {
			forwardTo(partition)
		}
	case notice.Kind == shard.NoticeDatagram && isWhole:
		forwardTo(g.getPartition(getDestination(notice.Packet)))
	case notice.Kind == shard.NoticeDatagramExpired && isWhole:
		forwardTo(g.getPartition(getSource(notice.Packet)))
	default: // Without a device, that is the first.
		forwardTo(g.getDevicePartition(notice.Device))
	}
}

// HandleKeepalive implements tunnel.SessionHandler.
func (g *GatewayGroup) HandleKeepalive(address netip.Addr) {
	partition := g.getPartition(address)
	partition.post(func() { partition.recordActivity(address) })
}

// HandleMisdirectedMessage implements tunnel.SessionHandler.
func (g *GatewayGroup) HandleMisdirectedMessage(message tunnel.MisdirectedMessage) {
	g.getDevicePartition(message.Device).handleMisdirectedMessage(message)
}

// MayTransmit implements tunnel.SessionHandler.
func (g *GatewayGroup) MayTransmit(address netip.Addr, isUnsolicited bool) bool {
	return g.getPartition(address).mayTransmit(address, isUnsolicited)
}

// ResendPackets implements tunnel.SessionHandler.
func (g *GatewayGroup) ResendPackets(packets [][]byte) {
	partition := g.getPartition(getDestination(packets[0]))
	partition.post(func() { partition.sendUnexpired(packets) })
}

func (g *GatewayGroup) countOnlineDevices() (count int) {
	for _, partition := range g.Partitions {
		count += int(partition.onlineCount.Load())
	}
	return count
}
