package edge

import (
	"bytes"
	"io"
	"net/netip"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func buildPacket(source, destination netip.Addr, length int, flags uint8) []byte {
	packet := make(header.IPv4, length)
	packet.Encode(&header.IPv4Fields{
		TotalLength: uint16(length), TTL: 64, Protocol: uint8(header.UDPProtocolNumber), Flags: flags,
		SrcAddr: tcpip.AddrFrom4(source.As4()), DstAddr: tcpip.AddrFrom4(destination.As4()),
	})
	packet.SetChecksum(^packet.CalculateChecksum())
	return packet
}

func TestPingAndUDPCrossInBothDirections(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	f.connectPair() // The payload's socket is connected after this.
	requireValue(f.engineer.Ping(f.ctx, payloadService.Addr()))
	requireValue(f.payload.Ping(f.ctx, deviceAddress))
	server, client := requireValue(f.payload.ListenUDP(payloadService.Port())), requireValue(f.engineer.DialUDP(payloadService))
	_, _ = server.SetDeadline(time.Now().Add(testTimeout)), client.SetDeadline(time.Now().Add(testTimeout))
	for _, length := range []int{1, 1392, 1393, 5000} {
		data, received := generateBytes(length), make([]byte, 2*length)
		requireValue(client.Write(data))
		count, source, err := server.ReadFrom(received)
		if err != nil {
			t.Fatal(err)
		}
		requireValue(server.WriteTo(received[:count], source))
		f.expectBytes(client, data)
	}
}

func TestUndeliverableDatagramsGetICMPErrors(t *testing.T) {
	records := shardtest.NewRecords()
	records.Customers[0].PortRules = []fleet.PortRule{{Port: 1, IsLiveOnly: true}, {Port: 2, Lifetime: 50 * time.Millisecond}}
	f, received := startFixture(t, records), make(chan tunnel.ICMPError, 8)
	f.engineer.SetICMPErrorHandler(func(message tunnel.ICMPError) { received <- message })
	f.waitUntil("the device is claimed", func() bool { return len(requireValue(f.Ground.ListDevices(f.ctx, shardtest.GatewayName))) == 1 })
	for remote, expected := range map[netip.AddrPort]reply.ICMPError{
		netip.AddrPortFrom(payloadService.Addr(), 1): reply.Refused, netip.AddrPortFrom(payloadService.Addr(), 2): reply.Expired, otherService: reply.Forbidden,
	} {
		requireValue(requireValue(f.engineer.DialUDP(remote)).Write([]byte("data")))
		f.waitUntil("an ICMP error arrives", func() bool { return len(received) > 0 })
		message := <-received
		port := header.UDP(message.Packet[header.IPv4MinimumSize:]).DestinationPort()
		if message.Type != uint8(expected.Type) || message.Code != uint8(expected.Code) || port != remote.Port() {
			t.Errorf("%s gave %+v, expected %+v", remote, message, expected)
		}
	}
}

func TestPayloadPacketsAreValidated(t *testing.T) {
	f, replies := startSpaceSegment(t, shardtest.NewRecords()), make(chan header.IPv4, 8)
	edgeEnd, payloadEnd := tunnel.NewPipe(tunnel.SocketMTU)
	f.closeAtEnd(payloadEnd)
	payloadEnd.SetReceiver(func(packets [][]byte) { replies <- bytes.Clone(packets[0]) })
	_ = f.onBoard.Close()
	f.serveSpacecraft(f.newSpaceService(), edgeEnd)
	payloadEnd.Send([][]byte{
		{0x45, 0},
		buildPacket(otherService.Addr(), deviceAddress, 100, 0),
		buildPacket(payloadService.Addr(), deviceAddress, 2000, header.IPv4FlagDontFragment),
	})
	f.waitUntil("an ICMP error arrives", func() bool { return len(replies) > 0 })
	if message := header.ICMPv4((<-replies).Payload()); message.Code() != reply.Oversize.Code || message.MTU() != shard.MaxDatagramBytes {
		t.Errorf("ICMP code is %d with MTU %d, expected fragmentation needed", message.Code(), message.MTU())
	}
	if totals := f.onBoard.GetCounters().Totals; totals["malformed_packets"] != 1 || totals["forbidden_packets"] != 1 || totals["oversize_datagrams"] != 1 {
		t.Errorf("counters are %v, expected one malformed, one forbidden and one oversize packet", totals)
	}
}

func FuzzDatagram(f *testing.F) {
	f.Add(buildPacket(deviceAddress, payloadService.Addr(), 20, 0))
	f.Add(buildPacket(deviceAddress, payloadService.Addr(), 3000, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		packet := header.IPv4(data)
		if !packet.IsValid(len(data)) {
			return
		}
		packet = packet[:packet.TotalLength()]
		var payload []byte
		for _, fragment := range ipfragment.SplitPacket(packet) {
			if !fragment.IsValid(len(fragment)) || len(fragment) > shard.MaxDatagramBytes {
				t.Fatalf("invalid fragment of %d bytes", len(fragment))
			}
			payload = append(payload, fragment.Payload()...)
		}
		if !bytes.Equal(payload, packet.Payload()) {
			t.Fatal("the fragments differ from the payload")
		}
		if message := header.IPv4(reply.BuildICMPError(packet, reply.Refused)); message != nil && (!message.IsChecksumValid() || checksum.Checksum(message.Payload(), 0) != 0xffff) {
			t.Fatal("the ICMP error has an invalid checksum")
		}
	})
}

func (f *fixture) countEvents(kind custody.EventKind, reason string) (count uint64) {
	events, _, err := f.Ground.ListEvents(f.ctx, shard.EventFilter{Limit: 1000})
	for _, event := range requireValue(events, err) {
		if event.Kind == kind && event.Reason == reason && event.IsDatagram && event.Engineer != 0 {
			count += event.Count
		}
	}
	return count
}

func TestFragmentedDatagramIsQueuedOrRefusedWhole(t *testing.T) {
	records := shardtest.NewRecords()
	records.Customers[0].PortRules = []fleet.PortRule{{Port: 1, IsLiveOnly: true}, {Port: payloadService.Port(), Priority: fleet.PriorityExpedited}}
	f, data := startFixture(t, records), generateBytes(8000)
	server := requireValue(f.payload.ListenUDP(payloadService.Port()))
	requireValue(requireValue(f.engineer.DialUDP(netip.AddrPortFrom(payloadService.Addr(), 1))).Write(data))
	requireValue(requireValue(f.engineer.DialUDP(payloadService)).Write(data))
	var queued shard.CustomerUsage
	f.waitUntil("the second datagram is queued", func() bool {
		for _, queue := range requireValue(f.Ground.ListQueues(f.ctx, 0)) {
			for _, queued = range queue.Customers {
				return queued.DatagramCount > 0
			}
		}
		return false
	})
	if refusedCount := f.countEvents(custody.EventRefused, shard.ReasonNotInContact); queued.DatagramCount != 1 || refusedCount != 1 {
		t.Fatalf("%d datagrams are queued and %d were refused, expected 1 of each", queued.DatagramCount, refusedCount)
	}
	f.connectPair()
	requireValue(requireValue(f.engineer.DialUDP(payloadService)).Write(data)) // The first may precede the payload's socket.
	_ = server.SetDeadline(time.Now().Add(testTimeout))
	f.expectBytes(server.(io.Reader), data)
}

func TestDatagramToOfflineDeviceHasOneEvent(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.startPayload()
	f.SetContact(true)
	probe := requireValue(f.payload.DialUDP(netip.MustParseAddrPort("10.144.9.9:9")))
	f.waitUntil("the payload's socket is connected", func() bool {
		requireValue(probe.Write([]byte("probe")))
		return f.Ground.Counters.ForbiddenFromSpace.Load() > 0
	})
	requireValue(requireValue(f.payload.DialUDP(netip.AddrPortFrom(deviceAddress, 9))).Write(generateBytes(8000)))
	f.waitUntil("all fragments are dropped", func() bool { return f.Ground.Counters.UndeliverableNotices.Load() == 6 })
	f.waitUntil("the event is committed", func() bool { return f.countEvents(custody.EventDatagramExpired, shard.ReasonUnreachable) > 0 })
	if count := f.countEvents(custody.EventDatagramExpired, shard.ReasonUnreachable); count != 1 {
		t.Errorf("the events count %d datagrams, expected 1", count)
	}
}

func TestDatagramToDetachedPayloadIsReported(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	f.SetContact(true)
	requireValue(requireValue(f.engineer.DialUDP(payloadService)).Write([]byte("command")))
	f.waitUntil("the datagram is reported", func() bool { return f.onBoard.GetCounters().Totals["undeliverable_notices"] == 1 })
}
