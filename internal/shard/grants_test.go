package shard

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestCheckDatagramDecidesByTheServersPort(t *testing.T) {
	device, payload := [4]byte{10, 144, 0, 2}, [4]byte{10, 128, 1, 2}
	registry := fleet.NewRegistry(fleet.Records{
		Payloads:  []fleet.Payload{{Name: "camera", Customer: 1, Address: netip.AddrFrom4(payload)}},
		Engineers: []fleet.Engineer{{ID: 1, Customer: 1, IsRestricted: true}, {ID: 2, Customer: 1}},
		Grants:    []fleet.Grant{{Customer: 1, Engineer: 1, Targets: []string{"camera"}, Ports: []fleet.PortRange{{First: 7, Last: 7}}}},
	})
	const icmp, ipInIP, udp, sctp = 1, 4, 17, 132
	for _, test := range []struct {
		protocol                   uint8
		first, second, offset      uint16 // The first two are the ports, or the ICMP type and code and the checksum.
		isAllowedUp, isAllowedDown bool
	}{
		{udp, 999, 7, 0, true, true}, {udp, 7, 999, 0, false, true}, {udp, 8, 9, 0, false, false}, {udp, 0, 0, 0, false, false}, {udp, 7, 7, 8, false, true},
		{icmp, uint16(header.ICMPv4Echo) << 8, 0, 0, true, true}, {icmp, uint16(header.ICMPv4Redirect) << 8, 0, 0, false, true},
		{sctp, 7, 7, 0, false, false}, {ipInIP, 7, 7, 0, false, false},
	} {
		for isFromSpace, isExpected := range map[bool]bool{false: test.isAllowedUp, true: test.isAllowedDown} {
			fields := header.IPv4Fields{TotalLength: 28, Protocol: test.protocol, FragmentOffset: test.offset, SrcAddr: tcpip.AddrFrom4(device), DstAddr: tcpip.AddrFrom4(payload)}
			if isFromSpace {
				fields.SrcAddr, fields.DstAddr = fields.DstAddr, fields.SrcAddr
			}
			packet := make(header.IPv4, fields.TotalLength)
			packet.Encode(&fields)
			binary.BigEndian.PutUint32(packet.Payload(), uint32(test.first)<<16|uint32(test.second))
			if err := CheckDatagram(registry, 1, packet, isFromSpace); (err == nil) != isExpected || CheckDatagram(registry, 2, packet, isFromSpace) != nil {
				t.Errorf("%+v with isFromSpace %t gives %v", test, isFromSpace, err)
			}
		}
	}
}
