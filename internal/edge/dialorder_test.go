package edge

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"passvpn/internal/shard"
	"passvpn/internal/shard/shardtest"
	"passvpn/internal/tunnel"
)

// heldAttachment has a hold while isHeld is set, if it is the first stream. A later stream reports a commit during that time.
type heldAttachment struct {
	shard.Attachment
	t                       *testing.T
	isFirst                 bool
	isHeld, isLiftRequested *atomic.Bool
}

func (a heldAttachment) GetStatus() (shard.Status, <-chan struct{}) {
	status, changed := a.Attachment.GetStatus()
	status.IsHeld = a.isFirst && a.isHeld.Load()
	return status, changed
}

func (a heldAttachment) SaveConnection(ctx context.Context, connection []byte, isEstablished bool) error {
	if isEstablished && a.isHeld.Load() {
		if a.isFirst {
			a.isLiftRequested.Store(true)
			return shard.ErrHeld
		}
		a.t.Error("the second stream was committed as established while the first was held")
	}
	return a.Attachment.SaveConnection(ctx, connection, isEstablished)
}

// A restart would complete the later handshake first.
func TestHandshakeIsNotCommittedBehindAHeldStream(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.openThroughAPI(1, []byte("first"))
	firstID := f.getNewestStream().ID
	f.openThroughAPI(2, []byte("second"))
	var isHeld, isLiftRequested atomic.Bool
	isHeld.Store(true)
	f.restartSpacecraft(func(inner shard.Attachment) shard.Attachment {
		return heldAttachment{inner, t, inner != nil && inner.GetInfo().ID == firstID, &isHeld, &isLiftRequested}
	})
	device := &ackRecorder{Device: tunnel.DialSocket(f.socketPath)}
	payload := requireValue(tunnel.NewHost(device, payloadService.Addr()))
	f.closeAtEnd(payload)
	first, second := requireValue(payload.ListenTCP(1)), requireValue(payload.ListenTCP(2))
	f.SetContact(true)
	f.waitUntil("the first stream asks for a lift", isLiftRequested.Load)
	time.Sleep(500 * time.Millisecond) // The second SYN is answered meanwhile.
	isHeld.Store(false)
	f.expectBytes(f.acceptFrom(first), []byte("first"))
	f.expectBytes(f.acceptFrom(second), []byte("second"))
	if port := device.firstPort.Load(); port != 1 {
		t.Errorf("the first ACK went to port %d, expected 1", port)
	}
}

// ackRecorder stores the destination port of the first ACK. Netstack's accept order is no evidence, since it processes connections in parallel.
type ackRecorder struct {
	tunnel.Device
	firstPort atomic.Uint32
}

func (r *ackRecorder) SetReceiver(receive func([][]byte)) {
	r.Device.SetReceiver(func(packets [][]byte) {
		for _, packet := range packets {
			if segment := header.TCP(header.IPv4(packet).Payload()); segment.Flags() == header.TCPFlagAck {
				r.firstPort.CompareAndSwap(0, uint32(segment.DestinationPort()))
			}
		}
		receive(packets)
	})
}

// The payload's TCP answers a repeat of the SYN with a bare ACK, and its next SYN-ACK is due only after overtakeTimeout.
func TestHalfOpenConnectionOfAnEarlierProcessKeepsItsPosition(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.openThroughAPI(payloadService.Port(), []byte("first"))
	var isHeld, isLiftRequested atomic.Bool
	isHeld.Store(true)
	f.startPayload()
	for range 2 {
		f.restartSpacecraft(func(inner shard.Attachment) shard.Attachment {
			return heldAttachment{inner, t, true, &isHeld, &isLiftRequested}
		})
		isLiftRequested.Store(false)
		f.SetContact(true)
		f.waitUntil("the stream asks for a lift", isLiftRequested.Load)
	}
	time.Sleep(3100 * time.Millisecond)
	f.restartSpacecraft(func(inner shard.Attachment) shard.Attachment { return inner })
	time.Sleep(1100 * time.Millisecond) // The shard repeats its offer each second.
	f.openThroughAPI(payloadService.Port(), []byte("second"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("first"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("second"))
}
