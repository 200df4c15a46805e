package edge

import (
	"bytes"
	"net"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestGatewaysAnswerNoCorruptOrReplayedMessage(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	floating := f.moveClientToFloatingAddress(group.endpoints[0])
	f.saveBytes([]byte("first"))
	replayed := *floating.lastMessage.Load()
	f.saveBytes([]byte("second"))
	corrupt := bytes.Clone(replayed)
	corrupt[device.MessageTransportOffsetCounter+2]++
	sender := requireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback)))
	f.closeAtEnd(sender)
	for _, endpoint := range group.endpoints {
		requireValue(sender.WriteToUDPAddrPort(corrupt, endpoint))
		requireValue(sender.WriteToUDPAddrPort(replayed, endpoint))
	}
	_ = sender.SetReadDeadline(time.Now().Add(20 * timing.RecoveryInterval))
	if length, source, err := sender.ReadFrom(make([]byte, 2048)); err == nil {
		t.Errorf("%s answered with %d bytes, expected no answer", source, length)
	}
}

func TestRestartedGatewayRecoversADeviceWithAnOlderSession(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	floating := f.moveClientToFloatingAddress(group.endpoints[0])
	f.saveBytes([]byte("first"))
	time.Sleep(4 * timing.MonitorInterval) // The session is announced to the earlier process.
	_ = group.edges[1].Close()
	_, endpoint := f.startGateway(gatewayNames[1], groupMember{f.newGroundService(), group, gatewayNames[1]})
	floating.dropsInitiations.Store(true)
	floating.holder.Store(&endpoint)
	f.saveBytes([]byte("second"))
}
