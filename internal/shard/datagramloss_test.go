package shard

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
)

func TestDatagramIsReportedExpiredOnlyAtItsLastFragment(t *testing.T) {
	const devicePort = 9000
	g := startGroundLeader(t)
	g.getRegistry = g.config.GetRegistry
	g.RunFor(time.Second)
	packet := make(header.IPv4, 4000)
	packet.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(packet)), Protocol: uint8(header.UDPProtocolNumber),
		SrcAddr: tcpip.AddrFrom4(g.request.PayloadAddress.Addr().As4()), DstAddr: tcpip.AddrFrom4(g.request.DeviceAddress.Addr().As4()),
	})
	header.UDP(packet.Payload()).SetDestinationPort(devicePort)
	fragments := ipfragment.SplitPacket(packet)
	sendFragments := func(sent []header.IPv4) {
		for _, fragment := range sent {
			g.notices.sendNotice(Notice{Kind: NoticeDatagram, Device: 1, Packet: fragment})
		}
		g.RunFor(localEventCommitInterval / 10)
	}
	if sendFragments(fragments[:len(fragments)-1]); len(g.localEvents.events) > 0 {
		t.Fatalf("the events are %+v, expected none while the sender can repeat the datagram", g.localEvents.events)
	}
	sendFragments(fragments)
	if events := g.localEvents.events; len(events) != 1 || events[0].Count != 1 || events[0].DeviceAddress.Port() != devicePort {
		t.Errorf("the events are %+v, expected one for port %d", events, devicePort)
	}
}
