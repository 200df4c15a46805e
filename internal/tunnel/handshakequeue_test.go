package tunnel

import (
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/device"
)

// The clients offer four times what the server handles, and only the answer to a client's latest initiation counts.
func TestOverloadedServerCompletesAHandshakeWithEachMessage(t *testing.T) {
	const clientCount, messagesPerTick, repeatTicks = 2000, 1, 500
	var queue handshakeQueue
	latest, isConnected := map[int]time.Time{}, map[int]bool{}
	for tick := 0; len(isConnected) < clientCount; tick++ {
		if tick > 2*clientCount/messagesPerTick {
			t.Fatalf("%d of %d clients are connected after %d messages", len(isConnected), clientCount, tick)
		}
		now := time.UnixMilli(int64(tick))
		for client := tick % repeatTicks; client < clientCount; client += repeatTicks {
			if !isConnected[client] {
				latest[client] = now
				queue.addMessage(handshakeMessage{data: appendWords(nil, uint32(client)), receivedAt: now})
			}
		}
		if message, isTaken := queue.takeMessage(); isTaken && latest[int(readWord(message.data, 0))].Equal(message.receivedAt) {
			isConnected[int(readWord(message.data, 0))] = true
		}
	}
}

func TestHandshakeQueueDropsItsOldestMessages(t *testing.T) {
	var queue handshakeQueue
	start := time.Now()
	for range maxQueuedHandshakes + 1 {
		queue.addMessage(handshakeMessage{receivedAt: start})
	}
	if dropCount := queue.addMessage(handshakeMessage{receivedAt: start.Add(2 * device.RekeyTimeout)}); dropCount != maxQueuedHandshakes {
		t.Errorf("dropped %d expired messages, expected %d", dropCount, maxQueuedHandshakes)
	}
}
