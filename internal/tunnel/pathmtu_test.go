package tunnel

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

func TestPathMTUIsFoundReportedAndRaisedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pathMTU, changedMTU, reportedMTU atomic.Int64
		client, gateway := NewPipe(MTU)
		defer gateway.Close()
		gateway.SetReceiver(func(packets [][]byte) {
			for _, packet := range packets {
				if reply := tcp.BuildEchoReply(packet); reply != nil && int64(len(packet)) <= pathMTU.Load() {
					gateway.Send([][]byte{reply})
				}
			}
		})
		device := DiscoverPathMTU(client, clientAddress, func(mtu int) { changedMTU.Store(int64(mtu)) })
		defer device.Close()
		device.SetReceiver(func(packets [][]byte) {
			for _, packet := range packets {
				reportedMTU.Store(int64(header.ICMPv4(header.IPv4(packet).Payload()).MTU()))
			}
		})
		full := make(header.IPv4, MTU)
		full.Encode(&header.IPv4Fields{TotalLength: MTU, Flags: header.IPv4FlagDontFragment})
		for _, step := range []struct{ path, expected, expectedReport int64 }{{1368, 1360, 1360}, {0, 1360, 1360}, {1220, 1216, 1216}, {MTU, MTU, 0}} {
			pathMTU.Store(step.path)
			for range 2 {
				reportedMTU.Store(0)
				device.Send([][]byte{bytes.Clone(full)})
				time.Sleep(pathMTULifetime * 2 / 3)
			}
			if changedMTU.Load() != step.expected || reportedMTU.Load() != step.expectedReport {
				t.Errorf("the MTU is %d, and ICMP reports %d, in step %+v", changedMTU.Load(), reportedMTU.Load(), step)
			}
		}
	})
}

func TestPacketThatGetsAnMTUErrorIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var receivedBytes atomic.Int64
		client, gateway := NewPipe(MTU)
		defer gateway.Close()
		gateway.SetReceiver(func(packets [][]byte) {
			for _, packet := range packets {
				if header.IPv4(packet).TransportProtocol() == header.UDPProtocolNumber {
					receivedBytes.Add(int64(len(packet)))
				}
			}
		})
		device := DiscoverPathMTU(client, clientAddress, func(int) {})
		defer device.Close()
		device.(*pathMTUDevice).mtu.Store(1200)
		var packets [][]byte
		for _, size := range []uint16{100, 1300, 200} {
			packet := make(header.IPv4, size)
			packet.Encode(&header.IPv4Fields{TotalLength: size, Flags: header.IPv4FlagDontFragment, Protocol: uint8(header.UDPProtocolNumber)})
			packets = append(packets, packet)
		}
		device.Send(packets)
		if synctest.Wait(); receivedBytes.Load() != 300 {
			t.Errorf("the gateway received %d bytes, expected the 300 of the small packets", receivedBytes.Load())
		}
	})
}
