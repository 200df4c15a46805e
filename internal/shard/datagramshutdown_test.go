package shard

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestDatagramForADeviceOfAStoppedGatewayHasAnEventBeforeShutdown(t *testing.T) {
	g := startGroundLeader(t)
	g.getRegistry = g.config.GetRegistry
	g.replicas[1].proposeCommand(custody.Command{ClaimDevice: &custody.ClaimDevice{Device: 1, Gateway: "stopped"}}, nil, func(*custody.Result) {})
	g.RunFor(time.Second)
	packet := make(header.IPv4, header.IPv4MinimumSize)
	packet.Encode(&header.IPv4Fields{
		TotalLength: header.IPv4MinimumSize,
		SrcAddr:     tcpip.AddrFrom4(g.request.PayloadAddress.Addr().As4()), DstAddr: tcpip.AddrFrom4(g.request.DeviceAddress.Addr().As4()),
	})
	g.notices.sendNotice(Notice{Kind: NoticeDatagram, Device: 1, Packet: packet})
	g.RunFor(localEventCommitInterval / 10)
	if events := g.localEvents.events; len(events) != 1 || events[0].Reason != ReasonUnreachable {
		t.Fatalf("the events are %+v, expected one with the reason %s", events, ReasonUnreachable)
	}
	if g.localEvents.flushEvents() {
		t.Error("the event counts as flushed before its commit")
	}
	if g.RunFor(localEventCommitInterval / 10); !g.localEvents.flushEvents() || len(g.localEvents.events) > 0 {
		t.Error("the event waits for localEventCommitInterval")
	}
}
