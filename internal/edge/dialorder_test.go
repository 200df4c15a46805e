package edge

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"passvpn/internal/shard"
	"passvpn/internal/shard/shardtest"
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
	f.openThroughAPI(payloadService.Port(), []byte("first"))
	firstID := f.getNewestStream().ID
	f.openThroughAPI(payloadService.Port(), []byte("second"))
	var isHeld, isLiftRequested atomic.Bool
	isHeld.Store(true)
	f.restartSpacecraft(func(inner shard.Attachment) shard.Attachment {
		return heldAttachment{inner, t, inner != nil && inner.GetInfo().ID == firstID, &isHeld, &isLiftRequested}
	})
	f.startPayload()
	f.SetContact(true)
	f.waitUntil("the first stream asks for a lift", isLiftRequested.Load)
	time.Sleep(500 * time.Millisecond) // The second SYN is answered meanwhile.
	isHeld.Store(false)
	f.expectBytes(f.acceptFrom(f.listener), []byte("first"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("second"))
}

// The payload's TCP ignores a repeat of the SYN, and its next SYN-ACK is due only after overtakeTimeout.
func TestHalfOpenConnectionOfAnEarlierProcessKeepsItsPosition(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.openThroughAPI(payloadService.Port(), []byte("first"))
	var isHeld, isLiftRequested atomic.Bool
	isHeld.Store(true)
	f.restartSpacecraft(func(inner shard.Attachment) shard.Attachment {
		return heldAttachment{inner, t, true, &isHeld, &isLiftRequested}
	})
	f.startPayload()
	f.SetContact(true)
	f.waitUntil("the stream asks for a lift", isLiftRequested.Load)
	time.Sleep(3100 * time.Millisecond)
	f.restartSpacecraft(func(inner shard.Attachment) shard.Attachment { return inner })
	time.Sleep(1100 * time.Millisecond) // The shard repeats its offer each second.
	f.openThroughAPI(payloadService.Port(), []byte("second"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("first"))
	f.expectBytes(f.acceptFrom(f.listener), []byte("second"))
}
