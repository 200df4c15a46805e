package edge

import (
	"sync/atomic"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// unconfirmedOpens opens streams that save nothing, and whose RST waits for the next pass.
type unconfirmedOpens struct{ testService }

func (s unconfirmedOpens) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.testService.OpenStream(request, func(attachment shard.EdgeAttachment, err error) { done(unconfirmedAttachment{attachment}, err) })
}

type unconfirmedAttachment struct{ shard.EdgeAttachment }

func (unconfirmedAttachment) PeekStatus() shard.Status {
	return shard.Status{Credit: 16_000, IsWriteCut: true, IsUnconfirmed: true}
}

// windowWatcher notes a zero window that its device receives.
type windowWatcher struct {
	tunnel.Device
	hasZeroWindow atomic.Bool
}

func (w *windowWatcher) SetReceiver(receive func([][]byte)) {
	w.Device.SetReceiver(func(packets [][]byte) {
		for _, packet := range packets {
			if ip := header.IPv4(packet); ip.TransportProtocol() == header.TCPProtocolNumber {
				if segment := header.TCP(ip.Payload()); segment.Flags() == header.TCPFlagAck && segment.WindowSize() == 0 {
					w.hasZeroWindow.Store(true)
				}
			}
		}
		receive(packets)
	})
}

func TestWriterOfAnUnconfirmedStreamGetsAZeroWindow(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, unconfirmedOpens{f.newGroundService()})
	f.client = requireValue(tunnel.NewClient(f.buildClientConfig(1)))
	watcher := &windowWatcher{Device: f.client}
	f.engineer = requireValue(tunnel.NewHost(watcher, deviceAddress))
	f.closeAtEnd(f.engineer)
	requireValue(f.dialFrom(f.engineer, payloadService).Write([]byte("late")))
	f.waitUntil("the writer has a zero window", watcher.hasZeroWindow.Load)
}

func TestClientThatVanishesAfterItsFINAbandonsItsReply(t *testing.T) {
	for isFINSaved, expected := range map[bool]custody.Stop{true: custody.StopReset, false: custody.StopUnreachable} {
		s := &stream{peer: &peer{device: 1}, status: shard.Status{IsFINSaved: isFINSaved}}
		if s.endConnection(tcp.ErrTimeout, nil); s.stop != expected {
			t.Errorf("with isFINSaved %t, the stop is %d, expected %d", isFINSaved, s.stop, expected)
		}
	}
}
