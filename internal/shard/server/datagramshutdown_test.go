package server

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

func TestDatagramForADeviceOfAStoppedGatewayHasAnEventBeforeShutdown(t *testing.T) {
	g := startGroundLeader(t)
	g.replicas[1].ProposeCommand(custody.Command{Operation: &custody.ClaimDevice{Device: 1, Gateway: "stopped"}}, nil, func(*custody.Result) {})
	g.RunFor(time.Second)
	packet := make(header.IPv4, header.IPv4MinimumSize)
	packet.Encode(&header.IPv4Fields{
		TotalLength: header.IPv4MinimumSize,
		SrcAddr:     tcpip.AddrFrom4(g.request.PayloadAddress.Addr().As4()), DstAddr: tcpip.AddrFrom4(g.request.DeviceAddress.Addr().As4()),
	})
	g.Notices.SendNotice(shard.Notice{Kind: shard.NoticeDatagram, Device: 1, Packet: packet})
	g.RunFor(client.LocalEventCommitInterval / 10)
	if events := g.LocalEvents.Events; len(events) != 1 || events[0].Reason != shard.ReasonUnreachable {
		t.Fatalf("the events are %+v, expected one with the reason %s", events, shard.ReasonUnreachable)
	}
	if g.LocalEvents.FlushEvents() {
		t.Error("the event counts as flushed before its commit")
	}
	if g.RunFor(client.LocalEventCommitInterval / 10); !g.LocalEvents.FlushEvents() || len(g.LocalEvents.Events) > 0 {
		t.Error("the event waits for localEventCommitInterval")
	}
}
