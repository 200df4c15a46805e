package server

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

func TestDatagramIsReportedExpiredOnlyAtItsLastFragment(t *testing.T) {
	const devicePort = 9000
	g := startGroundLeader(t)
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
			g.Notices.SendNotice(shard.Notice{Kind: shard.NoticeDatagram, Device: 1, Packet: fragment})
		}
		g.RunFor(client.LocalEventCommitInterval / 10)
	}
	if sendFragments(fragments[:len(fragments)-1]); len(g.LocalEvents.Events) > 0 {
		t.Fatalf("the events are %+v, expected none while the sender can repeat the datagram", g.LocalEvents.Events)
	}
	sendFragments(fragments)
	if events := g.LocalEvents.Events; len(events) != 1 || events[0].Count != 1 || events[0].DeviceAddress.Port() != devicePort {
		t.Errorf("the events are %+v, expected one for port %d", events, devicePort)
	}
}
