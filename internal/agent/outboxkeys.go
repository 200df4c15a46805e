package agent

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// A query needs the key of each stream. If the spacecraft gives none, as behind a NAT, this file has the ground put it in each confirmation.

// keyRequests is the state of protocol.OutboxReport.IsKeyRequest.
type keyRequests struct {
	due chan struct{}
	// isInEffect says that the latest confirmation had a key.
	isInEffect atomic.Bool
}

func (r *keyRequests) signalUnnamedStream() {
	if !r.isInEffect.Load() {
		select {
		case r.due <- struct{}{}:
		default:
		}
	}
}

// requestKeys runs until ctx ends. One request at a time is unconfirmed, so a gap queues only one.
func (a *agent) requestKeys(ctx context.Context) {
	for sender := newOutbox(a, fleet.PriorityExpedited); ; {
		select {
		case <-ctx.Done():
			return
		case <-a.keys.due:
		}
		if !a.keys.isInEffect.Load() {
			_ = sender.sendReport(ctx, protocol.OutboxReport{IsKeyRequest: true}) // The next stream without a key repeats it.
			_ = sleep.For(ctx, reportInterval)
		}
	}
}

// selectStreamKey takes the bytes before a stream's FIN. It prefers the ground's key, because behind a NAT the spacecraft's can be that of another connection.
func (a *agent) selectStreamKey(spacecraftKey receipt.Key, answer []byte) protocol.StreamKey {
	groundKey := protocol.ParseKeyAnswer(answer)
	if a.keys.isInEffect.Store(groundKey.Number != 0); spacecraftKey.Number == 0 {
		a.keys.signalUnnamedStream()
	}
	return cmp.Or(groundKey, convertStreamKey(spacecraftKey))
}
